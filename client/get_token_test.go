package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestGetTokenErrorIsRetried(t *testing.T) {
	const failureCount = 10
	var remainingFailureCount atomic.Int64
	connected := connectToMock(t, &mockNode{
		isDraining: true, // Each write makes the client open a new stream.
		history:    mockHistory{nextBatches: map[string]*sunreachv1.LedgerBatch{"": {Cursor: "1", IsLast: new(true)}}},
		answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
		},
		configure: func(options *client.Options) {
			options.Timeout = time.Minute
			options.GetToken = func(context.Context) (string, error) {
				if remainingFailureCount.Add(-1) >= 0 {
					return "", errors.New("the token issuer is unreachable")
				}
				return "fresh", nil
			}
		},
	})
	remainingFailureCount.Store(failureCount)
	if err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{}, func(*sunreachv1.LedgerBatch) error { return nil }); err != nil {
		t.Errorf("export with failure_count=%d: %v", failureCount, err)
	}
	remainingFailureCount.Store(failureCount)
	for index := range 2 {
		if _, err := connected.Write(t.Context(), &sunreachv1.WriteRequest{Player: "europe:1"}); err != nil {
			t.Errorf("write %d with failure_count=%d: %v", index, failureCount, err)
		}
	}
}

func TestStreamRenewsTokenOnceBeforeFirstBatch(t *testing.T) {
	for _, failureCount := range []int64{1, 2} {
		var callCount atomic.Int64
		connected := connectToMock(t, &mockNode{
			history: mockHistory{
				nextBatches: map[string]*sunreachv1.LedgerBatch{"": {Cursor: "1", IsLast: new(true)}},
				checkExport: func() error {
					if callCount.Add(1) <= failureCount {
						return status.Error(codes.Unauthenticated, "the token expired")
					}
					return nil
				},
			},
			configure: func(options *client.Options) {
				options.Timeout = time.Minute
				options.GetToken = func(context.Context) (string, error) { return "token", nil }
			},
		})
		err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{}, func(*sunreachv1.LedgerBatch) error { return nil })
		if (err == nil) != (failureCount == 1) {
			t.Errorf("export with failure_count=%d: %v; expected success only after one failure", failureCount, err)
		}
	}
}

func TestConnectRetriesGetTokenError(t *testing.T) {
	var callCount atomic.Int64
	connectToMock(t, &mockNode{configure: func(options *client.Options) {
		options.Timeout = time.Minute
		options.GetToken = func(context.Context) (string, error) {
			if callCount.Add(1) <= 3 {
				return "", errors.New("the token issuer is unreachable")
			}
			return "fresh", nil
		}
	}})
}

func TestWriteIsRefusedIfExpiredTokenIsNotRenewed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var isExpired atomic.Bool
		connected := connectToMock(t, &mockNode{
			isDraining: true,
			answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				isExpired.Store(true)
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{Code: "unauthenticated"}}
			},
			configure: func(options *client.Options) {
				options.GetToken = func(context.Context) (string, error) {
					if isExpired.Load() {
						return "", errors.New("the token issuer is unreachable")
					}
					return "expiring", nil
				}
			},
		})
		response, _ := connected.Write(t.Context(), &sunreachv1.WriteRequest{Player: "europe:1"})
		if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_REFUSED || response.GetError().GetCode() != "unavailable" {
			t.Errorf("response = %v, expected a refusal with code=unavailable", response)
		}
	})
}
