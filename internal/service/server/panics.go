package server

import (
	"net/http"

	"google.golang.org/grpc/mem"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A panic ends the least that it can have affected: one request of a batch, or else its RPC. Its text is only in the log.

var (
	// errRPCPanic is no final error, because the RPC may have started a write.
	errRPCPanic = protocol.NewErrorf(command.CodeUnknown, "the node has failed while it served the call, which may have had an effect; its log has the cause")
	// errRequestPanic is for a read, or a write that has not started.
	errRequestPanic = protocol.NewErrorf(command.CodeInternal, "the node has failed while it served the request; its log has the cause")
)

func newPanicResponse() *sunreachv1.ReadResponse {
	return &sunreachv1.ReadResponse{Error: errRequestPanic.BuildDetail()}
}

// serveIsolated returns the gRPC error of serve, or of its panic.
func serveIsolated(serve func() error) (err error) {
	if panics.Catch(func() { err = serve() }) != nil {
		return convertError(errRPCPanic)
	}
	return err
}

// isolateHTTPHandler logs and counts the panics outside an RPC. The response may have begun, so its connection is closed.
func isolateHTTPHandler(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if panics.Catch(func() { handler(w, r) }) != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

// runIsolated does work for the stream outside its writer. A panic ends the stream, because the calls that work had may never complete.
func (s *batchStream) runIsolated(work func()) {
	if panics.Catch(work) != nil {
		s.hasPanicked.Store(true)
		s.cancelWriter()
	}
}

// isolatingCodec covers the encoding of a unary response, which follows its handler.
type isolatingCodec struct{ grpccodec.Codec }

func (c isolatingCodec) Marshal(value any) (encoded mem.BufferSlice, err error) {
	err = serveIsolated(func() error {
		encoded, err = c.Codec.Marshal(value)
		return err
	})
	return encoded, err
}
