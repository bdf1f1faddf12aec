package inventory_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestFrozenPlayerStillReceives(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		request, _ := w.TranslateWrite(ana, w.NewKey(), "freeze_player {frozen: true}")
		request.Caller = []byte("support-7")
		w.CommitEntry(w.QueueCommand(request))
		logged := w.GetLastLedgerEntry()
		economytest.RequireEqual(t, "log", fmt.Sprintf("%s %s %s", logged.Kind, logged.Reason, logged.Service), "operator freeze_player frozen=true support-7")
		w.RestartLeaders()
		w.RequireWrite("player_frozen", ana, economytest.TransferFormat, kai, 1)
		w.RequireWrite("ok", kai, economytest.TransferFormat, ana, 5)

		const format = "compensate {corrected_entry_id: %d reason: 'exploit' sink {asset: 'gold' quantity: 1000}}"
		w.RequireWrite("entry_not_found", ana, format, 99)
		w.RequireWrite("ok", ana, format, 1)
		economytest.RequireEqual(t, "corrected entry", w.GetLastLedgerEntry().Corrects, 1)
		w.RequireWrite("ok", ana, "freeze_player {frozen: false}")
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 5)
		w.RequireAssets(ana, "")
	})
}
