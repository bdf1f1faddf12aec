package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// transportStream is the part of gRPC's transport stream that gives a message's
// size before its data. RecvMsg buffers the whole message, under one limit for all callers.
// WriteStatus ends the RPC from any goroutine.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(sizeBytes int) (mem.BufferSlice, error)
	WriteStatus(result *status.Status) error
}

// findTransportStream returns nil for an RPC of the HTTP gateway. It panics if gRPC's stream lacks
// the methods, which are not part of its public API, because the bounds on callers' memory would not apply.
func findTransportStream(ctx context.Context) transportStream {
	found := grpc.ServerTransportStreamFromContext(ctx)
	if found == nil {
		return nil
	}
	stream, hasMethods := found.(transportStream)
	if !hasMethods {
		panic(fmt.Sprintf("gRPC %s has a %T without ReadMessageHeader, Read and WriteStatus; adapt bounded_receive.go to it", grpc.Version, found))
	}
	return stream
}

// boundedReceiver reads the requests of one RPC of a caller with a limit on limits.BufferedBytes.
type boundedReceiver struct {
	server *Server
	ctx    context.Context
	stream transportStream
	// isClientStream says that the RPC may have any number of requests, instead of one.
	isClientStream bool
}

// receiveMessage replaces grpc.ServerStream.RecvMsg.
func (r boundedReceiver) receiveMessage(message any) error {
	err := r.readMessage(message)
	if err == nil && !r.isClientStream {
		// Data that follows the request would stay buffered until the RPC ends.
		if _, err = r.readSize(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			return status.Error(codes.Internal, "the RPC takes one request, and has received a second")
		}
	}
	if errors.Is(err, io.EOF) && !r.isClientStream {
		return status.Error(codes.Internal, "the RPC takes one request, and has received none")
	}
	return err
}

func (r boundedReceiver) readSize() (sizeBytes int, err error) {
	var header [5]byte // A compression flag and a big-endian size.
	if err := r.stream.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	if header[0] != 0 {
		return 0, status.Errorf(codes.Internal, "the request has compression flag=%d, and the node has no decompressor", header[0])
	}
	return int(binary.BigEndian.Uint32(header[1:])), nil
}

func (r boundedReceiver) readMessage(message any) error {
	sizeBytes, err := r.readSize()
	if err != nil {
		return err
	}
	if err := r.server.accounts.Find(r.ctx).CheckRequestSize(sizeBytes); err != nil {
		return err
	}
	return r.server.runWithRequest(r.ctx, limits.BufferedBytes, sizeBytes, func() error {
		data, err := r.stream.Read(sizeBytes)
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		defer data.Free()
		return grpccodec.Codec{}.Unmarshal(data, message)
	})
}
