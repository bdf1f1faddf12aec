package economytest

import (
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
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// CatalogTOML is the catalog of a new world.
const CatalogTOML = `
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
	// DefaultLayout has three regions, with three, two and one shards.
	DefaultLayout = topology.Layout{{Name: "east", ShardCount: 3}, {Name: "west", ShardCount: 2}, {Name: "south", ShardCount: 1}}
	// StartTime is the time of a new world.
	StartTime = hlc.FromTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
)

// Replica is a State with its store.
type Replica struct {
	State           *economy.State
	Reader          *queries.Reader
	Store           *kv.Memory
	Output          economy.Output
	isCheckpointing bool
	CheckpointIndex int
}

// Shard has a leader, which answers, and a follower, which applies the same
// log but checkpoints and restarts at random.
type Shard struct {
	ID               topology.ShardID
	Leader, follower Replica
	Log              [][]byte
	Builder          economy.EntryBuilder
	QueuedKeys       []command.KeyID
	// lastEntryAt is the world's time of the last entry. WasDown says that the shard has been stopped since.
	lastEntryAt hlc.Timestamp
	WasDown     bool
	// Continuity is that of the next entry.
	Continuity hlc.Continuity
}

// World connects the shards of a layout in memory, in virtual time.
type World struct {
	T      testing.TB
	Layout topology.Layout
	Random *rand.Rand
	Now    hlc.Timestamp
	Shards []*Shard
	ByID   map[topology.ShardID]*Shard

	// Isolated regions exchange no packets with other regions. Shards see them
	// as unreachable only if isPartitionDetected.
	Isolated              topology.RegionSet
	isPartitionDetected   bool
	DropsAcknowledgements bool
	// OmitsReceiptLookups leaves the requests for evicted receipts waiting.
	OmitsReceiptLookups bool
	// isNodeOutdated leaves out the mark that a node of format.Version3 gives to each opaque key.
	isNodeOutdated bool
	// EastClockOffset is how fast the clocks of region 0 are. The timestamps of all regions follow them.
	EastClockOffset time.Duration
	// CellTimeOffsets is added to each region's cell time. Timestamps follow the fastest region.
	CellTimeOffsets [topology.MaxRegionCount]time.Duration
	// HasFollowers is false in benchmarks.
	HasFollowers bool
	GetDelay     func(source, destination topology.ShardID) time.Duration
	// ObserveEntry, if set, follows each entry of a leader.
	ObserveEntry func(*Shard)
	Packets      []packet
	Sent         map[ChannelID]uint64
	// RemoteMessageCount counts the messages between regions.
	RemoteMessageCount int
	// PublishedListingCount counts the open listings that entries have given to the feeds.
	PublishedListingCount int
	// PublishedListingStates has, by ID, the last state that the feeds were given.
	PublishedListingStates map[uint64]market.State

	keyCount int
	// Results has the latest result of each key, and DecidedAt its time.
	Results   map[command.KeyID]command.Result
	DecidedAt map[command.KeyID]hlc.Timestamp
}

// NewWorld returns a world of empty shards. seed determines the entropy of entries and the followers' restarts.
func NewWorld(t testing.TB, layout topology.Layout, seed uint64) *World {
	initialCatalog, err := catalog.Parse([]byte(CatalogTOML))
	RequireNoError(t, err)
	w := &World{
		PublishedListingStates: map[uint64]market.State{},
		T:                      t, Layout: layout, Random: rand.New(rand.NewPCG(seed, 0)), Now: StartTime, HasFollowers: true,
		ByID: map[topology.ShardID]*Shard{}, Sent: map[ChannelID]uint64{},
		Results: map[command.KeyID]command.Result{}, DecidedAt: map[command.KeyID]hlc.Timestamp{},
		GetDelay: func(_, _ topology.ShardID) time.Duration { return 0 },
	}
	for _, id := range layout.ListShards() {
		shard := &Shard{ID: id}
		for _, target := range []*Replica{&shard.Leader, &shard.follower} {
			target.Store = kv.NewMemory()
			target.Store.Apply(economy.NewGenesis(id, layout, initialCatalog))
			w.RestartReplica(shard, target)
		}
		w.Shards, w.ByID[id] = append(w.Shards, shard), shard
	}
	return w
}

// SetVersion sets the version of the next entries of every shard. A new world uses format.Latest.
func (w *World) SetVersion(version format.Version) {
	for _, shard := range w.Shards {
		shard.Builder.Version = version
	}
}

// RunPlacements runs a scenario with its players on one shard, on two shards
// of one region, and in two regions. Each player starts with 1,000 gold. The
// invariants must hold at the end.
func RunPlacements(t *testing.T, scenario func(t *testing.T, w *World, ana, kai string)) {
	for name, shard := range map[string]topology.ShardID{"same_shard": 0, "across_shards": 1, "across_regions": topology.NewShardID(1, 0)} {
		t.Run(name, func(t *testing.T) {
			w := NewCheckedWorld(t)
			scenario(t, w, w.AddPlayer(0, 1000), w.AddPlayer(shard, 1000))
		})
	}
}

// NewCheckedWorld returns a world that is healed and audited when the test ends.
func NewCheckedWorld(t *testing.T) *World {
	w := NewWorld(t, DefaultLayout, 1)
	t.Cleanup(func() {
		if !t.Failed() {
			w.CheckInvariants()
			w.HealNetwork()
			w.CheckInvariants()
			w.CheckDrained()
		}
	})
	return w
}

// NewVersion3World is NewCheckedWorld for the rules that serve until cluster version 4 is finalized.
func NewVersion3World(t *testing.T) *World { return NewCheckedWorldAt(t, format.Version3) }

// NewUncheckedVersion3World returns a world of format.Version3 whose invariants the test checks itself.
func NewUncheckedVersion3World(t *testing.T, seed uint64) *World {
	return NewWorldAt(t, seed, format.Version3)
}

// NewCheckedWorldAt is NewCheckedWorld for entries of version.
func NewCheckedWorldAt(t *testing.T, version format.Version) *World {
	w := NewCheckedWorld(t)
	w.SetVersion(version)
	return w
}

// NewWorldAt returns a world of DefaultLayout for entries of version, whose invariants the test checks itself.
func NewWorldAt(t *testing.T, seed uint64, version format.Version) *World {
	w := NewWorld(t, DefaultLayout, seed)
	w.SetVersion(version)
	return w
}

// RunInServingVersions runs body once for each cluster version that serves requests.
func RunInServingVersions(t *testing.T, body func(*testing.T, format.Version)) {
	for version := format.OldestServing; version <= format.Latest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			body(t, version)
		})
	}
}

// SouthShard is the only shard of the third region of DefaultLayout.
var SouthShard = topology.NewShardID(2, 0)

// FinalizeVersion makes every shard log an entry of version.
func (w *World) FinalizeVersion(version format.Version) {
	w.SetVersion(version)
	for _, shard := range w.Shards {
		w.CommitEntry(shard)
	}
}

// WestShard is the second shard of the second region of DefaultLayout.
var WestShard = topology.NewShardID(1, 1)

// FiveRegionLayout has shard IDs of more than 14 bits.
var FiveRegionLayout = slices.Concat(DefaultLayout, topology.Layout{{Name: "asia", ShardCount: 1}, {Name: "oceania", ShardCount: 2}})
