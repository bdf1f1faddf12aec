package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
)

// Session is a scope of monotonic reads and read-your-writes, typically one
// player. It carries the consistency token from responses to later searches.
// It is safe for concurrent use. The zero value can serve as Call.Session.
type Session struct {
	client *Client
	// isShared is true for the session of Client.Read and Client.Write.
	isShared bool
	mutex    sync.Mutex
	token    token.Token
	// leaderboardToken merges only the leaderboards' tokens. With that of a write, a leaderboard would wait for its next update.
	// It is nil until the session queries a leaderboard.
	leaderboardToken *token.Token
}

// NewSession returns a session that has observed nothing.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// GetToken returns the session's consistency token, to hand to another process.
func (s *Session) GetToken() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.token.String()
}

// MergeToken makes later reads of the session at least as fresh as text.
func (s *Session) MergeToken(text string) error { return s.observeToken(text, nil, false) }

// selectToken requires s.mutex.
func (s *Session) selectToken(isLeaderboard bool) *token.Token {
	if !isLeaderboard {
		return &s.token
	}
	if s.leaderboardToken == nil {
		s.leaderboardToken = new(token.Token)
	}
	return s.leaderboardToken
}

// observeToken merges the elements of text that exceed those of untrusted, which may be nil.
func (s *Session) observeToken(text string, untrusted *token.Token, isLeaderboard bool) error {
	observed, err := token.Parse(text)
	if err != nil {
		return fmt.Errorf("consistency token: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for region, timestamp := range observed {
		if untrusted == nil || timestamp > untrusted[region] {
			s.selectToken(isLeaderboard).Observe(uint8(region), timestamp)
		}
	}
	return nil
}

// Write executes request and waits for its final result. It generates a key if
// request has none, and does not modify request. The response is never nil.
// The error is nil for OUTCOME_OK, and an *Error for every other outcome.
func (s *Session) Write(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	call := &Call{Write: request}
	response := &call.WriteResponse
	if !s.runCall(ctx, call) {
		response = &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_UNKNOWN, Error: newCancellationError()}
	}
	if response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
		return response, nil
	}
	// A call that was never submitted has no key.
	return response, newError(ctx, response.GetOutcome(), response.GetError(), cmp.Or(call.Key, request.GetIdempotencyKey(), NewKey()))
}

// Read executes request. It returns either a response or an *Error.
func (s *Session) Read(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	call := &Call{Read: request}
	if !s.runCall(ctx, call) {
		return nil, newError(ctx, sunreachv1.Outcome_OUTCOME_UNKNOWN, newCancellationError(), "")
	}
	if detail := call.ReadResponse.GetError(); detail != nil {
		return nil, newError(ctx, getReadOutcome(detail), detail, "")
	}
	return call.ReadResponse, nil
}

// runCall submits call unless ctx has ended, and reports whether it completed.
func (s *Session) runCall(ctx context.Context, call *Call) bool {
	if getContextError(ctx) != nil {
		return false
	}
	done := make(chan struct{})
	call.Session, call.Done = s, func(*Call) { close(done) }
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.Timeout, call.timeoutIncludesWatch = max(time.Until(deadline), time.Nanosecond), true
	}
	s.client.Submit(call)
	select {
	case <-done:
		return true
	case <-ctx.Done():
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		// The call has the same deadline, and knows more than "unknown".
		<-done
		return true
	}
	call.isCancelled.Store(true)
	s.client.cancelCount.Add(1)
	return false
}
