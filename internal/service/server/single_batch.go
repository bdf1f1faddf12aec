package server

import (
	"io"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// receiveEncodedBatch checks the request of a SendBatch RPC without decoding its
// elements, and stores its whole encoding as the unknown fields of request.
func receiveEncodedBatch(receive func(any) error, request *sunreachv1.BatchRequest) error {
	var frame grpccodec.Frame
	if err := receive(&frame); err != nil {
		return err
	}
	// The stream would report this only after its first message, too late for an HTTP status.
	if err := new(grpccodec.Batch).Decode(frame.Data, grpccodec.MaxBatchRequestCount); err != nil {
		return protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	request.ProtoReflect().SetUnknown(frame.Data)
	return nil
}

// SendBatch serves a request from receiveEncodedBatch.
func (e *economyService) SendBatch(request *sunreachv1.BatchRequest, rpc grpc.ServerStreamingServer[sunreachv1.BatchResponse]) error {
	return e.server.serveSingleBatch(rpc, request, nil)
}

func (s *Server) serveSingleBatch(rpc grpc.ServerStream, request *sunreachv1.BatchRequest, flush func() error) error {
	encoded := request.ProtoReflect().GetUnknown()
	reduceMessageReservation(rpc.Context(), len(encoded))
	return s.serveBatchStream(&singleBatchStream{ServerStream: rpc, request: encoded, flush: flush})
}

// singleBatchStream presents a SendBatch RPC as a Batch RPC whose client
// half-closes after one message.
type singleBatchStream struct {
	grpc.ServerStream
	// request is nil once it has been received.
	request []byte
	// flush, if set, transmits the messages so far. The last ones need none, and leave with the end of the response.
	flush func() error
}

func (s *singleBatchStream) RecvMsg(frame any) error {
	if len(s.request) == 0 {
		return io.EOF
	}
	frame.(*grpccodec.Frame).Data, s.request = s.request, nil
	return nil
}
