package conformance

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// caller is a Client or a Session.
type caller interface {
	Write(context.Context, *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error)
	Read(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
}

// startGoClient is the driver of the Go client, which runs in the test's process.
func startGoClient(t *testing.T, network *faultyNetwork, token string, deliverReply func(int, reply)) func(command) {
	queuedTokens := make(chan string, 1)
	getToken := func(context.Context) (string, error) {
		select {
		case queued := <-queuedTokens:
			return queued, nil
		default:
			return token, nil
		}
	}
	economy, err := client.Connect(t.Context(), client.Options{
		Addresses: []string{network.nodes[0].GRPCAddress}, GetToken: getToken, Timeout: testTimeout,
		DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", network.proxyAddresses[address])
		},
	})
	requireNoError(t, err)
	t.Cleanup(economy.Close)
	sessions, cancellations := map[string]*client.Session{}, map[int]context.CancelFunc{}
	return func(next command) {
		switch next.method {
		case "Cancel":
			cancellations[next.id]()
			return
		case "QueueToken":
			queuedTokens <- next.argument
			deliverReply(next.id, reply{outcome: outcomeOK})
			return
		}
		if sessions[next.session] == nil {
			sessions[next.session] = economy.NewSession()
		}
		session := sessions[next.session]
		ctx, cancel := context.WithCancel(t.Context())
		if cancellations[next.id] = cancel; next.isCancelled {
			cancel()
		}
		go func() {
			payload, err := runGoCommand(ctx, economy, session, next, func(batch *sunreachv1.LedgerBatch) error {
				deliverReply(next.id, reply{payload: protojson.Format(batch)})
				return nil
			})
			result := reply{outcome: outcomeOK, payload: payload, sessionToken: session.GetToken()}
			if err != nil {
				result.outcome, result.payload = outcomeError, err.Error()
			}
			if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
				result.outcome, result.code, result.key = failure.Outcome, failure.Code, failure.Key
			}
			deliverReply(next.id, result)
		}()
	}
}

func runGoCommand(ctx context.Context, economy *client.Client, session *client.Session, next command, handleBatch client.LedgerHandler) (string, error) {
	var target caller = session
	if next.session == "" {
		target = economy
	}
	callContext, cancel := context.WithTimeout(ctx, next.timeout)
	defer cancel()
	switch request := next.request.(type) {
	case nil:
		return "", session.MergeToken(next.argument)
	case *sunreachv1.StreamEventsRequest:
		return "", economy.StreamEvents(ctx, request, handleBatch)
	case *sunreachv1.ExportLedgerRequest:
		return "", economy.ExportLedger(ctx, request, handleBatch)
	case *sunreachv1.WriteRequest:
		response, err := target.Write(callContext, request)
		return protojson.Format(response), err
	}
	request := &sunreachv1.ReadRequest{}
	query := request.ProtoReflect().Descriptor().Fields().ByJSONName(strings.ToLower(next.method[:1]) + next.method[1:])
	request.ProtoReflect().Set(query, protoreflect.ValueOfMessage(next.request.ProtoReflect()))
	response, err := target.Read(callContext, request)
	if err != nil {
		return "", err
	}
	envelope := response.ProtoReflect()
	return protojson.Format(envelope.Get(envelope.WhichOneof(envelope.Descriptor().Oneofs().ByName("result"))).Message().Interface()), nil
}
