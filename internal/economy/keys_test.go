package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func getKeyStatus(w *economytest.World, player, key, options string) string {
	response := w.SendQuery("get_request_status {player: %q idempotency_key: %q %s}", player, key, options)
	return response.GetError().GetCode() + response.GetRequestStatus().GetError().GetCode()
}

const chargeText = "sink {reason: 'store' amounts {asset: 'gold' quantity: 100}}"

func TestPlayerCannotConsumeOrImitateKeyOfService(t *testing.T) {
	t.Parallel()
	t.Run("version=2", func(t *testing.T) { checkKeyOfPlayerAndService(t, format.Version2) })
	t.Run("version=3", func(t *testing.T) { checkKeyOfPlayerAndService(t, format.Version3) })
}

func checkKeyOfPlayerAndService(t *testing.T, version format.Version) {
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(version)
	for _, playerWrite := range [][2]string{{"claim_deliveries {}", "ok"}, {"abandon_key {}", "key_abandoned"}} {
		for _, key := range []string{"order-1002", w.NewKey()} {
			ana := w.AddPlayer(0, 1000)
			original := w.RequireRedirectedWrite(playerWrite[1], economytest.KeyedWrite{Player: ana, Key: key, Text: playerWrite[0], IsByPlayer: true})
			economytest.RequireEqual(t, "status for the store", getKeyStatus(w, ana, key, ""), "key_not_found")
			for range 2 {
				expected, charge := original, w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: chargeText})
				if version >= format.Version3 && original.Code != command.CodeOK {
					expected = charge // A write that succeeded prevails over the player's rejection.
				}
				retry := economytest.KeyedWrite{Player: ana, Key: key, Text: playerWrite[0], IsByPlayer: true}
				economytest.RequireEqual(t, "result for the player", w.RequireRedirectedWrite(expected.Code.String(), retry), expected)
				w.RequireAssets(ana, "gold=900")
				economytest.RequireEqual(t, "status for the store", getKeyStatus(w, ana, key, ""), "")
				economytest.RequireEqual(t, "status with players' writes", getKeyStatus(w, ana, key, "include_player_writes: true"), "")
				w.AdvanceTime(2 * time.Minute)
				w.MintAsset(w.AddPlayer(0, 0), "gems", 1)
				w.RestartLeaders()
			}
		}
	}
}

func TestServiceSharesOnlyTheSuccessOfIdenticalPlayerWrite(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, shop := w.AddPlayer(0, 100), w.AddPlayer(1, 0)
	payment := fmt.Sprintf(economytest.TransferFormat, shop, 60)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "a", Text: payment, IsByPlayer: true})
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "a", Text: payment})
	w.RequireRedirectedWrite("insufficient_funds", economytest.KeyedWrite{Player: ana, Key: "b", Text: payment, IsByPlayer: true})
	w.MintAsset(ana, "gold", 20)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "b", Text: payment})
	w.RequireAssets(shop, "gold=120")
}

func TestAbandonedKeyNeverExecutes(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, seller := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	listingID := w.ListOre(seller, 1, "unit_price: 100")
	late, executed, pending := w.NewKey(), w.NewKey(), w.NewKey()
	w.RequireKeyedWrite("key_abandoned", ana, late, "abandon_key {}")
	w.RequireKeyedWrite("key_abandoned", ana, late, chargeText)
	w.RequireKeyedWrite("key_abandoned", "east:999999", late, "abandon_key {}")

	original := w.RequireKeyedWrite("ok", ana, executed, chargeText)
	economytest.RequireEqual(t, "result", w.RequireKeyedWrite("ok", ana, executed, "abandon_key {}"), original)

	w.IsolateRegion(1, false)
	w.RequireKeyedWrite("pending", ana, pending, economytest.BuyFormat, listingID, 1, 100)
	w.RequireKeyedWrite("pending", ana, pending, "abandon_key {}")
	w.HealNetwork()
	w.RequireKeyedWrite("ok", ana, pending, "abandon_key {}")
	w.RequireAssets(ana, "gold=800 ore=1")
}

func TestServiceCanSettleTheWriteOfAPlayer(t *testing.T) {
	t.Parallel()
	const abandonText = "abandon_key {include_player_writes: true}"
	w := economytest.NewCheckedWorld(t)
	ana, shop := w.AddPlayer(0, 100), w.AddPlayer(1, 0)
	payment := fmt.Sprintf(economytest.TransferFormat, shop, 60)
	for _, expectedCode := range []string{"ok", "insufficient_funds"} {
		key := w.NewKey()
		w.RequireRedirectedWrite(expectedCode, economytest.KeyedWrite{Player: ana, Key: key, Text: payment, IsByPlayer: true})
		w.RequireRedirectedWrite(expectedCode, economytest.KeyedWrite{Player: ana, Key: key, Text: abandonText})
		w.RequireRedirectedWrite("key_abandoned", economytest.KeyedWrite{Player: ana, Key: key, Text: "abandon_key {}"})
	}
	w.RequireRedirectedWrite("key_abandoned", economytest.KeyedWrite{Player: ana, Key: "late", Text: abandonText})
	w.RequireRedirectedWrite("key_abandoned", economytest.KeyedWrite{Player: ana, Key: "late", Text: payment, IsByPlayer: true})
}

func TestEquivalentPayloadsAreOneRequest(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, key := w.AddPlayer(0, 0), w.NewKey()
	const mintFormat = "mint {reason: 'loot' amounts {asset: %q quantity: %d} amounts {asset: %q quantity: %d} %s}"
	w.RequireKeyedWrite("ok", ana, key, mintFormat, "ore", 2, "gold", 5, "")
	w.RequireKeyedWrite("ok", ana, key, mintFormat, "gold", 5, "ore", 2, "")
	w.RequireKeyedWrite("ok", ana, key, mintFormat, "gold", 1, "ore", 2, "amounts {asset: 'gold' quantity: 4}")
	w.RequireKeyedWrite("key_conflict", ana, key, mintFormat, "gold", 2, "ore", 5, "")
	w.RequireAssets(ana, "gold=5 ore=2")
}

func TestEquivalentSpellingsAreOneKey(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const uuid = "9b2e6f0a-1c3d-4e5f-8a7b-0c1d2e3f4a5b"
	for _, keys := range [][2]string{{strings.ToUpper(uuid), uuid}, {uuid, strings.ToUpper(uuid)}, {"e\u0301", "\u00e9"}} {
		ana := w.AddPlayer(0, 1000)
		w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: keys[0], Text: chargeText})
		for _, key := range keys {
			economytest.RequireEqual(t, "status", getKeyStatus(w, ana, key, ""), "")
			w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: chargeText})
		}
		w.RequireAssets(ana, "gold=900")
	}
}

func TestKeysOfVersion1StayValidAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	const before, after = "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5B", "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5C"
	const unsorted = "mint {reason: 'loot' amounts {asset: 'ore' quantity: 1} amounts {asset: 'gold' quantity: 1}}"
	ana := w.AddPlayer(0, 0)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: before, Text: unsorted, IsFromOldNode: true})
	economytest.RequireEqual(t, "version", w.ByID[0].Leader.State.GetVersion(), format.Version1)
	w.SetVersion(format.Version2)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: before, Text: unsorted})
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: after, Text: unsorted})
	w.RequireRedirectedWrite("unavailable", economytest.KeyedWrite{Player: ana, Key: after, Text: unsorted, IsFromOldNode: true})
	w.RequireAssets(ana, "gold=2 ore=2")
}

func TestRetentionCountsFromTheDecision(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * time.Minute, 23 * time.Hour} {
		w := economytest.NewCheckedWorld(t)
		ana, key, unused := w.AddPlayer(0, 1000), w.NewKey(), w.NewKey()
		w.AdvanceTime(delay)
		original := w.RequireKeyedWrite("ok", ana, key, chargeText)
		for range 4 {
			w.AdvanceTime(6*time.Hour - time.Second)
			w.MintAsset(ana, "gems", 1)
			w.RestartLeaders()
		}
		economytest.RequireEqual(t, "result", w.RequireKeyedWrite("ok", ana, key, chargeText), original)
		economytest.RequireEqual(t, "status", getKeyStatus(w, ana, key, ""), "")
		w.AdvanceTime(time.Hour)
		w.MintAsset(ana, "gems", 1)
		w.RequireKeyedWrite("key_expired", ana, unused, chargeText)
		economytest.RequireEqual(t, "status of an unused key", getKeyStatus(w, ana, unused, ""), "key_expired")
	}
}

func TestResultOfLongPendingKeyIsRetainedAfterItsDecision(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, seller := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	w.MintAsset(seller, "ore", 1)
	listingID := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 172800000 unit_price: 100}").Reference
	w.IsolateRegion(1, false)
	key := w.NewKey()
	w.RequireKeyedWrite("pending", buyer, key, economytest.BuyFormat, listingID, 1, 100)
	w.AdvanceTime(25 * time.Hour)
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=900 ore=1")
	for range 2 {
		w.AdvanceTime(11 * time.Second)
		w.MintAsset(buyer, "gems", 1)
	}
	w.RequireKeyedWrite("ok", buyer, key, economytest.BuyFormat, listingID, 1, 100)
}

func TestKeyReturnsItsOriginalResult(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 10 * time.Minute} {
		economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
			for _, keys := range [][2]string{{w.NewKey(), w.NewKey()}, {"receipt-1", "receipt-2"}} {
				accepted := w.RequireKeyedWrite("ok", ana, keys[0], economytest.TransferFormat, kai, 10)
				rejected := w.RequireKeyedWrite("insufficient_funds", ana, keys[1], economytest.TransferFormat, kai, 5000)
				w.MintAsset(ana, "gold", 5000)
				for range 3 {
					w.AdvanceTime(age)
					w.RequireWrite("ok", ana, "claim_deliveries {}")
					w.RestartLeaders()
				}
				economytest.RequireEqual(t, "retry", w.RequireKeyedWrite("ok", ana, keys[0], economytest.TransferFormat, kai, 10), accepted)
				economytest.RequireEqual(t, "retry", w.RequireKeyedWrite("insufficient_funds", ana, keys[1], economytest.TransferFormat, kai, 5000), rejected)
				w.RequireKeyedWrite("key_conflict", ana, keys[0], economytest.TransferFormat, kai, 20)
				w.RequireKeyedWrite("key_conflict", ana, keys[0], economytest.TransferFormat, "south:1", 10)
				w.RequireKeyedWrite("key_conflict", ana, keys[0], "claim_deliveries {}")
				status := w.SendQuery("get_request_status {player: %q idempotency_key: %q}", ana, keys[0]).GetRequestStatus()
				economytest.RequireEqual(t, "version in the status", status.GetVersion(), accepted.Version)
				w.RequireWrite("ok", ana, "sink {reason: 'r' amounts {asset: 'gold' quantity: 5000}}")
			}
			w.RequireAssets(kai, "gold=1020")
		})
	}
}

func TestExpiredKeyIsNeverExecuted(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, key := w.AddPlayer(0, 100), w.NewKey()
	w.AdvanceTime(25 * time.Hour)
	w.RequireKeyedWrite("key_expired", ana, key, economytest.TransferFormat, "west:1", 10)
	w.RequireAssets(ana, "gold=100")
}

func TestRefusalDoesNotConsumeKey(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(0, 100), w.AddPlayer(economytest.WestShard, 100)
	id, key := w.ListOre(seller, 1, "unit_price: 10"), w.NewKey()
	w.IsolateRegion(1, true)
	economytest.RequireEqual(t, "region", w.RequireKeyedWrite("region_unreachable", buyer, key, economytest.BuyFormat, id, 1, 10).Region, 0)
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=100")
	w.RequireKeyedWrite("ok", buyer, key, economytest.BuyFormat, id, 1, 10)
}
