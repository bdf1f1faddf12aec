package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/sulvane/sunreach/internal/lab/measure"
)

// Step is the whole seconds of one step of the background's curve.
type Step struct {
	StartSecond            int     `json:"start_second"`
	EndSecond              int     `json:"end_second"`
	OfferedWritesPerSecond float64 `json:"offered_writes_per_second"`
	WritesPerSecond        float64 `json:"writes_per_second"`
	ReadsPerSecond         float64 `json:"reads_per_second"`
	// WorstP99 and MedianP99 range over the windows' worst bystander p99.
	WorstP99         float64 `json:"bystander_p99_ms"`
	MedianP99        float64 `json:"median_p99_ms"`
	SendLagP99       float64 `json:"send_lag_p99_ms"`
	NodeCores        float64 `json:"node_cores"`
	BusiestNode      string  `json:"busiest_node"`
	BusiestNodeCores float64 `json:"busiest_node_cores"`
	// IsSustained means that WorstP99 is within the latency limit, and that the generator kept its schedule.
	IsSustained bool `json:"sustained"`
}

func (f figures) addSteps() {
	var end time.Duration
	var sustainedRate float64
	nodeNames := f.listNodeNames()
	for _, described := range f.scenario.Background.Curve {
		start := end
		end += described.Duration.Duration
		windows := measure.Windows{Start: measure.GetWindows(0, start).End, End: min(int(end/time.Second), f.measured.End)}
		if windows.Start >= windows.End {
			continue
		}
		seconds := float64(windows.End - windows.Start)
		worstP99, sendLag := f.FindWorstP99(measure.BystanderKinds, windows).P99, f.SumLatencies(measure.SendLag, windows).GetP99()
		step := Step{
			StartSecond: windows.Start, EndSecond: windows.End,
			OfferedWritesPerSecond: roundTo(described.RelativeRate*f.scenario.Background.WritesPerSecond, 0),
			WritesPerSecond:        roundTo(f.countDeliveredWrites(windows)/seconds, 0),
			ReadsPerSecond:         roundTo(float64(f.SumCounts(measure.AnsweredReads, windows))/seconds, 0),
			WorstP99:               roundMilliseconds(worstP99),
			MedianP99:              roundMilliseconds(f.GetMedianP99(measure.BystanderKinds, windows)),
			SendLagP99:             roundMilliseconds(sendLag),
			NodeCores:              roundTo(f.monitor.sumCPUSeconds(windows)/seconds, 2),
			IsSustained:            worstP99 <= f.LatencyLimit && sendLag <= maxSendLagP99,
		}
		if step.BusiestNode, step.BusiestNodeCores = f.findBusiestNode(windows, nodeNames); step.IsSustained {
			sustainedRate = max(sustainedRate, step.WritesPerSecond)
		}
		f.report.Steps, f.report.SustainedWritesPerSecond = append(f.report.Steps, step), &sustainedRate
	}
	f.report.addGoodput()
}

func (r *Report) writeSteps(output io.Writer) error {
	if len(r.Steps) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nseconds\toffered\twrites/s\treads/s\tworst p99\tmedian p99\tsend lag\tcores\tbusiest node\tsustained\t")
	for _, step := range r.Steps {
		fmt.Fprintf(table, "%d-%d\t%s\t%s\t%s\t%s\t%s\t%s\t%.1f\t%s %.1f\t%t\t\n", step.StartSecond, step.EndSecond,
			formatCount(step.OfferedWritesPerSecond), formatCount(step.WritesPerSecond), formatCount(step.ReadsPerSecond),
			formatMilliseconds(step.WorstP99), formatMilliseconds(step.MedianP99), formatMilliseconds(step.SendLagP99),
			step.NodeCores, step.BusiestNode, step.BusiestNodeCores, step.IsSustained)
	}
	fmt.Fprintf(table, "Sustained %s writes/s with every window's p99 within %g ms\n", formatCount(*r.SustainedWritesPerSecond), r.LatencyLimit)
	r.writeGoodput(table)
	return table.Flush()
}
