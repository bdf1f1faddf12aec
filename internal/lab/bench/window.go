package bench

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// Window is one second of a run. Its latencies are not extended to 300 samples.
type Window struct {
	Second           int     `json:"second"`
	WriteCount       uint64  `json:"write_count"`
	ReadCount        uint64  `json:"read_count"`
	WriteP99         float64 `json:"bystander_write_p99_ms"`
	ReadP99          float64 `json:"bystander_read_p99_ms"`
	HotShardP99      float64 `json:"hot_shard_p99_ms"`
	RemoteExcessP99  float64 `json:"remote_excess_p99_ms"`
	SendLagP99       float64 `json:"send_lag_p99_ms"`
	DropRequestCount uint64  `json:"drop_request_count"`
	DropWinCount     uint64  `json:"drop_win_count"`
	HotAnswerCount   uint64  `json:"hot_answer_count"`
	DuplicateCount   uint64  `json:"duplicate_attempt_count"`
	UnansweredCount  uint64  `json:"unanswered_write_count"`
	QueuedCount      uint64  `json:"queued_message_count"`
	ElectionCount    uint64  `json:"election_count"`
	NodeCores        float64 `json:"node_cores"`
	StealCores       float64 `json:"steal_cores"`
	RSSBytes         uint64  `json:"rss_bytes"`
	// WindowDetail is nil in the progress lines.
	*WindowDetail
}

func newWindow(measurements *measure.Measurements, index int) Window {
	windows := measure.Windows{Start: index, End: index + 1}
	getWorstP99 := func(kind measure.LatencyKind) float64 {
		return roundMilliseconds(measurements.FindWorstP99([]measure.LatencyKind{kind}, windows).P99)
	}
	return Window{
		WriteCount:       measurements.SumCounts(measure.CommittedWrites, windows),
		ReadCount:        measurements.SumCounts(measure.AnsweredReads, windows),
		WriteP99:         getWorstP99(measure.BystanderWrite),
		ReadP99:          getWorstP99(measure.BystanderRead),
		HotShardP99:      getWorstP99(measure.HotShardProbe),
		RemoteExcessP99:  getWorstP99(measure.RemoteExcess),
		SendLagP99:       roundMilliseconds(measurements.SumLatencies(measure.SendLag, windows).GetP99()),
		DropRequestCount: measurements.SumLatencies(measure.DropResult, windows).GetCount(),
		DropWinCount:     measurements.SumCounts(measure.DropWins, windows) + measurements.SumCounts(measure.DropAuctionWins, windows),
		HotAnswerCount:   measurements.SumCounts(measure.HotAnswers, windows),
		DuplicateCount:   measurements.SumCounts(measure.DuplicateAttempts, windows),
		UnansweredCount:  measurements.SumLatencies(measure.HomeWrite, windows).InfiniteCount,
	}
}

// addStatus adds what the nodes reported at the end of the second.
func (w *Window) addStatus(second int, samples *monitor) {
	last := samples.getSample(second + 1)
	w.Second, w.QueuedCount, w.RSSBytes = second, last.queuedCount, last.rssBytes
	w.NodeCores = roundTo(samples.sumCPUSeconds(measure.Windows{Start: second, End: second + 1}), 2)
	w.ElectionCount = last.electionCount - samples.getSample(second).electionCount
	w.StealCores = roundTo(last.stealSeconds-samples.getSample(second).stealSeconds, 2)
}

type windowColumn struct {
	title   string
	isShown bool
	format  func(Window) string
}

// windowTable formats windows with the columns that apply to a scenario.
type windowTable []windowColumn

func newWindowTable(described *scenario.Scenario) windowTable {
	hasDrops, hasHotKeys := len(described.Drops) > 0, len(described.HotKeys) > 0
	return windowTable{
		{"second", true, func(w Window) string { return strconv.Itoa(w.Second) }},
		{"writes", true, func(w Window) string { return formatCount(w.WriteCount) }},
		{"reads", true, func(w Window) string { return formatCount(w.ReadCount) }},
		{"write p99", true, func(w Window) string { return formatMilliseconds(w.WriteP99) }},
		{"read p99", true, func(w Window) string { return formatMilliseconds(w.ReadP99) }},
		{"hot shard", hasDrops || hasHotKeys, func(w Window) string { return formatMilliseconds(w.HotShardP99) }},
		{"drop", hasDrops, func(w Window) string { return formatCount(w.DropRequestCount) }},
		{"sold", hasDrops, func(w Window) string { return formatCount(w.DropWinCount) }},
		{"hot key", hasHotKeys, func(w Window) string { return formatCount(w.HotAnswerCount) }},
		{"repeats", described.Client.FanOutShare > 0, func(w Window) string { return formatCount(w.DuplicateCount) }},
		{"queued", true, func(w Window) string { return formatCount(w.QueuedCount) }},
		{"cores", true, func(w Window) string { return fmt.Sprintf("%.1f", w.NodeCores) }},
		{"steal", true, func(w Window) string { return fmt.Sprintf("%.1f", w.StealCores) }},
		{"send lag", true, func(w Window) string { return formatMilliseconds(w.SendLagP99) }},
	}
}

func (t windowTable) formatHeader() string {
	return t.formatLine(func(column windowColumn) string { return column.title })
}

func (t windowTable) formatRow(row Window) string {
	return t.formatLine(func(column windowColumn) string { return column.format(row) })
}

func (t windowTable) formatLine(getCell func(windowColumn) string) string {
	var line strings.Builder
	for index, column := range t {
		if index == 0 {
			fmt.Fprintf(&line, "%6s", getCell(column))
		} else if column.isShown {
			fmt.Fprintf(&line, " %9s", getCell(column))
		}
	}
	return line.String()
}
