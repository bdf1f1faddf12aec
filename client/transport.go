package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/framed"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// batchTransport is the part of grpc.ClientStream that a batch stream uses. Its messages are grpccodec.Frames.
type batchTransport interface {
	Context() context.Context
	SendMsg(frame any) error
	RecvMsg(frame any) error
	CloseSend() error
}

// openTransport returns a Batch RPC that ends with ctx, its connection and its first message. It prefers the protocol
// of package framed, which spares each message two goroutine switches on each side. An earlier release and a gRPC proxy lack that.
func openTransport(ctx context.Context, address string, options Options) (batchTransport, io.Closer, *sunreachv1.BatchResponse, error) {
	openers := []func(context.Context, string, Options) (batchTransport, io.Closer, error){openFramedTransport, openGRPCTransport}
	// Only gRPC applies dial options, and sends the metadata of the context of Connect, which may have the token.
	if _, hasMetadata := metadata.FromOutgoingContext(ctx); hasMetadata || len(options.DialOptions) > 0 {
		openers = openers[1:]
	}
	var err error
	for _, open := range openers {
		var transport batchTransport
		var connection io.Closer
		if transport, connection, err = open(ctx, address, options); err == nil {
			var frame grpccodec.Frame
			greeting := new(sunreachv1.BatchResponse)
			if err = transport.RecvMsg(&frame); err == nil {
				err = greeting.UnmarshalVT(frame.Data)
			}
			if err == nil {
				return transport, connection, greeting, nil
			}
			_ = connection.Close()
			// Without TLS there is no negotiation, and a proxy may close a connection that is not HTTP/2 without sending anything.
			if options.TLS == nil && status.Code(err) == codes.Unavailable && ctx.Err() == nil {
				continue
			}
		}
		if !errors.Is(err, framed.ErrUnsupported) {
			break
		}
	}
	return nil, nil, nil, err
}

func openGRPCTransport(ctx context.Context, address string, options Options) (batchTransport, io.Closer, error) {
	connection, err := Dial(address, options)
	if err != nil {
		return nil, nil, err
	}
	rpc, err := sunreachv1.NewEconomyServiceClient(connection).Batch(ctx)
	if err != nil {
		_ = connection.Close()
		return nil, nil, err
	}
	return rpc, connection, nil
}

func openFramedTransport(ctx context.Context, address string, options Options) (batchTransport, io.Closer, error) {
	host, err := options.checkAddress(address)
	if err != nil {
		return nil, nil, err
	}
	dial := options.DialContext
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, nil, status.Errorf(codes.Unavailable, "connect: %v", err)
	}
	// Closing the socket, and not its TLS connection, never waits for the peer.
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	transport := &framedTransport{ctx: ctx}
	if err := transport.sendOpening(socket, host, options); err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	return transport, socket, nil
}

type framedTransport struct {
	ctx        context.Context
	connection *framed.Conn
}

// sendOpening sends the token only after the server has proved its identity, and has agreed to the protocol.
func (t *framedTransport) sendOpening(socket net.Conn, host string, options Options) error {
	if config := options.TLS.Clone(); config != nil {
		if config.NextProtos = []string{framed.Protocol, "h2"}; config.ServerName == "" {
			config.ServerName = host
		}
		secured := tls.Client(socket, config)
		if err := secured.HandshakeContext(t.ctx); err != nil {
			return status.Errorf(codes.Unavailable, "TLS handshake: %v", err)
		}
		if socket = secured; secured.ConnectionState().NegotiatedProtocol != framed.Protocol {
			return framed.ErrUnsupported
		}
	}
	headers, err := bearerCredentials{options.Token, options.GetToken}.GetRequestMetadata(t.ctx)
	if err != nil {
		return err
	}
	t.connection = framed.NewConn(socket)
	return t.connection.WriteFrame(framed.KindOpen, []byte(headers[authorizationHeader]))
}

func (t *framedTransport) Context() context.Context { return t.ctx }

func (t *framedTransport) SendMsg(frame any) error {
	return t.connection.WriteFrame(framed.KindMessage, frame.(*grpccodec.Frame).Data)
}

func (t *framedTransport) RecvMsg(message any) (err error) {
	frame := message.(*grpccodec.Frame)
	frame.Data, err = t.connection.ReadMessage(frame.Data, math.MaxInt32)
	return err
}

func (t *framedTransport) CloseSend() error { return t.connection.WriteFrame(framed.KindEnd, nil) }
