package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const grantFormat = "player: 'east:5' mint {reason: 'support' amounts {asset: 'gold' quantity: %d}}"

func TestTrailHasTheRetriesOfAFailedAttemptOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.mintAsset("east:5", "gold", 1)
	// The later rounds find the first attempt on disk.
	repeatWrite := func(expectedCode, key, text string) {
		for range 4 {
			w.requireOperatorWrite(expectedCode, w.encodeOperatorWrite(key, text))
			w.advanceTime(2 * time.Minute)
			w.mintAsset("east:6", "gold", 1)
			w.restartLeaders()
		}
	}
	w.requireWrite("ok", "east:5", "freeze_player {frozen: true}")
	repeatWrite("player_frozen", "ticket-1", fmt.Sprintf(grantFormat, 1))
	repeatWrite("player_frozen", "ticket-1", fmt.Sprintf(grantFormat, 2))
	w.requireWrite("ok", "east:5", "freeze_player {frozen: false}")
	repeatWrite("stale_lease", w.newKey(), "lease_epoch: 7 "+fmt.Sprintf(grantFormat, 1))
	repeatWrite("ok", "ticket-1", fmt.Sprintf(grantFormat, 1))

	conflict := w.encodeOperatorWrite("ticket-1", fmt.Sprintf(grantFormat, 3))
	evidence, err := w.shards[0].leader.state.PrepareLookup(command.Peek(conflict.Append(nil)))(w.shards[0].leader.store)
	requireNoError(t, err)
	_, isAnswered := w.shards[0].leader.state.FindResult(conflict.Append(nil), evidence)
	requireEqual(t, "a first conflict is answered without an entry", isAnswered, false)
	repeatWrite("key_conflict", "ticket-1", fmt.Sprintf(grantFormat, 3))
	w.requireTrail("mint east:5 ERROR key_conflict", "mint east:5 OK", "mint east:5 ERROR stale_lease",
		"mint east:5 ERROR player_frozen", "mint east:5 ERROR player_frozen")
	w.requireAssets("east:5", "gold=2")
}

func TestTrailHasAnActionUnderAnUnusableKeyOnce(t *testing.T) {
	t.Parallel()
	for expected, keyOffset := range map[string]time.Duration{
		"REJECTED key_abandoned": 0, "ERROR key_in_future": time.Hour, "ERROR key_expired": -48 * time.Hour,
	} {
		t.Run(expected, func(t *testing.T) {
			w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
			w.mintAsset("east:5", "gold", 1)
			key := client.DeriveKey(w.now.Add(keyOffset).Time(), "grant")
			if keyOffset == 0 {
				w.requireKeyedWrite("key_abandoned", "east:5", key, "abandon_key {}")
			}
			grant, expectedCode := w.encodeOperatorWrite(key, fmt.Sprintf(grantFormat, 1)), strings.Fields(expected)[1]
			var evidence []byte
			if lookUp := w.shards[0].leader.state.PrepareLookup(command.Peek(grant.Append(nil))); lookUp != nil {
				var err error
				evidence, err = lookUp(w.shards[0].leader.store)
				requireNoError(t, err)
			}
			_, isAnswered := w.shards[0].leader.state.FindResult(grant.Append(nil), evidence)
			requireEqual(t, "the first attempt is answered without an entry", isAnswered, false)
			for range 4 {
				w.requireOperatorWrite(expectedCode, grant)
				w.advanceTime(2 * time.Minute)
				w.mintAsset("east:6", "gold", 1)
				w.restartLeaders()
			}
			w.requireTrail("mint east:5 " + expected)
			w.requireAssets("east:5", "gold=1")
		})
	}
}

func TestTrailHasAnOperatorsDiscard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.mintAsset("east:5", "sword", 4)
	w.mintAsset("east:5", "ore", 5)
	w.requireOperatorWrite("ok", w.encodeOperatorWrite(w.newKey(), "player: 'east:5' discard_deliveries {amounts {asset: 'ore' quantity: 5}}"))
	w.requireTrail("discard_deliveries east:5 OK")
}
