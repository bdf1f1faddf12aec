package measure

import (
	"math"
	"slices"
	"time"
)

const (
	// minWindowSampleCount is the number of samples to which a window is extended.
	minWindowSampleCount = 300
	// minBaselineWindowCount is the number of seconds that a baseline needs.
	minBaselineWindowCount = 10
	// recoveredRatio allows for the baseline being a median, which half of all undisturbed windows exceed.
	recoveredRatio       = 1.5
	recoveredWindowCount = 5
)

// Windows is the 1 s windows from Start up to, and excluding, End.
type Windows struct{ Start, End int }

// AllWindows includes the results that arrive after the load has ended.
var AllWindows = Windows{0, math.MaxInt}

// GetWindows returns the windows that overlap the interval from start to end.
func GetWindows(start, end time.Duration) Windows {
	return Windows{int(start / time.Second), int((end + time.Second - 1) / time.Second)}
}

// WindowP99 is the worst p99 in one window, and the series that had it.
type WindowP99 struct {
	P99    time.Duration
	Window int
	Kind   LatencyKind
	Index  int
}

// BystanderKinds are the series that the worst bystander p99 ranges over.
var BystanderKinds = []LatencyKind{BystanderWrite, BystanderRead, HotShardProbe}

// ListWorstP99s returns the worst p99 over all series of kinds, for each of windows.
func (m *Measurements) ListWorstP99s(kinds []LatencyKind, windows Windows) []WindowP99 {
	worst := make([]WindowP99, windows.End-windows.Start)
	for _, kind := range kinds {
		for index, series := range m.Latencies[kind] {
			for offset, p99 := range series.listExtendedP99s(windows) {
				if p99 > worst[offset].P99 {
					worst[offset] = WindowP99{p99, windows.Start + offset, kind, index}
				}
			}
		}
	}
	return worst
}

// FindWorstP99 returns the maximum of ListWorstP99s.
func (m *Measurements) FindWorstP99(kinds []LatencyKind, windows Windows) WindowP99 {
	var worst WindowP99
	for _, candidate := range m.ListWorstP99s(kinds, windows) {
		if candidate.P99 > worst.P99 {
			worst = candidate
		}
	}
	return worst
}

// GetBaseline returns GetMedianP99, or zero if windows are too few.
func (m *Measurements) GetBaseline(kinds []LatencyKind, windows Windows) time.Duration {
	if windows.End-windows.Start < minBaselineWindowCount {
		return 0
	}
	return m.GetMedianP99(kinds, windows)
}

// GetMedianP99 returns the median of ListWorstP99s. windows must not be empty.
func (m *Measurements) GetMedianP99(kinds []LatencyKind, windows Windows) time.Duration {
	var p99s []time.Duration
	for _, worst := range m.ListWorstP99s(kinds, windows) {
		p99s = append(p99s, worst.P99)
	}
	slices.Sort(p99s)
	return p99s[(len(p99s)-1)/2]
}

// FindRecovery returns the first of windows from which recoveredWindowCount in a row have a worst p99 of at
// most recoveredRatio times baseline. isFound is false if there is none.
func (m *Measurements) FindRecovery(kinds []LatencyKind, windows Windows, baseline time.Duration) (window int, isFound bool) {
	runLength := 0
	for offset, worst := range m.ListWorstP99s(kinds, windows) {
		if runLength++; float64(worst.P99) > recoveredRatio*float64(baseline) {
			runLength = 0
		} else if runLength == recoveredWindowCount {
			return windows.Start + offset + 1 - runLength, true
		}
	}
	return 0, false
}

// listExtendedP99s returns a p99 for each of windows. Consecutive windows share
// one until they have minWindowSampleCount samples, and a remainder with fewer
// joins the last group.
func (s Series) listExtendedP99s(windows Windows) []time.Duration {
	p99s := make([]time.Duration, windows.End-windows.Start)
	remainingCount := s.Sum(windows).GetCount()
	group, groupStart := &Histogram{}, 0
	for offset := range p99s {
		if window := windows.Start + offset; window < len(s) {
			group.Merge(&s[window])
			remainingCount -= s[window].GetCount()
		}
		if offset == len(p99s)-1 || group.GetCount() >= minWindowSampleCount && remainingCount >= minWindowSampleCount {
			for p99 := group.GetP99(); groupStart <= offset; groupStart++ {
				p99s[groupStart] = p99
			}
			group = &Histogram{}
		}
	}
	return p99s
}
