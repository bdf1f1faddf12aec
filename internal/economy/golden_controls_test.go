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
	"github.com/sulvane/sunreach/internal/economy/economytest"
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
	l.SetVersion(format.Version1)
	for index := range 13 {
		l.players = append(l.players, l.AddPlayer(l.Shards[index%len(l.Shards)].ID, 100_000))
	}
	controls := goldenControls{workload: l, keys: map[command.Operation][]command.KeyID{}}
	for version := format.Version1; version <= format.Latest; version++ {
		l.IsolateRegion(1, true)
		l.runWrite(l.players[0], economytest.TransferFormat, l.players[4], 1)
		l.SetVersion(version)
		controls.runSteps(250)
	}
	controls.endFaults()
}

// runGoldenControls leaves the world connected, and with every feature switched on.
func (l *workload) runGoldenControls() {
	controls := goldenControls{workload: l, keys: map[command.Operation][]command.KeyID{}}
	controls.runSteps(1000)
	controls.endFaults()

	next, err := catalog.Parse([]byte(strings.Replace(economytest.FormatCatalogWith(`{ id = 30, name = 'silk', kind = 'stackable' }, { id = 31, name = 'wool', kind = 'stackable' },`), "points = 500", "points = 400", 1)))
	economytest.RequireNoError(l.T, err)
	partial, err := l.Shards[0].Leader.State.GetCatalog().BuildPartial(next)
	economytest.RequireNoError(l.T, err)
	partialFile, err := partial.FormatFile()
	economytest.RequireNoError(l.T, err)
	l.BroadcastWrite("update_catalog {catalog_toml: %q merged_sha256: '%x'}", partialFile, next.ComputeDigest())
}

func (c *goldenControls) runSteps(stepCount int) {
	for range stepCount {
		for _, next := range c.generateAttempts() {
			if c.isRunning(next.player) {
				c.QueueWrite(next.player, next.key, "%s", next.text)
			}
		}
		c.queueControlOrRequest()
		c.queueControlOrRequest()
		c.RunUntilIdle()
		c.learnObjects()
		c.AdvanceWithEntries(time.Duration(c.choices.IntN(900)) * time.Millisecond)
		c.injectTimeOrLinkFault()
	}
	c.restartStoppedRegion()
}

func (c *goldenControls) endFaults() {
	c.HealNetwork()
	for _, feature := range []string{"TRADING", "TRANSFERS"} {
		c.runWrite(economytest.Operator, "set_switch {feature: FEATURE_%s enabled: true}", feature)
	}
	c.AdvanceWithEntries(30 * time.Second)
	c.CheckInvariants()
}

func (c *goldenControls) isRunning(player string) bool {
	id, err := c.Layout.ParsePlayer(player)
	economytest.RequireNoError(c.T, err)
	for _, shard := range c.Shards {
		if shard.ID.Region() == id.Region {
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
	return max(1, c.Results[economytest.ChooseValue(c.choices, keys[max(0, len(keys)-4):]...)].Reference)
}

func (c *goldenControls) queueControlOrRequest() {
	random, player := c.choices, economytest.ChooseValue(c.choices, c.players...)
	decider := economytest.ChooseValue(random, economytest.Operator, economytest.Operator, "west:0", "south:0", "far:0")
	if !c.isRunning(player) || !c.isRunning(decider) {
		return
	}
	dropID, version := c.chooseRecent(command.OperationCreateDrop), c.Shards[0].Leader.State.GetVersion()
	var deadline string
	if version >= format.Version3 && random.IntN(3) == 0 {
		deadline = fmt.Sprintf("not_after: %d ", c.Now.Add(time.Duration(random.IntN(20_000))*time.Millisecond))
	}
	switch choice := random.IntN(40); {
	case choice < 2:
		opensAt := c.Now.Add(time.Duration(random.IntN(8000)) * time.Millisecond)
		terms := fmt.Sprintf("stock_count: 2 opens_at: %d auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 15000", opensAt)
		if version >= format.Version2 && random.IntN(3) == 0 {
			terms = fmt.Sprintf("stock_count: 2 opens_at: %d %s", opensAt, economytest.DrawTerms)
		}
		if version >= format.Version2 && random.IntN(2) == 0 {
			terms += fmt.Sprintf(" announces_at: %d", c.Now.Add(opensAt.Sub(c.Now)/2))
		}
		c.keys[command.OperationCreateDrop] = append(c.keys[command.OperationCreateDrop], c.QueueWrite(decider, c.NewKey(), economytest.CreateDropFormat, terms))
	case choice < 5:
		c.keys[command.OperationCreateListing] = append(c.keys[command.OperationCreateListing], c.QueueWrite(player, c.NewKey(),
			"create_listing {item {asset: 'gold' quantity: 2} currency: 'gold' duration_ms: 12000 %s}", economytest.ChooseValue(random, "unit_price: 1", "auction {starting_bid: 5}", "auction {starting_bid: 5}")))
	case choice < 11:
		c.QueueWrite(decider, c.NewKey(), deadline+economytest.ControlDropFormat, dropID, economytest.ChooseValue(random, "PAUSE", "PAUSE", "PAUSE", "RESUME", "RESUME", "RESUME", "RESUME", "RESUME", "CLOSE", "CANCEL"))
	case choice < 12:
		c.QueueWrite(decider, c.NewKey(), economytest.RescheduleFormat, dropID, c.Now.Add(time.Duration(random.IntN(6000))*time.Millisecond))
	case choice < 16:
		c.QueueWrite(decider, c.NewKey(), deadline+economytest.SwitchFormat, random.IntN(5) != 0)
	case choice < 19:
		c.QueueWrite(player, c.NewKey(), "freeze_player {frozen: %t}", random.IntN(6) == 0)
	case choice < 24:
		c.QueueWrite(player, c.NewKey(), economytest.BidFormat, c.chooseRecent(command.OperationCreateListing), 5+random.IntN(200))
	case choice < 30:
		auctionIDs := append(c.GetDrop(dropID).GetAuctionListingIds(), dropID+1)
		c.QueueWrite(player, c.NewKey(), economytest.BidFormat, economytest.ChooseValue(random, auctionIDs...), 10+random.IntN(200))
	case choice < 36 && version >= format.Version2:
		c.QueueWrite(player, c.NewKey(), economytest.EnterDrawFormat, dropID)
	default:
		request := c.newCommand(player, economytest.BuyDropFormat, dropID)
		if version >= format.Version3 {
			request.ReceivedAt, request.IsDatedByOtherCell = c.Now.Add(-time.Duration(random.IntN(300))*time.Millisecond), random.IntN(2) == 0
		}
		c.QueueCommand(request)
	}
}

func (c *goldenControls) restartStoppedRegion() {
	if c.restartRegion != nil {
		c.restartRegion()
		c.restartRegion = nil
	}
}

func (c *goldenControls) injectTimeOrLinkFault() {
	random, shard := c.choices, economytest.ChooseValue(c.choices, c.Shards...)
	region, hasVersion3 := topology.RegionID(1+random.IntN(len(c.Layout)-1)), shard.Leader.State.GetVersion() >= format.Version3
	switch choice := random.IntN(60); {
	case choice < 2:
		c.IsolateRegion(region, random.IntN(4) != 0)
	case choice < 5 && c.restartRegion == nil:
		c.restartRegion = c.StopRegion(region)
	case choice < 8:
		c.restartStoppedRegion()
	case choice < 14 && c.restartRegion == nil:
		c.HealNetwork()
	case choice == 14 && shard.Leader.State.GetVersion() >= format.Version2:
		c.CellTimeOffsets[region] += time.Duration(random.IntN(2000)) * time.Millisecond
	case choice == 15 && hasVersion3:
		shard.Builder.AddCellTime(hlc.EntryTime{Step: time.Duration(random.IntN(400)) * time.Millisecond})
	case choice < 20 && hasVersion3:
		shard.Builder.AddCellTime(hlc.EntryTime{MaxLag: time.Duration(random.IntN(3000)) * time.Millisecond})
	case choice == 20 && hasVersion3:
		shard.Builder.AddChecksumProbe(economytest.ChooseValue(random, c.Shards...).ID)
	}
}
