package peer

import (
	"math"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// ReceiveCounts counts the frames and records from other nodes. The zero value is ready to use.
type ReceiveCounts struct {
	frames  [transport.ClassBulk + 1]uint64
	records [math.MaxUint8 + 1]uint64
}

// CountFrame counts a frame of class.
func (c *ReceiveCounts) CountFrame(class transport.Class) { c.frames[class]++ }

// CountRecord counts a record of kind.
func (c *ReceiveCounts) CountRecord(kind RecordKind) { c.records[kind]++ }

// Describe adds the counts to status.
func (c *ReceiveCounts) Describe(status *sunreachv1.NodeStatus) {
	status.ReceivedFrameCounts = []*sunreachv1.CodeCount{
		{Code: "raft", Count: c.frames[transport.ClassRaft]},
		{Code: "live", Count: c.frames[transport.ClassLive]},
		{Code: "bulk", Count: c.frames[transport.ClassBulk]},
	}
	var otherCount uint64
	for _, count := range c.records {
		otherCount += count
	}
	addRecords := func(name string, count uint64) {
		status.ReceivedRecordCounts = append(status.ReceivedRecordCounts, &sunreachv1.CodeCount{Code: name, Count: count})
		otherCount -= count
	}
	addRecords("call", c.records[RecordCall])
	addRecords("result", c.records[RecordResult])
	addRecords("segment", c.records[RecordSegment]+c.records[RecordChecksumSegment]+c.records[RecordRelayedSegment])
	addRecords("acknowledgement", c.records[RecordAcknowledgement]+c.records[RecordChecksumAcknowledgement])
	addRecords("leader", c.records[RecordLeader])
	addRecords("ping", c.records[RecordPing])
	addRecords("topology", c.records[RecordWorld])
	addRecords("other", otherCount)
}
