package procedures

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func (w *marketWorld) waitForRichest(expected string) {
	w.t.Helper()
	w.waitForRead(0, `get_leaderboard {kind: "richest" currency: "gold"}`, func(response *sunreachv1.ReadResponse) (described string) {
		for _, entry := range response.GetLeaderboard().GetEntries() {
			described += fmt.Sprintf("%s=%d ", entry.GetPlayer(), entry.GetScore())
		}
		return described
	}, expected)
}

func TestMovePlayer(t *testing.T) {
	t.Parallel()
	const playerCount, bank = 40, "europe:9000"
	const grant = `mint {reason: "store" amounts {asset: "gems" quantity: 10} amounts {asset: "sunblade" quantity: 1 attributes: "worn" soulbound: true}}`
	const assets = "gems=10 sunblade(worn map[] soulbound=true version=0)"
	w := startMarketWorld(t)
	getID := func(region string, index int) string { return fmt.Sprint(region, ":", 1+index) }
	buildGrant := func(region string, index int) *sunreachv1.WriteRequest {
		request := w.buildWrite(getID(region, index), grant)
		request.IdempotencyKey = "Receipt:" + "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5B"
		if index%2 == 0 { // This key is not in its canonical spelling.
			request.IdempotencyKey = strings.TrimPrefix(request.IdempotencyKey, "Receipt:")
		}
		return request
	}
	granted := w.executeWrites(playerCount, func(index int) *sunreachv1.WriteRequest { return buildGrant("europe", index) }, nil)

	// The moves meet a cut, and the failure of a leader of their new IDs.
	leader := w.findLeader(w.getPlayerShard("oceania:1"))
	w.executeWrites(playerCount, func(index int) *sunreachv1.WriteRequest {
		return w.buildWrite(getID("europe", index), "move_player {new_player: %q}", getID("oceania", index))
	}, func() {
		w.setCut(true)
		w.requireNoError(w.running.Kill(leader))
		w.findLeader(w.getPlayerShard("oceania:1"))
		w.setCut(false)
	})
	w.requireNoError(w.running.Restart(leader))

	// Each grant is repeated under the new ID, and gets its first result.
	for index, repeated := range w.executeWrites(playerCount, func(index int) *sunreachv1.WriteRequest { return buildGrant("oceania", index) }, nil) {
		w.requireEqual("serial of the repeated grant", repeated.GetSerial(), fmt.Sprint(granted[index].GetSerial()))
		w.waitForAssets(getID("oceania", index), assets)
	}
	w.waitForRead(0, fmt.Sprintf("get_item_history {serial: %d}", granted[0].GetSerial()), func(response *sunreachv1.ReadResponse) (described string) {
		for _, entry := range response.GetItemHistory().GetEntries() {
			described += entry.GetKind() + " " + entry.GetPlayer() + "; "
		}
		return described + response.GetItemHistory().GetLocation().GetPlayer()
	}, "mint europe:1; sent europe:1; received oceania:1; oceania:1")
	w.requireEqual("new ID in the rejection", w.requireWrite("player_moved", "europe:1", "acquire_lease {}").GetError().GetPlayer(), "oceania:1")

	// While the old region is cut off, a key that it may know is refused.
	w.setCut(true)
	w.waitForRefusal("oceania:3", "acquire_lease {}")
	w.setCut(false)

	// A transfer follows a move, a system account is not ranked, and an erased player's value is sunk.
	w.requireWrite("", bank, `mint {reason: "test" amounts {asset: "gold" quantity: 1000}}`)
	w.requireWrite("", bank, `transfer {recipient: "europe:1" amounts {asset: "gold" quantity: 5}}`)
	w.waitForRichest(bank + "=995 oceania:1=5 ")
	w.requireWrite("", bank, "set_system_account {enabled: true}")
	w.waitForRichest("oceania:1=5 ")
	w.requireWrite("", "oceania:1", "erase_player {}")
	w.waitForRichest("")
	w.requireWrite("", bank, `transfer {recipient: "europe:1" amounts {asset: "gold" quantity: 7}}`)
	w.waitForLedger(bank, "sent -7", "returned 7")
	w.requireWrite("player_erased", "oceania:1", grant)
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		if response, err := w.clients[0].Write(w.ctx, w.buildWrite("europe:1", "acquire_lease {}")); response.GetError().GetCode() != "player_erased" {
			return errors.Join(err, errors.New("the previous ID is not erased"))
		}
		return nil
	}))
	supply := w.auditAsset("sunblade")
	w.requireEqual("minted and sunk swords", fmt.Sprint(supply.Minted, supply.Sunk), fmt.Sprint(playerCount, 1))
}
