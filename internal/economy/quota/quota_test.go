package quota_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// runPlayerWrites sends text with the player's token under each of keys, in one entry, and returns the results.
func runPlayerWrites(w *economytest.World, player, text string, keys ...string) (results []command.Result) {
	w.T.Helper()
	request, failure := w.TranslateWrite(player, keys[0], text)
	if failure != nil {
		w.T.Fatal(failure)
	}
	request.Caller = []byte(command.PlayerCaller)
	w.CommitEntry(w.ByID[w.Layout.GetShardMap().GetPlayerShard(request.Player)]) // A jump in time would outdate the lookups.
	for _, key := range keys {
		request.Key = command.NewKeyID(request.Player, key)
		w.QueueCommand(request)
	}
	w.RunUntilIdle()
	for _, key := range keys {
		results = append(results, w.Results[command.NewKeyID(request.Player, key)])
	}
	return results
}

func newKeys(w *economytest.World, count int, suffix string) (keys []string) {
	for range count {
		keys = append(keys, w.NewKey()+suffix)
	}
	return keys
}

func TestPlayerTokenIsRefusedBeyondEachQuota(t *testing.T) {
	t.Parallel()
	buildTransfer := func(amount string, count int) string {
		return "transfer {recipient: 'east:1' " + strings.Repeat(amount, count) + "}"
	}
	for _, testCase := range []struct {
		quota, text, keySuffix string
		expectedCount          int
	}{
		{"open_listings=5000", "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 1000}", "", 5000},
		{"open_trades=100", "open_trade {counterparty: 'west:1' duration_ms: 1000}", "", 100},
		{"pending_requests=1000", "buy {listing_id: LISTING quantity: 1 currency: 'gold' max_unit_price: 1}", "", 1000},
		{"records_per_day=200000", buildTransfer("amounts {asset: 'herb' quantity: 1}", 249), "", 800},
		{"permanent_records_per_day=20000", buildTransfer("amounts {asset: 'sword' serial: 7}", 250), "", 80},
		{"permanent_records_per_day=20000", "abandon_key {}", "-opaque", 20_000},
	} {
		t.Run(testCase.quota, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			ana := w.AddPlayer(0, 2000)
			w.MintAsset(ana, "ore", 6000)
			text := strings.ReplaceAll(testCase.text, "LISTING", fmt.Sprint(w.ListOre(w.AddPlayer(economytest.WestShard, 1000), 1, "unit_price: 2")))
			w.IsolateRegion(economytest.WestShard.Region(), false)
			keys := newKeys(w, testCase.expectedCount+1, testCase.keySuffix)
			isRefused := func(keys ...string) bool {
				return runPlayerWrites(w, ana, text, keys...)[len(keys)-1].Code == command.CodeQuotaExceeded
			}
			economytest.RequireEqual(t, "the last write within the quota is refused", isRefused(keys[:testCase.expectedCount]...), false)
			w.RestartLeaders()

			result := runPlayerWrites(w, ana, text, keys[testCase.expectedCount])[0]
			economytest.RequireEqual(t, "outcome", result.GetOutcome(), command.OutcomeRefused)
			message := protocol.BuildResultError(&result, w.Layout, nil).GetMessage()
			economytest.RequireEqual(t, message+" names the quota", strings.HasSuffix(message, " "+testCase.quota), true)
			economytest.RequireEqual(t, "the retry of a recorded write is refused", isRefused(keys[0]), false)
			serviceKey := w.QueueWrite(ana, w.NewKey(), "%s", text)
			w.HealNetwork()
			economytest.RequireEqual(t, "a service is refused", w.Results[serviceKey].Code == command.CodeQuotaExceeded, false)
			w.AdvanceTime(2 * time.Hour)
			economytest.RequireEqual(t, "the refused key is refused later", isRefused(keys[testCase.expectedCount]), false)
		})
	}
}

func TestFrozenPlayerTokenAddsFewPermanentKeys(t *testing.T) {
	t.Parallel()
	const text = "transfer {recipient: 'east:1' amounts {asset: 'gold' quantity: 1}}"
	w := economytest.NewCheckedWorld(t)
	ana, lateKey := w.AddPlayer(0, 1000), w.NewKey()
	w.AdvanceTime(time.Hour)
	w.RequireWrite("ok", ana, "freeze_player {frozen: true}")
	keys, counts := newKeys(w, 100, "-opaque"), map[string]int{}
	for _, result := range runPlayerWrites(w, ana, text, keys...) {
		counts[result.Code.String()]++
	}
	economytest.RequireEqual(t, "codes", fmt.Sprint(counts), "map[player_frozen:20 quota_exceeded:80]")
	economytest.RequireEqual(t, "code of a late UUIDv7", runPlayerWrites(w, ana, text, lateKey)[0].Code, command.CodeQuotaExceeded)
	economytest.RequireEqual(t, "code of a current UUIDv7", runPlayerWrites(w, ana, text, w.NewKey())[0].Code, command.CodePlayerFrozen)
	w.RequireWrite("ok", ana, "freeze_player {frozen: false}")
	economytest.RequireEqual(t, "code of a refused key", runPlayerWrites(w, ana, text, keys[99])[0].Code, command.CodeOK)
}

func TestQuotasStartWithVersion3AndSpareARetryInAnotherSpelling(t *testing.T) {
	t.Parallel()
	const text = "open_trade {counterparty: 'west:1' duration_ms: 600000}"
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	ana := w.AddPlayer(0, 0)
	economytest.RequireEqual(t, "code in version 2", runPlayerWrites(w, ana, text, append(newKeys(w, 100, ""), economytest.LowerCaseUUID)...)[100].Code, command.CodeOK)
	w.SetVersion(format.Version3)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: strings.ToUpper(economytest.LowerCaseUUID), Text: text, IsByPlayer: true})
	w.RequireRedirectedWrite("quota_exceeded", economytest.KeyedWrite{Player: ana, Key: "A" + economytest.LowerCaseUUID[1:], Text: text, IsByPlayer: true})
}

func TestQuotaRefusalRecordsNoKeyAlias(t *testing.T) {
	t.Parallel()
	const text = "open_trade {counterparty: 'west:1' duration_ms: 600000}"
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	requireCode := func(expectedCode, key, text string) {
		t.Helper()
		w.RequireRedirectedWrite(expectedCode, economytest.KeyedWrite{Player: ana, Key: key, Text: text, IsByPlayer: true})
	}
	formatUpperCaseKey := func(index int) string { return fmt.Sprintf("AAAAAAAA-0000-4000-8000-%012d", index) }
	runPlayerWrites(w, ana, text, append(newKeys(w, 99, ""), economytest.LowerCaseUUID)...)
	w.RequireWrite("ok", ana, "freeze_player {frozen: true}")
	for index := range 50 {
		requireCode("quota_exceeded", formatUpperCaseKey(index), text)
	}
	// All 20 permanent keys of a frozen player remain. An alias must not use the last one.
	for _, key := range append(newKeys(w, 19, "-opaque"), formatUpperCaseKey(50)) {
		requireCode("key_abandoned", key, "abandon_key {}")
	}
	requireCode("quota_exceeded", formatUpperCaseKey(51), "abandon_key {}")
	requireCode("key_abandoned", formatUpperCaseKey(50), text)
	requireCode("key_abandoned", strings.ToLower(formatUpperCaseKey(50)), text)
	requireCode("ok", strings.ToUpper(economytest.LowerCaseUUID), text)
}

func TestRefusedItemTransferOfFrozenPlayerRecordsNoKeyAlias(t *testing.T) {
	t.Parallel()
	text := "transfer {recipient: 'east:1' " + strings.Repeat("amounts {asset: 'sword' serial: 7}", 250) + "}"
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	runPlayerWrites(w, ana, text, newKeys(w, 80, "")...)
	w.RequireWrite("ok", ana, "freeze_player {frozen: true}")
	w.RequireRedirectedWrite("quota_exceeded", economytest.KeyedWrite{Player: ana, Key: strings.ToUpper(economytest.LowerCaseUUID), Text: text, IsByPlayer: true})
	economytest.RequireEqual(t, "code of the 20th key", runPlayerWrites(w, ana, "abandon_key {}", newKeys(w, 20, "-opaque")...)[19].Code, command.CodeKeyAbandoned)
}

func TestDailyQuotasOfAShardsPlayersAreBoundedTogether(t *testing.T) {
	t.Parallel()
	const playerCount, writeCount = 10, 80 // Each write has 250 of a player's 20,000 permanent records.
	w, text := economytest.NewCheckedWorld(t), "transfer {recipient: 'east:1' "+strings.Repeat("amounts {asset: 'sword' serial: 7}", 250)+"}"
	failure := fmt.Errorf("each of %d players of one shard has used a whole daily quota, expected a bound on their sum", playerCount)
	for range playerCount {
		if runPlayerWrites(w, w.AddPlayer(0, 1), text, newKeys(w, writeCount, "")...)[writeCount-1].Code == command.CodeQuotaExceeded {
			failure = nil
		}
	}
	expectedfailure.Require(t, "U54", failure)
}
