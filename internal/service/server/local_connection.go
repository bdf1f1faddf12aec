package server

import (
	"cmp"
	"context"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// localConnection is a grpc.ClientConnInterface that calls the server's
// handlers directly, through its interceptors. The gateway's own in-process
// mode skips interceptors and has no streams, and a loopback connection would
// double the cost of an HTTP request.
type localConnection struct {
	methods         map[string]localMethod
	interceptStream grpc.StreamServerInterceptor
}

// localMethod has a unary or a server-streaming handler.
type localMethod struct {
	service       any
	unaryHandler  grpc.MethodHandler
	streamHandler grpc.StreamHandler
}

func (l *localConnection) addService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, method := range description.Methods {
		l.methods[prefix+method.MethodName] = localMethod{service: service, unaryHandler: method.Handler}
	}
	for _, stream := range description.Streams {
		if !stream.ClientStreams {
			l.methods[prefix+stream.StreamName] = localMethod{service: service, streamHandler: stream.Handler}
		}
	}
}

// newHandlerContext turns the caller's outgoing metadata into incoming metadata.
func newHandlerContext(ctx context.Context) context.Context {
	headers, _ := metadata.FromOutgoingContext(ctx)
	return metadata.NewIncomingContext(ctx, headers)
}

func copyMessage(destination, source any) (err error) {
	if frame, isFrame := destination.(*grpccodec.Frame); isFrame {
		// The gateway does not check that the strings from a URL are UTF-8.
		if frame.Data, err = proto.Marshal(source.(proto.Message)); err != nil {
			return protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
		}
		return nil
	}
	proto.Merge(destination.(proto.Message), source.(proto.Message))
	return nil
}

// encodeResponse returns a copy of the encoding of a handler's response, which is a message or a Frame.
func encodeResponse(response any) ([]byte, error) {
	if frame, isFrame := response.(*grpccodec.Frame); isFrame {
		return slices.Clone(frame.Data), nil
	}
	if message, isGenerated := response.(grpccodec.Message); isGenerated {
		return grpccodec.AppendMessage(nil, message), nil
	}
	return proto.Marshal(response.(proto.Message))
}

// setEncodedReply gives reply an encoded response as its unknown fields, which bodyMarshaler converts without decoding them.
func setEncodedReply(reply any, encoded []byte) error {
	if write, isWrite := reply.(*sunreachv1.WriteResponse); isWrite {
		return write.UnmarshalVTUnsafe(encoded) // setWriteStatus reads its outcome.
	}
	reply.(proto.Message).ProtoReflect().SetUnknown(encoded)
	return nil
}

// Invoke runs a unary handler.
func (l *localConnection) Invoke(ctx context.Context, name string, request, reply any, _ ...grpc.CallOption) error {
	method := l.methods[name]
	if method.unaryHandler == nil {
		return status.Errorf(codes.Unimplemented, "method %s is not registered", name)
	}
	decode := func(target any) error { return copyMessage(target, request) }
	response, err := method.unaryHandler(method.service, newHandlerContext(ctx), decode, nil)
	if err != nil {
		return err
	}
	encoded, err := encodeResponse(response)
	if err != nil {
		return err
	}
	return setEncodedReply(reply, encoded)
}

// NewStream starts a server-streaming handler.
func (l *localConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, name string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	method := l.methods[name]
	if method.streamHandler == nil {
		return nil, status.Errorf(codes.Unimplemented, "method %s is not registered", name)
	}
	stream := &localStream{ctx: newHandlerContext(ctx), requests: make(chan any, 1), responses: make(chan []byte)}
	go func() {
		defer close(stream.responses)
		info := &grpc.StreamServerInfo{FullMethod: name, IsServerStream: true}
		stream.err = l.interceptStream(method.service, localServerStream{localStream: stream}, info, method.streamHandler)
	}()
	return &localClientStream{localStream: stream}, nil
}

// localStream carries one request and any number of responses, without metadata.
type localStream struct {
	ctx      context.Context
	requests chan any
	// responses has encoded messages.
	responses chan []byte
	// err is the handler's result. It is set before responses is closed.
	err error
}

func (l *localStream) Context() context.Context { return l.ctx }

type localClientStream struct {
	*localStream
	// first is the response that Header waited for, until RecvMsg returns it.
	first    []byte
	hasFirst bool
}

func (*localClientStream) Trailer() metadata.MD { return nil }
func (*localClientStream) CloseSend() error     { return nil }

// Header waits for the first response, so that a stream that fails at once has
// the HTTP status and body of any other error.
func (l *localClientStream) Header() (metadata.MD, error) {
	if l.first, l.hasFirst = <-l.responses; !l.hasFirst {
		return nil, l.err
	}
	return nil, nil
}

func (l *localClientStream) SendMsg(message any) error {
	l.requests <- message
	return nil
}

func (l *localClientStream) RecvMsg(message any) error {
	response, exists := l.first, l.hasFirst
	if l.first, l.hasFirst = nil, false; !exists {
		response, exists = <-l.responses
	}
	if !exists {
		return cmp.Or(l.err, io.EOF)
	}
	return setEncodedReply(message, response)
}

type localServerStream struct {
	*localStream
	withoutMetadata
}

// withoutMetadata has the methods of a grpc.ServerStream that sends no headers or trailers.
type withoutMetadata struct{}

func (withoutMetadata) SetHeader(metadata.MD) error  { return nil }
func (withoutMetadata) SendHeader(metadata.MD) error { return nil }
func (withoutMetadata) SetTrailer(metadata.MD)       {}

func (l localServerStream) SendMsg(message any) error {
	encoded, err := encodeResponse(message)
	if err != nil {
		return err
	}
	select {
	case l.responses <- encoded:
		return nil
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

func (l localServerStream) RecvMsg(message any) error {
	select {
	case request := <-l.requests:
		return copyMessage(message, request)
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}
