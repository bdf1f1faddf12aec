package topology

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func createMachines(prefix string, count int) []Machine {
	machines := make([]Machine, count)
	for index := range machines {
		machines[index].Host = fmt.Sprintf("%s%d.test", prefix, index)
	}
	return machines
}

func buildTestWorld(t testing.TB) *World {
	world, err := BuildWorld([]RegionSpecification{
		{Name: "europe", ShardCount: 7, Machines: createMachines("e", 6)},
		{Name: "oceania", ReplicaCount: 5, Machines: createMachines("o", 5)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return world
}

func describePlacement(world *World) string {
	var parts []string
	for _, cell := range world.Cells {
		parts = append(parts, fmt.Sprintf("%s:%d/%d", cell.Name, len(cell.Shards), len(cell.Nodes)))
	}
	return strings.Join(parts, " ")
}

func TestWorldFileRoundTrip(t *testing.T) {
	world, path := buildTestWorld(t), filepath.Join(t.TempDir(), "world.toml")
	if actual := describePlacement(world); actual != "europe-1:4/3 europe-2:3/3 oceania-1:6/5" {
		t.Errorf("placement = %s", actual)
	}
	if err := SaveWorld(path, world); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadWorld(path); err != nil || !reflect.DeepEqual(loaded, world) {
		t.Errorf("LoadWorld = %+v, %v", loaded, err)
	}
}

func TestValidateNamesTheDefect(t *testing.T) {
	for expected, change := range map[string]func(*World){
		`region name="Europe"`:       func(w *World) { w.Regions[0].Name = "Europe" },
		"shard_count=0":              func(w *World) { w.Regions[0].ShardCount = 0 },
		"shard 0.7 is not assigned":  func(w *World) { w.Regions[0].ShardCount = 8 },
		"shard 0.0 is assigned twic": func(w *World) { w.Cells[1].Shards[0] = 0 },
		"is not a shard of region":   func(w *World) { w.Cells[2].Shards[0] = 0 },
		"region=9":                   func(w *World) { w.Cells[0].Region = 9 },
		"node count 2":               func(w *World) { w.Cells[0].Nodes = w.Cells[0].Nodes[:2] },
		"id=1 must be":               func(w *World) { w.Cells[1].Nodes[0].ID = 1 },
		`name="../a"`:                func(w *World) { w.Cells[1].Nodes[0].Name = "../a" },
		`failure_domain="e0.test:74`: func(w *World) { w.Cells[0].Nodes[1].FailureDomain = "e0.test:7400" },
		`grpc_address="e1.test"`:     func(w *World) { w.Cells[0].Nodes[1].GRPCAddress = "e1.test" },
		`"e0.test:7400" is used twi`: func(w *World) { w.Cells[0].Nodes[1].HTTPAddress = "e0.test:7400" },
	} {
		world := buildTestWorld(t)
		change(world)
		if err := world.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestParseWorldReportsNewerFormat(t *testing.T) {
	_, err := ParseWorld([]byte("format_version = 2\nfuture_key = 1\n"))
	if err == nil || !strings.Contains(err.Error(), "format_version=2 is not supported") {
		t.Errorf("error = %v", err)
	}
}

func TestParseMachine(t *testing.T) {
	for text, expected := range map[string]Machine{
		"10.0.0.1":         {"10.0.0.1", DefaultPort, ""},
		" db-1:9000@zone ": {"db-1", 9000, "zone"},
		"[fd00::1]:9000":   {"fd00::1", 9000, ""},
		"fd00::1@b":        {"fd00::1", DefaultPort, "b"},
		"":                 {}, "a b": {}, "a:port": {}, "a:65535": {}, "http://a": {},
	} {
		var actual Machine
		if err := actual.UnmarshalText([]byte(text)); actual != expected || (err != nil) != (expected == Machine{}) {
			t.Errorf("%q: %+v, %v", text, actual, err)
		}
	}
}

func TestResizeAndReplace(t *testing.T) {
	world := buildTestWorld(t)
	advance := func(next *World, err error) {
		t.Helper()
		if err == nil {
			err = world.ValidateSuccessor(next)
		}
		if err != nil {
			t.Fatal(err)
		}
		world = next
	}
	advance(world.AddCell(0, createMachines("n", 5)))
	for move := world.PlanRebalance(0); move != nil; move = world.PlanRebalance(0) {
		advance(world.MoveShard(*move))
	}
	if actual := describePlacement(world); actual != "europe-1:3/3 europe-2:2/3 oceania-1:6/5 europe-3:2/5" || world.Version != 4 {
		t.Errorf("placement = %s at version %d", actual, world.Version)
	}
	if _, err := world.RemoveCell("europe-3"); err == nil {
		t.Error("RemoveCell removed a cell with shards")
	}
	for move, _ := world.PlanDrain("europe-3"); move != nil; move, _ = world.PlanDrain("europe-3") {
		advance(world.MoveShard(*move))
	}
	advance(world.RemoveCell("europe-3"))
	advance(world.ReplaceNode("europe-1-b", Machine{Host: "spare.test"}))
	if replacement := world.Cells[0].Nodes[1]; replacement.ID != 17 || replacement.FailureDomain != "e1.test:7400" {
		t.Errorf("replacement = %+v, expected an unused ID and the old failure domain", replacement)
	}
	if _, err := world.PlanDrain("oceania-1"); err == nil {
		t.Error("PlanDrain accepted the only cell of a region")
	}
}

func FuzzParseWorld(f *testing.F) {
	valid, err := EncodeWorld(buildTestWorld(f))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		world, err := ParseWorld(data)
		if err != nil {
			return
		}
		for _, shard := range world.Regions.ListShards() {
			if parsed, err := world.Regions.ParseShard(world.Regions.FormatShard(shard)); err != nil || world.FindShardCell(parsed) == nil {
				t.Fatalf("shard %s of a valid world has no cell: %v", shard, err)
			}
		}
	})
}
