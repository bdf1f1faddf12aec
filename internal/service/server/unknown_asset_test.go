package server_test

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestUnknownAssetIsNotFinalWhileOnlyTheCatalogShardHasAnUpdate(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if servertest.AnswerOK(node, call); call.Shard == topology.NewShardID(0, 0) {
			call.Response.GetShardLedger().AssetCount++
		}
		return true
	}})
	moved := *world.Nodes[0].GetWorld()
	moved.Cells = []topology.Cell{{Name: "oceania-1", Region: 1, Nodes: moved.Cells[0].Nodes}}
	if err := world.Nodes[0].UpdateWorld(&moved); err != nil {
		t.Fatal(err)
	}
	write := servertest.NewTransfer("europe:1", "k")
	write.GetTransfer().GetAmounts()[0].Asset = "new_item"
	writes, _, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{write}})
	if failure := writes[1].GetError(); err != nil || failure.GetCode() != "unavailable" {
		t.Errorf("error={%v} and err=%v, expected code=unavailable", failure, err)
	}
}

func TestRejectionForAnAssetThatTheNodeLacksIsUnknown(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		call.Result = command.Result{Code: command.CodeInsufficientItems, Operation: command.OperationSink, Asset: 60_000}
		return true
	}})
	write := &sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "k", Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}}
	writes, _, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{write}})
	if err != nil || writes[1].GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN {
		t.Errorf("batch: response={%v} and err=%v, expected OUTCOME_UNKNOWN", writes[1], err)
	}
	response, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Write(withToken(t, world.Token), write)
	if err != nil || response.GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN {
		t.Errorf("unary: response={%v} and err=%v, expected OUTCOME_UNKNOWN", response, err)
	}
}
