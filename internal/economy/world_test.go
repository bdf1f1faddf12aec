package economy_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const testCatalog = `
assets = [
  { id = 1, name = "gold", kind = "currency", balance_limit = 1_000_000 },
  { id = 2, name = "gems", kind = "currency", balance_limit = 9223372036854775807 },
  { id = 3, name = "honor", kind = "currency", soulbound = true },
  { id = 10, name = "ore", kind = "stackable" },
  { id = 70000, name = "wood", kind = "stackable" },
  { id = 12, name = "herb", kind = "stackable" },
  { id = 20, name = "sword", kind = "unique" },
  { id = 21, name = "relic", kind = "unique", soulbound = true },
]
[market]
listing_deposit_basis_points = 100
sale_fee_basis_points = 500
[inventory]
capacity_slots = 4
`

var (
	testLayout = topology.Layout{{Name: "east", ShardCount: 3}, {Name: "west", ShardCount: 2}, {Name: "south", ShardCount: 1}}
	startTime  = hlc.FromTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
)

// replica is a State with its store.
type replica struct {
	state           *economy.State
	reader          *queries.Reader
	store           *kv.Memory
	output          economy.Output
	isCheckpointing bool
	checkpointIndex int
}

// testShard has a leader, which answers, and a follower, which applies the same
// log but checkpoints and restarts at random.
type testShard struct {
	id               topology.ShardID
	leader, follower replica
	log              [][]byte
	builder          economy.EntryBuilder
	queuedKeys       []command.KeyID
	// lastEntryAt is the world's time of the last entry. wasDown says that the shard has been stopped since.
	lastEntryAt hlc.Timestamp
	wasDown     bool
	// continuity is that of the next entry.
	continuity hlc.Continuity
}

type channelID struct {
	source, destination topology.ShardID
	lane                outbox.Lane
}

// packet is a batch of messages or, if batch.Count is zero, an acknowledgement.
type packet struct {
	channelID
	arrivesAt    hlc.Timestamp
	batch        outbox.Batch
	acknowledged uint64
}

// world connects the shards of a layout in memory, in virtual time.
type world struct {
	t      testing.TB
	layout topology.Layout
	random *rand.Rand
	now    hlc.Timestamp
	shards []*testShard
	byID   map[topology.ShardID]*testShard

	// isolated regions exchange no packets with other regions. Shards see them
	// as unreachable only if isPartitionDetected.
	isolated              topology.RegionSet
	isPartitionDetected   bool
	dropsAcknowledgements bool
	// isNodeOutdated leaves out the mark that a node of format.Version3 gives to each opaque key.
	isNodeOutdated bool
	// eastClockOffset is how fast the clocks of region 0 are. The timestamps of all regions follow them.
	eastClockOffset time.Duration
	// cellTimeOffsets is added to each region's cell time. Timestamps follow the fastest region.
	cellTimeOffsets [topology.MaxRegionCount]time.Duration
	// hasFollowers is false in benchmarks.
	hasFollowers bool
	getDelay     func(source, destination topology.ShardID) time.Duration
	// observeEntry, if set, follows each entry of a leader.
	observeEntry func(*testShard)
	packets      []packet
	sent         map[channelID]uint64
	// remoteMessageCount counts the messages between regions.
	remoteMessageCount int
	// publishedListingCount counts the open listings that entries have given to the feeds.
	publishedListingCount int
	// publishedListingStates has, by ID, the last state that the feeds were given.
	publishedListingStates map[uint64]market.State

	keyCount int
	// results has the latest result of each key, and decidedAt its time.
	results   map[command.KeyID]command.Result
	decidedAt map[command.KeyID]hlc.Timestamp
}

func newWorld(t testing.TB, layout topology.Layout, seed uint64) *world {
	initialCatalog, err := catalog.Parse([]byte(testCatalog))
	requireNoError(t, err)
	w := &world{
		publishedListingStates: map[uint64]market.State{},
		t:                      t, layout: layout, random: rand.New(rand.NewPCG(seed, 0)), now: startTime, hasFollowers: true,
		byID: map[topology.ShardID]*testShard{}, sent: map[channelID]uint64{},
		results: map[command.KeyID]command.Result{}, decidedAt: map[command.KeyID]hlc.Timestamp{},
		getDelay: func(_, _ topology.ShardID) time.Duration { return 0 },
	}
	for _, id := range layout.ListShards() {
		shard := &testShard{id: id}
		for _, target := range []*replica{&shard.leader, &shard.follower} {
			target.store = kv.NewMemory()
			target.store.Apply(economy.NewGenesis(id, layout, initialCatalog))
			w.restartReplica(shard, target)
		}
		w.shards, w.byID[id] = append(w.shards, shard), shard
	}
	return w
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

// restartReplica loads the last finished checkpoint and replays the log after it.
func (w *world) restartReplica(shard *testShard, target *replica) {
	state, err := economy.Load(shard.id, target.store)
	requireNoError(w.t, err)
	target.state, target.reader, target.isCheckpointing = state, queries.NewReader(state), false
	for index := target.checkpointIndex; index < len(shard.log); index++ {
		state.Apply(uint64(index+1), shard.log[index], &target.output)
	}
}

func finishCheckpoint(state *economy.State, store *kv.Memory) *kv.Batch {
	for {
		if batch := state.ContinueCheckpoint(); batch != nil {
			store.Apply(batch)
			state.FinishCheckpoint()
			return batch
		}
	}
}

// restartLeaders checkpoints and reloads every leader. Unacknowledged messages are sent again.
func (w *world) restartLeaders() {
	for _, shard := range w.shards {
		shard.leader.state.BeginCheckpoint()
		finishCheckpoint(shard.leader.state, shard.leader.store)
		shard.leader.checkpointIndex = len(shard.log)
		w.restartReplica(shard, &shard.leader)
	}
	clear(w.sent)
}

// applyToFollower leaves a checkpoint running across entries, so that
// copy-on-write must supply the rows that change meanwhile.
func (w *world) applyToFollower(shard *testShard, entry []byte) {
	follower := &shard.follower
	follower.state.Apply(uint64(len(shard.log)), entry, &follower.output)
	requireEqual(w.t, "follower's output", fmt.Sprint(follower.output), fmt.Sprint(shard.leader.output))
	switch {
	case w.random.IntN(4) != 0:
	case !follower.isCheckpointing:
		follower.state.BeginCheckpoint()
		follower.isCheckpointing, follower.checkpointIndex = true, len(shard.log)
	default:
		finishCheckpoint(follower.state, follower.store)
		if follower.isCheckpointing = false; w.random.IntN(2) == 0 {
			w.restartReplica(shard, follower)
			requireEqual(w.t, "hash after restart", follower.state.GetHash(), shard.leader.state.GetHash())
		}
	}
}

// applyIdleEntryToFollower omits the checkpoints of applyToFollower, which would dominate the time of most tests.
func (w *world) applyIdleEntryToFollower(shard *testShard, entry []byte) {
	follower := &shard.follower
	follower.state.Apply(uint64(len(shard.log)), entry, &follower.output)
	if len(follower.output.ListingChanges)+len(shard.leader.output.ListingChanges) > 0 {
		requireEqual(w.t, "follower's output", fmt.Sprint(follower.output), fmt.Sprint(shard.leader.output))
	}
}

// setVersion sets the version of the next entries of every shard. A new world uses format.Latest.
func (w *world) setVersion(version format.Version) {
	for _, shard := range w.shards {
		shard.builder.Version = version
	}
}

func (w *world) isLinkCut(a, b topology.RegionID) bool {
	return a != b && (w.isolated.Contains(a) || w.isolated.Contains(b))
}

// maxIdleEntryCount bounds the work of one logIdleEntries. The rest of a longer interval is a gap.
const maxIdleEntryCount = 2 * 3600

// idleTailDuration exceeds a grace period.
const idleTailDuration = 12 * time.Second

// logIdleEntries commits the empty entries that a serving shard has logged since its last one, so that it has had no gap.
// It omits most if no deadline is in open time. Under format.Version3 a test makes a downtime by advanceTime.
func (w *world) logIdleEntries(shard *testShard) {
	now, builder, queuedKeys := w.now, shard.builder, shard.queuedKeys
	shard.builder, shard.queuedKeys = economy.EntryBuilder{Version: builder.Version}, nil
	view := shard.leader.state.GetView()
	for count := 0; !shard.wasDown && view.Version >= format.Version4; count++ {
		if w.now = shard.lastEntryAt.Add(time.Second); w.now >= now {
			break
		}
		if count >= maxIdleEntryCount || view.Listings.Len() == 0 && len(view.Drops.ListIDs()) == 0 {
			// Only the last entries matter, which end the grace period of the gap before them.
			w.now = max(w.now, now.Add(-idleTailDuration))
		}
		w.commitQueuedParts(shard, w.applyIdleEntryToFollower)
	}
	w.now, shard.builder, shard.queuedKeys = now, builder, queuedKeys
}

// commitEntry applies what is queued on shard as one entry.
func (w *world) commitEntry(shard *testShard) {
	w.logIdleEntries(shard)
	w.commitQueuedParts(shard, w.applyToFollower)
}

func (w *world) commitQueuedParts(shard *testShard, replicate func(*testShard, []byte)) {
	followsGap := shard.wasDown && w.now.Sub(shard.lastEntryAt) > hlc.MaxEntryInterval
	shard.lastEntryAt, shard.wasDown = w.now, false
	var unreachable topology.RegionSet
	for region := range topology.RegionID(len(w.layout)) {
		if w.isPartitionDetected && w.isLinkCut(shard.id.Region(), region) {
			unreachable = unreachable.With(region)
		}
	}
	timestamp := w.now.Add(w.eastClockOffset + slices.Max(w.cellTimeOffsets[:]))
	shard.builder.AddCellTime(hlc.EntryTime{Timestamp: timestamp, CellTime: w.getCellTime(shard.id), Continuity: shard.continuity, FollowsGap: followsGap})
	shard.continuity = hlc.Continuous
	shard.builder.AddEntropy(shard.leader.state, func(buffer []byte) { binary.LittleEndian.PutUint64(buffer, w.random.Uint64()) })
	entry, output := shard.builder.Finish(timestamp, unreachable), &shard.leader.output
	shard.builder.Reset()
	if w.hasFollowers {
		shard.log = append(shard.log, entry)
	}
	shard.leader.state.Apply(uint64(len(shard.log)), entry, output)
	if w.hasFollowers {
		replicate(shard, entry)
	}
	requireEqual(w.t, "result count", len(output.Results), len(shard.queuedKeys))
	for index, key := range shard.queuedKeys {
		w.results[key], w.decidedAt[key] = output.Results[index], w.now
	}
	for _, change := range output.ListingChanges {
		if w.publishedListingStates[change.ID] = change.State; change.State == market.StateOpen {
			w.publishedListingCount++
		}
	}
	for _, completion := range output.Completions {
		w.results[completion.KeyID], w.decidedAt[completion.KeyID] = completion.Result, w.now
	}
	if shard.queuedKeys = shard.queuedKeys[:0]; w.observeEntry != nil {
		w.observeEntry(shard)
	}
}

// queueCommand adds request to its shard's next entry, with any evidence that it needs.
func (w *world) queueCommand(request *command.Command) *testShard {
	shard, marked := w.byID[w.layout.GetShardMap().GetPlayerShard(request.Player)], *request
	if !w.isNodeOutdated && !request.Key.IsTimed() && cmp.Or(shard.builder.Version, format.Latest) >= format.Version3 {
		marked.IsVariantKnown = true
	}
	encoded := marked.Append(nil)
	var evidence []byte
	if lookup := shard.leader.state.PrepareLookup(command.Peek(encoded)); lookup != nil {
		var err error
		evidence, err = lookup(shard.leader.store)
		requireNoError(w.t, err)
	}
	shard.builder.AddCommand(encoded, evidence)
	shard.queuedKeys = append(shard.queuedKeys, request.Key)
	return shard
}

func (w *world) sendPacket(outgoing packet) {
	outgoing.arrivesAt = w.now.Add(w.getDelay(outgoing.source, outgoing.destination))
	w.packets = append(w.packets, outgoing)
}

// runCycle sends new messages, delivers due packets, and commits one entry on
// each shard that has work. It reports whether any had.
func (w *world) runCycle() (hasProgressed bool) {
	for _, shard := range w.shards {
		queue := shard.leader.state.Outbox()
		for channel := range queue.NonEmptyChannels() {
			id := channelID{shard.id, channel.Destination, channel.Lane}
			for !channel.Lane.IsStaging() && !w.isLinkCut(shard.id.Region(), channel.Destination.Region()) && max(w.sent[id], channel.Acknowledged) < channel.Last {
				batch := queue.Read(channel.Destination, channel.Lane, max(w.sent[id], channel.Acknowledged)+1, 1<<20)
				w.sent[id] = batch.GetLastSequence()
				w.sendPacket(packet{channelID: id, batch: batch})
				if shard.id.Region() != channel.Destination.Region() {
					w.remoteMessageCount += batch.Count
				}
			}
		}
	}
	inFlight := w.packets
	w.packets = nil
	var accepted []channelID
	for _, arriving := range inFlight {
		switch {
		case arriving.arrivesAt > w.now:
			w.packets = append(w.packets, arriving)
		case w.isLinkCut(arriving.source.Region(), arriving.destination.Region()):
		case arriving.batch.Count > 0:
			w.byID[arriving.destination].builder.AddMessages(arriving.batch)
			accepted = append(accepted, arriving.channelID)
		default:
			w.byID[arriving.source].builder.AddAcknowledgement(arriving.destination, arriving.lane, arriving.acknowledged)
		}
	}
	for _, shard := range w.shards {
		hasWork := shard.builder.SizeBytes() > 0 || w.isolated == 0 && shard.leader.state.Outbox().HasReleasableMessages(0)
		if deadline := shard.leader.state.GetNextDeadline(); hasWork || deadline != 0 && deadline <= w.getCellTime(shard.id) {
			w.commitEntry(shard)
			hasProgressed = true
		}
	}
	for _, id := range accepted {
		if !w.dropsAcknowledgements {
			w.sendPacket(packet{channelID: id, acknowledged: w.byID[id.destination].leader.state.Inbox().GetHighWaterMark(id.source, id.lane)})
		}
	}
	return hasProgressed
}

// runUntilIdle runs cycles without advancing the time.
func (w *world) runUntilIdle() {
	for cycleCount := 0; w.runCycle(); cycleCount++ {
		if cycleCount > 10_000 {
			w.t.Fatal("the shards never stop exchanging messages")
		}
	}
}

func (w *world) advanceTime(duration time.Duration) {
	w.now = w.now.Add(duration)
	w.runUntilIdle()
}

func (w *world) isolateRegion(region topology.RegionID, isDetected bool) {
	w.isolated, w.isPartitionDetected = w.isolated.With(region), isDetected
}

// restoreLinks ends all faults and retransmits, without running a cycle.
func (w *world) restoreLinks() {
	w.isolated, w.dropsAcknowledgements = 0, false
	clear(w.sent)
}

func (w *world) healNetwork() {
	w.restoreLinks()
	w.runUntilIdle()
}

func (w *world) getCellTime(shard topology.ShardID) hlc.Timestamp {
	if shard.Region() == 0 {
		return w.now.Add(w.eastClockOffset + w.cellTimeOffsets[0])
	}
	return w.now.Add(w.cellTimeOffsets[shard.Region()])
}
