package trail_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const grantFormat = "player: 'east:5' mint {reason: 'support' amounts {asset: 'gold' quantity: %d}}"

func TestTrailHasTheRetriesOfAFailedAttemptOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.MintAsset("east:5", "gold", 1)
	// The later rounds find the first attempt on disk.
	repeatWrite := func(expectedCode, key, text string) {
		for range 4 {
			w.RequireOperatorWrite(expectedCode, w.EncodeOperatorWrite(key, text))
			w.AdvanceTime(2 * time.Minute)
			w.MintAsset("east:6", "gold", 1)
			w.RestartLeaders()
		}
	}
	w.RequireWrite("ok", "east:5", "freeze_player {frozen: true}")
	repeatWrite("player_frozen", "ticket-1", fmt.Sprintf(grantFormat, 1))
	repeatWrite("player_frozen", "ticket-1", fmt.Sprintf(grantFormat, 2))
	w.RequireWrite("ok", "east:5", "freeze_player {frozen: false}")
	repeatWrite("stale_lease", w.NewKey(), "lease_epoch: 7 "+fmt.Sprintf(grantFormat, 1))
	repeatWrite("ok", "ticket-1", fmt.Sprintf(grantFormat, 1))

	conflict := w.EncodeOperatorWrite("ticket-1", fmt.Sprintf(grantFormat, 3))
	evidence, err := w.Shards[0].Leader.State.PrepareLookup(command.Peek(conflict.Append(nil)))(w.Shards[0].Leader.Store)
	economytest.RequireNoError(t, err)
	_, isAnswered := w.Shards[0].Leader.State.FindResult(conflict.Append(nil), evidence)
	economytest.RequireEqual(t, "a first conflict is answered without an entry", isAnswered, false)
	repeatWrite("key_conflict", "ticket-1", fmt.Sprintf(grantFormat, 3))
	requireTrail(w, "mint east:5 ERROR key_conflict", "mint east:5 OK", "mint east:5 ERROR stale_lease",
		"mint east:5 ERROR player_frozen", "mint east:5 ERROR player_frozen")
	w.RequireAssets("east:5", "gold=2")
}

func TestTrailHasAnActionUnderAnUnusableKeyOnce(t *testing.T) {
	t.Parallel()
	for expected, keyOffset := range map[string]time.Duration{
		"REJECTED key_abandoned": 0, "ERROR key_in_future": time.Hour, "ERROR key_expired": -48 * time.Hour,
	} {
		t.Run(expected, func(t *testing.T) {
			w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
			w.MintAsset("east:5", "gold", 1)
			key := client.DeriveKey(w.Now.Add(keyOffset).Time(), "grant")
			if keyOffset == 0 {
				w.RequireKeyedWrite("key_abandoned", "east:5", key, "abandon_key {}")
			}
			grant, expectedCode := w.EncodeOperatorWrite(key, fmt.Sprintf(grantFormat, 1)), strings.Fields(expected)[1]
			var evidence []byte
			if lookUp := w.Shards[0].Leader.State.PrepareLookup(command.Peek(grant.Append(nil))); lookUp != nil {
				var err error
				evidence, err = lookUp(w.Shards[0].Leader.Store)
				economytest.RequireNoError(t, err)
			}
			_, isAnswered := w.Shards[0].Leader.State.FindResult(grant.Append(nil), evidence)
			economytest.RequireEqual(t, "the first attempt is answered without an entry", isAnswered, false)
			for range 4 {
				w.RequireOperatorWrite(expectedCode, grant)
				w.AdvanceTime(2 * time.Minute)
				w.MintAsset("east:6", "gold", 1)
				w.RestartLeaders()
			}
			requireTrail(w, "mint east:5 "+expected)
			w.RequireAssets("east:5", "gold=1")
		})
	}
}

func TestTrailHasAnOperatorsDiscard(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.MintAsset("east:5", "sword", 4)
	w.MintAsset("east:5", "ore", 5)
	w.RequireOperatorWrite("ok", w.EncodeOperatorWrite(w.NewKey(), "player: 'east:5' discard_deliveries {amounts {asset: 'ore' quantity: 5}}"))
	requireTrail(w, "discard_deliveries east:5 OK")
}

func TestTrailHasAnAttemptUnderTheKeyOfAnEarlierID(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.RequireKeyedWrite("ok", "east:4", "ticket-1", "create_player {}")
	w.RequireWrite("ok", "east:4", "move_player {new_player: 'east:5'}")
	grant := w.EncodeOperatorWrite("ticket-1", fmt.Sprintf(grantFormat, 1))
	for range 2 {
		w.RequireRedirectedWrite("key_conflict", economytest.KeyedWrite{
			Player: "east:5", Key: "ticket-1", Text: "create_player {}", Modify: func(request *command.Command) { *request = *grant },
		})
	}
	requireTrail(w, "mint east:5 ERROR key_conflict")
}
