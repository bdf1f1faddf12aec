package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// runPlayerWrites sends text with the player's token under each of keys, in one entry, and returns the results.
func (w *world) runPlayerWrites(player, text string, keys ...string) (results []command.Result) {
	w.t.Helper()
	request, failure := w.translateWrite(player, keys[0], text)
	if failure != nil {
		w.t.Fatal(failure)
	}
	request.Caller = []byte(command.PlayerCaller)
	w.commitEntry(w.byID[w.layout.GetShardMap().GetPlayerShard(request.Player)]) // A jump in time would outdate the lookups.
	for _, key := range keys {
		request.Key = command.NewKeyID(request.Player, key)
		w.queueCommand(request)
	}
	w.runUntilIdle()
	for _, key := range keys {
		results = append(results, w.results[command.NewKeyID(request.Player, key)])
	}
	return results
}

func (w *world) newKeys(count int, suffix string) (keys []string) {
	for range count {
		keys = append(keys, w.newKey()+suffix)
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
			w := newCheckedWorld(t)
			ana := w.addPlayer(0, 2000)
			w.mintAsset(ana, "ore", 6000)
			text := strings.ReplaceAll(testCase.text, "LISTING", fmt.Sprint(w.listOre(w.addPlayer(westShard, 1000), 1, "unit_price: 2")))
			w.isolateRegion(westShard.Region(), false)
			keys := w.newKeys(testCase.expectedCount+1, testCase.keySuffix)
			isRefused := func(keys ...string) bool {
				return w.runPlayerWrites(ana, text, keys...)[len(keys)-1].Code == command.CodeQuotaExceeded
			}
			requireEqual(t, "the last write within the quota is refused", isRefused(keys[:testCase.expectedCount]...), false)
			w.restartLeaders()

			result := w.runPlayerWrites(ana, text, keys[testCase.expectedCount])[0]
			requireEqual(t, "outcome", result.GetOutcome(), command.OutcomeRefused)
			message := protocol.BuildResultError(&result, w.layout, nil).GetMessage()
			requireEqual(t, message+" names the quota", strings.HasSuffix(message, " "+testCase.quota), true)
			requireEqual(t, "the retry of a recorded write is refused", isRefused(keys[0]), false)
			serviceKey := w.queueWrite(ana, w.newKey(), "%s", text)
			w.healNetwork()
			requireEqual(t, "a service is refused", w.results[serviceKey].Code == command.CodeQuotaExceeded, false)
			w.advanceTime(2 * time.Hour)
			requireEqual(t, "the refused key is refused later", isRefused(keys[testCase.expectedCount]), false)
		})
	}
}

func TestFrozenPlayerTokenAddsFewPermanentKeys(t *testing.T) {
	t.Parallel()
	const text = "transfer {recipient: 'east:1' amounts {asset: 'gold' quantity: 1}}"
	w := newCheckedWorld(t)
	ana, lateKey := w.addPlayer(0, 1000), w.newKey()
	w.advanceTime(time.Hour)
	w.requireWrite("ok", ana, "freeze_player {frozen: true}")
	keys, counts := w.newKeys(100, "-opaque"), map[string]int{}
	for _, result := range w.runPlayerWrites(ana, text, keys...) {
		counts[result.Code.String()]++
	}
	requireEqual(t, "codes", fmt.Sprint(counts), "map[player_frozen:20 quota_exceeded:80]")
	requireEqual(t, "code of a late UUIDv7", w.runPlayerWrites(ana, text, lateKey)[0].Code, command.CodeQuotaExceeded)
	requireEqual(t, "code of a current UUIDv7", w.runPlayerWrites(ana, text, w.newKey())[0].Code, command.CodePlayerFrozen)
	w.requireWrite("ok", ana, "freeze_player {frozen: false}")
	requireEqual(t, "code of a refused key", w.runPlayerWrites(ana, text, keys[99])[0].Code, command.CodeOK)
}

func TestQuotasStartWithVersion3AndSpareARetryInAnotherSpelling(t *testing.T) {
	t.Parallel()
	const text = "open_trade {counterparty: 'west:1' duration_ms: 600000}"
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	ana := w.addPlayer(0, 0)
	requireEqual(t, "code in version 2", w.runPlayerWrites(ana, text, append(w.newKeys(100, ""), lowerCaseUUID)...)[100].Code, command.CodeOK)
	w.setVersion(format.Version3)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: strings.ToUpper(lowerCaseUUID), text: text, isByPlayer: true})
	w.requireRedirectedWrite("quota_exceeded", keyedWrite{player: ana, key: "A" + lowerCaseUUID[1:], text: text, isByPlayer: true})
}

func TestQuotaRefusalRecordsNoKeyAlias(t *testing.T) {
	t.Parallel()
	const text = "open_trade {counterparty: 'west:1' duration_ms: 600000}"
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	requireCode := func(expectedCode, key, text string) {
		t.Helper()
		w.requireRedirectedWrite(expectedCode, keyedWrite{player: ana, key: key, text: text, isByPlayer: true})
	}
	formatUpperCaseKey := func(index int) string { return fmt.Sprintf("AAAAAAAA-0000-4000-8000-%012d", index) }
	w.runPlayerWrites(ana, text, append(w.newKeys(99, ""), lowerCaseUUID)...)
	w.requireWrite("ok", ana, "freeze_player {frozen: true}")
	for index := range 50 {
		requireCode("quota_exceeded", formatUpperCaseKey(index), text)
	}
	// All 20 permanent keys of a frozen player remain. An alias must not use the last one.
	for _, key := range append(w.newKeys(19, "-opaque"), formatUpperCaseKey(50)) {
		requireCode("key_abandoned", key, "abandon_key {}")
	}
	requireCode("quota_exceeded", formatUpperCaseKey(51), "abandon_key {}")
	requireCode("key_abandoned", formatUpperCaseKey(50), text)
	requireCode("key_abandoned", strings.ToLower(formatUpperCaseKey(50)), text)
	requireCode("ok", strings.ToUpper(lowerCaseUUID), text)
}

func TestRefusedItemTransferOfFrozenPlayerRecordsNoKeyAlias(t *testing.T) {
	t.Parallel()
	text := "transfer {recipient: 'east:1' " + strings.Repeat("amounts {asset: 'sword' serial: 7}", 250) + "}"
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	w.runPlayerWrites(ana, text, w.newKeys(80, "")...)
	w.requireWrite("ok", ana, "freeze_player {frozen: true}")
	w.requireRedirectedWrite("quota_exceeded", keyedWrite{player: ana, key: strings.ToUpper(lowerCaseUUID), text: text, isByPlayer: true})
	requireEqual(t, "code of the 20th key", w.runPlayerWrites(ana, "abandon_key {}", w.newKeys(20, "-opaque")...)[19].Code, command.CodeKeyAbandoned)
}
