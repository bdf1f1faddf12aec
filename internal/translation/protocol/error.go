// Package protocol translates between the API's messages and the economy's
// commands and results. It validates requests, with messages that name the
// field and its value, and does no I/O.
package protocol

import (
	"errors"
	"fmt"
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxQuotedSizeBytes bounds how much of a client's text an error repeats.
const maxQuotedSizeBytes = 160

// retryAfterMilliseconds is the delay that each refusal suggests.
var retryAfterMilliseconds = [command.CodeCount]uint32{
	command.CodeOverloaded:        50,
	command.CodeRegionUnreachable: 100,
	command.CodeOutboxFull:        1000,
	command.CodePlayerMoving:      100,
	command.CodeQuotaExceeded:     5000,
	command.CodeRateLimited:       200,
}

// defaultRetryAfterMilliseconds suits a refusal that a new leader ends.
const defaultRetryAfterMilliseconds = 20

// Error is a request's failure, with its stable code.
type Error struct {
	Code    command.Code
	Message string
	// SparesRetry says that a released binary accepts the write, so that the
	// failure is the answer only if the write's key has no record.
	SparesRetry bool
	// Cause, if it wraps ErrNotInCatalog or topology.ErrUnknownRegion, says that the
	// request may be valid, and the catalog or layout of the validating node outdated.
	Cause error
}

// ErrNotInCatalog is the cause of a failure that a later catalog may not have.
var ErrNotInCatalog = errors.New("not in the catalog")

// HasCause is errors.Is for Cause. CodeUnknownAsset implies ErrNotInCatalog.
func (e *Error) HasCause(cause error) bool {
	return errors.Is(e.Cause, cause) || e.Code == command.CodeUnknownAsset && errors.Is(ErrNotInCatalog, cause)
}

// WithCause sets Cause, and returns e.
func (e *Error) WithCause(cause error) *Error {
	e.Cause = cause
	return e
}

// NewErrorf returns an Error with a formatted message.
func NewErrorf(code command.Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the code and the message.
func (e *Error) Error() string { return e.Code.String() + ": " + e.Message }

// BuildDetail returns the API form of the error.
func (e *Error) BuildDetail() *sunreachv1.Error { return BuildError(e.Code, e.Message) }

// BuildError returns the API form of code. An empty message means the code's
// general explanation.
func BuildError(code command.Code, message string) *sunreachv1.Error {
	if message == "" {
		message = code.Message()
	}
	detail := &sunreachv1.Error{Code: code.String(), Message: message}
	if code.Outcome() == command.OutcomeRefused {
		detail.RetryAfterMs = max(retryAfterMilliseconds[code], defaultRetryAfterMilliseconds)
	}
	return detail
}

// BuildReadError returns the response to a read that failed with code.
func BuildReadError(code command.Code, format string, arguments ...any) *sunreachv1.ReadResponse {
	return &sunreachv1.ReadResponse{Error: BuildError(code, fmt.Sprintf(format, arguments...))}
}

var codesByName = func() map[string]command.Code {
	codes := map[string]command.Code{}
	for code := command.CodeOK; code < command.CodeCount; code++ {
		codes[code.String()] = code
	}
	return codes
}()

// FindCode returns the code with the given API name, or zero.
func FindCode(name string) command.Code { return codesByName[name] }

// quote returns a client's text as a quoted string of bounded length.
func quote(text string) string {
	if len(text) > maxQuotedSizeBytes {
		return strconv.Quote(text[:maxQuotedSizeBytes]) + "..."
	}
	return strconv.Quote(text)
}
