package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/jsonoutput"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var (
	sendBatchInfo           = &grpc.StreamServerInfo{FullMethod: sunreachv1.EconomyService_SendBatch_FullMethodName, IsServerStream: true}
	batchResponseDescriptor = new(sunreachv1.BatchResponse).ProtoReflect().Descriptor()
)

// serveHTTPBatch replaces the gateway's handler of SendBatch, which the TypeScript and C# clients call once in each commit round.
// That passes every message to another goroutine and flushes it, so a small batch cost as much as three single writes.
func (s *Server) serveHTTPBatch(w http.ResponseWriter, r *http.Request, _ map[string]string) {
	stream := &httpBatchStream{writer: w}
	var err error
	if stream.ctx, err = runtime.AnnotateIncomingContext(r.Context(), s.gateway, r, sendBatchInfo.FullMethod); err == nil {
		if err = r.Body.(requestBody).Decode(&stream.request); err != nil && !errors.Is(err, io.EOF) {
			err = protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
		} else {
			err = s.interceptStream(nil, stream, sendBatchInfo, func(_ any, admitted grpc.ServerStream) error {
				var request sunreachv1.BatchRequest
				if err := admitted.RecvMsg(&request); err != nil {
					return err
				}
				return s.serveSingleBatch(admitted, &request, http.NewResponseController(w).Flush)
			})
		}
	}
	if err != nil && !stream.hasSent {
		detail := describeError(err)
		writeHTTPError(w, getHTTPStatus(detail), detail)
	} else if err != nil {
		// The status is valid, so only a client that has disconnected causes an error.
		_ = jsonMarshaler.NewEncoder(w).Encode(map[string]proto.Message{"error": status.Convert(err).Proto()})
	}
}

// httpBatchStream is the grpc.ServerStream of one HTTP request. It writes each message as a line, and does not flush.
type httpBatchStream struct {
	withoutMetadata
	ctx     context.Context
	request sunreachv1.BatchRequest
	writer  http.ResponseWriter
	line    []byte
	hasSent bool
}

func (h *httpBatchStream) Context() context.Context { return h.ctx }

func (h *httpBatchStream) RecvMsg(frame any) error { return copyMessage(frame, &h.request) }

func (h *httpBatchStream) SendMsg(frame any) (err error) {
	const typicalSizeRatio, minCapacityBytes = 3, 256
	encoded := frame.(*grpccodec.Frame).Data
	line := append(slices.Grow(h.line[:0], typicalSizeRatio*len(encoded)+minCapacityBytes), `{"result":`...)
	if line, err = jsonoutput.Append(line, batchResponseDescriptor, encoded); err != nil {
		return err
	}
	if h.line = append(line, "}\n"...); !h.hasSent {
		h.hasSent = true
		h.writer.Header().Set("Content-Type", "application/json")
		_ = disableProxyBuffering(h.ctx, h.writer, nil) // It has no failure case.
	}
	_, err = h.writer.Write(h.line)
	return err
}
