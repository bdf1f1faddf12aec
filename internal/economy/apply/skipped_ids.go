package apply

import "github.com/sulvane/sunreach/internal/economy/objectid"

// MayEndSkippedRange reports whether sequence can be the last ID of kind that one of the shard's restores has skipped.
func (c *Context) MayEndSkippedRange(kind objectid.Kind, sequence uint64) bool {
	return sequence%objectsPerMillisecond == 0 && sequence <= getSequenceLimit(kind, c.Epoch)
}
