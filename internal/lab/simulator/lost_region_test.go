package simulator

import (
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// Each copy of the drop costs one gold, and each trade swaps one gold for one ore.
	saleStockCount = 60
	// initialAssetCount is what createPlayer mints.
	initialAssetCount = 1050
)

// regionLoss loses the two cells of a region one after the other, while a drop sells and trades are open.
type regionLoss struct {
	*script
	players []string
	dropID  uint64
	// serials has each copy whose purchase was acknowledged, and copyCounts those of each player.
	serials    map[uint64]bool
	copyCounts map[string]int64
}

// An even seed's second cell answers its clients after the first is lost, so one cut for both would lose acknowledged writes.
// An odd seed's has applied messages that the archive lacks, so its shards must go back.
func TestRegionIsRestoredToDifferingCutsDuringADropAndTrades(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for seed := range *lostCellSeedCount {
		result := runScript(getLostCellOptions(Options{Seed: seed}), drawLostCellRegions, func(s *simulation) {
			s.checksOnlyState = true
			(&regionLoss{
				script: &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}, serials: map[uint64]bool{}, copyCounts: map[string]int64{},
			}).run(seed%2 == 0)
		})
		for _, failure := range result.Failures {
			t.Errorf("seed=%d: %s", seed, failure)
		}
		for event, count := range result.EventCounts {
			eventCounts[event] += count
		}
	}
	for _, event := range []string{"cuts_differ", "cut_lowered", "trade_confirmed"} {
		if eventCounts[event] == 0 {
			t.Errorf("no seed has the event %q", event)
		}
	}
}

func (l *regionLoss) run(answersAfterFirstLoss bool) {
	for index, shard := range l.world.Regions.ListShards() {
		l.players = append(l.players, l.createPlayer(shard, uint64(index)*1000))
	}
	l.dropID = l.requireWrite("", `create_drop{item:"mount" currency:"gold" price:1 stock_count:%d player_limit:%[1]d}`, saleStockCount).Id
	l.runFor(3 * time.Second)
	l.requireWithin(recoveryTimeout, "the start", l.findUnprotectedNode)
	for delay := time.Duration(0); delay < 7*time.Second; delay += 100 * time.Millisecond {
		l.scheduleAfter(delay, func() {
			l.buyCopy(drawElement(l.random, l.players))
			l.startTrade()
		})
	}
	l.runFor(l.random.drawDuration(0, time.Second))

	loss := l.newCellLoss(func(cell topology.Cell) bool { return cell.Region == 0 })
	first := l.newCellLoss(func(cell topology.Cell) bool { return cell.Name == loss.cellNames[0] })
	if l.unansweredShards = loss.shards; answersAfterFirstLoss {
		l.unansweredShards = first.shards
	} else {
		// The first cell's last entries reach only its own region, whose standby is lost before it uploads them.
		defer l.cutRegionLinks(unansweredTime / 2)()
	}
	l.runFor(unansweredTime)
	destroyMachines := func(machines []*machine) {
		for _, member := range machines {
			member.isLost = true
			member.destroy()
		}
	}
	destroyMachines(first.lostMachines)
	l.runFor(1500 * time.Millisecond)
	if l.unansweredShards = loss.shards; answersAfterFirstLoss {
		l.runFor(unansweredTime)
	}
	destroyMachines(slices.DeleteFunc(slices.Clone(loss.lostMachines), func(member *machine) bool { return member.isLost }))
	loss.restoreCells()
	l.awaitRecovery()
	l.checkSaleAndTrades()
}

// cutRegionLinks isolates the first region after delay.
func (l *regionLoss) cutRegionLinks(delay time.Duration) (heal func()) {
	l.runFor(delay)
	return l.network.cutLinks(l.machines[:6], slices.Clone(l.machines[6:]), false)
}

// startWriteOf calls onSuccess if the write's final outcome is ok.
func (l *regionLoss) startWriteOf(actor string, onSuccess func(*sunreachv1.WriteResponse), format string, arguments ...any) {
	l.startWrite(write{request: l.newRequest(actor, format, arguments...), done: func(response *sunreachv1.WriteResponse) {
		if response.Outcome == sunreachv1.Outcome_OUTCOME_OK {
			onSuccess(response)
		}
	}})
}

func (l *regionLoss) buyCopy(buyer string) {
	l.startWriteOf(buyer, func(response *sunreachv1.WriteResponse) {
		if l.serials[response.Serial] {
			l.failRun("serial=%d is sold twice", response.Serial)
		}
		l.serials[response.Serial] = true
		l.copyCounts[buyer]++
	}, `buy_drop{drop_id:%d}`, l.dropID)
}

func (l *regionLoss) startTrade() {
	order := l.random.Perm(len(l.players))
	opener, counterparty := l.players[order[0]], l.players[order[1]]
	l.startWriteOf(opener, func(opened *sunreachv1.WriteResponse) {
		l.startWriteOf(counterparty, func(offered *sunreachv1.WriteResponse) {
			for _, party := range [...]string{opener, counterparty} {
				l.startWriteOf(party, func(*sunreachv1.WriteResponse) { l.result.EventCounts["trade_confirmed"]++ },
					`confirm_trade{trade_id:%d offer_version:%d}`, opened.Id, offered.OfferVersion)
			}
		}, `offer_trade{trade_id:%d amounts{asset:"ore" quantity:1}}`, opened.Id)
	}, `open_trade{counterparty:%q amounts{asset:"gold" quantity:1} duration_ms:20000}`, counterparty)
}

// checkSaleAndTrades requires that exactly the stock sells, and that each trade has swapped both offers or returned both.
func (l *regionLoss) checkSaleAndTrades() {
	for range saleStockCount {
		l.buyCopy(drawElement(l.random, l.players))
	}
	l.awaitRecovery()
	if len(l.serials) != saleStockCount {
		l.failRun("the drop has sold copy_count=%d; expected %d", len(l.serials), saleStockCount)
	}
	l.runFor(21 * time.Second)
	l.awaitRecovery()
	for _, name := range l.players {
		view, counts := l.requirePlayer(name), map[string]int64{}
		for _, amount := range slices.Concat(view.GetAvailable(), view.GetClaimable()) {
			counts[amount.Asset] += amount.Quantity
		}
		if copyCount := l.copyCounts[name]; counts["mount"] != copyCount || counts["gold"]+counts["ore"] != initialAssetCount-copyCount {
			l.failRun("player=%s has %v; expected copy_count=%d, and %d of gold and ore", name, counts, copyCount, initialAssetCount-copyCount)
		}
	}
}
