package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const compensateFormat = "compensate {corrected_entry_id: %d additional: true reason: 'exploit' sink {asset: 'gold' quantity: 1}}"

func TestCompensationCorrectsOnlyThePlayersOwnEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
	const ana, kai = "europe:1", "europe:2"
	for _, player := range []string{ana, kai, ana} {
		w.requireWrite("ok", player, "mint {reason: 'loot' amounts {asset: 'gold' quantity: 100}}")
	}
	// The second pass reads the entries from the store.
	for range 2 {
		w.requireWrite("entry_not_found", ana, compensateFormat, 2)
		w.requireWrite("entry_not_found", kai, compensateFormat, 1)
		w.requireWrite("ok", ana, compensateFormat, 1)
		w.requireWrite("ok", kai, compensateFormat, 2)
		w.advanceTime(25 * time.Hour)
		w.requireWrite("ok", ana, "claim_deliveries {}")
		w.restartLeaders()
	}
	w.requireAssets(ana, "gold=198")
	w.requireAssets(kai, "gold=98")

	w.advanceTime(30 * 24 * time.Hour)
	w.requireWrite("ok", ana, "claim_deliveries {}") // An idle shard prunes at its next write.
	w.requireWrite("entry_not_found", ana, compensateFormat, 1)
}

func TestCompensationWithoutEvidenceDoesNotConsumeKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
	w.requireWrite("ok", "europe:1", "mint {reason: 'loot' amounts {asset: 'gold' quantity: 100}}")
	request, _ := w.translateWrite("europe:1", w.newKey(), fmt.Sprintf(compensateFormat, 1))
	w.shards[0].builder.AddCommand(request.Append(nil), nil)
	w.shards[0].queuedKeys = append(w.shards[0].queuedKeys, request.Key)
	w.commitEntry(w.shards[0])
	requireEqual(t, "code without evidence", w.results[request.Key].Code, command.CodeNeedsLookup)
	w.commitEntry(w.queueCommand(request))
	requireEqual(t, "code with evidence", w.results[request.Key].Code, command.CodeOK)
}

func TestSecondCompensationMustBeAdditional(t *testing.T) {
	t.Parallel()
	const firstFormat = "compensate {corrected_entry_id: %d reason: 'support' mint {asset: 'gold' quantity: 10}}"
	for _, firstVersion := range []format.Version{format.Version1, format.Version2} {
		w := newWorld(t, topology.Layout{{Name: "europe", ShardCount: 1}}, 1)
		const ana = "europe:1"
		w.setVersion(firstVersion)
		for range 3 {
			w.mintAsset(ana, "gold", 100)
		}
		w.requireWrite("insufficient_funds", ana, "compensate {corrected_entry_id: 1 reason: 'support' sink {asset: 'gold' quantity: 999}}")
		key := w.newKey()
		w.requireKeyedWrite("ok", ana, key, firstFormat, 1)
		w.setVersion(format.Version2)
		w.mintAsset(ana, "gold", 100)
		w.restartLeaders()
		w.requireKeyedWrite("ok", ana, key, firstFormat, 1)
		w.requireWrite("already_compensated", ana, firstFormat, 1)
		w.requireWrite("ok", ana, compensateFormat, 1)

		// Both lookups precede the entry that has both commands.
		keys := []command.KeyID{w.queueWrite(ana, w.newKey(), firstFormat, 2), w.queueWrite(ana, w.newKey(), firstFormat, 2)}
		w.runUntilIdle()
		requireEqual(t, "codes", w.countCodes(keys), "already_compensated:1 ok:1")
		w.requireAssets(ana, "gold=419")
	}
}
