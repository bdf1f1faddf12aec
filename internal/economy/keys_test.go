package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// keyedWrite is a write whose redirects the test follows, as the engine does.
type keyedWrite struct {
	player, key, text string
	isByPlayer        bool
	// isFromOldNode encodes the write as a node that still knows only format.Version1.
	isFromOldNode bool
	// modify, if set, changes the translated command.
	modify func(*command.Command)
}

func (w *world) requireRedirectedWrite(expectedCode string, write keyedWrite) command.Result {
	w.t.Helper()
	request, failure := w.translateWrite(write.player, write.key, write.text)
	if failure != nil {
		w.t.Fatal(failure)
	}
	if write.isByPlayer {
		request.Caller = []byte(command.PlayerCaller)
	}
	w.isNodeOutdated = write.isFromOldNode
	defer func() { w.isNodeOutdated = false }()
	if !write.isFromOldNode {
		request.IsVariantKnown = !request.Key.IsTimed() && w.shards[0].builder.Version != format.Version1 && w.shards[0].builder.Version != format.Version2
		request.CanonicalKey, request.VariantKey = command.NewCanonicalKeyID(request.Player, write.key), command.NewVariantKeyID(request.Player, write.key)
	}
	if write.modify != nil {
		write.modify(request)
	}
	// A jump in time or in the version would outdate the lookup.
	w.commitEntry(w.byID[w.layout.GetShardMap().GetPlayerShard(request.Player)])
	for {
		w.queueCommand(request)
		w.runUntilIdle()
		result := w.results[request.Key]
		if result.Code != command.CodeKeyRedirect {
			requireEqual(w.t, fmt.Sprintf("%+v", write), result.Code.String(), expectedCode)
			return result
		}
		requireNoError(w.t, request.Decode(command.ReplaceKey(request.Append(nil), result.GetRedirectKey())))
	}
}

func (w *world) getKeyStatus(player, key, options string) string {
	response := w.sendQuery("get_request_status {player: %q idempotency_key: %q %s}", player, key, options)
	return response.GetError().GetCode() + response.GetRequestStatus().GetError().GetCode()
}

const chargeText = "sink {reason: 'store' amounts {asset: 'gold' quantity: 100}}"

func TestPlayerCannotConsumeOrImitateKeyOfService(t *testing.T) {
	t.Parallel()
	t.Run("version=2", func(t *testing.T) { checkKeyOfPlayerAndService(t, format.Version2) })
	t.Run("version=3", func(t *testing.T) { checkKeyOfPlayerAndService(t, format.Version3) })
}

func checkKeyOfPlayerAndService(t *testing.T, version format.Version) {
	w := newCheckedWorld(t)
	w.setVersion(version)
	for _, playerWrite := range [][2]string{{"claim_deliveries {}", "ok"}, {"abandon_key {}", "key_abandoned"}} {
		for _, key := range []string{"order-1002", w.newKey()} {
			ana := w.addPlayer(0, 1000)
			original := w.requireRedirectedWrite(playerWrite[1], keyedWrite{player: ana, key: key, text: playerWrite[0], isByPlayer: true})
			requireEqual(t, "status for the store", w.getKeyStatus(ana, key, ""), "key_not_found")
			for range 2 {
				expected, charge := original, w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: chargeText})
				if version >= format.Version3 && original.Code != command.CodeOK {
					expected = charge // A write that succeeded prevails over the player's rejection.
				}
				retry := keyedWrite{player: ana, key: key, text: playerWrite[0], isByPlayer: true}
				requireEqual(t, "result for the player", w.requireRedirectedWrite(expected.Code.String(), retry), expected)
				w.requireAssets(ana, "gold=900")
				requireEqual(t, "status for the store", w.getKeyStatus(ana, key, ""), "")
				requireEqual(t, "status with players' writes", w.getKeyStatus(ana, key, "include_player_writes: true"), "")
				w.advanceTime(2 * time.Minute)
				w.mintAsset(w.addPlayer(0, 0), "gems", 1)
				w.restartLeaders()
			}
		}
	}
}

func TestServiceSharesOnlyTheSuccessOfIdenticalPlayerWrite(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, shop := w.addPlayer(0, 100), w.addPlayer(1, 0)
	payment := fmt.Sprintf(transferFormat, shop, 60)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "a", text: payment, isByPlayer: true})
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "a", text: payment})
	w.requireRedirectedWrite("insufficient_funds", keyedWrite{player: ana, key: "b", text: payment, isByPlayer: true})
	w.mintAsset(ana, "gold", 20)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "b", text: payment})
	w.requireAssets(shop, "gold=120")
}

func TestAbandonedKeyNeverExecutes(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, seller := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	listingID := w.listOre(seller, 1, "unit_price: 100")
	late, executed, pending := w.newKey(), w.newKey(), w.newKey()
	w.requireKeyedWrite("key_abandoned", ana, late, "abandon_key {}")
	w.requireKeyedWrite("key_abandoned", ana, late, chargeText)
	w.requireKeyedWrite("key_abandoned", "east:999999", late, "abandon_key {}")

	original := w.requireKeyedWrite("ok", ana, executed, chargeText)
	requireEqual(t, "result", w.requireKeyedWrite("ok", ana, executed, "abandon_key {}"), original)

	w.isolateRegion(1, false)
	w.requireKeyedWrite("pending", ana, pending, buyFormat, listingID, 1, 100)
	w.requireKeyedWrite("pending", ana, pending, "abandon_key {}")
	w.healNetwork()
	w.requireKeyedWrite("ok", ana, pending, "abandon_key {}")
	w.requireAssets(ana, "gold=800 ore=1")
}

func TestServiceCanSettleTheWriteOfAPlayer(t *testing.T) {
	t.Parallel()
	const abandonText = "abandon_key {include_player_writes: true}"
	w := newCheckedWorld(t)
	ana, shop := w.addPlayer(0, 100), w.addPlayer(1, 0)
	payment := fmt.Sprintf(transferFormat, shop, 60)
	for _, expectedCode := range []string{"ok", "insufficient_funds"} {
		key := w.newKey()
		w.requireRedirectedWrite(expectedCode, keyedWrite{player: ana, key: key, text: payment, isByPlayer: true})
		w.requireRedirectedWrite(expectedCode, keyedWrite{player: ana, key: key, text: abandonText})
		w.requireRedirectedWrite("key_abandoned", keyedWrite{player: ana, key: key, text: "abandon_key {}"})
	}
	w.requireRedirectedWrite("key_abandoned", keyedWrite{player: ana, key: "late", text: abandonText})
	w.requireRedirectedWrite("key_abandoned", keyedWrite{player: ana, key: "late", text: payment, isByPlayer: true})
}

func TestEquivalentPayloadsAreOneRequest(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, key := w.addPlayer(0, 0), w.newKey()
	const mintFormat = "mint {reason: 'loot' amounts {asset: %q quantity: %d} amounts {asset: %q quantity: %d} %s}"
	w.requireKeyedWrite("ok", ana, key, mintFormat, "ore", 2, "gold", 5, "")
	w.requireKeyedWrite("ok", ana, key, mintFormat, "gold", 5, "ore", 2, "")
	w.requireKeyedWrite("ok", ana, key, mintFormat, "gold", 1, "ore", 2, "amounts {asset: 'gold' quantity: 4}")
	w.requireKeyedWrite("key_conflict", ana, key, mintFormat, "gold", 2, "ore", 5, "")
	w.requireAssets(ana, "gold=5 ore=2")
}

func TestEquivalentSpellingsAreOneKey(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const uuid = "9b2e6f0a-1c3d-4e5f-8a7b-0c1d2e3f4a5b"
	for _, keys := range [][2]string{{strings.ToUpper(uuid), uuid}, {uuid, strings.ToUpper(uuid)}, {"e\u0301", "\u00e9"}} {
		ana := w.addPlayer(0, 1000)
		w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: keys[0], text: chargeText})
		for _, key := range keys {
			requireEqual(t, "status", w.getKeyStatus(ana, key, ""), "")
			w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: chargeText})
		}
		w.requireAssets(ana, "gold=900")
	}
}

func TestKeysOfVersion1StayValidAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	const before, after = "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5B", "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5C"
	const unsorted = "mint {reason: 'loot' amounts {asset: 'ore' quantity: 1} amounts {asset: 'gold' quantity: 1}}"
	ana := w.addPlayer(0, 0)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: before, text: unsorted, isFromOldNode: true})
	requireEqual(t, "version", w.byID[0].leader.state.GetVersion(), format.Version1)
	w.setVersion(format.Version2)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: before, text: unsorted})
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: after, text: unsorted})
	w.requireRedirectedWrite("unavailable", keyedWrite{player: ana, key: after, text: unsorted, isFromOldNode: true})
	w.requireAssets(ana, "gold=2 ore=2")
}

func TestRetentionCountsFromTheDecision(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * time.Minute, 23 * time.Hour} {
		w := newCheckedWorld(t)
		ana, key, unused := w.addPlayer(0, 1000), w.newKey(), w.newKey()
		w.advanceTime(delay)
		original := w.requireKeyedWrite("ok", ana, key, chargeText)
		for range 4 {
			w.advanceTime(6*time.Hour - time.Second)
			w.mintAsset(ana, "gems", 1)
			w.restartLeaders()
		}
		requireEqual(t, "result", w.requireKeyedWrite("ok", ana, key, chargeText), original)
		requireEqual(t, "status", w.getKeyStatus(ana, key, ""), "")
		w.advanceTime(time.Hour)
		w.mintAsset(ana, "gems", 1)
		w.requireKeyedWrite("key_expired", ana, unused, chargeText)
		requireEqual(t, "status of an unused key", w.getKeyStatus(ana, unused, ""), "key_expired")
	}
}

func TestResultOfLongPendingKeyIsRetainedAfterItsDecision(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	buyer, seller := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	w.mintAsset(seller, "ore", 1)
	listingID := w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 172800000 unit_price: 100}").Reference
	w.isolateRegion(1, false)
	key := w.newKey()
	w.requireKeyedWrite("pending", buyer, key, buyFormat, listingID, 1, 100)
	w.advanceTime(25 * time.Hour)
	w.healNetwork()
	w.requireAssets(buyer, "gold=900 ore=1")
	for range 2 {
		w.advanceTime(11 * time.Second)
		w.mintAsset(buyer, "gems", 1)
	}
	w.requireKeyedWrite("ok", buyer, key, buyFormat, listingID, 1, 100)
}
