//go:build linux

// Command candidates measures what one pair of nodes can send over a lossy link, and at what
// cost, with each candidate. Start it with -listen in one of the router's namespaces, and
// then with the same flags but that one in another. Each end prints its own CPU time.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log"
	"math/big"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

var (
	address         = flag.String("address", "10.99.2.1:7400", "the receiver's address")
	isReceiver      = flag.Bool("listen", false, "receive instead of sending")
	candidate       = flag.String("candidate", "host", "host (the default congestion control), bbr or quic")
	connectionCount = flag.Int("connections", 1, "number of parallel connections")
	duration        = flag.Duration("duration", 15*time.Second, "time from the first dial to the report")

	transferredBytes atomic.Int64
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func newTLSConfig() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // Both ends derive the same test key.
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"peer"}, NotAfter: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)}
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(encoded)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, RootCAs: roots, ServerName: "peer", NextProtos: []string{"candidates"},
	}
}

var quicConfig = &quic.Config{InitialStreamReceiveWindow: 16 << 20, InitialConnectionReceiveWindow: 16 << 20, MaxStreamReceiveWindow: 16 << 20, MaxConnectionReceiveWindow: 16 << 20}

func transferBytes(transfer func([]byte) (int, error)) {
	for buffer := make([]byte, 16<<10); ; {
		length, err := transfer(buffer)
		if transferredBytes.Add(int64(length)); err != nil {
			return
		}
	}
}

func dial() io.Writer {
	if *candidate == "quic" {
		return must(must(quic.DialAddr(context.Background(), *address, newTLSConfig(), quicConfig)).OpenUniStream())
	}
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		if *candidate == "bbr" {
			_ = socket.Control(func(descriptor uintptr) {
				err = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr")
			})
		}
		return err
	}}
	return must(tls.DialWithDialer(dialer, "tcp", *address, newTLSConfig()))
}

// listen returns the function that accepts a connection.
func listen() func() io.Reader {
	if *candidate == "quic" {
		listener := must(quic.ListenAddr(*address, newTLSConfig(), quicConfig))
		return func() io.Reader {
			return must(must(listener.Accept(context.Background())).AcceptUniStream(context.Background()))
		}
	}
	listener := must(tls.Listen("tcp", *address, newTLSConfig()))
	return func() io.Reader { return must(listener.Accept()) }
}

func main() {
	flag.Parse()
	role, accept := "sender", func() io.Reader { return nil }
	if *isReceiver {
		role, accept = "receiver", listen()
	}
	for range *connectionCount {
		go func() {
			if *isReceiver {
				transferBytes(accept().Read)
			} else {
				transferBytes(dial().Write)
			}
		}()
	}
	time.Sleep(*duration)
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	fmt.Printf("%s of %d x %s: %.2f MB/s, %d ms of CPU\n", role, *connectionCount, *candidate,
		float64(transferredBytes.Load())/1e6/duration.Seconds(), (usage.Utime.Nano()+usage.Stime.Nano())/1e6)
}
