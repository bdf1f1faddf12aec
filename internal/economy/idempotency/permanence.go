package idempotency

import "github.com/sulvane/sunreach/internal/economy/command"

// IsPermanent reports whether a result that is recorded now under key never expires.
func (t *Table) IsPermanent(key command.KeyID) bool {
	return !key.IsTimed() || t.retainsFromDecision && t.now > key.GetTimestamp().Add(maxDecisionDelay)
}
