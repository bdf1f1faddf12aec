package divergence

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/worker"
)

const (
	requestInterval = 300 * time.Millisecond
	// intervalPerRequest lengthens requestInterval while over 60 cells are silent, as at the start of a large world.
	intervalPerRequest = 5 * time.Millisecond
	// answerTimeout is how long a loaded replica waits for a silent cell of a reachable
	// region. It still halts if a later answer says so.
	answerTimeout = 2 * time.Second
	// maxElectionDuration is below the time without a leader after which the status advises an override.
	maxElectionDuration = 4 * time.Second
	// maxSuspectPositionCount bounds an entry's positions. One is enough to halt the shard.
	maxSuspectPositionCount = 64
	// maxCurrentLag is how far a follower may be behind for its positions to count as its shard's.
	maxCurrentLag = time.Second
)

// Check compares one replica with the other shards.
type Check struct {
	detector *Detector
	node     *local.Node
	replica  *worker.Worker
	shard    topology.ShardID

	// hasSeenService is set once the replica has applied an entry of a running leader, which had made its check.
	hasSeenService bool
	// hasLeader is from the last status. knownTerm is the term of the last known leader, and leaderLostAt the time at which the replica lost it.
	hasLeader    bool
	knownTerm    uint64
	leaderLostAt time.Duration
	comparison   comparison
	// leadership is nil unless this node leads the shard.
	leadership *leadership
}

// comparison is a Check's progress since the replica was loaded, or since an override.
type comparison struct {
	// confirmedShards have had no position ahead of the replica. answeredShards are
	// those of them that have answered since this node last became the leader.
	confirmedShards, answeredShards map[topology.ShardID]bool
	// pendingAnswers has, by cell name, the last answer that is ahead of the replica, which may only be lagging.
	pendingAnswers map[string]positionAnswer
	// completeRegionCount is zero, or the world's region count when every cell had answered.
	completeRegionCount int
	requestCount        int
	nextRequestAt       time.Duration
	// timeoutStartedAt is, by region, the last time that it was unreachable or the replica was not current.
	timeoutStartedAt [topology.MaxRegionCount]time.Duration
	// clearedRegions have been reachable at a time when no answer was awaited from any region.
	clearedRegions topology.RegionSet
}

// leadership is a Check's state for one term.
type leadership struct {
	onProgress func()
	// suspectPositions are ahead of the state, and go into the next entry.
	suspectPositions []outbox.ChannelPosition
	probes           checksumProbes
}

func newComparison(now time.Duration) comparison {
	started := comparison{
		confirmedShards: map[topology.ShardID]bool{}, answeredShards: map[topology.ShardID]bool{}, pendingAnswers: map[string]positionAnswer{},
	}
	for region := range started.timeoutStartedAt {
		started.timeoutStartedAt[region] = now
	}
	return started
}

// ObserveStatus runs in each cycle. It discards the result if an override may have elected the shard's new leader, which may then lack entries.
func (c *Check) ObserveStatus(status replication.GroupStatus) {
	hadLeader, now := c.hasLeader, c.node.Now
	if c.hasLeader = status.Leader != 0; !c.hasLeader {
		if hadLeader {
			c.leaderLostAt = now
		}
		return
	}
	if c.knownTerm != 0 && (status.Term >= c.knownTerm+replication.ForcedTermStep || !hadLeader && now-c.leaderLostAt >= maxElectionDuration) {
		c.hasSeenService, c.comparison = false, newComparison(now)
	}
	if c.knownTerm = status.Term; !c.hasSeenService && c.replica.GetProgress().GetServedTerm() == status.Term {
		c.hasSeenService = true
		c.detector.config.Router.ScheduleRetry()
	}
}

// BeginTerm asks all cells again, because an override can elect a replica that lacks entries.
// Until EndTerm, onProgress is called whenever MayExchangeMessages may allow more.
func (c *Check) BeginTerm(onProgress func()) {
	c.leadership = &leadership{onProgress: onProgress, probes: checksumProbes{probedChanges: map[topology.ShardID]hlc.Timestamp{}}}
	clear(c.comparison.answeredShards)
	c.comparison.completeRegionCount, c.comparison.nextRequestAt = 0, 0
	c.Tick()
}

// EndTerm undoes BeginTerm.
func (c *Check) EndTerm() { c.leadership = nil }

// HasSeenService reports whether the shard has had an entry since its check, and so has halted if it must.
func (c *Check) HasSeenService() bool { return c.hasSeenService }

// MayPropose is false while the leader's first entry must wait for the other cells.
func (c *Check) MayPropose() bool {
	return c.hasSeenService || c.HasSuspectPositions() || c.replica.GetSummary().IsHalted || c.comparison.clearedRegions.Contains(c.shard.Region())
}

// MayExchangeMessages reports whether the shard may send messages to remote and apply those from it.
// A shard that serves an isolated region from old disks thus keeps its forked history inside its cell.
func (c *Check) MayExchangeMessages(remote topology.ShardID) bool {
	return c.comparison.clearedRegions.Contains(remote.Region()) && c.comparison.confirmedShards[remote] ||
		c.hasSeenService && c.node.Cell != nil && slices.Contains(c.node.Cell.Shards, remote)
}

// AddSuspectPosition keeps a position that is ahead of the leader's state for its next entry.
func (c *Check) AddSuspectPosition(position outbox.ChannelPosition) {
	if suspects := &c.leadership.suspectPositions; len(*suspects) < maxSuspectPositionCount {
		*suspects = append(*suspects, position)
	}
}

// HasSuspectPositions reports whether the leader needs an entry for them.
func (c *Check) HasSuspectPositions() bool { return len(c.leadership.suspectPositions) > 0 }

// AddToEntry adds the suspect positions and the due checksum probes to the leader's next entry.
func (c *Check) AddToEntry(builder *economy.EntryBuilder) {
	for _, position := range c.leadership.suspectPositions {
		builder.AddChannelPosition(position)
	}
	c.leadership.suspectPositions = nil
	c.addChecksumProbes(builder)
}

// Tick repeats the unanswered requests, and compares the pending answers again.
func (c *Check) Tick() {
	if c.comparison.completeRegionCount < len(c.node.World.Regions) && c.node.Now >= c.comparison.nextRequestAt {
		c.requestPositions()
	}
	for _, cellName := range slices.Sorted(maps.Keys(c.comparison.pendingAnswers)) {
		c.compareAnswer(cellName, c.comparison.pendingAnswers[cellName])
	}
	c.updateClearedRegions()
}

// isCurrent reports whether the replica has its shard's committed entries, except the very latest.
func (c *Check) isCurrent() bool {
	status, progress := c.detector.config.Log.GetGroupStatus(c.shard), c.replica.GetProgress()
	if status.Leader == 0 || progress.GetAppliedTerm() != status.Term || c.replica.HasPanicked() {
		return false
	}
	return c.leadership != nil || progress.GetServedTerm() != status.Term || c.node.Time.GetTimestamp().Sub(progress.GetTimestamp()) < maxCurrentLag
}

// requestPositions asks one node of each cell that has yet to answer.
func (c *Check) requestPositions() {
	progress := &c.comparison
	progress.completeRegionCount = len(c.node.World.Regions)
	var sentCount time.Duration
	for index := range c.node.World.Cells {
		cell := &c.node.World.Cells[index]
		unanswered := slices.DeleteFunc(slices.Clone(cell.Shards), func(shard topology.ShardID) bool { return progress.answeredShards[shard] })
		if len(unanswered) == 0 {
			continue
		}
		progress.completeRegionCount = 0
		_, isPending := progress.pendingAnswers[cell.Name]
		switch {
		case isPending || c.node.Unreachable.Contains(cell.Region):
		case cell == c.node.Cell:
			// The own cell's shards differ only after an override.
			answer := positionAnswer{sources: cell.Shards}
			if c.leadership != nil {
				answer.positions = c.detector.ListPositions(c.shard)
			}
			c.compareAnswer(cell.Name, answer)
		case slices.ContainsFunc(unanswered, c.detector.hasCurrentReplica):
			// A moving shard is still here, and a request would go to its destination or, from its leader, nowhere.
			c.compareAnswer(cell.Name, c.detector.createAnswer(c.shard))
			c.detector.config.Router.ScheduleRetry()
		default:
			source := unanswered[progress.requestCount/2%len(unanswered)]
			c.detector.startRequest(cell, positionRequest{c.shard, source, c.node.ID, uint64(progress.requestCount)})
			sentCount++
		}
	}
	progress.requestCount++
	progress.nextRequestAt = c.node.Now + max(requestInterval, sentCount*intervalPerRequest)
}

func (c *Check) acceptAnswer(cell *topology.Cell, answer positionAnswer) {
	// A later answer may come from a replica that knows less.
	if _, isPending := c.comparison.pendingAnswers[cell.Name]; !isPending {
		c.compareAnswer(cell.Name, answer)
		c.updateClearedRegions()
		c.detector.config.Router.ScheduleRetry()
	}
}

// compareAnswer confirms the answer's sources if the replica has all that it follows from.
func (c *Check) compareAnswer(cellName string, answer positionAnswer) {
	state, progress := c.replica.AcquireState(), &c.comparison
	if delete(progress.pendingAnswers, cellName); state == nil {
		return
	}
	index := slices.IndexFunc(answer.positions, func(position outbox.ChannelPosition) bool { return position.IsAheadOf(state.Outbox(), state.Inbox()) })
	if index >= 0 && !state.IsHalted() {
		if progress.pendingAnswers[cellName] = answer; c.leadership != nil {
			c.AddSuspectPosition(answer.positions[index])
		}
		return
	}
	for _, source := range answer.sources {
		progress.confirmedShards[source], progress.answeredShards[source] = true, true
	}
}

// updateClearedRegions waits for all reachable regions before it clears any, since one may know of a loss that another does not.
func (c *Check) updateClearedRegions() {
	progress, regionCount := &c.comparison, len(c.node.World.Regions)
	if allRegions := topology.RegionSet(1<<regionCount - 1); progress.clearedRegions != allRegions {
		isCurrent := c.isCurrent()
		for region := range topology.RegionID(regionCount) {
			if !isCurrent || c.node.Unreachable.Contains(region) {
				progress.timeoutStartedAt[region] = c.node.Now
			}
		}
		if reachable := allRegions &^ c.node.Unreachable; reachable&^progress.clearedRegions != 0 && !c.isAnswerAwaited() {
			progress.clearedRegions |= reachable
			c.detector.config.Router.ScheduleRetry()
		}
	}
	if c.leadership != nil {
		c.leadership.onProgress()
	}
}

func (c *Check) isAnswerAwaited() bool {
	progress := &c.comparison
	for index := range c.node.World.Cells {
		cell := &c.node.World.Cells[index]
		if !c.node.Unreachable.Contains(cell.Region) && c.node.Now-progress.timeoutStartedAt[cell.Region] < answerTimeout &&
			slices.ContainsFunc(cell.Shards, func(shard topology.ShardID) bool { return !progress.confirmedShards[shard] }) {
			return true
		}
	}
	return len(progress.pendingAnswers) > 0
}
