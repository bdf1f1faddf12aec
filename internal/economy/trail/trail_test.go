package trail_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requireTrail pages through the trail of the only shard of the first region.
func requireTrail(w *economytest.World, expected ...string) (actions []*sunreachv1.OperatorAction) {
	w.T.Helper()
	leader, query := &w.Shards[0].Leader, &sunreachv1.ListOperatorActionsRequest{PageSize: 2}
	var summaries []string
	for isFirst := true; isFirst || query.PageToken != ""; isFirst = false {
		_, readDisk := leader.Reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListOperatorActions{ListOperatorActions: query}})
		response, err := readDisk(leader.Store)
		economytest.RequireNoError(w.T, err)
		actions, query.PageToken = append(actions, response.GetOperatorActionPage().GetActions()...), response.GetOperatorActionPage().GetNextPageToken()
	}
	for _, action := range actions {
		outcome := strings.TrimPrefix(action.GetResponse().GetOutcome().String(), "OUTCOME_")
		summaries = append(summaries, strings.TrimSpace(fmt.Sprintln(action.GetOperation(), action.GetPlayer(), outcome, action.GetResponse().GetError().GetCode())))
		economytest.RequireEqual(w.T, "caller", action.GetCaller(), "support-7")
	}
	economytest.RequireEqual(w.T, "trail", strings.Join(summaries, "; "), strings.Join(expected, "; "))
	return actions
}

func TestOperatorTrailIsCompleteAndPermanent(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}, 1)
	w.MintAsset("east:5", "gold", 1) // A game server's mint is no action.
	grant := w.EncodeOperatorWrite(w.NewKey(), "player: 'east:5' mint {reason: 'support' amounts {asset: 'gold' quantity: 77}}")
	w.RequireOperatorWrite("ok", grant)
	w.RequireOperatorWrite("ok", grant)
	w.RequireOperatorWrite("player_not_found", w.EncodeOperatorWrite(w.NewKey(), "player: 'east:6' freeze_player {frozen: true}"))
	w.RestartLeaders()
	w.RequireOperatorWrite("ok", w.EncodeOperatorWrite(w.NewKey(), "player: 'east:9' "+fmt.Sprintf(economytest.SwitchFormat, true)))
	w.IsolateRegion(1, false)
	w.RequireOperatorWrite("pending", w.EncodeOperatorWrite(w.NewKey(), fmt.Sprintf("remove_listing {listing_id: %d}", topology.NewObjectID(topology.NewShardID(1, 0), 7))))
	decided := []string{"set_switch east:9 OK", "freeze_player east:6 REJECTED player_not_found", "mint east:5 OK"}
	for range 2 {
		requireTrail(w, append([]string{"remove_listing east:0 PENDING"}, decided...)...)
		w.RestartLeaders()
	}
	w.HealNetwork()
	economytest.RequireEqual(t, "ledger entry", string(w.GetLastLedgerEntry().Reason), "remove_listing rejected=listing_not_found")
	for range 3 {
		actions := requireTrail(w, append([]string{"remove_listing east:0 REJECTED listing_not_found"}, decided...)...)
		economytest.RequireEqual(t, "granted quantity", actions[3].GetRequest().GetMint().GetAmounts()[0].GetQuantity(), 77)
		w.AdvanceTime(400 * 24 * time.Hour)
		w.MintAsset("east:5", "gold", 1)
		w.RestartLeaders()
	}
	if firstSequence, _ := w.Shards[0].Leader.State.Ledger().GetRange(); firstSequence == 1 {
		t.Fatal("the ledger has pruned nothing")
	}
}

func TestShardDecidesWhetherCatalogUpdateResetsOrPrunes(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	encodeUpdate := func(key, addition, fields string) *command.Command {
		return w.EncodeOperatorWrite(key, fmt.Sprintf("update_catalog {catalog_toml: %q %s}", economytest.CatalogTOML+addition, fields))
	}
	// A node translates all of them before the first is applied.
	firstKey, secondKey := w.NewKey(), w.NewKey()
	first, longer := encodeUpdate(firstKey, "", ""), encodeUpdate(w.NewKey(), "[retention]\nledger = '2000h'", "")
	omitting, shorter := encodeUpdate(w.NewKey(), "", "confirm_pruning: true"), encodeUpdate(secondKey, "[retention]\nledger = '1000h'", "")
	original := w.RequireOperatorWrite("ok", first)
	w.RequireOperatorWrite("ok", longer)
	w.RequireOperatorWrite("invalid_argument", omitting)
	rejection := w.RequireOperatorWrite("invalid_argument", shorter)
	assets := w.Shards[0].Leader.State.GetCatalog()
	economytest.RequireEqual(t, "retention", assets.GetRules().LedgerRetention, 2000*time.Hour)
	if message := protocol.BuildResultError(&rejection, w.Layout, assets).GetMessage(); !strings.Contains(message, "older history (retention.ledger)") {
		t.Errorf("message = %q, expected the change", message)
	}
	economytest.RequireEqual(t, "result of a retry", w.RequireOperatorWrite("ok", encodeUpdate(firstKey, "", "")), original)
	w.RequireOperatorWrite("ok", encodeUpdate(w.NewKey(), "[retention]\nledger = '1000h'", "confirm_pruning: true"))
	// It would pass now, but an operator who has seen it fail must not find it applied later.
	delayed := w.RequireOperatorWrite("invalid_argument", shorter)
	economytest.RequireEqual(t, "outcome of a delayed attempt", delayed.GetOutcome(), command.OutcomeRejected)
}
