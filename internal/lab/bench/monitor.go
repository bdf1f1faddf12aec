package bench

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

// statusTimeout leaves a node that does not answer out of a sample.
const statusTimeout = 500 * time.Millisecond

// statusSample is what the nodes reported at the start of one second.
type statusSample struct {
	// cpuSeconds has each node's total over all of its runs.
	cpuSeconds map[topology.NodeID]float64
	rssBytes   uint64
	// interRegionBytes is the total over all nodes and their runs.
	interRegionBytes trafficBytes
	traffic          trafficCounts
	// queuedCount is the number of messages in all outboxes.
	queuedCount uint64
	// electionCount is the total since the first sample, over all nodes and their runs.
	electionCount uint64
	links         []admin.LinkReport
	// stealSeconds is the total time that the generator's machine has waited for its hypervisor.
	stealSeconds float64
}

// trafficBytes has the bytes of live traffic, of the backlog and of the index.
type trafficBytes [3]uint64

// nodeUsage follows one node's resource use across restarts.
type nodeUsage struct {
	reportedCPUSeconds, totalCPUSeconds float64
	peakRSSBytes                        uint64
	// startedAt identifies the run of the node that reported reportedElectionCount.
	startedAt             int64
	reportedElectionCount uint64
}

// monitor samples the nodes' status every second, from the end of the warm-up.
type monitor struct {
	target *target
	clock  measure.Clock

	mutex   sync.Mutex
	samples []statusSample
	usages  map[topology.NodeID]nodeUsage
	// reportedBytes has each node's latest counters.
	reportedBytes map[topology.NodeID]trafficBytes
	traffic       *trafficCounter
}

func newMonitor(world *target, clock measure.Clock) *monitor {
	return &monitor{
		target: world, clock: clock, usages: map[topology.NodeID]nodeUsage{},
		reportedBytes: map[topology.NodeID]trafficBytes{}, traffic: newTrafficCounter(),
	}
}

func (m *monitor) start(ctx context.Context) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for second := 0; m.clock.SleepUntil(ctx, time.Duration(second)*time.Second); second++ {
			if status := m.fetchStatus(ctx); ctx.Err() == nil {
				m.addSample(status)
			}
		}
	})
}

func (m *monitor) fetchStatus(ctx context.Context) *admin.WorldStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return m.target.admin.SampleStatus(ctx, m.target.getKnownWorld())
}

func (m *monitor) addSample(status *admin.WorldStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample := statusSample{cpuSeconds: map[topology.NodeID]float64{}, links: status.Links, stealSeconds: readStealSeconds()}
	if len(m.samples) > 0 {
		previous := m.samples[len(m.samples)-1]
		sample.interRegionBytes, sample.electionCount = previous.interRegionBytes, previous.electionCount
	}
	for _, node := range status.Nodes {
		if node.Status == nil {
			continue
		}
		usage, isKnown := m.usages[node.ID]
		if !isKnown && node.Status.StartedAt < int64(m.clock.GetTimestamp(0)) {
			// A node that missed the first samples must not count what it used before the run.
			usage.reportedCPUSeconds, usage.reportedElectionCount = node.Status.CpuSeconds, node.Status.ElectionCount
		} else if node.Status.StartedAt != usage.startedAt {
			usage.reportedCPUSeconds, usage.reportedElectionCount = 0, 0 // The node has restarted.
		}
		sample.electionCount += node.Status.ElectionCount - usage.reportedElectionCount
		m.usages[node.ID] = nodeUsage{
			startedAt: node.Status.StartedAt, reportedElectionCount: node.Status.ElectionCount,
			reportedCPUSeconds: node.Status.CpuSeconds,
			totalCPUSeconds:    usage.totalCPUSeconds + node.Status.CpuSeconds - usage.reportedCPUSeconds,
			peakRSSBytes:       max(usage.peakRSSBytes, node.Status.PeakRssBytes, node.Status.RssBytes),
		}
		m.addInterRegionBytes(&sample.interRegionBytes, node)
		sample.rssBytes += node.Status.RssBytes
	}
	for id, usage := range m.usages {
		sample.cpuSeconds[id] = usage.totalCPUSeconds
	}
	sample.queuedCount, sample.traffic = countQueuedMessages(status), m.traffic.addSample(status, m.target.getKnownWorld())
	m.samples = append(m.samples, sample)
}

// addInterRegionBytes adds what node has sent since its previous sample to total.
func (m *monitor) addInterRegionBytes(total *trafficBytes, node admin.NodeReport) {
	var reported trafficBytes
	for _, link := range node.Status.Links {
		reported = trafficBytes{reported[0] + link.LiveSentBytes, reported[1] + link.BacklogSentBytes, reported[2] + link.IndexSentBytes}
	}
	previous, isKnown := m.reportedBytes[node.ID]
	for index, sentBytes := range reported {
		if isKnown && sentBytes >= previous[index] { // A restart loses one second.
			total[index] += sentBytes - previous[index]
		}
	}
	m.reportedBytes[node.ID] = reported
}

// readStealSeconds returns zero on a system without /proc.
func readStealSeconds() float64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := system.Stat()
	return statistics.CPUTotal.Steal
}

func countQueuedMessages(status *admin.WorldStatus) uint64 {
	var count uint64
	for _, shard := range status.Shards {
		count += shard.UnacknowledgedCount
	}
	return count
}

// getSample returns the sample of the given second, or the latest before it.
func (m *monitor) getSample(second int) statusSample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 || second < 0 {
		return statusSample{}
	}
	return m.samples[min(second, len(m.samples)-1)]
}

// listCPUSeconds returns what each node used in windows.
func (m *monitor) listCPUSeconds(windows measure.Windows) map[topology.NodeID]float64 {
	first, used := m.getSample(windows.Start), map[topology.NodeID]float64{}
	for id, seconds := range m.getSample(windows.End).cpuSeconds {
		used[id] = seconds - first.cpuSeconds[id]
	}
	return used
}

func (m *monitor) sumCPUSeconds(windows measure.Windows) (sum float64) {
	for _, seconds := range m.listCPUSeconds(windows) {
		sum += seconds
	}
	return sum
}

// listLinkReports returns the samples of one direction of a link in windows, and at their end.
func (m *monitor) listLinkReports(from, to string, windows measure.Windows) []admin.LinkReport {
	var reports []admin.LinkReport
	for second := windows.Start; second <= windows.End; second++ {
		for _, link := range m.getSample(second).links {
			if link.From == from && link.To == to {
				reports = append(reports, link)
			}
		}
	}
	return reports
}

// sumPeakRSS returns the sum of each node's own peak.
func (m *monitor) sumPeakRSS() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var sum uint64
	for _, usage := range m.usages {
		sum += usage.peakRSSBytes
	}
	return sum
}
