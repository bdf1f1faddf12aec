package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// runThreeRegionCase gives body the machines of three regions. The first orders the catalog
// updates, the sender is in the second and the receiver in the third, neither on shard 0.
func runThreeRegionCase(t *testing.T, body func(s *script, first, source, destination []*machine)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			getRegions := func(source) []topology.RegionSpecification {
				return []topology.RegionSpecification{newRegion(0, 3, 1), newRegion(1, 3, 2), newRegion(2, 3, 2)}
			}
			reportFailures(t, runScript(Options{Seed: seed}, getRegions, func(s *simulation) {
				current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}, shard: topology.NewShardID(1, 1)}
				current.sender, current.receiver = current.createPlayer(current.shard, 0), current.createPlayer(topology.NewShardID(2, 1), 1000)
				body(current, s.machines[:3], s.machines[3:6], s.machines[6:])
			}).Failures)
		})
	}
}

func (s *script) setWoodBinding(isSoulbound bool) {
	file := strings.Replace(string(s.catalogFile), `"wood", soulbound = false`, fmt.Sprintf(`"wood", soulbound = %t`, isSoulbound), 1)
	s.requireWrite("", `update_catalog{catalog_toml:%q}`, file)
}

// requireWood reads the state of the player's leader, and so needs no link.
func (s *script) requireWood(name string, expected int64) {
	id, err := s.world.Regions.ParsePlayer(name)
	s.requireNoError(err)
	shard := s.getShard(name)
	holdings := s.findLeader(shard).process.engine.GetState(shard).GetView().Holdings
	if actual := holdings.GetBalance(holdings.FindPlayer(id.Account), s.catalog.FindAsset("wood").ID); actual != expected {
		s.failRun("player=%s has %d wood, expected %d", name, actual, expected)
	}
}

const (
	mintWoodText       = `mint{reason:"loot" amounts{asset:"wood" quantity:5}}`
	transferWoodFormat = `transfer{recipient:%q amounts{asset:"wood" quantity:1}}`
)

func TestTransferIsNotJudgedByAnOlderCatalogThanItsSources(t *testing.T) {
	t.Parallel()
	runThreeRegionCase(t, func(s *script, first, _, destination []*machine) {
		s.requireWrite(s.sender, mintWoodText)
		s.setWoodBinding(true)
		heal := s.network.cutLinks(first, destination, false)
		s.setWoodBinding(false)
		s.requireWrite(s.sender, transferWoodFormat, s.receiver)
		s.runFor(10 * time.Second)
		s.requireWood(s.receiver, 1)
		heal()
	})
}

func TestTransfersThatAreRepeatedAfterABindingReturn(t *testing.T) {
	t.Parallel()
	runThreeRegionCase(t, func(s *script, first, source, destination []*machine) {
		s.requireWrite(s.sender, mintWoodText)
		healFirst, healSource := s.network.cutLinks(first, destination, false), s.network.cutLinks(source, destination, false)
		s.requireWrite(s.sender, transferWoodFormat, s.receiver)
		s.runFor(5 * time.Second)
		s.requireWrite(s.sender, transferWoodFormat, s.receiver)
		s.setWoodBinding(true)
		for _, from := range source {
			for _, to := range destination {
				s.network.getLink(from, to).heldFrames = nil // The transport has closed the silent connection.
			}
		}
		healSource()
		s.runFor(20 * time.Second)
		s.requireWood(s.sender, 5)
		healFirst()
	})
}

// The market lane between the first shards of two regions carries the catalog updates, so it cannot wait for them.
func TestUnpaidOfferBetweenFirstShardsReturnsAfterABinding(t *testing.T) {
	t.Parallel()
	runThreeRegionCase(t, func(s *script, first, _, destination []*machine) {
		giver, recipient := s.createPlayer(0, 2000), s.createPlayer(topology.NewShardID(2, 0), 3000)
		s.requireWrite(giver, mintWoodText)
		opened := s.requireWrite(giver, `open_trade{counterparty:%q amounts{asset:"wood" quantity:1} duration_ms:60000}`, recipient)
		const confirmFormat = "confirm_trade{trade_id:%d offer_version:1}"
		s.requireWrite(recipient, confirmFormat, opened.GetId())
		heal := s.network.cutLinks(s.machines[:6], destination, false)
		s.runFor(5 * time.Second)
		s.requireWrite(giver, confirmFormat, opened.GetId())
		s.setWoodBinding(true)
		for _, from := range first {
			for _, to := range destination {
				s.network.getLink(from, to).heldFrames = nil // The transport has closed the silent connection.
			}
		}
		heal()
		s.runFor(20 * time.Second)
		s.requireWood(giver, 5)
	})
}
