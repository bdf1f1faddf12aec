// Package objectstoretest runs a real S3-compatible server, rclone, for tests.
package objectstoretest

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// Fault is how the server misbehaves. The zero value is healthy.
type Fault struct {
	// Delay precedes each request.
	Delay time.Duration
	// Of every FailurePeriod requests, one gets an error without an effect, and one after its effect.
	FailurePeriod uint64
	// IsGone closes every connection without a response.
	IsGone bool
}

// Server is a bucket behind a proxy that injects faults.
type Server struct {
	Config       objectstore.Config
	fault        atomic.Pointer[Fault]
	requestCount atomic.Uint64
	proxy        *httputil.ReverseProxy
}

var serverURLPattern = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

// IsInstalled reports whether an rclone that serves S3 is on the PATH. In CI its absence fails the test.
func IsInstalled(t testing.TB) bool {
	err := exec.CommandContext(t.Context(), "rclone", "serve", "s3", "--auth-key=a,b", "--config=", "--help").Run()
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("rclone 1.65 or later is not on the PATH: %v", err)
	}
	return err == nil
}

// Start returns a server that ends with the test. It listens on loopback and contacts no host. Without rclone it skips the test.
func Start(t testing.TB) *Server {
	t.Helper()
	if !IsInstalled(t) {
		t.Skip("S3 is NOT tested, because rclone 1.65 or later is not on the PATH")
	}
	s := &Server{Config: objectstore.Config{Location: "s3://bucket/worlds", Region: "us-east-1", AccessKeyID: "tester", SecretAccessKey: "test-secret"}}
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "bucket"), 0o700); err != nil { //nolint:forbidigo // It is temporary.
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "rclone", "serve", "s3", directory, "--addr=127.0.0.1:0", "--config=", "--cache-dir="+t.TempDir(), "--etag-hash=",
		fmt.Sprintf("--auth-key=%s,%s", s.Config.AccessKeyID, s.Config.SecretAccessKey))
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	var address string
	for lines := bufio.NewScanner(output); address == "" && lines.Scan(); {
		address = serverURLPattern.FindString(lines.Text())
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	target, err := url.Parse(address)
	if address == "" || err != nil {
		t.Fatalf("rclone ended without printing its address: address=%q, error=%v", address, err)
	}
	s.proxy = httputil.NewSingleHostReverseProxy(target)
	s.proxy.Transport, s.proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 64}, log.New(io.Discard, "", 0)
	s.SetFault(Fault{})
	front := httptest.NewServer(s)
	t.Cleanup(front.Close)
	s.Config.Endpoint = front.URL
	return s
}

// SetFault applies to later requests.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	fault, number := s.fault.Load(), s.requestCount.Add(1)
	time.Sleep(fault.Delay)
	switch {
	case fault.IsGone:
		panic(http.ErrAbortHandler)
	case fault.FailurePeriod == 0 || number%fault.FailurePeriod > 1:
		s.proxy.ServeHTTP(response, request)
	case number%fault.FailurePeriod == 1:
		s.proxy.ServeHTTP(httptest.NewRecorder(), request)
		fallthrough
	default:
		response.WriteHeader(http.StatusServiceUnavailable)
	}
}
