package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/lab/load"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// maxSendLagP99 is the lag beyond which the generator did not keep its schedule.
	maxSendLagP99 = 10 * time.Millisecond
	// rejoinDuration is how long after a node fault's end a gap is still attributed to it.
	rejoinDuration = 10 * time.Second
)

// figures derives a report from a finished run.
type figures struct {
	*run
	*measure.Measurements
	report *Report
	// measured is the whole seconds of the scenario's duration.
	measured measure.Windows
}

func (r *run) newReport(measurements *measure.Measurements) *Report {
	report := &Report{
		FormatVersion: reportFormatVersion, Scenario: r.scenario.Name, Scale: r.Scenario.Scale, Seed: r.Seed,
		LatencyLimit: roundMilliseconds(r.LatencyLimit), NodeCount: len(r.target.world.ListNodes()), InvalidReasons: r.faults.failures,
		DuplicateAttemptCount: measurements.SumCounts(measure.DuplicateAttempts, measure.AllWindows),
		ViolationCount:        len(measurements.Violations), Violations: measurements.Violations,
		Expansions: r.expansions, Results: map[string]map[string]uint64{},
	}
	f := figures{r, measurements, report, measure.Windows{End: int(r.scenario.Duration.Duration / time.Second)}}
	f.addThroughput()
	f.addTraffic()
	f.addLatencies()
	f.addBystanders()
	f.addDrops()
	f.addHotKeys()
	f.addBacklogs()
	f.addFaults()
	f.addHeavyCallers()
	for result, count := range measurements.Results {
		if report.Results[result.Operation] == nil {
			report.Results[result.Operation] = map[string]uint64{}
		}
		report.Results[result.Operation][result.Code] = count
	}
	for window := range f.measured.End {
		report.Windows = append(report.Windows, newWindow(measurements, window))
		report.Windows[window].addStatus(window, r.monitor)
	}
	f.addWindowDetails()
	f.addSteps()
	sendLag := measurements.SumLatencies(measure.SendLag, measure.AllWindows).GetP99()
	if report.SendLagP99 = roundMilliseconds(sendLag); sendLag > maxSendLagP99 {
		report.InvalidReasons = append(report.InvalidReasons,
			fmt.Sprintf("the generator fell behind its schedule: the p99 send lag is %v, above %v", sendLag, maxSendLagP99))
	}
	report.Valid = len(report.InvalidReasons) == 0
	return report
}

// countDeliveredWrites leaves out the writes whose messages were still queued at the end of windows.
func (f figures) countDeliveredWrites(windows measure.Windows) float64 {
	first, last := f.monitor.getSample(windows.Start), f.monitor.getSample(windows.End)
	undeliveredCount := max(float64(last.queuedCount)-float64(first.queuedCount), 0)
	return max(float64(f.SumCounts(measure.CommittedWrites, windows))-undeliveredCount, 0)
}

func (f figures) addThroughput() {
	writeCount, seconds, cpuSeconds := f.countDeliveredWrites(f.measured), float64(f.measured.End), f.monitor.sumCPUSeconds(f.measured)
	f.report.WritesPerSecond = roundTo(writeCount/seconds, 0)
	f.report.ReadsPerSecond = roundTo(float64(f.SumCounts(measure.AnsweredReads, f.measured))/seconds, 0)
	f.report.EventsPerSecond = roundTo(float64(f.SumCounts(measure.StreamedEvents, f.measured))/seconds, 0)
	f.report.NodeCores, f.report.PeakRSSBytes = roundTo(cpuSeconds/seconds, 2), f.monitor.sumPeakRSS()
	first, last := f.monitor.getSample(f.measured.Start).interRegionBytes, f.monitor.getSample(f.measured.End).interRegionBytes
	if first != last && writeCount > 0 {
		f.report.InterRegionBytesPerWrite = map[string]float64{}
		for index, traffic := range [...]string{"live", "backlog", "index"} {
			f.report.InterRegionBytesPerWrite[traffic] = roundTo(float64(last[index]-first[index])/writeCount, 1)
		}
	}
	if cpuSeconds > 0 && writeCount > 0 {
		f.report.CPUMicrosecondsPerWrite = roundTo(1e6*cpuSeconds/writeCount, 1)
		f.report.WritesPerCPUSecond = roundTo(writeCount/cpuSeconds, 0)
	}
}

func (f figures) addLatencies() {
	getQuantile := func(kind measure.LatencyKind, quantile float64) *float64 {
		return getOptionalMilliseconds(f.SumLatencies(kind, measure.AllWindows).GetQuantile(quantile))
	}
	f.report.WriteP50 = getQuantile(measure.HomeWrite, 0.5)
	f.report.WriteP99 = getQuantile(measure.HomeWrite, 0.99)
	f.report.RemoteExcessP99 = getQuantile(measure.RemoteExcess, 0.99)
	f.report.DeliveryExcessP99 = getQuantile(measure.DeliveryExcess, 0.99)
	f.report.HealedLinkExcessP99 = getQuantile(measure.HealedLinkExcess, 0.99)
	f.report.UnreachableRefusalP99 = getQuantile(measure.UnreachableRefusal, 0.99)
	f.report.CutDetectionMax = getQuantile(measure.CutDetection, 1)
	f.report.HealedLinkFirstPurchase = getQuantile(measure.HealedLinkPurchase, 0)
	f.report.SearchP99 = getQuantile(measure.Search, 0.99)
	f.report.SearchLagP99 = getQuantile(measure.SearchLag, 0.99)
	f.report.LeaderboardLagMax = getQuantile(measure.LeaderboardLag, 1)
	f.report.DropPollP99 = getQuantile(measure.DropPoll, 0.99)
	f.report.EventLagP99 = getQuantile(measure.EventLag, 0.99)
	f.report.MonitoringP99 = getQuantile(measure.Monitoring, 0.99)
}

// addBystanders splits the run at its event. Without one, both figures cover all of it.
func (f figures) addBystanders() {
	after := measure.GetWindows(0, f.scenario.Duration.Duration)
	before := after
	if start, hasEvent := f.scenario.GetEventStart(); hasEvent {
		before.End = int(start / time.Second)
		after.Start = before.End
	}
	worst := f.FindWorstP99(measure.BystanderKinds, after)
	baseline := f.GetBaseline(measure.BystanderKinds, before)
	f.report.BaselineP99 = getOptionalMilliseconds(baseline)
	f.addRecovery(baseline)
	if f.report.BystanderP99 = getOptionalMilliseconds(worst.P99); worst.P99 > 0 {
		f.report.BystanderWorst = fmt.Sprintf("%s in second %d", f.describeSeries(worst), worst.Window)
	}
	probes := []measure.LatencyKind{measure.HotShardProbe}
	f.report.HotShardBaselineP99 = getOptionalMilliseconds(f.GetBaseline(probes, before))
	f.report.HotShardP99 = getOptionalMilliseconds(f.FindWorstP99(probes, after).P99)
}

func (f figures) addRecovery(baseline time.Duration) {
	end, hasDisturbance := f.scenario.GetDisturbanceEnd()
	if !hasDisturbance || baseline == 0 {
		return
	}
	after := measure.Windows{Start: min(measure.GetWindows(0, end).End, f.measured.End), End: f.measured.End}
	f.report.RecoverySeconds = new(Infinite)
	if window, isFound := f.FindRecovery(measure.BystanderKinds, after, baseline); isFound {
		f.report.RecoverySeconds = new(roundSeconds(time.Duration(window)*time.Second - end))
		f.report.RecoveredP99 = getOptionalMilliseconds(f.FindWorstP99(measure.BystanderKinds, measure.Windows{Start: window, End: after.End}).P99)
	}
}

func (f figures) describeSeries(worst measure.WindowP99) string {
	switch worst.Kind {
	case measure.HotShardProbe:
		return "the probe on the shard of " + f.scenario.ListHotKeyNames()[worst.Index]
	case measure.BystanderRead:
		return "reads in " + f.target.world.Regions[worst.Index].Name
	default:
		return "writes in " + f.target.world.Regions[worst.Index].Name
	}
}

func (f figures) addDrops() {
	if len(f.scenario.Drops) == 0 {
		return
	}
	results := f.SumLatencies(measure.DropResult, measure.AllWindows)
	report := &DropReport{
		DropRequestCount: results.GetCount(), DropRegions: map[string]DropRegionReport{},
		DropResultP99: roundMilliseconds(results.GetP99()), DropResultMax: roundMilliseconds(results.GetQuantile(1)),
		DrawResultMax: getOptionalMilliseconds(f.SumLatencies(measure.DrawResult, measure.AllWindows).GetQuantile(1)),
	}
	weightedStocks := map[string]float64{}
	for _, drop := range f.scenario.Drops {
		report.DropStockCount += uint64(drop.StockCount + drop.AuctionCount)
		weights := load.GetStockWeights(f.scenario.World, drop)
		if drop.IsDraw { // A region's expected share is that of its entries.
			for index, region := range f.target.world.Regions {
				weights[region.Name] = uint32(f.GetSeries(measure.DropResult, index).Sum(measure.AllWindows).GetCount())
			}
		}
		var totalWeight float64
		for _, weight := range weights {
			totalWeight += float64(weight)
		}
		for name, weight := range weights {
			weightedStocks[name] += float64(drop.StockCount) * float64(weight) / max(totalWeight, 1)
		}
	}
	for index, region := range f.target.world.Regions {
		regionResults := f.GetSeries(measure.DropResult, index).Sum(measure.AllWindows)
		regionReport := DropRegionReport{
			RequestCount: regionResults.GetCount(), ResultP99: roundMilliseconds(regionResults.GetP99()),
			WeightedStock:   roundTo(weightedStocks[region.Name], 1),
			WinCount:        f.GetCounts(measure.DropWins, index).Sum(measure.AllWindows),
			AuctionWinCount: f.GetCounts(measure.DropAuctionWins, index).Sum(measure.AllWindows),
		}
		report.DropSoldCount += regionReport.WinCount + regionReport.AuctionWinCount
		report.DropRegions[region.Name] = regionReport
	}
	f.report.DropReport = report
}

// addHotKeys divides each key's answers by its scheduled duration, or by the
// time until its last answer if the answers fell more than a window behind.
func (f figures) addHotKeys() {
	if len(f.scenario.HotKeys) == 0 {
		return
	}
	results := f.SumLatencies(measure.HotRequest, measure.AllWindows)
	report := &HotReport{HotUnansweredCount: results.InfiniteCount, HotResultP99: roundMilliseconds(results.GetP99())}
	for offset, hotKey := range f.scenario.HotKeys {
		index := len(f.scenario.Drops) + offset
		answers := f.GetCounts(measure.HotAnswers, index)
		seconds := max(scenario.GetCurveDuration(hotKey.Curve).Seconds(), float64(len(answers)-1)-hotKey.At.Seconds())
		report.HotRequestsPerSecond += roundTo(float64(answers.Sum(measure.AllWindows))/seconds, 0)
		report.HotOwnerRequestsPerSecond += roundTo(float64(f.GetCounts(measure.HotOwnerAnswers, index).Sum(measure.AllWindows))/seconds, 0)
	}
	for window := range f.measured.End {
		answerCount := f.SumCounts(measure.HotAnswers, measure.Windows{Start: window, End: window + 1})
		report.HotPeakRequestsPerSecond = max(report.HotPeakRequestsPerSecond, answerCount)
	}
	f.report.HotReport = report
}

func (f figures) addBacklogs() {
	if len(f.scenario.Backlogs) == 0 {
		return
	}
	report, layout := &BacklogReport{}, f.target.world.Regions
	for index, backlog := range f.scenario.Backlogs {
		source, _ := layout.FindRegion(backlog.Source)
		destination, _ := layout.FindRegion(backlog.Destination)
		heal := f.timeline.FindHeal(source, destination, backlog.At.Duration+backlog.Duration.Duration-time.Millisecond)
		// The queue only grows until the heal, and a sample can lack a leader's share.
		var queuedCount uint64
		for _, link := range f.monitor.listLinkReports(backlog.Source, backlog.Destination, measure.GetWindows(backlog.At.Duration, heal)) {
			queuedCount = max(queuedCount, link.UnacknowledgedCount)
		}
		report.BacklogTransferCount += queuedCount
		drainSeconds := Infinite
		if index < len(f.DrainEnds) && f.DrainEnds[index] != measure.Infinite {
			drainSeconds = roundSeconds(f.DrainEnds[index] - heal)
		}
		report.DrainSeconds = max(report.DrainSeconds, drainSeconds)
	}
	f.report.BacklogReport = report
}

func (f figures) addFaults() {
	report := f.report
	report.Faults = slices.SortedFunc(slices.Values(f.faults.reports), func(first, second FaultReport) int {
		return cmp.Compare(first.start, second.start)
	})
	report.FaultCount, report.FaultCounts = len(report.Faults), map[scenario.FaultKind]int{}
	report.ElectionCount = f.monitor.getSample(f.measured.End).electionCount
	var longestGap time.Duration
	for index := range report.Faults {
		fault := &report.Faults[index]
		report.FaultCounts[fault.Kind]++
		gap := f.findLongestGap(index)
		fault.Failover, longestGap = getOptionalMilliseconds(gap), max(longestGap, gap)
	}
	report.FailoverMax = getOptionalMilliseconds(longestGap)
}

// findLongestGap covers a fault and its nodes' return, up to the next fault of the same cell.
func (f figures) findLongestGap(faultIndex int) time.Duration {
	const attributionMargin = 100 * time.Millisecond
	fault := f.report.Faults[faultIndex]
	var longest time.Duration
	for _, cell := range fault.cells {
		end := fault.end + rejoinDuration
		for _, later := range f.report.Faults[faultIndex+1:] {
			if slices.Contains(later.cells, cell) {
				end = min(end, max(later.start-attributionMargin, fault.start))
			}
		}
		for _, shard := range cell.Shards {
			longest = max(longest, f.ShardActivity[shard].FindLongestGap(fault.start, end, f.scenario.Duration.Duration))
		}
	}
	return longest
}
