package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// workload generates writes of every kind. It knows objects and serials only
// from earlier results, so many writes race or fail.
type workload struct {
	*economytest.World
	choices *rand.Rand
	players []string
	// attempts has every write so far, for retries.
	attempts []attempt
	// finalResults has the first final result of each key.
	finalResults map[command.KeyID]command.Result
	// objects has the IDs that each operation has created.
	objects map[command.Operation][]uint64
	// authors has the player who created each object.
	authors map[uint64]string
}

type attempt struct {
	player, key, text string
	id                command.KeyID
}

func newWorkload(t *testing.T, seed uint64) *workload {
	l := &workload{
		World: economytest.NewWorld(t, economytest.FiveRegionLayout, seed), choices: rand.New(rand.NewPCG(seed, 1)),
		finalResults: map[command.KeyID]command.Result{}, objects: map[command.Operation][]uint64{}, authors: map[uint64]string{},
	}
	for index := range 9 {
		l.players = append(l.players, l.AddPlayer(l.Shards[index%len(l.Shards)].ID, 100_000))
	}
	return l
}

// chooseObject prefers recent objects, which are likely to be open.
func (l *workload) chooseObject(operation command.Operation) uint64 {
	ids := l.objects[operation]
	if len(ids) == 0 {
		return 1
	}
	return economytest.ChooseValue(l.choices, ids[max(len(ids)-4, 0):]...)
}

func (l *workload) chooseAmount(player string) string {
	if available := l.GetPlayer(player).GetAvailable(); len(available) > 0 && l.choices.IntN(8) != 0 {
		amount := economytest.ChooseValue(l.choices, available...)
		return fmt.Sprintf("{asset: %q quantity: %d serial: %d}", amount.GetAsset(), 1+l.choices.Int64N(min(amount.GetQuantity(), 50)), amount.GetSerial())
	}
	return "{asset: 'herb' quantity: 7}"
}

// getPartner returns the one player with whom player opens trades.
func (l *workload) getPartner(player string) string {
	for index, name := range l.players {
		if name == player {
			return l.players[(index+3)%len(l.players)]
		}
	}
	return l.players[0]
}

func (l *workload) generateWrite() (player, text string) {
	random := l.choices
	player, price := economytest.ChooseValue(random, l.players...), 1+random.IntN(300)
	listing, drop := l.chooseObject(command.OperationCreateListing), l.chooseObject(command.OperationCreateDrop)
	const mintFormat = "exchange {reason: 'loot' mint %s}"
	switch roll := random.IntN(100); {
	case roll < 10:
		return player, fmt.Sprintf(mintFormat, economytest.ChooseValue(random, "{asset: 'ore' quantity: 9}", "{asset: 'wood' quantity: 9}",
			"{asset: 'gold' quantity: 299000}", fmt.Sprintf("{asset: 'sword' quantity: 2 attributes: '%0*d'}", price, price)))
	case roll < 16:
		return player, fmt.Sprintf("sink {reason: 'use' amounts %s}", l.chooseAmount(player))
	case roll < 26:
		return player, fmt.Sprintf("transfer {recipient: %q amounts %s}", economytest.ChooseValue(random, "west:404", l.getPartner(player), l.getPartner(player)), l.chooseAmount(player))
	case roll < 36:
		terms := economytest.ChooseValue(random, "unit_price: 40", "auction {starting_bid: 20 buyout_price: 280}",
			"auction {starting_bid: 100 reserve_price: 250 min_increment: 9 extension_ms: 900 max_extension_ms: 2000}")
		return player, fmt.Sprintf("create_listing {item %s currency: 'gold' duration_ms: %d %s}", l.chooseAmount(player), 1000+10*price, terms)
	case roll < 45:
		return player, fmt.Sprintf(economytest.BuyFormat, listing, 1+random.IntN(2), price)
	case roll < 57:
		return player, fmt.Sprintf(economytest.BidFormat, listing, price)
	case roll < 59 && l.authors[listing] != "":
		return l.authors[listing], fmt.Sprintf(economytest.CancelFormat, listing)
	case roll < 63:
		return player, "claim_deliveries {}"
	case roll < 74:
		return player, fmt.Sprintf(economytest.BuyDropFormat, drop)
	case roll < 79 && drop != 1:
		return player, fmt.Sprintf(economytest.BidFormat, economytest.ChooseValue(random, l.GetDrop(drop).GetAuctionListingIds()...), price)
	case roll < 81:
		return economytest.ChooseValue(random, economytest.Operator, player), fmt.Sprintf(`create_drop {item: 'sword' currency: 'gold' price: 10 stock_count: %d player_limit: 2
			buckets_per_region: %d auction_count: 2 auction {starting_bid: 5 buyout_price: 250} auction_duration_ms: 3000}`, 1+random.IntN(7), 1+random.IntN(3))
	case roll < 82:
		return player, fmt.Sprintf(economytest.ControlDropFormat, drop, economytest.ChooseValue(random, "PAUSE", "RESUME", "CLOSE", "CANCEL"))
	case roll < 83:
		return player, fmt.Sprintf("remove_listing {listing_id: %d}", listing)
	case roll < 84:
		return player, fmt.Sprintf("set_switch {feature: FEATURE_MINT_REASON reason: 'loot' enabled: %t}", random.IntN(4) != 0)
	}
	return l.generateTradeWrite(player)
}

func (l *workload) generateTradeWrite(player string) (string, string) {
	id, roll := l.chooseObject(command.OperationOpenTrade), l.choices.IntN(16)
	if roll < 2 || l.authors[id] == "" || id == 1 {
		return player, fmt.Sprintf("open_trade {counterparty: %q amounts %s duration_ms: 9000}", l.getPartner(player), l.chooseAmount(player))
	}
	player = economytest.ChooseValue(l.choices, l.authors[id], l.getPartner(l.authors[id]))
	switch {
	case roll < 5:
		return player, fmt.Sprintf("offer_trade {trade_id: %d amounts %s}", id, l.chooseAmount(player))
	case roll < 6:
		return player, fmt.Sprintf("cancel_trade {trade_id: %d}", id)
	}
	return player, fmt.Sprintf(economytest.ConfirmFormat, id, l.SendQuery("get_trade {trade_id: %d}", id).GetTrade().GetOfferVersion())
}

// generateAttempts returns new writes and retries of earlier ones.
func (l *workload) generateAttempts() (attempts []attempt) {
	for range 1 + l.choices.IntN(8) {
		if len(l.attempts) > 0 && l.choices.IntN(6) == 0 {
			attempts = append(attempts, economytest.ChooseValue(l.choices, l.attempts...))
			continue
		}
		created := attempt{key: l.NewKey()}
		if l.choices.IntN(5) == 0 {
			created.key = "opaque-" + created.key
		}
		created.player, created.text = l.generateWrite()
		player, err := l.Layout.ParsePlayer(created.player)
		economytest.RequireNoError(l.T, err)
		created.id = command.NewKeyID(player, created.key)
		attempts, l.attempts = append(attempts, created), append(l.attempts, created)
	}
	return attempts
}

// queueAttempt sends the writes of half the keys with a player token. The key decides, so a retry has the same caller.
func (l *workload) queueAttempt(next attempt) {
	request, failure := l.TranslateWrite(next.player, next.key, next.text)
	if failure != nil {
		l.T.Fatal(failure)
	}
	if next.id.Hash()%2 == 0 && !request.Operation.IsOperator() && len(request.Credits) == 0 {
		request.Caller = []byte(command.PlayerCaller)
	}
	l.QueueCommand(request)
}

// collectResults checks that a key's final result never changes, and learns new objects.
func (l *workload) collectResults() {
	for _, previous := range l.attempts {
		result := l.Results[previous.id]
		if first, isFinal := l.finalResults[previous.id]; isFinal {
			economytest.RequireEqual(l.T, "result of a retry", result, first)
		} else if outcome := result.GetOutcome(); outcome == command.OutcomeOK || outcome == command.OutcomeRejected {
			l.finalResults[previous.id] = result
			if outcome == command.OutcomeOK {
				l.objects[result.Operation] = append(l.objects[result.Operation], result.Reference)
				l.authors[result.Reference] = previous.player
			}
		}
	}
}

// injectFault changes the network or restarts the leaders, now and then.
func (l *workload) injectFault() {
	switch l.choices.IntN(40) {
	case 0:
		l.IsolateRegion(topology.RegionID(l.choices.IntN(len(l.Layout))), l.choices.IntN(2) == 0)
	case 1:
		l.DropsAcknowledgements = true
	case 2:
		l.RestartLeaders()
	case 3, 4, 5, 6, 7:
		l.RestoreLinks()
	}
}

// checkDrops checks that no drop oversold or exceeded a player's limit, and
// that one which said sold_out did sell out.
func (l *workload) checkDrops() {
	soldCounts, playerCounts, hasSoldOut := map[uint64]uint32{}, map[string]int{}, map[uint64]bool{}
	for _, previous := range l.attempts {
		var id uint64
		if _, err := fmt.Sscanf(previous.text, economytest.BuyDropFormat, &id); err != nil {
			continue
		}
		switch l.Results[previous.id].Code {
		case command.CodeOK:
			soldCounts[id]++
			playerKey := fmt.Sprint(previous.player, " ", id)
			playerCounts[playerKey]++
			economytest.RequireEqual(l.T, "copies of "+playerKey+" are within the limit", playerCounts[playerKey] <= 2, true)
		case command.CodeSoldOut:
			hasSoldOut[id] = true
		}
	}
	for _, id := range l.objects[command.OperationCreateDrop] {
		drop := l.GetDrop(id)
		economytest.RequireEqual(l.T, "sold count", drop.GetSoldCount(), soldCounts[id])
		economytest.RequireEqual(l.T, "sales are within the stock", soldCounts[id] <= drop.GetTerms().GetStockCount(), true)
		if hasSoldOut[id] && drop.GetState() != "cancelled" {
			economytest.RequireEqual(l.T, "sales after sold_out", soldCounts[id], drop.GetTerms().GetStockCount())
		}
	}
}

// runRandomHistory returns the operations that succeeded at least once.
func runRandomHistory(t *testing.T, seed uint64) map[command.Operation][]uint64 {
	l := newWorkload(t, seed)
	l.GetDelay = func(source, destination topology.ShardID) time.Duration {
		return time.Duration((uint64(source)*31+uint64(destination)*17+seed)%5) * 40 * time.Millisecond
	}
	for step := range 200 {
		for _, next := range l.generateAttempts() {
			l.queueAttempt(next)
		}
		l.Now = l.Now.Add(time.Duration(l.choices.IntN(100)) * time.Millisecond)
		l.RunCycle()
		l.collectResults()
		if l.injectFault(); step%20 == 0 {
			l.CheckInvariants()
		}
	}
	l.RestoreLinks()
	for range 60 {
		l.AdvanceTime(250 * time.Millisecond)
	}
	l.collectResults()
	l.CheckInvariants()
	l.CheckDrained()
	l.CheckVisibility(l.players...)
	l.checkDrops()
	for _, previous := range l.attempts {
		economytest.RequireEqual(t, previous.text+" is still pending", l.Results[previous.id].Code == command.CodePending, false)
	}
	return l.objects
}

func TestRandomHistoriesKeepInvariants(t *testing.T) {
	t.Parallel()
	objectsBySeed := make([]map[command.Operation][]uint64, economytest.GetSeedCount())
	t.Cleanup(func() { // Runs after all subtests.
		succeeded := map[command.Operation]bool{}
		for _, objects := range objectsBySeed {
			for operation := range objects {
				succeeded[operation] = true
			}
		}
		if len(succeeded) < 17 && !t.Failed() {
			t.Errorf("only %d operations ever succeeded, expected the 17 that the workload generates", len(succeeded))
		}
	})
	for seed := range economytest.GetSeedCount() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			objectsBySeed[seed] = runRandomHistory(t, seed)
		})
	}
}

// FuzzRandomHistory explores further seeds.
func FuzzRandomHistory(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) { runRandomHistory(t, seed) })
}

// A bucket reports once per entry, so only the number of its reports may depend
// on how commands are grouped.
func TestResultsDoNotDependOnBatchSize(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() / 2 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var summaries [2]string
			for index, isBatched := range []bool{true, false} {
				l := newWorkload(t, seed)
				for range 100 {
					for _, next := range l.generateAttempts() {
						request, _ := l.TranslateWrite(next.player, next.key, next.text)
						if shard := l.QueueCommand(request); !isBatched {
							l.CommitEntry(shard)
						}
					}
					for _, shard := range l.Shards {
						l.CommitEntry(shard)
					}
					l.RunUntilIdle()
					l.AdvanceTime(100 * time.Millisecond)
					l.collectResults()
				}
				summaries[index] = l.summarizeOutcome()
			}
			if summaries[0] != summaries[1] {
				t.Fatalf("seed=%d: batched and unbatched runs differ", seed)
			}
		})
	}
}

func (l *workload) summarizeOutcome() string {
	codes, holdings := map[string]command.Code{}, map[string]int64{}
	for _, previous := range l.attempts {
		codes[previous.key] = l.Results[previous.id].Code
	}
	for _, shard := range l.Shards {
		economytest.RequireNoError(l.T, shard.Leader.State.VisitHoldings(func(holding economy.Holding) {
			holdings[fmt.Sprint(holding.Location, holding.Player, holding.ObjectID, holding.Asset, holding.Serial)] += holding.Quantity
		}))
	}
	return fmt.Sprint(codes, holdings)
}
