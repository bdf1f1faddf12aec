package apply

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A shard's lead is its timestamp minus its cell time. Connected shards have the same timestamp, so the difference
// of their leads is the offset between their cells' clocks. That offset stays valid while the leads decay without
// the fastest region. From format.Version3 a shard uses it to date another shard's action that arrives late.

const (
	// reconnectionDuration is how long after a fault a shard may lack a recent timestamp, or an action that it has missed.
	reconnectionDuration = 10 * time.Second
	// maxDetectionDelay exceeds the time for which a lead can decay before an entry has the unreachable region.
	maxDetectionDelay = 5 * time.Second
	// A lead varies with the delays of messages. Within these bounds it counts as constant.
	maxLeadDecrease, maxLeadIncrease = 100 * time.Millisecond, 250 * time.Millisecond
	// maxAgeAfterStep limits the use of a lead from before a possible step of the cell's clocks.
	maxAgeAfterStep = time.Minute
)

// leadMeasurement says that a shard had lead from timestamp start to end, at both of which it reached every region. end is zero if there is none.
type leadMeasurement struct{ lead, start, end hlc.Timestamp }

func (m *leadMeasurement) overlaps(other *leadMeasurement) bool {
	return m.end != 0 && other.end != 0 && m.start <= other.end && other.start <= m.end
}

// ConnectedLead has a shard's last lead while it reached every region. It is zero before format.Version3.
type ConnectedLead struct {
	measurement leadMeasurement
	// faultAt is the cell time of the last entry that was discontinuous or had an unreachable region.
	faultAt hlc.Timestamp
	// steppedAt is the cell time of the first discontinuous entry or increase of the lead since measurement, or zero. Either may be a step of this cell's clocks.
	steppedAt hlc.Timestamp
}

// Advance takes the clock of each entry. isDiscontinuous says that it follows a gap in the log, or has hlc.EntryTime.IsSlowed.
func (c *ConnectedLead) Advance(clock *hlc.LogClock, isDiscontinuous, hasUnreachableRegion bool) {
	lead, measured := clock.Timestamp-clock.Now, &c.measurement
	if c.faultAt = min(c.faultAt, clock.Now); isDiscontinuous || hasUnreachableRegion {
		c.faultAt = clock.Now
	}
	if c.steppedAt == 0 && (isDiscontinuous || lead.Sub(measured.lead) > maxLeadIncrease) {
		c.steppedAt = clock.Now
	}
	switch isLower := measured.lead.Sub(lead) > maxLeadDecrease; {
	case clock.Now.Sub(c.faultAt) < reconnectionDuration:
		if c.steppedAt != 0 && clock.Now.Sub(c.steppedAt).Abs() > maxAgeAfterStep {
			*measured = leadMeasurement{lead: measured.lead} // HasLeadGrown still needs the lead.
		}
	case measured.end == 0, c.steppedAt != 0, isLower && clock.Timestamp.Sub(measured.end) > maxDetectionDelay:
		*measured, c.steppedAt = leadMeasurement{lead, clock.Timestamp, clock.Timestamp}, 0
	case !isLower:
		measured.end = clock.Timestamp
	}
}

func (c *ConnectedLead) listFields() []*hlc.Timestamp {
	return append(c.measurement.listFields(), &c.faultAt, &c.steppedAt)
}

func (m *leadMeasurement) listFields() []*hlc.Timestamp {
	return []*hlc.Timestamp{&m.lead, &m.start, &m.end}
}

// Append appends tag and the value to buffer, unless the value is zero.
func (c *ConnectedLead) Append(buffer []byte, tag uint8) []byte {
	if *c == (ConnectedLead{}) {
		return buffer
	}
	return appendTimestamps(append(buffer, tag), c.listFields())
}

// ReadConnectedLead reads a value written by ConnectedLead.Append.
func ReadConnectedLead(decoder *wire.Decoder, tag uint8) (value ConnectedLead) {
	readTimestamps(decoder, tag, value.listFields())
	return value
}

// DecisionLead accompanies the timestamp of an action, for Context.DateDecision. It is zero if the deciding cell's clocks may have stepped.
type DecisionLead struct {
	measurement leadMeasurement
	// lead is the deciding shard's at the decision.
	lead hlc.Timestamp
}

func (d *DecisionLead) listFields() []*hlc.Timestamp {
	return append(d.measurement.listFields(), &d.lead)
}

// Append appends tag and the value to buffer, unless the value is zero.
func (d *DecisionLead) Append(buffer []byte, tag uint8) []byte {
	if *d == (DecisionLead{}) {
		return buffer
	}
	return appendTimestamps(append(buffer, tag), d.listFields())
}

// ReadDecisionLead reads a value written by DecisionLead.Append.
func ReadDecisionLead(decoder *wire.Decoder, tag uint8) (value DecisionLead) {
	readTimestamps(decoder, tag, value.listFields())
	return value
}

func appendTimestamps(buffer []byte, fields []*hlc.Timestamp) []byte {
	for _, field := range fields {
		buffer = records.AppendIntegers(buffer, uint64(*field))
	}
	return buffer
}

func readTimestamps(decoder *wire.Decoder, tag uint8, fields []*hlc.Timestamp) {
	if decoder.SkipTag(tag) {
		for _, field := range fields {
			records.ReadInteger(decoder, field)
		}
	}
}

// GetDecisionLead returns the DecisionLead of an action that the current entry decides.
func (c *Context) GetDecisionLead() DecisionLead {
	if c.ConnectedLead.steppedAt != 0 || c.ConnectedLead.measurement.end == 0 {
		return DecisionLead{}
	}
	return DecisionLead{c.ConnectedLead.measurement, c.Clock.Timestamp - c.Clock.Now}
}

// HasLeadGrown reports whether the shard's lead exceeds its measured one. Another cell's clocks have then stepped forward, or its own back.
func (c *Context) HasLeadGrown() bool {
	return (c.Clock.Timestamp - c.Clock.Now).Sub(c.ConnectedLead.measurement.lead) > maxLeadIncrease
}

// DateDecision returns the time, by this cell's clock, of an action that any shard decided at timestamp. Unless
// isMeasured, it relies on the age of timestamp, which is exact only if this shard's lead is what it was at the decision.
func (c *Context) DateDecision(timestamp hlc.Timestamp, origin DecisionLead) (decidedAt hlc.Timestamp, isMeasured bool) {
	own, lead, age := &c.ConnectedLead.measurement, c.Clock.Timestamp-c.Clock.Now, max(0, c.Clock.Timestamp-timestamp)
	steppedAt := c.ConnectedLead.steppedAt // The offset is outdated if this cell's clocks may have stepped before the decision, or back.
	if !own.overlaps(&origin.measurement) || c.HasLeadGrown() || steppedAt != 0 && steppedAt < timestamp-lead {
		return timestamp - lead, false
	}
	measured := timestamp - origin.lead + origin.measurement.lead - own.lead
	// Timestamps advance at half speed or more, so the true age is at most twice theirs.
	decidedAt = min(max(measured, timestamp-lead-age), timestamp-lead+age)
	return decidedAt, decidedAt == measured
}
