package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxBufferedSizeBytes bounds, by role, the large requests that are arriving from
// one subject, and the responses of its ended RPCs that it has not read.
var maxBufferedSizeBytes = map[auth.Role]int{auth.RolePlayer: 4 << 20, auth.RoleReadOnly: 128 << 20}

// bufferAccounts has the buffered bytes of each subject that has any. The zero value is ready to use.
type bufferAccounts struct {
	mutex sync.Mutex
	sizes map[string]int
}

// bufferAccount is one subject's part of bufferAccounts.
type bufferAccount struct {
	accounts  *bufferAccounts
	principal *auth.Principal
}

// findAccount returns nil unless the role of principal, which may be nil, has a bound.
func (a *bufferAccounts) findAccount(principal *auth.Principal) *bufferAccount {
	if principal == nil || maxBufferedSizeBytes[principal.Role] == 0 {
		return nil
	}
	return &bufferAccount{a, principal}
}

func (s *Server) findBufferAccount(ctx context.Context) *bufferAccount {
	return s.bufferAccounts.findAccount(auth.FromContext(ctx))
}

// addSize counts deltaBytes, which may be negative, and reports whether the account was below its bound before.
func (a *bufferAccount) addSize(deltaBytes int) (wasBelowBound bool) {
	accounts, subject := a.accounts, a.principal.Subject
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	previous := accounts.sizes[subject]
	switch {
	case previous+deltaBytes == 0:
		delete(accounts.sizes, subject)
	case accounts.sizes == nil:
		accounts.sizes = map[string]int{subject: deltaBytes}
	default:
		accounts.sizes[subject] = previous + deltaBytes
	}
	return previous < maxBufferedSizeBytes[a.principal.Role]
}

func (a *bufferAccount) newOverloadError() error {
	return protocol.NewErrorf(command.CodeOverloaded, "subject=%q has reached the limit of %d bytes of incomplete requests and unread responses for role=%s",
		a.principal.Subject, maxBufferedSizeBytes[a.principal.Role], a.principal.Role)
}

// checkBound passes for a nil account.
func (a *bufferAccount) checkBound() error {
	if a != nil && !a.addSize(0) {
		return a.newOverloadError()
	}
	return nil
}

// runWithRequest counts a large request of sizeBytes while receive runs. The account may be nil.
func (a *bufferAccount) runWithRequest(sizeBytes int, receive func() error) error {
	if a == nil || sizeBytes <= maxSmallRequestSizeBytes {
		return receive()
	}
	defer a.addSize(-sizeBytes)
	if !a.addSize(sizeBytes) {
		return a.newOverloadError()
	}
	return receive()
}

// runWithBody is runWithRequest for the requestBody of r. A large one of unknown length counts as the largest.
func (a *bufferAccount) runWithBody(r *http.Request, serve func(*http.Request)) error {
	sizeBytes := int(min(r.ContentLength, int64(getMaxRequestSizeBytes(auth.FromContext(r.Context())))))
	if body := r.Body.(requestBody); a != nil && sizeBytes < 0 {
		prefix, _ := io.ReadAll(io.LimitReader(body, maxSmallRequestSizeBytes+1)) // The next read repeats an error.
		if len(prefix) > maxSmallRequestSizeBytes {
			sizeBytes = getMaxRequestSizeBytes(a.principal)
		}
		r.Body = requestBody{io.NopCloser(io.MultiReader(bytes.NewReader(prefix), body)), body.runDecoder, body.envelope}
	}
	return a.runWithRequest(sizeBytes, func() error {
		serve(r)
		return nil
	})
}

// countingWriter counts each write of an HTTP response until the connection has accepted it.
type countingWriter struct {
	http.ResponseWriter
	account *bufferAccount
}

func (c countingWriter) Write(data []byte) (int, error) {
	c.account.addSize(len(data))
	defer c.account.addSize(-len(data))
	return c.ResponseWriter.Write(data)
}

// Unwrap lets an http.ResponseController flush the response.
func (c countingWriter) Unwrap() http.ResponseWriter { return c.ResponseWriter }
