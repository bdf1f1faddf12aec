package main

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// These are from docs/listings.md and docs/time.md.
const (
	minGap, gracePeriod, maxGraceTotal = second, 10 * second, 60 * second
	// timeTolerance is how far a cell's time may be from the true time.
	timeTolerance = second / 10
)

const (
	// A shard may have had a gap if its ledger is silent for this long. The second limit applies during
	// node faults: a leader that has just started cannot tell, and a clock step hides a part of a silence.
	possibleGap, possibleGapDuringFault = minGap - timeTolerance, second / 5
	// settlementDelay bounds the time from a deadline to its timer's entry, on a shard without a gap.
	settlementDelay = minGap
)

// getShard returns the shard of a listing, a drop's creator, or the shard of a ledger entry.
func getShard(id uint64) topology.ShardID { return topology.GetObjectCreator(id) }

// getShardTime returns the deciding shard's time at the decision.
func (d decision) getShardTime() int64 { return d.result.Timestamp - d.result.TimestampLead }

// isVersion4 reports whether the rules of cluster version 4 apply to everything from start on.
func (c *checker) isVersion4(start int64) bool { return start > c.finalization.end }

// collectGaps bounds each shard's gaps by its ledger, whose entries prove that it was serving.
func (c *checker) collectGaps() {
	var faults []interval
	c.clockError = timeTolerance
	for _, current := range c.episodes {
		if current.hasNodeFault {
			faults = append(faults, interval{current.injectedAt, current.recoveredAt}.widen(second))
		}
		if current.hasClockSkew {
			c.clockError = timeTolerance + followedClockStep.Microseconds()
		}
	}
	latest, gaps := map[topology.ShardID]int64{}, map[topology.ShardID][]interval{}
	for _, entry := range c.ledger {
		shard := getShard(entry.Id)
		silence := interval{latest[shard], entry.Timestamp}
		if length := silence.end - silence.start; length > possibleGap || length > possibleGapDuringFault && intervalSet(faults).overlaps(silence) {
			gaps[shard] = append(gaps[shard], silence)
		}
		latest[shard], c.playerShards[entry.Player] = entry.Timestamp, shard
	}
	for shard, timestamp := range latest {
		// The finalization starts a grace period too.
		c.possibleGaps[shard] = mergeIntervals(gaps[shard], []interval{{timestamp, never}, c.finalization})
	}
}

// listCertainGaps returns the downtimes of region that are longer than minGap by any clock.
func (c *checker) listCertainGaps(region int) (gaps intervalSet) {
	for _, current := range c.episodes {
		if gap := (interval{current.start, current.end}).widen(-c.clockError); slices.Contains(current.downRegions, region) && gap.end-gap.start > minGap {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// deadline bounds the time at which a listing, or a shard's part of a draw, becomes due.
type deadline struct {
	// The open time has stopped during certainStops, and has run outside possibleStops.
	certainStops, possibleStops, certainGaps, possibleGaps intervalSet
	// certainShardStops omits a drop's pauses. A grace period is in the shard's open time, which they do not stop.
	certainShardStops intervalSet
	// The open time has begun to run within opening, and runs out within due.
	opening, due interval
	duration     int64
	// hasUpperBound is false where the pauses of cluster version 3 apply, which may count more than once.
	hasUpperBound bool
	// graceStart is a time from which the deadline has certainly been pending on its shard.
	graceStart int64
	// limitsGracePeriods is set for a draw, whose grace periods end after maxGraceTotal.
	limitsGracePeriods bool
	// finalizationStart is the time before which every deadline has that limit.
	finalizationStart int64
}

// newDeadline starts duration within opening. pauses is nil outside a drop.
func (c *checker) newDeadline(shard topology.ShardID, opening interval, duration int64, createdAt int64, pauses *regionalBlocks) *deadline {
	region := int(shard.Region())
	certain, possible := c.switchBlocks[featureTrading].certain[region], c.switchBlocks[featureTrading].possible[region]
	if pauses != nil {
		certain, possible = mergeIntervals(certain, pauses.certain[region]), mergeIntervals(possible, pauses.possible[region])
	}
	isEarlier := func(stop interval) bool { return !c.isVersion4(stop.start) }
	d := &deadline{
		certainGaps: slices.DeleteFunc(c.listCertainGaps(region), isEarlier), possibleGaps: c.possibleGaps[shard].widen(c.clockError - timeTolerance),
		opening: opening, duration: duration, graceStart: opening.end, finalizationStart: c.finalization.start,
	}
	d.certainStops = mergeIntervals(slices.DeleteFunc(certain.widen(-c.clockError), isEarlier), d.certainGaps)
	d.certainShardStops = mergeIntervals(slices.DeleteFunc(c.switchBlocks[featureTrading].certain[region].widen(-c.clockError), isEarlier), d.certainGaps)
	d.possibleStops = mergeIntervals(possible.widen(c.clockError), d.possibleGaps)
	d.due = d.advance(opening, duration)
	d.hasUpperBound = c.isVersion4(createdAt) || !possible.overlaps(interval{createdAt - maxGraceTotal, d.getLatest()})
	return d
}

func (d *deadline) advance(start interval, duration int64) interval {
	return interval{d.certainStops.advance(start.start, duration), d.possibleStops.advance(start.end, duration)}
}

// extend applies a bid that was accepted at the given shard time.
func (d *deadline) extend(acceptedAt int64, terms *sunreachv1.AuctionTerms) {
	if terms.ExtensionMs == 0 {
		return
	}
	extended := d.advance(interval{acceptedAt, acceptedAt}, 1000*int64(terms.ExtensionMs))
	limit := d.advance(d.opening, d.duration+1000*int64(terms.MaxExtensionMs))
	d.due = interval{max(d.due.start, min(extended.start, limit.start)), max(d.due.end, min(extended.end, limit.end))}
}

// getEarliest adds the grace period of each certain gap that no chain of earlier gaps may have used up.
func (d *deadline) getEarliest() int64 {
	earliest := d.due.start
	for _, gap := range d.certainGaps {
		if d.graceStart < gap.start && gap.start < earliest && (!d.limitsGracePeriods || gap.start-d.findGraceChainStart(gap.start) < maxGraceTotal-2*gracePeriod) {
			earliest = max(earliest, d.certainShardStops.advance(gap.end, gracePeriod))
		}
	}
	return earliest
}

// findGraceChainStart returns since when grace periods may have followed each other without a break until instant.
func (d *deadline) findGraceChainStart(instant int64) int64 {
	start := instant
	for _, gap := range slices.Backward(d.possibleGaps) {
		if gap.end < start && d.possibleStops.advance(gap.end, gracePeriod) >= start {
			start = gap.end
		}
	}
	return start
}

// getLatest adds the grace period of each possible gap.
func (d *deadline) getLatest() int64 {
	latest := d.due.end
	for _, gap := range d.possibleGaps {
		if gap.start <= latest {
			latest = max(latest, d.possibleStops.advance(gap.end, gracePeriod))
		}
	}
	if limit := d.possibleStops.advance(d.due.end, maxGraceTotal); d.limitsGracePeriods || limit < d.finalizationStart {
		return min(latest, limit)
	}
	return latest
}

// checkAcceptance checks a request that the deadline's shard has accepted.
func (c *checker) checkAcceptance(rule string, due *deadline, accepted decision) {
	if latest := due.getLatest(); due.hasUpperBound && latest < never {
		c.expect(rule, accepted.getShardTime() < latest, accepted, latest)
	}
}

// checkTimedClose checks a listing that neither a request nor a drop's cancellation has ended.
func (c *checker) checkTimedClose(listing *listingModel, due *deadline) {
	c.expect("G5 no listing closes early", listing.endsAt >= due.getEarliest(), listing.final, due.getEarliest())
	if latest := due.getLatest(); due.hasUpperBound && latest < never {
		// The two names show how many bounds are exact.
		rule := "G5 a listing closes when it is due, with its stopped time and grace periods"
		if latest == due.getEarliest() {
			rule = "G5 a listing closes when it is due, if its time never stopped"
		}
		c.expect(rule, listing.endsAt <= due.possibleStops.advance(latest, settlementDelay)+c.clockError, listing.final, latest)
	}
	for _, shown := range c.openListings[listing.id] {
		c.expect("G5 closes_at is a lower bound", shown.ClosesAt <= listing.endsAt, shown, listing.endsAt)
	}
}

// checkSuspension checks the mark of a get_listing that shows an open listing.
func (c *checker) checkSuspension(current *read, listing *listingModel) {
	region, during := c.listingRegions[listing.id], current.getInterval()
	isStopped, mayBeStopped := c.switchBlocks[featureTrading].certain[region].contains(during), c.switchBlocks[featureTrading].possible[region].overlaps(during)
	if listing.drop != nil {
		// A drop's auction is also suspended until its shard has heard of the opening.
		isStopped, mayBeStopped = isStopped || listing.drop.pauses.certain[region].contains(during), true
	}
	// A due listing reads as open until its turn.
	if shown := current.response.GetListing(); c.isVersion4(current.start) && (shown.Suspended || isStopped && listing.endsAt > current.end+settlementDelay) {
		c.expect("G5 suspended marks exactly a stopped listing", shown.Suspended && mayBeStopped, current, shown)
	}
}
