package apibench

import (
	"regexp"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

// TestEveryOperationSucceedsOnEveryInterface is also the end-to-end test of
// each operation through each Go interface.
func TestEveryOperationSucceedsOnEveryInterface(t *testing.T) {
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: RegionName}}})
	interfaceCounts := map[string]int{}
	options := Options{Filter: regexp.MustCompile(`^\w+ \w+ (uuidv7|-)$|^transfer/large .*opaque`), RequestCount: 2, InventorySize: 1000, ListingCount: 30}
	err := Run(t.Context(), running, options, func(row Row) {
		if !strings.Contains(row.Operation, "/") && row.RequestsPerSecond > 0 {
			interfaceCounts[row.Operation]++
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	checkCount := func(name string) {
		// Only nodes send read_shard_ledger and read_catalog.
		if interfaceCounts[name] != 4 && name != "read_shard_ledger" && name != "read_catalog" {
			t.Errorf("%s was timed through %d interfaces, expected 4", name, interfaceCounts[name])
		}
	}
	for name := range protocoltest.BuildWrites(t, "europe:1") {
		checkCount(name)
	}
	for name := range protocoltest.BuildReads("europe:1") {
		checkCount(name)
	}
}
