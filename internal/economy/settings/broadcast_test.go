package settings_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func requireUnconfirmedRegions(w *economytest.World, result command.Result, expected string) {
	w.T.Helper()
	response := protocol.BuildWriteResponse(&result, w.Layout, w.Shards[0].Leader.State.GetCatalog())
	economytest.RequireEqual(w.T, "code", result.Code, command.CodeOK)
	economytest.RequireEqual(w.T, "unconfirmed_regions", strings.Join(response.GetUnconfirmedRegions(), " "), expected)
}

func TestBroadcastNamesUnconfirmedRegions(t *testing.T) {
	t.Parallel()
	for _, isDetected := range []bool{true, false} {
		t.Run(fmt.Sprint("is_detected=", isDetected), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			const creation = "create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: 3}"
			created := w.RequireWrite("ok", economytest.Operator, creation)
			requireUnconfirmedRegions(w, created, "")
			w.IsolateRegion(1, isDetected)
			for _, text := range []string{
				creation, fmt.Sprintf(economytest.SwitchFormat, false), fmt.Sprintf("update_catalog {catalog_toml: %q}", economytest.CatalogTOML),
				fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", created.Reference),
				fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_CANCEL}", created.Reference),
			} {
				key := w.NewKey()
				id := w.QueueWrite(economytest.Operator, key, "%s", text)
				w.RunUntilIdle()
				w.RestartLeaders()
				w.AdvanceTime(5 * time.Second)
				requireUnconfirmedRegions(w, w.Results[id], "west")
				requireUnconfirmedRegions(w, w.RequireKeyedWrite("ok", economytest.Operator, key, "%s", text), "west")
			}
			id := w.QueueWrite("west:0", w.NewKey(), economytest.SwitchFormat, false)
			w.RunUntilIdle()
			w.AdvanceTime(5 * time.Second)
			requireUnconfirmedRegions(w, w.Results[id], "east south")
			w.RestartLeaders()
			w.HealNetwork()
			requireUnconfirmedRegions(w, w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true), "")
		})
	}
}
