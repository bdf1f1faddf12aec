package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/framed"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// framedStreams are the connections of the gRPC port that carry a batch stream in the protocol of package framed.
type framedStreams struct {
	mutex sync.Mutex
	// open is nil once the server drains.
	open  map[net.Conn]struct{}
	group sync.WaitGroup
}

// addStream returns false if the server drains.
func (f *framedStreams) addStream(connection net.Conn) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.open != nil {
		f.open[connection] = struct{}{}
		f.group.Add(1)
	}
	return f.open != nil
}

func (f *framedStreams) removeStream(connection net.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.open, connection)
	f.group.Done()
}

// drainStreams returns once every stream has ended. It closes them when ctx ends.
func (f *framedStreams) drainStreams(ctx context.Context) {
	f.mutex.Lock()
	for connection := range f.open {
		defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	}
	f.open = nil
	f.mutex.Unlock()
	f.group.Wait()
}

// protocolListener returns the connections of a secureListener that speak HTTP/2, and serves the others as framed streams.
type protocolListener struct {
	net.Listener
	server   *Server
	accepted chan acceptResult
	// lifetime is cancelled by Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func (s *Server) newProtocolListener(source net.Listener) net.Listener {
	l := &protocolListener{Listener: newSecureListener(source, s.config.TLS, framed.Protocol, "h2"), server: s, accepted: make(chan acceptResult)}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.lifetime.Err() == nil {
			if connection, err := l.Listener.Accept(); err != nil {
				l.deliver(acceptResult{err: err}) // gRPC waits after a temporary error, and closes the listener after any other.
			} else {
				go l.routeConnection(connection.(*secureConnection))
			}
		}
	}()
	return l
}

func (l *protocolListener) deliver(result acceptResult) (isDelivered bool) {
	select {
	case l.accepted <- result:
		return true
	case <-l.lifetime.Done():
		return false
	}
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.connection, result.err
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// routeConnection serves a framed stream until it ends, or passes the connection to gRPC.
func (l *protocolListener) routeConnection(connection *secureConnection) {
	stopClosing := context.AfterFunc(l.lifetime, func() { _ = connection.Close() })
	isFramed, err := detectFraming(connection)
	var opened *framed.Conn
	var authorization []byte
	if err == nil && isFramed {
		var kind framed.Kind
		opened = framed.NewConn(connection)
		if kind, authorization, err = opened.ReadFrame(nil, maxHeaderSizeBytes); kind != framed.KindOpen {
			err = errors.Join(err, framed.ErrUnsupported)
		}
	}
	if stopClosing() && errors.Join(err, connection.SetDeadline(time.Time{})) == nil {
		if isFramed {
			l.server.serveFramedStream(opened, string(authorization))
		} else if l.deliver(acceptResult{connection: connection}) {
			return
		}
	}
	_ = connection.Close()
}

func detectFraming(connection *secureConnection) (isFramed bool, err error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return false, err
	}
	switch transport, err := connection.getTransport(); typed := transport.(type) {
	case *tls.Conn:
		err = typed.Handshake()
		return typed.ConnectionState().NegotiatedProtocol == framed.Protocol, err
	case *replayedConnection:
		return framed.Kind(typed.first) == framed.KindOpen, nil
	default:
		return false, err
	}
}

// serveFramedStream admits and serves a stream as a Batch RPC.
func (s *Server) serveFramedStream(connection *framed.Conn, authorization string) {
	if !s.framedStreams.addStream(connection) {
		return
	}
	defer s.framedStreams.removeStream(connection)
	ctx := peer.NewContext(context.WithValue(context.Background(), connectionKey{}, connection), &peer.Peer{Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr()})
	stream := &framedServerStream{connection: connection}
	stream.ctx, stream.cancel = context.WithCancel(metadata.NewIncomingContext(ctx, metadata.Pairs(authorizationHeader, authorization)))
	defer stream.cancel()
	info := &grpc.StreamServerInfo{FullMethod: sunreachv1.EconomyService_Batch_FullMethodName, IsClientStream: true, IsServerStream: true}
	result := s.interceptStream(nil, stream, info, func(_ any, admitted grpc.ServerStream) error {
		// Only gRPC's path bounds the memory of an untrusted caller's messages.
		if auth.FromContext(admitted.Context()).Role == auth.RoleReadOnly {
			return framed.ErrUnsupported
		}
		return s.serveBatchStream(admitted)
	})
	if connection.SetWriteDeadline(time.Now().Add(httpWriteTimeout)) == nil {
		_ = connection.WriteStatus(result) // The stream has ended in any case.
	}
}

// framedServerStream is a grpc.ServerStream of Frames, without metadata.
type framedServerStream struct {
	withoutMetadata
	connection *framed.Conn
	// ctx ends when the connection fails.
	ctx    context.Context
	cancel context.CancelFunc
}

func (f *framedServerStream) Context() context.Context { return f.ctx }

func (f *framedServerStream) SendMsg(message any) error {
	return f.connection.WriteFrame(framed.KindMessage, message.(*grpccodec.Frame).Data)
}

func (f *framedServerStream) RecvMsg(message any) (err error) {
	frame := message.(*grpccodec.Frame)
	if frame.Data, err = f.connection.ReadMessage(frame.Data, grpccodec.MaxMessageSizeBytes); status.Code(err) == codes.Unavailable {
		f.cancel()
	}
	return err
}
