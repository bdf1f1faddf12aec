package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

const (
	maxSlowCauseCount  = 4
	maxSlowWindowCount = 3
)

// WindowDetail says where the latency of one second came from.
type WindowDetail struct {
	Regions          map[string]RegionWindow `json:"regions"`
	BusiestNode      string                  `json:"busiest_node"`
	BusiestNodeCores float64                 `json:"busiest_node_cores"`
	// SlowCount is the number of bystander requests above the latency limit. The
	// lists have the most frequent of their operations, shards and first nodes.
	SlowCount      uint64      `json:"slow_count"`
	SlowOperations []SlowCause `json:"slow_operations,omitempty"`
	SlowShards     []SlowCause `json:"slow_shards,omitempty"`
	SlowNodes      []SlowCause `json:"slow_nodes,omitempty"`
}

// RegionWindow has the p99 of each of a region's series in one second.
type RegionWindow struct {
	WriteP99   float64 `json:"write_p99_ms"`
	ReadP99    float64 `json:"read_p99_ms"`
	SearchP99  float64 `json:"search_p99_ms"`
	SendLagP99 float64 `json:"send_lag_p99_ms"`
}

// SlowCause counts the slow requests of one operation, shard or node.
type SlowCause struct {
	Name  string `json:"name"`
	Count uint64 `json:"count"`
}

// slowCounts has the slow requests of one window, by name.
type slowCounts struct{ operations, shards, nodes map[string]uint64 }

func (f figures) addWindowDetails() {
	counts := make([]slowCounts, len(f.report.Windows))
	for index := range counts {
		counts[index] = slowCounts{map[string]uint64{}, map[string]uint64{}, map[string]uint64{}}
		f.report.Windows[index].WindowDetail = f.newWindowDetail(measure.Windows{Start: index, End: index + 1})
	}
	nodeNames := f.listNodeNames()
	for key, count := range f.SlowCounts {
		if key.Window >= len(counts) {
			continue
		}
		f.report.Windows[key.Window].SlowCount += count
		counts[key.Window].operations[key.Operation] += count
		counts[key.Window].nodes[cmp.Or(nodeNames[key.Route.Node], "unsent")] += count
		if !key.Route.IsDerived {
			counts[key.Window].shards[f.target.world.Regions.FormatShard(key.Route.OwnerShard)] += count
		}
	}
	for index, window := range f.report.Windows {
		window.SlowOperations, window.SlowShards, window.SlowNodes =
			listSlowCauses(counts[index].operations), listSlowCauses(counts[index].shards), listSlowCauses(counts[index].nodes)
		window.BusiestNode, window.BusiestNodeCores = f.findBusiestNode(measure.Windows{Start: index, End: index + 1}, nodeNames)
	}
}

func (f figures) newWindowDetail(windows measure.Windows) *WindowDetail {
	detail := &WindowDetail{Regions: map[string]RegionWindow{}}
	for index, region := range f.target.world.Regions {
		getP99 := func(kind measure.LatencyKind) float64 {
			return roundMilliseconds(f.GetSeries(kind, index).Sum(windows).GetP99())
		}
		detail.Regions[region.Name] = RegionWindow{getP99(measure.BystanderWrite), getP99(measure.BystanderRead), getP99(measure.Search), getP99(measure.SendLag)}
	}
	return detail
}

// listNodeNames includes the nodes that were removed or added during the run.
func (f figures) listNodeNames() map[topology.NodeID]string {
	names := map[topology.NodeID]string{}
	for _, node := range slices.Concat(f.target.world.ListNodes(), f.target.getKnownWorld().ListNodes()) {
		names[node.ID] = node.Name
	}
	return names
}

func (f figures) findBusiestNode(windows measure.Windows, nodeNames map[topology.NodeID]string) (name string, cores float64) {
	var maxSeconds float64
	for id, seconds := range f.monitor.listCPUSeconds(windows) {
		if seconds > maxSeconds {
			name, maxSeconds = nodeNames[id], seconds
		}
	}
	return name, roundTo(maxSeconds/float64(windows.End-windows.Start), 2)
}

func listSlowCauses(counts map[string]uint64) (causes []SlowCause) {
	for name, count := range counts {
		causes = append(causes, SlowCause{name, count})
	}
	slices.SortFunc(causes, func(a, b SlowCause) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name)) })
	return causes[:min(len(causes), maxSlowCauseCount)]
}

func (w *Window) getWorstP99() float64 { return max(w.WriteP99, w.ReadP99, w.HotShardP99) }

// listSlowWindows returns the worst windows that exceed the latency limit.
func (r *Report) listSlowWindows() []Window {
	windows := slices.DeleteFunc(slices.Clone(r.Windows), func(window Window) bool { return window.getWorstP99() <= r.LatencyLimit })
	slices.SortStableFunc(windows, func(a, b Window) int { return cmp.Compare(b.getWorstP99(), a.getWorstP99()) })
	return windows[:min(len(windows), maxSlowWindowCount)]
}

func (w *Window) describeSlowRequests(latencyLimit float64) string {
	region := slices.MaxFunc(slices.Sorted(maps.Keys(w.Regions)), func(a, b string) int {
		return cmp.Compare(max(w.Regions[a].WriteP99, w.Regions[a].ReadP99), max(w.Regions[b].WriteP99, w.Regions[b].ReadP99))
	})
	worst := w.Regions[region]
	text := fmt.Sprintf("%s: %s; %s over %g ms", region,
		formatFigures(figure{"writes", &worst.WriteP99}, figure{"reads", &worst.ReadP99}, figure{"send lag", &worst.SendLagP99}), formatCount(w.SlowCount), latencyLimit)
	for _, causes := range [][]SlowCause{w.SlowOperations, w.SlowShards, w.SlowNodes} {
		var shares []string
		for _, cause := range causes[:min(len(causes), 2)] {
			shares = append(shares, fmt.Sprintf("%s %d%%", cause.Name, 100*cause.Count/w.SlowCount))
		}
		if len(shares) > 0 {
			text += "; " + strings.Join(shares, ", ")
		}
	}
	return text
}
