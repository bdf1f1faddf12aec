package client

import (
	"sync"
	"time"
)

const (
	maxRetryTokenCount = 1000
	// retryTokensPerAnswer bounds the retries of a busy client to a tenth of its goodput.
	retryTokensPerAnswer = 0.1
	// retryTokensPerSecond lets a client that gets no answers retry at all.
	retryTokensPerSecond = 100
)

// retryBudget is a token bucket for the retries that would add to an overload:
// those after an attempt timeout or an overloaded refusal. Retries after the
// failure of a node or a link do not need it.
type retryBudget struct {
	mutex sync.Mutex
	// spentCount is the number of tokens that the bucket lacks.
	spentCount float64
	refilledAt time.Duration
}

// take reports whether it could remove a token.
func (b *retryBudget) take(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now > b.refilledAt {
		b.spentCount, b.refilledAt = max(0, b.spentCount-(now-b.refilledAt).Seconds()*retryTokensPerSecond), now
	}
	if b.spentCount+1 > maxRetryTokenCount {
		return false
	}
	b.spentCount++
	return true
}

// add adds tokenCount, which may be negative, within the bucket's bounds.
func (b *retryBudget) add(tokenCount float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentCount = min(max(0, b.spentCount-tokenCount), maxRetryTokenCount)
}

// getRetryTokens returns what a response with the given error code adds to the
// budget. Each refusal costs one token, so retries stop while over a tenth of the
// attempts are refused. A retry that is served returns its token, so a backlog
// drains as fast as the nodes accept it.
func (call *Call) getRetryTokens(code string) float64 {
	tokenCount := retryTokensPerAnswer
	if code == codeOverloaded {
		tokenCount = -1
	}
	if call.holdsRetryToken {
		tokenCount++
	}
	return tokenCount
}
