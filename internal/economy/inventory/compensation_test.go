package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCompensationCorrectsOnlyThePlayersOwnEntry(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
	const ana, kai = "europe:1", "europe:2"
	for _, player := range []string{ana, kai, ana} {
		w.RequireWrite("ok", player, "mint {reason: 'loot' amounts {asset: 'gold' quantity: 100}}")
	}
	// The second pass reads the entries from the store.
	for range 2 {
		w.RequireWrite("entry_not_found", ana, economytest.CompensateFormat, 2)
		w.RequireWrite("entry_not_found", kai, economytest.CompensateFormat, 1)
		w.RequireWrite("ok", ana, economytest.CompensateFormat, 1)
		w.RequireWrite("ok", kai, economytest.CompensateFormat, 2)
		w.AdvanceTime(25 * time.Hour)
		w.RequireWrite("ok", ana, "claim_deliveries {}")
		w.RestartLeaders()
	}
	w.RequireAssets(ana, "gold=198")
	w.RequireAssets(kai, "gold=98")

	w.AdvanceTime(30 * 24 * time.Hour)
	w.RequireWrite("ok", ana, "claim_deliveries {}") // An idle shard prunes at its next write.
	w.RequireWrite("entry_not_found", ana, economytest.CompensateFormat, 1)
}

func TestCompensationWithoutEvidenceDoesNotConsumeKey(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
	w.RequireWrite("ok", "europe:1", "mint {reason: 'loot' amounts {asset: 'gold' quantity: 100}}")
	request, _ := w.TranslateWrite("europe:1", w.NewKey(), fmt.Sprintf(economytest.CompensateFormat, 1))
	w.Shards[0].Builder.AddCommand(request.Append(nil), nil)
	w.Shards[0].QueuedKeys = append(w.Shards[0].QueuedKeys, request.Key)
	w.CommitEntry(w.Shards[0])
	economytest.RequireEqual(t, "code without evidence", w.Results[request.Key].Code, command.CodeNeedsLookup)
	w.CommitEntry(w.QueueCommand(request))
	economytest.RequireEqual(t, "code with evidence", w.Results[request.Key].Code, command.CodeOK)
}

func TestSecondCompensationMustBeAdditional(t *testing.T) {
	t.Parallel()
	const firstFormat = "compensate {corrected_entry_id: %d reason: 'support' mint {asset: 'gold' quantity: 10}}"
	for _, firstVersion := range []format.Version{format.Version1, format.Version2} {
		w := economytest.NewWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
		const ana = "europe:1"
		w.SetVersion(firstVersion)
		for range 3 {
			w.MintAsset(ana, "gold", 100)
		}
		w.RequireWrite("insufficient_funds", ana, "compensate {corrected_entry_id: 1 reason: 'support' sink {asset: 'gold' quantity: 999}}")
		key := w.NewKey()
		w.RequireKeyedWrite("ok", ana, key, firstFormat, 1)
		w.SetVersion(format.Version2)
		w.MintAsset(ana, "gold", 100)
		w.RestartLeaders()
		w.RequireKeyedWrite("ok", ana, key, firstFormat, 1)
		w.RequireWrite("already_compensated", ana, firstFormat, 1)
		w.RequireWrite("ok", ana, economytest.CompensateFormat, 1)

		// Both lookups precede the entry that has both commands.
		keys := []command.KeyID{w.QueueWrite(ana, w.NewKey(), firstFormat, 2), w.QueueWrite(ana, w.NewKey(), firstFormat, 2)}
		w.RunUntilIdle()
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "already_compensated:1 ok:1")
		w.RequireAssets(ana, "gold=419")
	}
}
