package measure

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func checkNear(t *testing.T, name string, actual, expected time.Duration) {
	t.Helper()
	if actual < expected || float64(actual) > float64(expected)*1.016+float64(resolution) {
		t.Errorf("%s = %v, expected %v or at most 1.6%% more", name, actual, expected)
	}
}

func recordMany(m *Measurements, kind LatencyKind, index, window, count int, latency time.Duration) {
	for range count {
		m.RecordLatency(kind, index, time.Duration(window)*time.Second, latency)
	}
}

func TestQuantilesBoundTheSortedSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var histogram Histogram
	samples := make([]time.Duration, 10_000)
	for index := range samples {
		samples[index] = time.Duration(math.Exp(random.Float64() * 26))
		histogram.Record(samples[index])
	}
	slices.Sort(samples)
	for _, rank := range []int{1, 2500, 5000, 9900, 10_000} {
		checkNear(t, "quantile", histogram.GetQuantile((float64(rank)-0.5)/10_000), samples[rank-1])
	}
}

func TestUnansweredRequestsAreInfinitelySlow(t *testing.T) {
	m := NewMeasurements()
	recordMany(m, HomeWrite, 0, 0, 990, time.Millisecond)
	recordMany(m, HomeWrite, 0, 0, 10, Infinite)
	checkNear(t, "p99 with 1% unanswered", m.SumLatencies(HomeWrite, AllWindows).GetP99(), time.Millisecond)
	recordMany(m, HomeWrite, 0, 0, 1, Infinite)
	if p99 := m.SumLatencies(HomeWrite, AllWindows).GetP99(); p99 != Infinite {
		t.Errorf("p99 with over 1%% unanswered = %v, expected Infinite", p99)
	}
}

func TestWorstP99FindsOneSlowWindowOfOneSeries(t *testing.T) {
	m := NewMeasurements()
	for window := range 20 {
		recordMany(m, BystanderWrite, 0, window, 100_000, 4*time.Millisecond)
		recordMany(m, BystanderRead, 3, window, 1000, 2*time.Millisecond)
		recordMany(m, HotShardProbe, 0, window, 1000, 5*time.Millisecond)
	}
	recordMany(m, BystanderRead, 3, 15, 20, 400*time.Millisecond)
	recordMany(m, BystanderRead, 3, -1, 1000, time.Minute)
	worst := m.FindWorstP99(BystanderKinds, Windows{10, 20})
	checkNear(t, "worst p99", worst.P99, 400*time.Millisecond)
	if worst.Window != 15 || worst.Kind != BystanderRead || worst.Index != 3 {
		t.Errorf("worst = %+v, expected the reads of region 3 in window 15", worst)
	}
	checkNear(t, "baseline", m.GetBaseline(BystanderKinds, Windows{0, 20}), 5*time.Millisecond)
	if baseline := m.GetBaseline(BystanderKinds, Windows{0, 9}); baseline != 0 {
		t.Errorf("baseline of 9 windows = %v, expected none", baseline)
	}
}

func TestSparseWindowsAreExtended(t *testing.T) {
	m := NewMeasurements()
	for window := range 7 {
		recordMany(m, BystanderWrite, 0, window, 100, time.Millisecond)
	}
	// Three slow samples are within 1% of the first group, and five are not within 1% of the second.
	recordMany(m, BystanderWrite, 0, 0, 3, time.Second)
	recordMany(m, BystanderWrite, 0, 6, 5, time.Second)
	for window, worst := range m.ListWorstP99s(BystanderKinds, Windows{0, 7}) {
		expected := time.Millisecond
		if window >= 3 {
			expected = time.Second
		}
		checkNear(t, "extended p99", worst.P99, expected)
	}
}

func TestMergeEqualsRecordingInOnePlace(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	whole, halves := NewMeasurements(), []*Measurements{NewMeasurements(), NewMeasurements()}
	for range 5000 {
		at, latency, index := time.Duration(random.Int64N(5e9)), time.Duration(random.Int64N(1e9)), random.IntN(3)
		for _, m := range []*Measurements{whole, halves[random.IntN(2)]} {
			m.RecordLatency(DropResult, index, at, latency)
			m.AddCount(DropWins, index, at, 2)
			m.MarkActivity(topology.ShardID(index), at)
			m.RecordDrainEnd(index, at)
			m.Results[Result{"buy", "ok"}]++
		}
	}
	if halves[0].Merge(halves[1]); !reflect.DeepEqual(halves[0], whole) {
		t.Error("the merged halves differ from the whole")
	}
}

func TestFindLongestGap(t *testing.T) {
	m := NewMeasurements()
	for _, milliseconds := range []time.Duration{0, 900, 1000, 1400, 1410, 2000} {
		m.MarkActivity(0, milliseconds*time.Millisecond)
	}
	for _, test := range []struct{ start, end, expected time.Duration }{
		{1010, 1405, 400}, {950, 1500, 590}, {1900, 2100, 3000}, {0, 10, 900},
	} {
		gap := m.ShardActivity[0].FindLongestGap(test.start*time.Millisecond, test.end*time.Millisecond, 5*time.Second)
		if gap != test.expected*time.Millisecond {
			t.Errorf("gap from %d to %d ms = %v, expected %d ms", test.start, test.end, gap, test.expected)
		}
	}
}

func TestNodeFaultExemptsOnlyItsRequestsForOneSecond(t *testing.T) {
	var timeline Timeline
	timeline.AddNodeFault(NodeFault{Start: 10 * time.Second, Node: 7, Shards: []topology.ShardID{1}})
	for name, test := range map[string]struct {
		route                          Route
		scheduled, completed, expected time.Duration
	}{
		"sent to the node":       {Route{Node: 7}, 10_100, 10_400, 11_000},
		"needs its shard":        {Route{Node: 8, OwnerShard: 1}, 10_100, 12_000, 11_000},
		"in flight":              {Route{Node: 8, HomeShard: 1}, 9990, 10_300, 11_000},
		"completed before":       {Route{Node: 7}, 9000, 9990, 9000},
		"scheduled after":        {Route{Node: 7}, 11_200, 11_900, 11_200},
		"other node and shard":   {Route{Node: 8}, 10_100, 10_400, 10_100},
		"search on another node": {Route{Node: 8, HomeShard: 1, IsDerived: true}, 10_100, 10_400, 10_100},
	} {
		start := timeline.GetCountedStart(test.route, test.scheduled*time.Millisecond, test.completed*time.Millisecond)
		if start != test.expected*time.Millisecond {
			t.Errorf("%s: counted from %v, expected %d ms", name, start, test.expected)
		}
	}
}

func TestLinkStateFollowsOutages(t *testing.T) {
	var timeline Timeline
	endOutage := timeline.StartOutage(4, 2, 10*time.Second, true)
	if state := timeline.GetLinkState(2, 4, time.Hour, time.Hour); state != LinkDisturbed {
		t.Errorf("state during an open outage = %d, expected LinkDisturbed", state)
	}
	endOutage(40 * time.Second)
	for _, test := range []struct {
		scheduled, completed time.Duration
		expected             LinkState
	}{{1, 2, LinkConnected}, {9, 11, LinkDisturbed}, {39, 41, LinkDisturbed}, {41, 42, LinkRecentlyHealed}, {51, 52, LinkConnected}} {
		if state := timeline.GetLinkState(2, 4, test.scheduled*time.Second, test.completed*time.Second); state != test.expected {
			t.Errorf("state from %d to %d s = %d, expected %d", test.scheduled, test.completed, state, test.expected)
		}
	}
	if state := timeline.GetLinkState(2, 3, 20*time.Second, 21*time.Second); state != LinkConnected {
		t.Errorf("state of another link = %d, expected LinkConnected", state)
	}
	if heal := timeline.FindHeal(2, 4, 39*time.Second); heal != 40*time.Second {
		t.Errorf("heal = %v, expected 40s", heal)
	}
}

func TestRecoveryNeedsConsecutiveWindowsAtTheBaseline(t *testing.T) {
	m := NewMeasurements()
	for window, milliseconds := range []time.Duration{900, 20, 20, 40, 25, 20, 20, 28, 20} {
		for range minWindowSampleCount {
			m.RecordLatency(BystanderRead, 0, time.Duration(window)*time.Second, milliseconds*time.Millisecond)
		}
	}
	if window, isFound := m.FindRecovery(BystanderKinds, Windows{0, 9}, 20*time.Millisecond); window != 4 || !isFound {
		t.Errorf("recovery at window=%d with isFound=%t, expected window 4", window, isFound)
	}
	if window, isFound := m.FindRecovery(BystanderKinds, Windows{0, 8}, 20*time.Millisecond); isFound {
		t.Errorf("recovery at window=%d, expected none in four windows", window)
	}
}
