package economy

import (
	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/drop"
)

// No export has the secret of a draw that still takes entries, and so no backup has.
// A restored shard derives new secrets from the entropy of its first entry.

// RedactRecord returns the value that an export has for a record. It does not modify value.
func RedactRecord(key, value []byte) []byte {
	if drop.IsSecretKey(key) {
		return make([]byte, len(value))
	}
	return value
}

// AddEntropy adds bytes from fill if a draw of state awaits its seed, or the entry may renew secrets after a restore.
// It follows AddMessages, because a message can raise the version.
func (b *EntryBuilder) AddEntropy(state *State, fill func(buffer []byte)) {
	if state.drops.Draws.NeedsEntropy() || b.mayRenewSecrets(state) {
		entropy := make([]byte, draw.SeedSizeBytes)
		fill(entropy)
		b.parts = wire.AppendBytes(append(b.parts, partEntropy), entropy)
	}
}
