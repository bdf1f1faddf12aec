package trade_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func listInvitations(w *economytest.World, player string) (described []string) {
	for _, invitation := range w.SendQuery("list_trade_invitations {player: %q}", player).GetTradeInvitationPage().GetInvitations() {
		described = append(described, fmt.Sprint(invitation.GetTradeId(), invitation.GetOpener()))
	}
	return described
}

func TestCounterpartyLearnsOfATradeAndOfItsEnd(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		var ids [3]uint64
		for index := range ids {
			ids[index] = w.RequireWrite("ok", ana, economytest.OpenTradeFormat, kai, "").Reference
		}
		w.RequireWrite("ok", ana, economytest.OpenTradeFormat, "west:1", "")
		w.RequireReload()
		economytest.RequireEqual(t, "invitation count of the opener", len(listInvitations(w, ana)), 0)
		w.RequireWrite("ok", kai, "cancel_trade {trade_id: %d}", ids[0])
		for _, party := range []string{ana, kai} {
			w.RequireWrite("ok", party, "confirm_trade {trade_id: %d offer_version: 1}", ids[1])
		}
		economytest.RequireEqual(t, "invitations", fmt.Sprint(listInvitations(w, kai)), fmt.Sprintf("[%d%s]", ids[2], ana))
		w.AdvanceTime(time.Hour)
		economytest.RequireEqual(t, "invitation count after the expiry", len(listInvitations(w, kai)), 0)
		w.RequireEvents(kai, "notified trade_opened", "notified trade_cancelled", "traded", "notified trade_expired")
	})
}

func TestTradeOfVersion3EndsWithoutAnEvent(t *testing.T) {
	w := economytest.NewVersion3World(t)
	ana, kai := w.AddPlayer(0, 1), w.AddPlayer(1, 1)
	id := w.RequireWrite("ok", ana, economytest.OpenTradeFormat, kai, "").Reference
	w.FinalizeVersion(format.Version4)
	w.RequireWrite("ok", ana, "cancel_trade {trade_id: %d}", id)
	w.RequireEvents(kai, "mint gold=1 test")
}
