package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// A retry with an empty Error.Key would get a generated key, and repeat the write.
func TestErrorOfCancelledWriteHasTheRequestKey(t *testing.T) {
	connected := connectToMock(t, &mockNode{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := connected.Write(ctx, servertest.NewTransfer("europe:1", "receipt-1"))
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Key != "receipt-1" {
		t.Fatalf("error = %#v, expected Key=\"receipt-1\"", err)
	}
}

func TestWatchEndsAtContextDeadline(t *testing.T) {
	var version atomic.Uint64
	connected := connectToMock(t, &mockNode{answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		time.Sleep(50 * time.Millisecond)
		listing := &sunreachv1.Listing{Version: version.Add(1), State: sunreachv1.ListingState_LISTING_STATE_OPEN}
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Listing{Listing: listing}}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	deadline, _ := ctx.Deadline()
	for listing, err := range connected.NewSession().WatchListing(ctx, 1) {
		if overrun := time.Since(deadline); err == nil && overrun > 2*time.Second {
			t.Fatalf("the watch yielded version=%d at %v after the context's deadline, expected it to have ended", listing.GetVersion(), overrun)
		}
	}
}

func TestTokenOfOneRequestDoesNotConstrainOtherCallers(t *testing.T) {
	const futureToken = "zzzzzzzzzzz"
	receivedTokens := make(chan string, 2)
	connected := connectToMock(t, &mockNode{answerRead: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		receivedTokens <- request.GetSearchListings().GetConsistencyToken()
		// A node's token is at least the request's.
		return &sunreachv1.ReadResponse{ConsistencyToken: request.GetSearchListings().GetConsistencyToken()}
	}})
	for _, token := range []string{futureToken, ""} {
		query := &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{ConsistencyToken: token}}
		if _, err := connected.Read(t.Context(), &sunreachv1.ReadRequest{Query: query}); err != nil {
			t.Fatal(err)
		}
	}
	if _, second := <-receivedTokens, <-receivedTokens; second != "" {
		t.Fatalf("a search without a token was sent with consistency_token=%q, which no node has issued", second)
	}
}

func TestLeaderboardGetsTheTokenOfAnEarlierLeaderboard(t *testing.T) {
	receivedTokens := make(chan string, 2)
	session := connectToMock(t, &mockNode{answerRead: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		receivedTokens <- request.GetGetLeaderboard().GetConsistencyToken()
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Leaderboard{Leaderboard: &sunreachv1.Leaderboard{ConsistencyToken: "5"}}}
	}}).NewSession()
	if err := session.MergeToken("z"); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"", "5"} {
		if _, err := session.GetLeaderboard(t.Context(), &sunreachv1.GetLeaderboardRequest{}); err != nil {
			t.Fatal(err)
		}
		if actual := <-receivedTokens; actual != expected {
			t.Errorf("consistency_token=%q, expected %q", actual, expected)
		}
	}
}

func TestPendingOutcomeDoesNotHaveCodeOfRefusal(t *testing.T) {
	var attemptCount atomic.Int64
	connected := connectToMock(t, &mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		if attemptCount.Add(1) == 1 {
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_PENDING}
		}
		return &sunreachv1.WriteResponse{
			Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "region_unreachable", Region: "europe", RetryAfterMs: 60_000},
		}
	}})
	_, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "key"))
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Outcome != sunreachv1.Outcome_OUTCOME_PENDING || failure.Code != "" {
		t.Fatalf("error = %v, expected OUTCOME_PENDING with an empty Code, as Error documents", err)
	}
}

func TestUnknownOutcomeDoesNotHaveCodeOfLaterAttempt(t *testing.T) {
	for code, outcome := range map[string]sunreachv1.Outcome{
		"overloaded": sunreachv1.Outcome_OUTCOME_REFUSED, "unauthenticated": sunreachv1.Outcome_OUTCOME_ERROR,
	} {
		var attemptCount atomic.Int64
		connected := connectToMock(t, &mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if attemptCount.Add(1) == 1 {
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_UNKNOWN, Error: &sunreachv1.Error{Code: "unknown"}}
			}
			return &sunreachv1.WriteResponse{Outcome: outcome, Error: &sunreachv1.Error{Code: code, RetryAfterMs: 60_000}}
		}})
		response, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "receipt-1"))
		if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN || response.GetError().GetCode() != "unknown" {
			t.Errorf("after code=%s: response = %v, expected OUTCOME_UNKNOWN with code=unknown", code, response)
		}
		if !strings.Contains(err.Error(), code) || !strings.Contains(err.Error(), "receipt-1") {
			t.Errorf("error = %v, expected it to name %s and the key", err, code)
		}
	}
}

func TestWriteWithExpiredContextIsNotSent(t *testing.T) {
	receivedKeys := make(chan string, 2)
	connected := connectToMock(t, &mockNode{answerWrite: func(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		receivedKeys <- request.GetIdempotencyKey()
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
	}})
	ctx, cancel := context.WithDeadline(t.Context(), time.Now().Add(-time.Second))
	defer cancel()
	_, err := connected.Write(ctx, servertest.NewTransfer("europe:1", ""))
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Key == "" || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %#v, expected a key and context.DeadlineExceeded", err)
	}
	if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "second")); err != nil || <-receivedKeys != "second" {
		t.Errorf("the node received the expired write, or the second write failed with %v", err)
	}
}

func TestUnansweredWatchEndsAtContextDeadline(t *testing.T) {
	connected := connectToMock(t, &mockNode{answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		select {
		case <-t.Context().Done():
		case <-time.After(20 * time.Second):
		}
		return &sunreachv1.ReadResponse{}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	query := &sunreachv1.ReadRequest_WatchListing{WatchListing: &sunreachv1.WatchRequest{Id: 1, WaitMs: 30_000}}
	if _, err := connected.Read(ctx, &sunreachv1.ReadRequest{Query: query}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("error = %v, expected context.DeadlineExceeded", err)
	}
}
