package main

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestImportSkipsLeaderThatHasJustLostItsMajority(t *testing.T) {
	layout := topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}
	east, west := topology.NewShardID(0, 0), topology.NewShardID(1, 0)
	for answeringCount, expected := range map[int]topology.ShardID{1: west, 2: east} {
		status := &admin.WorldStatus{World: &topology.World{Regions: layout}}
		for shard, count := range map[topology.ShardID]int{east: answeringCount, west: 3} {
			for index := range count {
				replica := &sunreachv1.ReplicaStatus{Shard: uint32(shard), State: "follower", VoterNodeIds: []uint32{1, 2, 3}}
				if index == 0 {
					replica.State = admin.StateLeader
				}
				status.Nodes = append(status.Nodes, admin.NodeReport{Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{replica}}})
			}
		}
		if actual := selectCatalogShard(status); actual != expected {
			t.Errorf("with %d answering nodes in the first region, the shard is %s, expected %s", answeringCount, actual, expected)
		}
	}
}
