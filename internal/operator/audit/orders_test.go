package audit

import (
	"fmt"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestOrderWithoutItsOtherRecordIsFound(t *testing.T) {
	t.Parallel()
	shards := []*testShard{newTestShard(t, 0), newTestShard(t, 1)}
	region := topology.GetObjectRegion(testLayout.GetShardMap().GetBookID("copper_ore", "gold"))
	owner, player := shards[region], testLayout[region].Name+":1"
	owner.mintAsset(player, "gold", 100)
	owner.applyWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_CreateOrder{CreateOrder: &sunreachv1.CreateOrder{
		Side: sunreachv1.OrderSide_ORDER_SIDE_BUY, Asset: "copper_ore", Currency: "gold", Quantity: 3, LimitUnitPrice: 10, DurationMs: 60_000,
	}}})
	for deletedType, expected := range map[byte]string{
		0: "[]", 'u': "its book holds quantity=30, but its player's record shows 0", 'g': "its book holds quantity=0, but its player's record shows 30",
	} {
		var auditor Auditor
		for index, shard := range shards {
			records := shard.takeCheckpoint()
			err := auditor.AddReplica(Replica{Shard: topology.NewShardID(topology.RegionID(index), 0), ReadRecords: func(visit func(key, value []byte) error) error {
				return scanRecords(records, func(key, value []byte) error {
					if key[0] == kv.SpaceState && key[1] == deletedType {
						return nil
					}
					return visit(key, value)
				})
			}})
			if err != nil {
				t.Fatal(err)
			}
		}
		if report, err := auditor.Finish(testLayout, 0); err != nil || !strings.Contains(fmt.Sprint(report.Violations), expected) {
			t.Errorf("without records of type=%q, the report is %+v with err=%v, expected %q", deletedType, report, err, expected)
		}
	}
}
