package cluster_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestStoppedWorldOfATestKeepsItsPorts(t *testing.T) {
	t.Parallel()
	config := cluster.Config{Directory: t.TempDir(), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}}
	first := clustertest.Start(t, config)
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	for _, node := range first.GetWorld().ListNodes() {
		if port := node.GetFirstPort(); cluster.CanAllocatePort(port) {
			t.Errorf("another test can take port %d of stopped node %s", port, node.Name)
		}
	}
	clustertest.Start(t, config)
}
