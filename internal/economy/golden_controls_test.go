package economy_test

import (
	"fmt"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// goldenControls generates operators' controls and the requests that they affect,
// under cuts, downtime and wrong clocks.
type goldenControls struct {
	*workload
	// keys has the writes that created the drops and listings.
	keys map[command.Operation][]command.KeyID
	// restartRegion is nil unless a region is stopped.
	restartRegion func()
}

// runGoldenUpgrades raises the version through every release while controls are in force and messages are queued.
func (l *workload) runGoldenUpgrades() {
	l.setVersion(format.Version1)
	for index := range 13 {
		l.players = append(l.players, l.addPlayer(l.shards[index%len(l.shards)].id, 100_000))
	}
	controls := goldenControls{workload: l, keys: map[command.Operation][]command.KeyID{}}
	for version := format.Version1; version <= format.Latest; version++ {
		l.isolateRegion(1, true)
		l.runWrite(l.players[0], transferFormat, l.players[4], 1)
		l.setVersion(version)
		controls.runSteps(250)
	}
	controls.endFaults()
}

// runGoldenControls leaves the world connected, and with every feature switched on.
func (l *workload) runGoldenControls() {
	controls := goldenControls{workload: l, keys: map[command.Operation][]command.KeyID{}}
	controls.runSteps(1000)
	controls.endFaults()

	next, err := catalog.Parse([]byte(strings.Replace(formatCatalogWith(`{ id = 30, name = 'silk', kind = 'stackable' }, { id = 31, name = 'wool', kind = 'stackable' },`), "points = 500", "points = 400", 1)))
	requireNoError(l.t, err)
	partial, err := l.shards[0].leader.state.GetCatalog().BuildPartial(next)
	requireNoError(l.t, err)
	partialFile, err := partial.FormatFile()
	requireNoError(l.t, err)
	l.broadcastWrite("update_catalog {catalog_toml: %q merged_sha256: '%x'}", partialFile, next.ComputeDigest())
}

func (c *goldenControls) runSteps(stepCount int) {
	for range stepCount {
		for _, next := range c.generateAttempts() {
			if c.isRunning(next.player) {
				c.queueWrite(next.player, next.key, "%s", next.text)
			}
		}
		c.queueControlOrRequest()
		c.queueControlOrRequest()
		c.runUntilIdle()
		c.learnObjects()
		c.advanceWithEntries(time.Duration(c.choices.IntN(900)) * time.Millisecond)
		c.injectTimeOrLinkFault()
	}
	c.restartStoppedRegion()
}

func (c *goldenControls) endFaults() {
	c.healNetwork()
	for _, feature := range []string{"TRADING", "TRANSFERS"} {
		c.runWrite(operator, "set_switch {feature: FEATURE_%s enabled: true}", feature)
	}
	c.advanceWithEntries(30 * time.Second)
	c.checkInvariants()
}

func (c *goldenControls) isRunning(player string) bool {
	id, err := c.layout.ParsePlayer(player)
	requireNoError(c.t, err)
	for _, shard := range c.shards {
		if shard.id.Region() == id.Region {
			return true
		}
	}
	return false
}

// chooseRecent returns the ID of one of the latest objects that operation has created, or 1.
func (c *goldenControls) chooseRecent(operation command.Operation) uint64 {
	keys := c.keys[operation]
	if len(keys) == 0 {
		return 1
	}
	return max(1, c.results[choose(c.choices, keys[max(0, len(keys)-4):]...)].Reference)
}

func (c *goldenControls) queueControlOrRequest() {
	random, player := c.choices, choose(c.choices, c.players...)
	decider := choose(random, operator, operator, "west:0", "south:0", "far:0")
	if !c.isRunning(player) || !c.isRunning(decider) {
		return
	}
	dropID, version := c.chooseRecent(command.OperationCreateDrop), c.shards[0].leader.state.GetVersion()
	var deadline string
	if version >= format.Version3 && random.IntN(3) == 0 {
		deadline = fmt.Sprintf("not_after: %d ", c.now.Add(time.Duration(random.IntN(20_000))*time.Millisecond))
	}
	switch choice := random.IntN(40); {
	case choice < 2:
		opensAt := c.now.Add(time.Duration(random.IntN(8000)) * time.Millisecond)
		terms := fmt.Sprintf("stock_count: 2 opens_at: %d auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 15000", opensAt)
		if version >= format.Version2 && random.IntN(3) == 0 {
			terms = fmt.Sprintf("stock_count: 2 opens_at: %d %s", opensAt, drawTerms)
		}
		if version >= format.Version2 && random.IntN(2) == 0 {
			terms += fmt.Sprintf(" announces_at: %d", c.now.Add(opensAt.Sub(c.now)/2))
		}
		c.keys[command.OperationCreateDrop] = append(c.keys[command.OperationCreateDrop], c.queueWrite(decider, c.newKey(), createDropFormat, terms))
	case choice < 5:
		c.keys[command.OperationCreateListing] = append(c.keys[command.OperationCreateListing], c.queueWrite(player, c.newKey(),
			"create_listing {item {asset: 'gold' quantity: 2} currency: 'gold' duration_ms: 12000 %s}", choose(random, "unit_price: 1", "auction {starting_bid: 5}", "auction {starting_bid: 5}")))
	case choice < 11:
		c.queueWrite(decider, c.newKey(), deadline+controlDropFormat, dropID, choose(random, "PAUSE", "PAUSE", "PAUSE", "RESUME", "RESUME", "RESUME", "RESUME", "RESUME", "CLOSE", "CANCEL"))
	case choice < 12:
		c.queueWrite(decider, c.newKey(), rescheduleFormat, dropID, c.now.Add(time.Duration(random.IntN(6000))*time.Millisecond))
	case choice < 16:
		c.queueWrite(decider, c.newKey(), deadline+switchFormat, random.IntN(5) != 0)
	case choice < 19:
		c.queueWrite(player, c.newKey(), "freeze_player {frozen: %t}", random.IntN(6) == 0)
	case choice < 24:
		c.queueWrite(player, c.newKey(), bidFormat, c.chooseRecent(command.OperationCreateListing), 5+random.IntN(200))
	case choice < 30:
		auctionIDs := append(c.getDrop(dropID).GetAuctionListingIds(), dropID+1)
		c.queueWrite(player, c.newKey(), bidFormat, choose(random, auctionIDs...), 10+random.IntN(200))
	case choice < 36 && version >= format.Version2:
		c.queueWrite(player, c.newKey(), enterDrawFormat, dropID)
	default:
		request := c.newCommand(player, buyDropFormat, dropID)
		if version >= format.Version3 {
			request.ReceivedAt, request.IsDatedByOtherCell = c.now.Add(-time.Duration(random.IntN(300))*time.Millisecond), random.IntN(2) == 0
		}
		c.queueCommand(request)
	}
}

func (c *goldenControls) restartStoppedRegion() {
	if c.restartRegion != nil {
		c.restartRegion()
		c.restartRegion = nil
	}
}

func (c *goldenControls) injectTimeOrLinkFault() {
	random, shard := c.choices, choose(c.choices, c.shards...)
	region, hasVersion3 := topology.RegionID(1+random.IntN(len(c.layout)-1)), shard.leader.state.GetVersion() >= format.Version3
	switch choice := random.IntN(60); {
	case choice < 2:
		c.isolateRegion(region, random.IntN(4) != 0)
	case choice < 5 && c.restartRegion == nil:
		c.restartRegion = c.stopRegion(region)
	case choice < 8:
		c.restartStoppedRegion()
	case choice < 14 && c.restartRegion == nil:
		c.healNetwork()
	case choice == 14 && shard.leader.state.GetVersion() >= format.Version2:
		c.cellTimeOffsets[region] += time.Duration(random.IntN(2000)) * time.Millisecond
	case choice == 15 && hasVersion3:
		shard.builder.AddCellTime(hlc.EntryTime{Step: time.Duration(random.IntN(400)) * time.Millisecond})
	case choice < 20 && hasVersion3:
		shard.builder.AddCellTime(hlc.EntryTime{MaxLag: time.Duration(random.IntN(3000)) * time.Millisecond})
	case choice == 20 && hasVersion3:
		shard.builder.AddChecksumProbe(choose(random, c.shards...).id)
	}
}
