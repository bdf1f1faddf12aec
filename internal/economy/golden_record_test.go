package economy_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var goldenName = flag.String("record", "", "the name of a new golden replay, such as version2")

var goldenLayout = topology.Layout{
	{Name: "east", ShardCount: 4}, {Name: "west", ShardCount: 2}, {Name: "south", ShardCount: 1}, {Name: "north", ShardCount: 1}, {Name: "far", ShardCount: 2},
}

// TestRecordGoldenReplay adds the golden replays of a new world and of an upgraded one. Run it on the commit of a release:
//
//	go test ./internal/economy -run TestRecordGoldenReplay -v -record version2
func TestRecordGoldenReplay(t *testing.T) {
	if *goldenName == "" {
		t.Skip("-record is not set")
	}
	recordGoldenReplay(t, *goldenName, (*workload).runGoldenHistory)
	recordGoldenReplay(t, *goldenName+"-upgraded", (*workload).runGoldenUpgrades)
}

func recordGoldenReplay(t *testing.T, name string, runHistory func(*workload)) {
	l := &workload{
		World: economytest.NewWorld(t, goldenLayout, 1), choices: rand.New(rand.NewPCG(1, 1)),
		finalResults: map[command.KeyID]command.Result{}, objects: map[command.Operation][]uint64{}, authors: map[uint64]string{},
	}
	var shards []goldenShard
	for _, shard := range l.Shards {
		genesis := map[string][]byte{}
		economytest.RequireNoError(t, shard.Leader.Store.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
			genesis[string(key)] = bytes.Clone(value)
			return true
		}))
		shards = append(shards, goldenShard{ID: shard.ID, Genesis: genesis})
	}
	runHistory(l)
	for index, shard := range l.Shards {
		shards[index].Entries = shard.Log
	}
	counts := map[string]int{}
	for _, result := range l.Results {
		if counts[result.Code.String()]++; result.Code == command.CodeOK {
			counts["ok:"+result.Operation.String()]++
		}
	}
	t.Log(counts)

	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	economytest.RequireNoError(t, gob.NewEncoder(writer).Encode(shards))
	economytest.RequireNoError(t, writer.Close())
	createGoldenFile(t, name+".log.gz", compressed.Bytes())
	createGoldenFile(t, name+".hashes", []byte(strings.Join(replayGoldenLog(t, shards), "\n")+"\n"))
}

// createGoldenFile fails if the file exists.
func createGoldenFile(t *testing.T, name string, contents []byte) {
	file, err := os.OpenFile(filepath.Join(goldenDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	economytest.RequireNoError(t, err)
	_, err = file.Write(contents)
	economytest.RequireNoError(t, err)
	economytest.RequireNoError(t, file.Close())
}

func (l *workload) runGoldenHistory() {
	for index := range 13 {
		l.players = append(l.players, l.AddPlayer(l.Shards[index%len(l.Shards)].ID, 100_000))
	}
	l.runGoldenScenarios()
	l.runGoldenDraws()
	l.GetDelay = func(source, destination topology.ShardID) time.Duration {
		return time.Duration((uint64(source)*31+uint64(destination)*17)%5) * 30 * time.Millisecond
	}
	dropKeys := []command.KeyID{{}}
	for step := range 900 {
		for _, next := range append(l.generateAttempts(), l.generateAttempts()...) {
			l.QueueWrite(next.player, next.key, "%s", next.text)
		}
		l.queueRareWrite()
		l.queueMutatedWrite()
		dropKeys = l.queueVersion2Write(l.queueVersion2Write(dropKeys))
		if l.Now = l.Now.Add(time.Duration(l.choices.IntN(100)) * time.Millisecond); step%300 == 299 {
			l.Now = l.Now.Add(3 * time.Minute) // Keys leave memory, and many timers are due together.
		}
		l.RunCycle()
		l.learnObjects()
		l.injectFault()
	}
	l.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
	l.RestoreLinks()
	l.AdvanceTime(time.Second)
	l.runGoldenControls()
	l.runGoldenAccounts()
	l.runGoldenExpiry()
	l.CheckInvariants()
}

// learnObjects is collectResults for a history in which keys conflict.
func (l *workload) learnObjects() {
	for _, previous := range l.attempts[max(0, len(l.attempts)-400):] {
		if result := l.Results[previous.id]; result.Code == command.CodeOK && l.finalResults[previous.id].Code == 0 {
			l.finalResults[previous.id] = result
			l.objects[result.Operation] = append(l.objects[result.Operation], result.Reference)
			l.authors[result.Reference] = previous.player
		}
	}
}

func (l *workload) newCommand(player, format string, arguments ...any) *command.Command {
	request, failure := l.TranslateWrite(player, l.NewKey(), fmt.Sprintf(format, arguments...))
	if failure != nil {
		l.T.Fatal(failure)
	}
	return request
}

// queueRareWrite adds a write that generateWrite lacks.
func (l *workload) queueRareWrite() {
	random, player := l.choices, economytest.ChooseValue(l.choices, l.players...)
	playerID, err := l.Layout.ParsePlayer(player)
	economytest.RequireNoError(l.T, err)
	drop := l.chooseObject(command.OperationCreateDrop)
	switch random.IntN(10) {
	case 0:
		l.QueueCommand(l.newCommand(player, "freeze_player {frozen: %t}", random.IntN(12) == 0))
	case 1:
		l.QueueCommand(l.newCommand(player, "acquire_lease {}"))
	case 2:
		l.QueueCommand(l.newCommand(economytest.ChooseValue(random, player, fmt.Sprint("far:", random.IntN(99)+1)), "create_player {}"))
	case 3:
		l.QueueCommand(l.newCommand(player, "set_switch {feature: FEATURE_%s enabled: %t}", economytest.ChooseValue(random, "TRADING", "TRANSFERS"), random.IntN(16) != 0))
	case 4:
		l.QueueCommand(l.newCommand(player, "mint {reason: 'quest' amounts {asset: %q quantity: 1}}", economytest.ChooseValue(random, "relic", "honor", "herb", "gems")))
	case 5:
		request := l.newCommand(player, "exchange {reason: 'repair' sink {asset: 'gold' quantity: 1} mint {asset: 'ore' quantity: 1}}")
		request.Operation, request.Target = command.OperationCompensate, topology.NewObjectID(l.Layout.GetShardMap().GetPlayerShard(playerID), 1+random.Uint64N(60))
		l.QueueCommand(request)
	case 6:
		request := l.newCommand(player, economytest.ControlDropFormat, drop, "RESUME")
		if random.IntN(2) == 0 {
			request.DropAction, request.Drop.OpensAt = command.DropActionReschedule, l.Now.Add(time.Duration(random.IntN(900)-300)*time.Millisecond)
		}
		l.QueueCommand(request)
	case 7:
		if auctionIDs := l.GetDrop(drop).GetAuctionListingIds(); len(auctionIDs) > 0 {
			id := economytest.ChooseValue(random, auctionIDs...) + economytest.ChooseValue[uint64](random, 0, 0, 500)
			l.QueueCommand(l.newCommand(player, economytest.ChooseValue(random, "remove_listing {listing_id: %d}", economytest.CancelFormat, "bid {listing_id: %d currency: 'gold' amount: 30}"), id))
		}
	case 8:
		request := l.newCommand(player, economytest.BuyDropFormat, drop+500)
		shard := l.ByID[l.Layout.GetShardMap().GetPlayerShard(playerID)]
		shard.Builder.AddCommandWithAbsentTarget(request.Append(nil), nil)
		shard.QueuedKeys = append(shard.QueuedKeys, request.Key)
	case 9:
		if previous := economytest.ChooseValue(random, l.attempts...); previous.player != economytest.Operator {
			l.QueueWrite(previous.player, previous.key, "acquire_lease {}")
		}
	}
}

// queueVersion2Write adds a write with an operation or with fields that format.Version1 lacks.
// Some have a player's or an operator's token, and some repeat the key of an earlier write.
// dropKeys are the keys of the drops that it has created; it returns them with any new one.
func (l *workload) queueVersion2Write(dropKeys []command.KeyID) []command.KeyID {
	random := l.choices
	drop := l.Results[economytest.ChooseValue(random, dropKeys[max(0, len(dropKeys)-4):]...)].Reference
	player, text := l.generateWrite()
	if player == economytest.Operator {
		return dropKeys
	}
	key, isRepeat := economytest.ChooseValue(random, l.NewKey(), l.NewKey(), l.NewKey(), fmt.Sprint(economytest.ChooseValue(random, "receipt-e\u0301-", "receipt-\u00e9-", "receipt-"), random.IntN(40))), false
	switch random.IntN(16) {
	case 0:
		opensAt := l.Now.Add(time.Duration(random.IntN(1500)) * time.Millisecond)
		text = fmt.Sprintf(economytest.CreateDropFormat, fmt.Sprintf("stock_count: 2 opens_at: %d announces_at: %d %s %s", opensAt, l.Now.Add(opensAt.Sub(l.Now)/2),
			economytest.ChooseValue(random, "mode: DROP_MODE_DRAW entry_duration_ms: 4000", "mode: DROP_MODE_DRAW entry_duration_ms: 4000", economytest.DropAuctionTerms),
			economytest.ChooseValue(random, "", "limit_group: 'week'", "eligibility_asset: 'ore'", "regions: 'east' regions: 'far'")))
	case 1, 2, 3, 4, 5:
		text = fmt.Sprintf(economytest.ChooseValue(random, economytest.EnterDrawFormat, economytest.EnterDrawFormat, economytest.BuyDropFormat), drop)
	case 11:
		text = economytest.ChooseValue(random, fmt.Sprintf(economytest.ControlDropFormat, drop, economytest.ChooseValue(random, "PAUSE", "RESUME", "RESUME", "CLOSE", "CANCEL")),
			fmt.Sprintf(economytest.RescheduleFormat, drop, l.Now.Add(time.Second)))
	case 6:
		text = fmt.Sprintf("%s {amounts %s}", economytest.ChooseValue(random, "claim_deliveries", "discard_deliveries"), economytest.ChooseValue(random, "{asset: 'gold' quantity: 7}", l.chooseAmount(player)))
	case 7:
		for _, previous := range l.attempts[max(0, len(l.attempts)-200):] {
			var soldDrop uint64
			if _, err := fmt.Sscanf(previous.text, economytest.BuyDropFormat, &soldDrop); err == nil && l.Results[previous.id].Code == command.CodeOK {
				player, text = previous.player, fmt.Sprintf(economytest.ReversalFormat, soldDrop, l.Results[previous.id].Reference)
			}
		}
	case 8, 9:
		text, isRepeat = fmt.Sprintf("abandon_key {include_player_writes: %t}", random.IntN(2) == 0), random.IntN(2) == 0
	case 10:
		isRepeat = true
	}
	if isRepeat {
		previous := economytest.ChooseValue(random, l.attempts[max(0, len(l.attempts)-20):]...)
		if player, key = previous.player, previous.key; player == economytest.Operator {
			return dropKeys
		}
	}
	request := &sunreachv1.WriteRequest{}
	economytest.RequireNoError(l.T, prototext.Unmarshal([]byte(text), request))
	request.Player, request.IdempotencyKey = player, key
	translator := protocol.Translator{
		Layout: l.Layout, Catalog: l.Shards[0].Leader.State.GetCatalog(), Version: format.Latest, HasOperatorToken: random.IntN(4) == 0,
		GetCellTime: func() time.Time { return time.UnixMicro(int64(l.Now)) }, FillSeed: func(seed []byte) { copy(seed, key) },
	}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		return dropKeys
	}
	if !translator.HasOperatorToken && translated.Operation.GetDescriptor().Roles&command.RolePlayer != 0 && random.IntN(2) == 0 {
		translated.Caller = []byte(command.PlayerCaller)
	}
	if translated.Operation == command.OperationCreateDrop {
		dropKeys = append(dropKeys, translated.Key)
	}
	l.QueueCommand(translated)
	return dropKeys
}

// queueMutatedWrite adds a write with one field changed, also to values that the API refuses.
func (l *workload) queueMutatedWrite() {
	player, text := l.generateWrite()
	if player == economytest.Operator {
		return
	}
	random, request := l.choices, l.newCommand(player, "%s", text)
	asset := economytest.ChooseValue[catalog.AssetID](random, 1, 2, 3, 10, 20, 21, 99)
	switch random.IntN(12) {
	case 0, 1:
		other := l.chooseObject(economytest.ChooseValue(random, command.OperationCreateListing, command.OperationCreateDrop, command.OperationOpenTrade))
		request.Target = economytest.ChooseValue(random, other, request.Target+900, request.Target|15<<60)
	case 2:
		request.LeaseEpoch = 1 + random.Uint64N(3)
	case 3:
		request.HasExpectedVersion, request.ExpectedVersion = true, l.GetPlayer(player).GetVersion()+random.Uint64N(2)
	case 4:
		request.Currency = asset
	case 5:
		request.Drop.Item = asset
		for _, amounts := range [][]command.Amount{request.Debits, request.Credits} {
			for index := range amounts {
				amounts[index].Asset = asset
			}
		}
	case 6:
		request.Debits, request.Credits = append(request.Debits, request.Debits...), append(request.Credits, request.Credits...)
	case 7:
		request.Price, request.Quantity, request.OfferVersion = economytest.ChooseValue[int64](random, math.MaxInt64, 900_000, 0), 40, 77
	case 8:
		request.Counterparty, request.DurationMilliseconds = request.Player, economytest.ChooseValue[uint64](random, 1, command.MaxDurationMilliseconds)
	case 9:
		request.Key.High = uint64(l.Now.Add(economytest.ChooseValue(random, time.Hour, -100*time.Hour))/1000) << 15
	case 10:
		request.Player.Account += random.Uint64N(2)
	case 11:
		request.Player, _ = l.Layout.ParsePlayer(economytest.ChooseValue(random, l.players...)) // The workload has formatted the names.
	}
	l.QueueCommand(request)
}

// runWrite runs a write until the world is idle, whatever its result.
func (l *workload) runWrite(player, format string, arguments ...any) command.Result {
	return l.runCommand(l.newCommand(player, format, arguments...))
}

func (l *workload) runCommand(request *command.Command) command.Result {
	l.QueueCommand(request)
	l.RunUntilIdle()
	return l.Results[request.Key]
}

func (l *workload) runCatalogUpdate(player, text string) {
	parsed, err := catalog.Parse([]byte(text))
	economytest.RequireNoError(l.T, err)
	request := l.newCommand(player, "set_switch {feature: FEATURE_TRADING}")
	request.Operation, request.Text = command.OperationUpdateCatalog, parsed.Append(nil)
	l.runCommand(request)
}

// runGoldenScenarios reaches the rules that random writes rarely do.
func (l *workload) runGoldenScenarios() {
	const hugeGems = "{asset: 'gems' quantity: 9000000000000000000}"
	ana, kai, zoe := l.AddPlayer(0, 100_000), l.AddPlayer(l.Shards[4].ID, 100_000), l.AddPlayer(l.Shards[9].ID, 100_000)
	for range 4 {
		l.runWrite(ana, "mint {reason: 'r' amounts %s}", hugeGems)
		l.runWrite(ana, "transfer {recipient: %q amounts %s}", kai, hugeGems)
	}
	l.runWrite(kai, "discard_deliveries {amounts {asset: 'gems' quantity: 5}}")
	l.runWrite(kai, "claim_deliveries {}")
	l.runWrite(kai, "claim_deliveries {}")
	l.runWrite(kai, "create_listing {item {asset: 'gems' quantity: 2} currency: 'gold' unit_price: 5 duration_ms: 31000000000}")
	overflowing := l.newCommand(kai, "create_listing {item {asset: 'gems' quantity: 4} currency: 'gold' unit_price: 5 duration_ms: 9}")
	overflowing.Price = math.MaxInt64
	l.runCommand(overflowing)
	l.runWrite(kai, "open_trade {counterparty: %q duration_ms: 31000000000}", ana)
	l.runWrite(ana, "mint {reason: 'r' amounts {asset: 'gold' quantity: 999999}}")
	excessive := l.newCommand(ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}")
	excessive.Credits[0].Quantity = command.MaxUniqueMintCount + 1
	l.runCommand(excessive)
	unknownMint := l.newCommand(ana, "mint {reason: 'r' amounts {asset: 'ore' quantity: 1}}")
	unknownMint.Credits[0].Asset = 99
	l.runCommand(unknownMint)
	l.runWrite("west:404", "freeze_player {frozen: true}")
	l.runWrite(ana, "mint {reason: 'r' amounts {asset: 'honor' quantity: 3}}")
	l.runWrite(ana, "transfer {recipient: %q amounts {asset: 'honor' quantity: 1}}", kai)

	auction := l.ListOre(ana, 3, "auction {starting_bid: 5}")
	for amount := range 20 {
		l.runWrite(economytest.ChooseValue(l.choices, kai, zoe), economytest.BidFormat, auction, 5+amount)
	}
	l.runWrite(ana, economytest.CancelFormat, auction)
	l.runWrite(l.players[0], economytest.CancelFormat, auction)
	l.runWrite(kai, "mint {reason: 'r' amounts {asset: 'gems' quantity: 1}}")
	l.runWrite(kai, "bid {listing_id: %d currency: 'gems' amount: 99}", auction)
	fixed := l.ListOre(ana, 3, "unit_price: 40")
	l.runWrite(kai, economytest.BuyFormat, fixed, 4, 40)
	l.runWrite(ana, economytest.CancelFormat, fixed)

	const dropFormat = "create_drop {item: 'sword' currency: 'gold' price: 10 player_limit: 3 %s}"
	terms := fmt.Sprintf("stock_count: 2 auction_count: 7 auction {starting_bid: 5} auction_duration_ms: 2000 opens_at: %d", l.Now.Add(time.Second))
	scheduled := l.runWrite(zoe, dropFormat, terms).Reference
	l.runWrite(kai, economytest.BuyDropFormat, scheduled)
	l.runWrite(kai, "control_drop {drop_id: %d action: DROP_ACTION_RESCHEDULE opens_at: %d}", scheduled, l.Now.Add(time.Millisecond))
	l.AdvanceTime(time.Second)
	for _, id := range l.GetDrop(scheduled).GetAuctionListingIds() {
		l.runWrite(kai, economytest.BidFormat, id, 7)
		l.runWrite(kai, economytest.BidFormat, id, 8)
		l.runWrite(kai, economytest.BuyFormat, id, 1, 9)
		l.runWrite(kai, "cancel_trade {trade_id: %d}", id)
		l.runWrite(kai, economytest.ControlDropFormat, id, "PAUSE")
	}
	l.runWrite(l.AddPlayer(1, 0), economytest.BuyDropFormat, scheduled)
	stackDrop, foreign := l.newCommand(ana, dropFormat, terms), l.newCommand(ana, "remove_listing {listing_id: 1}")
	stackDrop.Drop.Item, foreign.Target = 10, 15<<60
	l.runCommand(stackDrop)
	l.runCommand(foreign)
	l.runWrite(ana, economytest.ControlDropFormat, scheduled, "PAUSE")
	l.AdvanceTime(2 * time.Second)
	l.runWrite(ana, economytest.ControlDropFormat, scheduled, "RESUME")

	// All stock is in one region, which is cut off before and while others wait for it.
	farRegionWeights := "region_weights {region: 'far' weight: 1}"
	for _, region := range l.Layout[:4] {
		farRegionWeights += fmt.Sprintf(" region_weights {region: %q}", region.Name)
	}
	weighted := l.runWrite(ana, dropFormat, "stock_count: 3 "+farRegionWeights).Reference
	cancelled := l.runWrite(ana, dropFormat, "stock_count: 3 "+farRegionWeights).Reference
	l.runWrite(kai, economytest.BuyDropFormat, weighted)
	l.runWrite(kai, economytest.BuyDropFormat, cancelled)
	l.RestartLeaders()
	l.runWrite(ana, economytest.ControlDropFormat, cancelled, "CANCEL")
	l.IsolateRegion(4, true)
	l.runWrite(ana, economytest.BuyDropFormat, weighted)
	l.AdvanceTime(time.Second)
	unknown := l.runWrite(zoe, dropFormat, "stock_count: 1 auction_count: 3 auction {starting_bid: 5} auction_duration_ms: 9000").Reference
	l.runWrite(ana, economytest.BuyDropFormat, unknown)
	l.runWrite(ana, economytest.BidFormat, l.GetDrop(unknown).GetAuctionListingIds()[0], 9)

	// An asset reaches a shard before the catalog that defines it.
	l.runCatalogUpdate(economytest.Operator, strings.Replace(economytest.CatalogTOML, "assets = [", "assets = [{ id = 30, name = 'silk', kind = 'stackable' },", 1))
	l.runWrite(kai, "mint {reason: 'r' amounts {asset: 'silk' quantity: 5}}")
	l.GetDelay = func(source, _ topology.ShardID) time.Duration {
		return map[bool]time.Duration{true: time.Second}[source == l.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{})]
	}
	l.HealNetwork()
	l.runWrite(kai, "transfer {recipient: %q amounts {asset: 'silk' quantity: 1}}", zoe)
	l.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
	l.AdvanceTime(2 * time.Second)
	l.runCatalogUpdate(economytest.Operator, economytest.CatalogTOML)
	l.runCatalogUpdate(kai, economytest.CatalogTOML)

	// More timers are due than an entry fires, so requests close their own targets.
	for range 300 {
		l.QueueCommand(l.newCommand(ana, "create_listing {item {asset: 'gold' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 10}"))
	}
	listing := l.runWrite(ana, "create_listing {item {asset: 'gold' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 20}").Reference
	trade := l.runWrite(ana, "open_trade {counterparty: %q duration_ms: 20}", kai).Reference
	late := l.runWrite(ana, dropFormat, "auction_count: 20 auction {starting_bid: 5} auction_duration_ms: 20").Reference
	l.Now = l.Now.Add(time.Second)
	l.QueueCommand(l.newCommand(ana, economytest.CancelFormat, listing))
	l.QueueCommand(l.newCommand(ana, "cancel_trade {trade_id: %d}", trade))
	l.runWrite(ana, economytest.ControlDropFormat, late, "PAUSE")

	// A claim moves a bounded number of items.
	l.runWrite(zoe, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1000}}")
	l.runWrite(zoe, "mint {reason: 'r' amounts {asset: 'sword' quantity: 10}}")
	l.runWrite(zoe, "claim_deliveries {}")
}

// runGoldenDraws takes draws through each control, with and without a cut.
func (l *workload) runGoldenDraws() {
	for index, action := range []string{"RESUME", "PAUSE", "CLOSE", "CANCEL", "RESUME", "PAUSE", "CLOSE", "CANCEL"} {
		id := l.runWrite(economytest.Operator, economytest.CreateDropFormat, "stock_count: 3 "+economytest.DrawTerms).Reference
		for _, player := range l.players {
			l.runWrite(player, economytest.EnterDrawFormat, id)
		}
		if index >= 4 {
			l.IsolateRegion(1, true)
		}
		l.runWrite(economytest.Operator, economytest.ControlDropFormat, id, action)
		l.runWrite(economytest.Operator, economytest.SwitchFormat, index%2 == 0)
		l.AdvanceTime(6 * time.Second)
		l.runWrite(l.AddPlayer(l.Shards[4].ID, 100), economytest.EnterDrawFormat, id)
		l.runWrite(economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		l.runWrite(economytest.Operator, economytest.SwitchFormat, true)
		l.AdvanceTime(6 * time.Second)
		l.HealNetwork()
		l.AdvanceTime(20 * time.Second)
	}
}

// runGoldenExpiry overloads one target, and then lets every retention pass.
func (l *workload) runGoldenExpiry() {
	l.runWrite(economytest.Operator, "set_switch {feature: FEATURE_TRADING enabled: true}")
	buyer, seller := l.AddPlayer(0, 100_000), l.AddPlayer(l.Shards[6].ID, 100_000)
	request := l.newCommand(buyer, economytest.BuyFormat, l.ListOre(seller, 1, "unit_price: 1"), 1, 1)
	for range 6200 {
		request.Key.Low += 1 << 32
		l.QueueCommand(request)
	}
	l.RunUntilIdle()
	for range 12 {
		l.Now = l.Now.Add(20 * 24 * time.Hour)
		for _, shard := range l.Shards {
			shard.WasDown = true // Idle entries for that time would be most of the log.
		}
		l.runWrite(buyer, economytest.BuyFormat, l.ListOre(seller, 1, "unit_price: 1"), 1, 1)
		for _, shard := range l.Shards {
			l.CommitEntry(shard)
		}
	}
	l.RunUntilIdle()
	for range goldenBlockLength { // A last checkpoint has the final state.
		for _, shard := range l.Shards {
			l.CommitEntry(shard)
		}
	}
	l.Shards[0].Log = append(l.Shards[0].Log, nil)
}
