package server_test

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/shard"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestUnknownAssetIsNotFinalWhileOnlyTheCatalogShardHasAnUpdate(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *shard.Call) bool {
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
