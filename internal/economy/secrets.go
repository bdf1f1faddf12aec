package economy

import (
	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/drop"
)

// No export has the seed of a draw that still takes entries, and so no backup has.
// A restored shard derives new seeds from random bytes in its first entry of format.Version3.

// RedactRecord returns the value that an export has for a record. It does not modify value.
func RedactRecord(key, value []byte) []byte {
	if drop.IsSecretKey(key) {
		return make([]byte, len(value))
	}
	return value
}

// AddEntropy adds bytes from fill if the entry may be the first of format.Version3 after a restore of state.
// It follows AddMessages, because a message can raise the version.
func (b *EntryBuilder) AddEntropy(state *State, fill func(buffer []byte)) {
	if !state.isRestored && (state.context.Epoch == 0 || state.context.Version >= format.Version3) {
		return
	}
	if checked, err := state.checkEntry(b.Finish(0, 0)); err != nil || checked.version < format.Version3 {
		return
	}
	entropy := make([]byte, draw.SeedSizeBytes)
	fill(entropy)
	b.parts = wire.AppendBytes(append(b.parts, partEntropy), entropy)
}

// findEntropy returns the bytes that AddEntropy added to the encoded parts, or nil.
func findEntropy(encoded []byte) []byte {
	decoder := wire.NewDecoder(encoded)
	var part entryPart
	for decoder.Len() > 0 && part.entropy == nil {
		part.decode(&decoder)
	}
	return part.entropy
}
