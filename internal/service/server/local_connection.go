package server

import (
	"cmp"
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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
	return copyMessage(reply, response)
}

// NewStream starts a server-streaming handler.
func (l *localConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, name string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	method := l.methods[name]
	if method.streamHandler == nil {
		return nil, status.Errorf(codes.Unimplemented, "method %s is not registered", name)
	}
	stream := &localStream{ctx: newHandlerContext(ctx), requests: make(chan any, 1), responses: make(chan proto.Message)}
	go func() {
		defer close(stream.responses)
		info := &grpc.StreamServerInfo{FullMethod: name, IsServerStream: true}
		stream.err = l.interceptStream(method.service, localServerStream{stream}, info, method.streamHandler)
	}()
	return &localClientStream{localStream: stream}, nil
}

// localStream carries one request and any number of responses, without metadata.
type localStream struct {
	ctx       context.Context
	requests  chan any
	responses chan proto.Message
	// err is the handler's result. It is set before responses is closed.
	err error
}

func (l *localStream) Context() context.Context { return l.ctx }

type localClientStream struct {
	*localStream
	// first is the response that Header waited for, until RecvMsg returns it.
	first proto.Message
}

func (*localClientStream) Trailer() metadata.MD { return nil }
func (*localClientStream) CloseSend() error     { return nil }

// Header waits for the first response, so that a stream that fails at once has
// the HTTP status and body of any other error.
func (l *localClientStream) Header() (metadata.MD, error) {
	if l.first = <-l.responses; l.first == nil {
		return nil, l.err
	}
	return nil, nil
}

func (l *localClientStream) SendMsg(message any) error {
	l.requests <- message
	return nil
}

func (l *localClientStream) RecvMsg(message any) error {
	response := l.first
	if l.first = nil; response == nil {
		response = <-l.responses
	}
	if response == nil {
		return cmp.Or(l.err, io.EOF)
	}
	return copyMessage(message, response)
}

type localServerStream struct{ *localStream }

func (localServerStream) SetHeader(metadata.MD) error  { return nil }
func (localServerStream) SendHeader(metadata.MD) error { return nil }
func (localServerStream) SetTrailer(metadata.MD)       {}

func (l localServerStream) SendMsg(message any) error {
	select {
	// The handler may reuse message once SendMsg returns.
	case l.responses <- proto.Clone(message.(proto.Message)):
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
