package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"
)

// Proxy is an HTTP CONNECT proxy for connections to nodes of other regions.
type Proxy struct {
	Address string `toml:"address"`
	// IncludeOwnRegion sends connections inside the region through the proxy too.
	IncludeOwnRegion bool `toml:"include_own_region"`
}

// dialPeer connects and sends the hello. It does not wait for the reply, so
// the first frames save a round trip. The handshake deadline is still set.
func (t *Transport) dialPeer(ctx context.Context, remote *peer, class Class) (*connection, error) {
	address := remote.address
	if remote.hasProxy {
		address = t.config.Proxy.Address
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	link := newConnection(socket)
	defer context.AfterFunc(ctx, link.abort)()
	if err := t.startHandshake(link, remote, class); err != nil {
		link.abort()
		return nil, err
	}
	return link, nil
}

func (t *Transport) startHandshake(link *connection, remote *peer, class Class) error {
	if remote.hasProxy {
		if err := openTunnel(link, remote.address); err != nil {
			return err
		}
	}
	if err := link.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if t.config.TLS != nil {
		if err := link.startClientTLS(t.config.TLS, GetCertificateName(remote.id)); err != nil {
			return err
		}
	}
	return t.writeHello(link, remote.id, class)
}

func openTunnel(link *connection, address string) error {
	if err := link.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(link, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	//nolint:bodyclose // The body of a CONNECT response is the tunnel.
	response, err := http.ReadResponse(link.socket.reader, &http.Request{Method: http.MethodConnect})
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return nil
	case response.StatusCode == http.StatusBadGateway:
		return fmt.Errorf("proxy cannot connect to %s: %w", address, syscall.ECONNREFUSED)
	}
	return fmt.Errorf("proxy answered CONNECT %s with status %q", address, response.Status)
}
