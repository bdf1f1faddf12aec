package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// If all disks of a cell go back in time, only other cells can tell. So each loaded
// replica, and each new leader, asks them for their receipts. A leader logs one that is ahead
// of its state, and apply decides: by then the shard has every entry that the receipt can follow from.
//
// Disks go back only while their processes are down, so a replica's result lasts until
// a restart or an override. Followers check too, which is why a failover waits for nothing.

const (
	receiptRequestInterval = 300 * time.Millisecond
	// receiptTimeout is how long a loaded replica waits for a silent cell of a reachable
	// region. It still halts if a later answer says so.
	receiptTimeout = 2 * time.Second
	// maxElectionDuration is below the time without a leader after which the status advises an override.
	maxElectionDuration = 4 * time.Second
	// maxSuspectReceiptCount bounds an entry's receipts. One is enough to halt the shard.
	maxSuspectReceiptCount = 64
)

// receiptCheck is a replica's progress in comparing its shard with the others.
type receiptCheck struct {
	// confirmedShards have had no receipt ahead of the replica. answeredShards are
	// those of them that have answered since this node last became the leader.
	confirmedShards, answeredShards map[topology.ShardID]bool
	// pendingAnswers has, by cell name, the last answer that is ahead of the replica, which may only be lagging.
	pendingAnswers map[string]receiptAnswer
	isComplete     bool
	requestCount   int
	nextRequestAt  time.Duration
	// timeoutStartedAt is, by region, the last time that it was unreachable or the replica was not current.
	timeoutStartedAt [topology.MaxRegionCount]time.Duration
	// clearedRegions have been reachable at a time when no answer was awaited from any region.
	clearedRegions topology.RegionSet
}

// receiptAnswer is a node's receipts for one shard, which are complete for sources.
type receiptAnswer struct {
	sources  []topology.ShardID
	receipts []outbox.Receipt
}

func newReceiptCheck(now time.Duration) receiptCheck {
	check := receiptCheck{
		confirmedShards: map[topology.ShardID]bool{}, answeredShards: map[topology.ShardID]bool{}, pendingAnswers: map[string]receiptAnswer{},
	}
	for region := range check.timeoutStartedAt {
		check.timeoutStartedAt[region] = now
	}
	return check
}

// observeService discards the replica's result if an override may have elected its new leader, which may then lack entries.
func (e *Engine) observeService(r *replica, status replication.GroupStatus) {
	if status.Leader == 0 {
		if r.knownLeader != 0 {
			r.leaderLostAt = e.now
		}
		return
	}
	if r.knownTerm != 0 && (status.Term >= r.knownTerm+replication.ForcedTermStep || r.knownLeader == 0 && e.now-r.leaderLostAt >= maxElectionDuration) {
		r.hasSeenService, r.receipts = false, newReceiptCheck(e.now)
	}
	if r.knownTerm = status.Term; !r.hasSeenService && r.servedTerm.Load() == status.Term {
		r.hasSeenService, e.hasRouteChange = true, true
	}
}

// restartReceiptCheck asks all cells again, because an override can elect a replica that lacks entries.
func (l *leader) restartReceiptCheck() {
	check := &l.replica.receipts
	clear(check.answeredShards)
	check.isComplete, check.nextRequestAt = false, 0
	l.engine.checkReceipts(l.replica)
}

// isAwaitingReceipts reports whether the leader must not propose its first entry yet.
func (l *leader) isAwaitingReceipts() bool {
	replica := l.replica
	return !replica.hasSeenService && len(l.suspectReceipts) == 0 && !replica.IsHalted() &&
		!replica.receipts.clearedRegions.Contains(replica.shard.Region())
}

// mayExchangeMessages reports whether the shard may send messages to remote and apply those from it.
// A shard that serves an isolated region from old disks thus keeps its forked history inside its cell.
func (l *leader) mayExchangeMessages(remote topology.ShardID) bool {
	check := &l.replica.receipts
	return check.clearedRegions.Contains(remote.Region()) && check.confirmedShards[remote] || l.replica.hasSeenService && l.engine.isOwnShard(remote)
}

func (e *Engine) isOwnShard(shard topology.ShardID) bool {
	return e.cell != nil && slices.Contains(e.cell.Shards, shard)
}

// releaseWithheldMessages retransmits the segments that mayExchangeMessages had forbidden and allows again.
func (l *leader) releaseWithheldMessages() {
	l.withheldDestinations = slices.DeleteFunc(l.withheldDestinations, func(destination topology.ShardID) bool {
		isAllowed := l.mayExchangeMessages(destination)
		if isAllowed {
			l.sender.Rewind(destination)
		}
		return isAllowed
	})
}

// checkReceipts runs on every tick.
func (e *Engine) checkReceipts(r *replica) {
	check := &r.receipts
	if !check.isComplete && e.now >= check.nextRequestAt {
		e.requestReceipts(r)
	}
	for _, cellName := range slices.Sorted(maps.Keys(check.pendingAnswers)) {
		e.checkReceiptAnswer(r, cellName, check.pendingAnswers[cellName])
	}
	e.updateClearedRegions(r)
}

// checkReceiptAnswer confirms the answer's sources if the replica has all that it follows from.
func (e *Engine) checkReceiptAnswer(r *replica, cellName string, answer receiptAnswer) {
	state := e.GetState(r.shard)
	delete(r.receipts.pendingAnswers, cellName)
	index := slices.IndexFunc(answer.receipts, func(receipt outbox.Receipt) bool { return receipt.IsAheadOf(state.Outbox(), state.Inbox()) })
	if index >= 0 && !state.IsHalted() {
		if r.receipts.pendingAnswers[cellName] = answer; r.leader != nil {
			r.leader.suspectReceipt(answer.receipts[index])
		}
		return
	}
	for _, source := range answer.sources {
		r.receipts.confirmedShards[source], r.receipts.answeredShards[source] = true, true
	}
}

// updateClearedRegions waits for all reachable regions before it clears any, since one may know of a loss that another does not.
func (e *Engine) updateClearedRegions(r *replica) {
	check, allRegions := &r.receipts, topology.RegionSet(1<<len(e.world.Regions)-1)
	if check.clearedRegions != allRegions {
		isCurrent := e.isCurrent(r)
		for region := range topology.RegionID(len(e.world.Regions)) {
			if !isCurrent || e.unreachable.Contains(region) {
				check.timeoutStartedAt[region] = e.now
			}
		}
		if reachable := allRegions &^ e.unreachable; reachable&^check.clearedRegions != 0 && !e.isAnswerAwaited(check) {
			check.clearedRegions, e.hasRouteChange = check.clearedRegions|reachable, true
		}
	}
	if r.leader != nil {
		r.leader.releaseWithheldMessages()
	}
}

func (e *Engine) isAnswerAwaited(check *receiptCheck) bool {
	for index := range e.world.Cells {
		cell := &e.world.Cells[index]
		if !e.unreachable.Contains(cell.Region) && e.now-check.timeoutStartedAt[cell.Region] < receiptTimeout &&
			slices.ContainsFunc(cell.Shards, func(shard topology.ShardID) bool { return !check.confirmedShards[shard] }) {
			return true
		}
	}
	return len(check.pendingAnswers) > 0
}

func (l *leader) suspectReceipt(receipt outbox.Receipt) {
	if len(l.suspectReceipts) < maxSuspectReceiptCount {
		l.suspectReceipts = append(l.suspectReceipts, receipt)
	}
}

func (l *leader) logSuspectReceipts(builder *economy.EntryBuilder) {
	for _, receipt := range l.suspectReceipts {
		builder.AddReceipt(receipt)
	}
	l.suspectReceipts = nil
}
