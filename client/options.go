package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// Options configures a Client. It needs Addresses, and Token or GetToken.
type Options struct {
	// Addresses are the gRPC addresses ("host:port") of one or more nodes. The
	// client learns the others from the first that answers.
	Addresses []string
	// Region is the name of the region whose nodes receive the requests. The
	// default is the region of the first node that answers and is not impaired.
	Region string
	// Token is the bearer token.
	Token string
	// GetToken, if set, replaces Token. It is called for each new stream or RPC,
	// and must return a fresh token once the previous one has expired. After
	// an error it is called again, and calls wait for it until their timeout.
	GetToken func(context.Context) (string, error)
	// TLS configures transport security. Without it, a token is sent only to
	// loopback addresses.
	TLS *tls.Config
	// SendWindow is the minimum interval between two batches to one busy node.
	// A longer window costs latency and saves CPU. The default is 1 ms. The client
	// lengthens it to an eighth of a node's lowest recent latency, up to 10 ms.
	SendWindow time.Duration
	// DirectRequestsPerSecond is the rate of requests for one node from which the client sends them straight to it.
	// Fewer go through the client's entry node, and share its messages. The default is 100 in a region of over 24 nodes,
	// which bounds the connections, and 1 in others. With a hundred clients, 800 halves the packets and saves
	// the nodes 5% to 17% of their CPU time, but adds a round trip within the region, which on a noisy network
	// raised the p99 by 40 ms. Set it where that round trip is under 1 ms; see journal/entry-nodes.md.
	DirectRequestsPerSecond int
	// Timeout bounds a call over all of its attempts. The default is 10 s, which for a job's call that waits
	// for capacity counts from the last result of such a call, so that a job of any size can finish (docs/overload.md).
	// For a read that has had no response, not even a refusal, it counts from the last result of a read that has taken 2 s.
	Timeout time.Duration
	// AttemptTimeout is the time after which an unanswered request is also sent to
	// another node, if the retry budget allows. It quadruples after each such retry,
	// and a late response still completes the call. The default is 1 s plus the time
	// that the server may wait for a pending result.
	AttemptTimeout time.Duration
	// SilenceTimeout is the time without any message from a node after which its
	// outstanding requests move to another node. A node with outstanding requests
	// sends a message at least every 100 ms. The default is 300 ms; raise it if
	// the round trip to the region exceeds 150 ms.
	SilenceTimeout time.Duration
	// MaxRetryQueueLength bounds the calls of each class (docs/overload.md) that wait to retry after overloaded.
	// Further ones end with that refusal. The default is 16,384, beyond which calls
	// with the default timeout are sent later, as bulk work.
	MaxRetryQueueLength int
	// OnAttempt, if set, observes the end of every attempt, under the same rules
	// as Call.Done.
	OnAttempt func(*Call, Attempt)
	// DialContext, if set, opens the client's TCP connections.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
	// DialOptions are applied after the client's own. With any, batch streams use gRPC,
	// which passes each message through two more goroutines on each side.
	DialOptions []grpc.DialOption

	hasDefaultTimeout, hasDefaultRetryQueue bool
}

func (o *Options) applyDefaults() {
	o.hasDefaultTimeout, o.hasDefaultRetryQueue = o.Timeout == 0, o.MaxRetryQueueLength == 0
	o.SendWindow = cmp.Or(o.SendWindow, time.Millisecond)
	o.Timeout = limitTimeout(cmp.Or(o.Timeout, 10*time.Second))
	o.MaxRetryQueueLength = cmp.Or(o.MaxRetryQueueLength, 1<<14)
	o.SilenceTimeout = limitTimeout(cmp.Or(o.SilenceTimeout, 300*time.Millisecond))
}

// limitTimeout bounds timeout to 36 years, so that neither a deadline nor attemptTimeoutFactor overflows.
func limitTimeout(timeout time.Duration) time.Duration { return min(timeout, math.MaxInt64/8) }

const (
	// A static window also disables gRPC's bandwidth probes, which cost a
	// wake-up on both sides for each batch.
	flowControlWindowBytes = 8 << 20
	socketBufferSizeBytes  = 128 << 10
)

// Dial returns a plain gRPC connection to one node, with the TLS, token and
// dial options of options. Use it for the generated service clients.
func Dial(address string, options Options) (*grpc.ClientConn, error) {
	if _, err := options.checkAddress(address); err != nil {
		return nil, err
	}
	transportCredentials := insecure.NewCredentials()
	if options.TLS != nil {
		transportCredentials = credentials.NewTLS(options.TLS)
	}
	dialOptions := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithChainUnaryInterceptor(checkTokenScope),
		grpc.WithStaticStreamWindowSize(flowControlWindowBytes),
		grpc.WithStaticConnWindowSize(flowControlWindowBytes),
		grpc.WithReadBufferSize(socketBufferSizeBytes),
		grpc.WithWriteBufferSize(socketBufferSizeBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}
	if options.Token != "" || options.GetToken != nil {
		dialOptions = append(dialOptions, grpc.WithPerRPCCredentials(bearerCredentials{options.Token, options.GetToken}))
	}
	if options.DialContext != nil {
		dialOptions = append(dialOptions, grpc.WithContextDialer(options.DialContext))
	}
	return grpc.NewClient("passthrough:///"+address, append(dialOptions, options.DialOptions...)...)
}

// checkAddress returns the host of address, unless a token would reach it unencrypted.
func (o *Options) checkAddress(address string) (host string, err error) {
	if host, _, err = net.SplitHostPort(address); err != nil {
		return "", fmt.Errorf("address=%q: %w", address, err)
	}
	if (o.Token != "" || o.GetToken != nil) && o.TLS == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return "", fmt.Errorf("address=%q is not a loopback address, so sending a token requires TLS", address)
	}
	return host, nil
}

const authorizationHeader = "authorization"

type bearerCredentials struct {
	token    string
	getToken func(context.Context) (string, error)
}

func (b bearerCredentials) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	token := b.token
	if b.getToken != nil {
		var err error
		if token, err = b.getToken(ctx); err != nil {
			// gRPC would report an error without a status as Unauthenticated, which is final.
			return nil, status.Errorf(codes.Unavailable, "get token: %v", err)
		}
	}
	return map[string]string{authorizationHeader: "Bearer " + token}, nil
}

// RequireTransportSecurity is false because Dial has checked the address.
func (bearerCredentials) RequireTransportSecurity() bool { return false }
