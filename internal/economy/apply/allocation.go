package apply

import "github.com/sulvane/sunreach/internal/economy/objectid"

// unusedRecord is the archived record of an ID that AllocateIDs has skipped. Every real record is longer.
var unusedRecord = []byte{0}

// IsUnusedRecord reports whether an archived record stands for an ID that no listing or trade has had.
func IsUnusedRecord(record []byte) bool { return len(record) == len(unusedRecord) }

func (c *Context) countSkippedIDs(kind objectid.Kind, count uint64) uint64 {
	if c.Superseded.IssuesRoundedIDs || count == 0 {
		return 0
	}
	if kind == objectid.DropAuction {
		return count
	}
	return objectid.CountSkippedIDs(c.IDs.GetLastID(kind)+1, count)
}

// AllocateIDs returns the first of count consecutive new IDs, which avoid those that objectid.MayBeRounded if they can.
// A skipped ID of a listing or trade gets an archived record, because audits and repairs expect one for each ID that is not open.
func (c *Context) AllocateIDs(kind objectid.Kind, count uint64) uint64 {
	for range c.countSkippedIDs(kind, count) {
		if id := c.IDs.AllocateIDs(kind, 1); kind == objectid.Listing || kind == objectid.Trade {
			c.Records.ArchiveObject(id, unusedRecord)
		}
	}
	firstID := c.IDs.AllocateIDs(kind, count)
	if kind == objectid.Serial && !c.Superseded.IssuesRoundedSerials {
		return objectid.SelectSerials(firstID, count)
	}
	return firstID
}

// AllocateUnarchivedID returns a new ID of objectid.Trade for an object that the archive never has.
func (c *Context) AllocateUnarchivedID() uint64 {
	id := c.AllocateIDs(objectid.Trade, 1)
	c.Records.ArchiveObject(id, unusedRecord)
	return id
}

// AllocateDropAuctions returns the first of the sequence numbers for count auctions of a drop. Their IDs are on different
// shards, which round differently, so each gets two numbers and uses the odd one.
func (c *Context) AllocateDropAuctions(count uint64) uint64 {
	return c.IDs.AllocateDropAuctions(count + c.countSkippedIDs(objectid.DropAuction, count))
}
