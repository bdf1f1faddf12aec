package inventory_test

import (
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestMintReturnsTheRunIDOfItsExecution(t *testing.T) {
	for version, expected := range map[format.Version]string{format.Version4: "ok run_id=0 price=0", format.Latest: "ok run_id=7 price=0"} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog(), Version: version}
		for _, runID := range []uint32{7, 8, 0} {
			mint := &sunreachv1.Mint{Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}, Reason: "import", RunId: runID}
			request, failure := translator.TranslateWrite(&sunreachv1.WriteRequest{Player: "east:1", IdempotencyKey: "import", Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}})
			if failure != nil {
				t.Fatal(failure)
			}
			result := w.RequireOperatorWrite("ok", request)
			economytest.RequireEqual(t, "result", fmt.Sprintf("%s run_id=%d price=%d", result.Code, result.GetRunID(), result.GetPrice()), expected)
			w.RestartLeaders()
		}
	}
}

func TestClawBackAndFreezeReturnTheRunIDOfTheirExecution(t *testing.T) {
	for version, expectedRunID := range map[format.Version]uint32{format.Version4: 0, format.Latest: 7} {
		w := economytest.NewCheckedWorldAt(t, version)
		translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog(), Version: version}
		player := w.AddPlayer(0, 3)
		for _, runID := range []uint32{7, 8, 0} {
			clawBack := &sunreachv1.ClawBack{
				Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}, Reason: "exploit", ShortfallPolicy: sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT, RunId: runID,
			}
			for expectedShortfall, write := range map[int64]*sunreachv1.WriteRequest{
				2: {Player: player, IdempotencyKey: "claw-back", Operation: &sunreachv1.WriteRequest_ClawBack{ClawBack: clawBack}},
				0: {Player: player, IdempotencyKey: "freeze", Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: true, RunId: runID}}},
			} {
				request, failure := translator.TranslateWrite(write)
				if failure != nil {
					t.Fatal(failure)
				}
				key := request.Key
				w.CommitEntry(w.QueueCommand(request))
				w.RequireReload() // The first freeze is pending.
				w.RunUntilIdle()
				result := w.Results[key]
				economytest.RequireEqual(t, "result of "+write.GetIdempotencyKey(),
					fmt.Sprintf("%s run_id=%d shortfall=%d price=%d serial=%d", result.Code, result.GetRunID(), result.GetShortfall(), result.GetPrice(), result.GetSerial()),
					fmt.Sprintf("ok run_id=%d shortfall=%d price=0 serial=0", expectedRunID, expectedShortfall))
			}
		}
	}
}
