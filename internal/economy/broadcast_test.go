package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const tradingSwitchFormat = "set_switch {feature: FEATURE_TRADING enabled: %t}"

func (w *world) requireUnconfirmedRegions(result command.Result, expected string) {
	w.t.Helper()
	response := protocol.BuildWriteResponse(&result, w.layout, w.shards[0].leader.state.GetCatalog())
	requireEqual(w.t, "code", result.Code, command.CodeOK)
	requireEqual(w.t, "unconfirmed_regions", strings.Join(response.GetUnconfirmedRegions(), " "), expected)
}

func TestBroadcastNamesUnconfirmedRegions(t *testing.T) {
	t.Parallel()
	for _, isDetected := range []bool{true, false} {
		t.Run(fmt.Sprint("is_detected=", isDetected), func(t *testing.T) {
			w := newCheckedWorld(t)
			const creation = "create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: 3}"
			created := w.requireWrite("ok", operator, creation)
			w.requireUnconfirmedRegions(created, "")
			w.isolateRegion(1, isDetected)
			for _, text := range []string{
				creation, fmt.Sprintf(tradingSwitchFormat, false), fmt.Sprintf("update_catalog {catalog_toml: %q}", testCatalog),
				fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", created.Reference),
				fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_CANCEL}", created.Reference),
			} {
				key := w.newKey()
				id := w.queueWrite(operator, key, "%s", text)
				w.runUntilIdle()
				w.restartLeaders()
				w.advanceTime(5 * time.Second)
				w.requireUnconfirmedRegions(w.results[id], "west")
				w.requireUnconfirmedRegions(w.requireKeyedWrite("ok", operator, key, "%s", text), "west")
			}
			id := w.queueWrite("west:0", w.newKey(), tradingSwitchFormat, false)
			w.runUntilIdle()
			w.advanceTime(5 * time.Second)
			w.requireUnconfirmedRegions(w.results[id], "east south")
			w.restartLeaders()
			w.healNetwork()
			w.requireUnconfirmedRegions(w.requireWrite("ok", operator, tradingSwitchFormat, true), "")
		})
	}
}
