package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

func formatCount[T int | int64 | uint64 | float64](count T) string {
	return humanize.Comma(int64(count))
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds == Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", milliseconds)
}

// FormatOptionalTime formats one of a report's optional times.
func FormatOptionalTime(milliseconds *float64) string {
	if milliseconds == nil {
		return "not measured"
	}
	return formatMilliseconds(*milliseconds)
}

// figure is a time with a label. A nil value is left out.
type figure struct {
	label string
	value *float64
}

func formatFigures(figures ...figure) string {
	var texts []string
	for _, current := range figures {
		if current.value != nil {
			texts = append(texts, current.label+" "+formatMilliseconds(*current.value))
		}
	}
	return strings.Join(texts, ", ")
}

// WriteSummary prints the report for a reader.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	addRow := func(title, format string, arguments ...any) {
		if text := fmt.Sprintf(format, arguments...); text != "" {
			fmt.Fprintf(table, "%s\t%s\n", title, text)
		}
	}
	addRow("Scenario", "%s at scale %.3g with seed %d, on %d nodes", r.Scenario, r.Scale, r.Seed, r.NodeCount)
	addRow("Throughput", "%s writes/s and %s reads/s", formatCount(r.WritesPerSecond), formatCount(r.ReadsPerSecond))
	addRow("Cost", "%.1f cores, %s writes per CPU-second (%.0f µs per write), peak RSS %s",
		r.NodeCores, formatCount(r.WritesPerCPUSecond), r.CPUMicrosecondsPerWrite, humanize.IBytes(r.PeakRSSBytes))
	if sizes := r.InterRegionBytesPerWrite; sizes != nil {
		addRow("Between regions", "%.0f bytes per write: live %.0f, backlog %.0f, index %.0f",
			sizes["live"]+sizes["backlog"]+sizes["index"], sizes["live"], sizes["backlog"], sizes["index"])
	}
	if r.TrafficReport != nil {
		addRow("Between nodes", "%g messages and %g packets per write, %g sockets per node", r.MessagesPerWrite, r.PacketsPerWrite, r.SocketsPerNode)
		addRow("  frames per write", "%s", formatRatios(r.FramesPerWrite))
		addRow("  records per write", "%s", formatRatios(r.RecordsPerWrite))
	}
	addRow("Local writes", "%s", formatFigures(figure{"p50", r.WriteP50}, figure{"p99", r.WriteP99}))
	if r.BystanderP99 != nil {
		addRow("Bystander p99", "%s (%s)", formatFigures(figure{"baseline", r.BaselineP99}, figure{"worst", r.BystanderP99}), r.BystanderWorst)
	}
	for _, window := range r.listSlowWindows() {
		addRow(fmt.Sprintf("  second %d", window.Second), "%s", window.describeSlowRequests(r.LatencyLimit))
	}
	if r.RecoveredP99 != nil {
		addRow("Recovery", "back at the baseline after %g s; worst p99 from then on %s", *r.RecoverySeconds, formatMilliseconds(*r.RecoveredP99))
	} else if r.RecoverySeconds != nil {
		addRow("Recovery", "not back at the baseline by the end of the run")
	}
	addRow("Hot shard p99", "%s", formatFigures(figure{"baseline", r.HotShardBaselineP99}, figure{"worst", r.HotShardP99}))
	addRow("Over round trip, p99", "%s", formatFigures(figure{"remote buys and bids", r.RemoteExcessP99},
		figure{"deliveries", r.DeliveryExcessP99}, figure{"after a heal", r.HealedLinkExcessP99}))
	addRow("Derived data", "%s", formatFigures(figure{"search p99", r.SearchP99},
		figure{"search lag p99", r.SearchLagP99}, figure{"leaderboard lag max", r.LeaderboardLagMax}))
	addRow("Observers, p99", "%s", formatFigures(figure{"drop polls", r.DropPollP99}, figure{"event lag", r.EventLagP99}, figure{"monitoring", r.MonitoringP99}))
	if r.DropReport != nil {
		addRow("Drop", "%d of %d copies sold to %s requests; %s", r.DropSoldCount, r.DropStockCount, formatCount(r.DropRequestCount),
			formatFigures(figure{"result p99", &r.DropResultP99}, figure{"max", &r.DropResultMax}, figure{"draw settled after", r.DrawResultMax}))
		for _, name := range slices.Sorted(maps.Keys(r.DropRegions)) {
			region := r.DropRegions[name]
			addRow("  "+name, "%d bought (weight %g), %d won at auction, %s requests, p99 %s", region.WinCount,
				region.WeightedStock, region.AuctionWinCount, formatCount(region.RequestCount), formatMilliseconds(region.ResultP99))
		}
	}
	if r.HotReport != nil {
		addRow("Hot keys", "%s answers/s (peak %s), %s by the owner, %s unanswered, p99 %s",
			formatCount(r.HotRequestsPerSecond), formatCount(r.HotPeakRequestsPerSecond),
			formatCount(r.HotOwnerRequestsPerSecond), formatCount(r.HotUnansweredCount), formatMilliseconds(r.HotResultP99))
	}
	if r.BacklogReport != nil {
		addRow("Backlog", "%s transfers, all spendable %g s after the heal", formatCount(r.BacklogTransferCount), r.DrainSeconds)
	}
	for _, caller := range r.HeavyCallers {
		addRow("Heavy "+string(caller.Kind), "%s at %g s: %s", formatCount(caller.RequestCount), caller.StartSeconds,
			formatFigures(figure{"duration", &caller.Duration}, figure{"bystander p99", caller.BystanderP99}, figure{"remote excess p99", caller.RemoteExcessP99}))
	}
	for _, expansion := range r.Expansions {
		addRow("Expansion", "%s %s from %g s to %g s", expansion.Kind, expansion.Region, expansion.StartSeconds, expansion.EndSeconds)
	}
	addRow("Duplicate attempts", "%s", formatCount(r.DuplicateAttemptCount))
	addRow("Elections", "%s", formatCount(r.ElectionCount))
	if r.FaultCount > 0 {
		addRow("Faults", "%d: %s", r.FaultCount, formatCounts(r.FaultCounts))
		addRow("", "%s", formatFigures(figure{"longest failover", r.FailoverMax}))
		addRow("", "%s", formatFigures(figure{"longest cut detection", r.CutDetectionMax},
			figure{"region_unreachable p99", r.UnreachableRefusalP99}, figure{"first purchase after a heal", r.HealedLinkFirstPurchase}))
	}
	addRow("Results", "%s", formatCounts(r.sumResults()))
	addRow("Generator", "%s cores (%.0f µs per write), send lag p99 %s, valid: %t",
		strings.Trim(fmt.Sprintf("%.1f", r.GeneratorCores), "[]"), r.GeneratorCPUMicrosecondsPerWrite, formatMilliseconds(r.SendLagP99), r.Valid)
	if r.IsCheckDeferred && r.ViolationCount == 0 {
		addRow("Safety", "not checked until a later run or `sunreach check` reads the history")
	} else {
		addRow("Safety", "%d violations in %s writes, %s reads, %s players and %d replicas", r.ViolationCount,
			formatCount(r.Coverage.WriteCount), formatCount(r.Coverage.ReadCount), formatCount(r.Coverage.PlayerCount), r.Coverage.ReplicaCount)
	}
	return errors.Join(table.Flush(), r.writeSteps(output))
}

func (r *Report) sumResults() map[string]uint64 {
	sums := map[string]uint64{}
	for _, counts := range r.Results {
		for code, count := range counts {
			sums[code] += count
		}
	}
	return sums
}

func formatCounts[K ~string, V int | uint64](counts map[K]V) string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%s %s", name, formatCount(counts[name])))
	}
	return strings.Join(texts, ", ")
}
