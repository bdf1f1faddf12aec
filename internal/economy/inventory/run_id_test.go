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
