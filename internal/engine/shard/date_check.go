package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// If a cell's time is far from that of its last entry, the cell was down or its date is
// wrong. Its nodes ask the other cells for their time before they date an entry, and hold
// their own clocks' date as a step if those contradict it. The same answers break a tie between the cell's own clocks.

const (
	dateRequestInterval = 300 * time.Millisecond
	// dateCheckTimeout is how long a node waits for a silent cell of a reachable region.
	dateCheckTimeout = 3 * time.Second
	// checkedDateLifetime is how long a result lasts unless an entry follows. More cells may answer later.
	checkedDateLifetime = 2 * time.Second
)

// dateCheck is a node's comparison of its cell's date with the other cells'.
type dateCheck struct {
	// isUnchecked says that the node's leaders must not propose in this cycle.
	isUnchecked bool
	// logTime is the latest cell time that a local replica has applied, or zero.
	logTime hlc.Timestamp
	// samples has other cells' times minus the monotonic time, by cell name. It is nil unless the check is running.
	samples                  map[string]hlc.Timestamp
	startedAt, nextRequestAt time.Duration
	requestCount             int
	// firstTimestamps has the first answer of each cell before format.Version3.
	firstTimestamps map[string]hlc.Timestamp
	// checkedBase is the last result minus the monotonic time. It is valid until checkedUntil,
	// and again once an entry has moved logTime from checkedLogTime.
	checkedBase, checkedLogTime hlc.Timestamp
	checkedUntil                time.Duration
}

func isSameDate(left, right hlc.Timestamp) bool { return left.Sub(right).Abs() <= hlc.MaxAutomaticStep }

// needsDateCheck reports whether now is too far from the log's time to be taken on trust. Before
// format.Version3 the samples are timestamps, which may lead, so they cannot show that a date is too early.
func (e *Engine) needsDateCheck(now hlc.Timestamp) bool {
	logTime := e.date.logTime
	return logTime != 0 && !isSameDate(now, logTime) && e.now >= e.clockAcceptedUntil &&
		(now > logTime || e.world.GetClusterVersion() >= format.Version3)
}

// updateDateCheck runs at the start of each cycle.
func (e *Engine) updateDateCheck() {
	check, now := &e.date, e.GetCellTime()
	check.logTime = 0
	for _, replica := range e.replicas {
		check.logTime = max(check.logTime, hlc.Timestamp(replica.appliedCellTime.Load()))
	}
	hasEntrySinceCheck := check.checkedUntil != 0 && check.logTime != check.checkedLogTime
	isChecked := (e.now < check.checkedUntil || hasEntrySinceCheck) && isSameDate(now, check.checkedBase.Add(e.now))
	if check.isUnchecked = e.needsDateCheck(now) && !isChecked; (check.isUnchecked || e.host.IsClockTied()) && check.samples == nil {
		check.samples, check.firstTimestamps, check.startedAt = map[string]hlc.Timestamp{}, map[string]hlc.Timestamp{}, e.now
	}
}

// runDateCheck runs on every tick.
func (e *Engine) runDateCheck() {
	check := &e.date
	if check.samples == nil {
		return
	}
	isComplete, isRequestDue := e.host.HasJoinedCellTime() || e.host.IsClockTied(), e.now >= check.nextRequestAt
	if isRequestDue {
		check.nextRequestAt = e.now + dateRequestInterval
		check.requestCount++
	}
	for index := range e.world.Cells {
		cell := &e.world.Cells[index]
		_, hasSample := check.samples[cell.Name]
		if to := e.selectCellPeer(cell, check.requestCount); to != nil && cell != e.cell && len(cell.Shards) > 0 && !hasSample && !e.unreachable.Contains(cell.Region) {
			if isComplete = false; isRequestDue {
				e.requestDate(to)
			}
		}
	}
	if isComplete || e.now-check.startedAt >= dateCheckTimeout {
		e.finishDateCheck()
	}
}

// selectCellPeer returns the nodes of cell in rotation. Of a large region it returns only the gateway, and nil for its other cells.
func (e *Engine) selectCellPeer(cell *topology.Cell, attempt int) *peer {
	switch gateway := e.gateways[cell.Region]; {
	case gateway == nil:
		return e.peers[cell.Nodes[(int(e.self)+attempt)%len(cell.Nodes)].ID]
	case gateway.cell == cell:
		return gateway
	}
	return nil
}

func (e *Engine) finishDateCheck() {
	check, own := &e.date, e.host.GetSteadyClock().Now()
	date := e.GetCellTime()
	if e.needsDateCheck(own) {
		if elected := e.electDate(own); !isSameDate(elected, own) {
			e.logger.Warn("other cells contradict this node's date, so it continues from their time", "own_time", own.Time(), "time", elected.Time())
			e.host.AdoptTime(elected)
			date = elected
		}
	}
	if votes := e.listDateVotes(0); len(votes) > 0 {
		reference := getUpperMedian(votes)
		e.host.BreakClockTie(reference)
		if isSameDate(reference, own) && !isSameDate(reference, date) {
			// The cell's median is of nodes that have yet to finish their own check, so it stays unchecked.
			date = own
		}
	}
	check.samples, check.checkedUntil = nil, e.now+checkedDateLifetime
	check.checkedBase, check.checkedLogTime = date.Add(-e.now), check.logTime
}

// getUpperMedian sorts times, which must not be empty.
func getUpperMedian(times []hlc.Timestamp) hlc.Timestamp {
	slices.Sort(times)
	return times[len(times)/2]
}

// listDateVotes returns one time for each region, because a region's cells may share a time server:
// the upper median of its samples from earliest on. ownTimes count for this node's region.
func (e *Engine) listDateVotes(earliest hlc.Timestamp, ownTimes ...hlc.Timestamp) (votes []hlc.Timestamp) {
	timesByRegion := make([][]hlc.Timestamp, len(e.world.Regions))
	timesByRegion[e.region] = ownTimes
	for index := range e.world.Cells {
		cell := &e.world.Cells[index]
		if base, hasSample := e.date.samples[cell.Name]; hasSample && base.Add(e.now) >= earliest {
			timesByRegion[cell.Region] = append(timesByRegion[cell.Region], base.Add(e.now))
		}
	}
	for _, times := range timesByRegion {
		if len(times) > 0 {
			votes = append(votes, getUpperMedian(times))
		}
	}
	return votes
}

// electDate returns the median of the regions' votes. A cell whose clocks stopped during a downtime agrees with every log, so
// a tie goes to the later time unless a clock of this cell has the earlier. The result is later than own only if own precedes the
// log's time, so a date of the future does not spread to a cell that has the right one.
func (e *Engine) electDate(own hlc.Timestamp) hlc.Timestamp {
	if own < e.date.logTime {
		return max(own, getUpperMedian(e.listDateVotes(0, own)))
	}
	votes := e.listDateVotes(e.date.logTime.Add(-hlc.MaxAutomaticStep), own)
	elected := getUpperMedian(votes)
	if lowerMedian := votes[(len(votes)-1)/2]; isSameDate(lowerMedian, e.host.GetEarliestClock()) {
		elected = lowerMedian
	}
	return min(own, elected)
}

// requestDate uses a read before format.Version3, which only a serving shard answers.
func (e *Engine) requestDate(to *peer) {
	if e.world.GetClusterVersion() >= format.Version3 {
		to.live = e.beginRecord(to, recordDateRequest)
		return
	}
	query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{
		ReadShardLedger: &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxInt64},
	}}
	shard := to.cell.Shards[int(e.self)%len(to.cell.Shards)]
	e.startCall(&Call{Shard: shard, Query: query, Receiver: &dateRead{e, to.cell}, Attempt: rpc.Attempt{Origin: e.self}})
}

// dateRead is the Receiver of a read of the timestamp of a shard of cell.
type dateRead struct {
	engine *Engine
	cell   *topology.Cell
}

// Complete takes the timestamp as a sample once it has advanced. A new leader can answer with that of the shard's last entry before a downtime.
func (r *dateRead) Complete(calls []*Call) {
	timestamp, firstTimestamps := hlc.Timestamp(calls[0].Response.GetShardLedger().GetTimestamp()), r.engine.date.firstTimestamps
	if first := firstTimestamps[r.cell.Name]; first == 0 {
		firstTimestamps[r.cell.Name] = timestamp
	} else if timestamp > first {
		r.engine.addDateSample(r.cell, timestamp)
	}
}

// answerDateRequest stays silent while the node's time is only that of its own clock.
func (e *Engine) answerDateRequest(from *peer) {
	if now := e.GetCellTime(); e.host.HasJoinedCellTime() {
		from.live = binary.AppendUvarint(e.beginRecord(from, recordDate), uint64(now))
	}
}

func (e *Engine) receiveDate(from *peer, decoder *wire.Decoder) {
	if date := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.addDateSample(from.cell, date)
	}
}

func (e *Engine) addDateSample(cell *topology.Cell, date hlc.Timestamp) {
	if e.date.samples != nil {
		e.date.samples[cell.Name] = date.Add(e.health.GetRoundTrip(cell.Region)/2 - e.now)
	}
}
