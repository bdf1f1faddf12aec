package shard

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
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

// dateSample is the time of another cell.
type dateSample struct {
	// base is that time minus this node's monotonic time.
	base hlc.Timestamp
	// isServing says that the cell dates its entries by that time.
	isServing bool
}

// dateCheck is a node's comparison of its cell's date with the other cells'.
type dateCheck struct {
	// isUnchecked says that the node's leaders must not propose in this cycle.
	isUnchecked bool
	// logTime is the latest cell time that a local replica has applied, or zero.
	logTime hlc.Timestamp
	// samples is indexed by cell name, and is nil unless the check is running.
	samples                  map[string]dateSample
	startedAt, nextRequestAt time.Duration
	requestCount             int
	// checkedBase is the last result minus the monotonic time. It is valid until checkedUntil.
	checkedBase  hlc.Timestamp
	checkedUntil time.Duration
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
	isChecked := e.now < check.checkedUntil && isSameDate(now, check.checkedBase.Add(e.now))
	if check.isUnchecked = e.needsDateCheck(now) && !isChecked; (check.isUnchecked || e.host.IsClockTied()) && check.samples == nil {
		check.samples, check.startedAt = map[string]dateSample{}, e.now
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
		e.host.BreakClockTie(votes[(len(votes)-1)/2])
	}
	check.samples, check.checkedBase, check.checkedUntil = nil, date.Add(-e.now), e.now+checkedDateLifetime
}

// listDateVotes returns the samples from earliest on, in ascending order, and only those of serving cells if there are any.
func (e *Engine) listDateVotes(earliest hlc.Timestamp) []hlc.Timestamp {
	var serving, starting []hlc.Timestamp
	for _, name := range slices.Sorted(maps.Keys(e.date.samples)) {
		switch sample := e.date.samples[name]; {
		case sample.base.Add(e.now) < earliest:
		case sample.isServing:
			serving = append(serving, sample.base.Add(e.now))
		default:
			starting = append(starting, sample.base.Add(e.now))
		}
	}
	if len(serving) == 0 {
		serving = starting
	}
	slices.Sort(serving)
	return serving
}

// electDate returns the median of own and the votes. A tie goes towards the log's time, and the result
// is never further from that than own, so a date of the future cannot spread to a cell that has the right one.
func (e *Engine) electDate(own hlc.Timestamp) hlc.Timestamp {
	if own < e.date.logTime {
		votes := append(e.listDateVotes(0), own)
		slices.Sort(votes)
		return max(own, votes[len(votes)/2])
	}
	votes := append(e.listDateVotes(e.date.logTime.Add(-hlc.MaxAutomaticStep)), own)
	slices.Sort(votes)
	return min(own, votes[(len(votes)-1)/2])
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
	shard := to.cell.Shards[e.date.requestCount%len(to.cell.Shards)]
	e.startCall(&Call{Shard: shard, Query: query, Receiver: &dateRead{e, to.cell}, attempt: attempt{origin: e.self}})
}

// dateRead is the Receiver of a read of the timestamp of a shard of cell.
type dateRead struct {
	engine *Engine
	cell   *topology.Cell
}

// Complete takes the timestamp as a sample.
func (r *dateRead) Complete(calls []*Call) {
	if timestamp := calls[0].Response.GetShardLedger().GetTimestamp(); timestamp != 0 {
		r.engine.addDateSample(r.cell, hlc.Timestamp(timestamp), true)
	}
}

// answerDateRequest stays silent while the node's time is only that of its own clock.
func (e *Engine) answerDateRequest(from *peer) {
	if now := e.GetCellTime(); e.host.HasJoinedCellTime() {
		from.live = wire.AppendBool(binary.AppendUvarint(e.beginRecord(from, recordDate), uint64(now)), isSameDate(now, e.date.logTime))
	}
}

func (e *Engine) receiveDate(from *peer, decoder *wire.Decoder) {
	if date, isServing := hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadBool(); decoder.Err() == nil {
		e.addDateSample(from.cell, date, isServing)
	}
}

func (e *Engine) addDateSample(cell *topology.Cell, date hlc.Timestamp, isServing bool) {
	if e.date.samples != nil {
		e.date.samples[cell.Name] = dateSample{date.Add(e.health.GetRoundTrip(cell.Region)/2 - e.now), isServing}
	}
}
