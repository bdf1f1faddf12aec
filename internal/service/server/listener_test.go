package server

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// relabeledListener makes its loopback connections appear to have another local address.
type relabeledListener struct {
	net.Listener
	ip string
}

func (l relabeledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return relabeledConnection{connection, l.ip}, err
}

type relabeledConnection struct {
	net.Conn
	ip string
}

func (c relabeledConnection) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }

func TestPlaintextIsAcceptedOnlyOnLoopback(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	for _, testCase := range []struct {
		localIP, scheme string
		isAccepted      bool
	}{{"127.0.0.1", "http", true}, {"::1", "https", true}, {"192.0.2.1", "https", true}, {"192.0.2.1", "http", false}} {
		httpServer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }))
		config := &tls.Config{Certificates: certificateSource.TLS.Certificates}
		httpServer.Listener = newSecureListener(relabeledListener{httpServer.Listener, testCase.localIP}, config, "http/1.1")
		httpServer.Start()
		response, err := certificateSource.Client().Get(testCase.scheme + "://" + httpServer.Listener.Addr().String())
		if err == nil {
			err = response.Body.Close()
		}
		if (err == nil) != testCase.isAccepted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
		httpServer.Close()
	}
}

// forwardedConnection arrives on loopback from elsewhere, as one does through a destination NAT rule.
type forwardedConnection struct{ net.Conn }

func (forwardedConnection) LocalAddr() net.Addr             { return &net.TCPAddr{IP: net.IPv6loopback} }
func (forwardedConnection) RemoteAddr() net.Addr            { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }
func (forwardedConnection) Read(buffer []byte) (int, error) { return copy(buffer, "G"), nil }

func TestPlaintextIsAcceptedOnlyFromLoopback(t *testing.T) {
	if _, err := (secureListener{}).detectTransport(forwardedConnection{}); err == nil {
		t.Error("a plaintext connection from another address was accepted")
	}
}
