package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// TrafficReport has the counts that show how a world's cost grows with its nodes.
type TrafficReport struct {
	// MessagesPerWrite is the sum of RecordsPerWrite and the frames of Raft, which have no records.
	MessagesPerWrite float64            `json:"messages_per_write"`
	RecordsPerWrite  map[string]float64 `json:"records_per_write"`
	FramesPerWrite   map[string]float64 `json:"frames_per_write"`
	// PacketsPerWrite and SocketsPerNode include every process in the nodes' network namespaces.
	PacketsPerWrite float64 `json:"packets_per_write"`
	SocketsPerNode  float64 `json:"sockets_per_node"`
}

// trafficCounts are totals over all nodes and their runs, since the first sample.
type trafficCounts struct {
	records, frames map[string]uint64
	packetCount     uint64
	// socketCount is a current value.
	socketCount uint64
}

// trafficCounter turns the nodes' counters into trafficCounts.
type trafficCounter struct {
	totals trafficCounts
	// reported has the latest value of each counter.
	reported map[counterKey]uint64
}

// counterKey identifies a counter of a node, or of a host if host is set.
type counterKey struct {
	node        topology.NodeID
	host        string
	group, name string
}

func newTrafficCounter() *trafficCounter {
	return &trafficCounter{totals: trafficCounts{records: map[string]uint64{}, frames: map[string]uint64{}}, reported: map[counterKey]uint64{}}
}

// takeIncrease returns the growth of a counter since its previous value. A restart loses one sample.
func (c *trafficCounter) takeIncrease(key counterKey, value uint64) uint64 {
	previous, isKnown := c.reported[key]
	if c.reported[key] = value; !isKnown || value < previous {
		return 0
	}
	return value - previous
}

// addSample returns the totals with status.
func (c *trafficCounter) addSample(status *admin.WorldStatus, world *topology.World) trafficCounts {
	c.totals.records, c.totals.frames, c.totals.socketCount = maps.Clone(c.totals.records), maps.Clone(c.totals.frames), 0
	hosts, countedHosts := map[topology.NodeID]string{}, map[string]bool{}
	for _, node := range world.ListPeers() {
		hosts[node.ID] = node.GetHost()
	}
	for _, node := range status.Nodes {
		for _, count := range node.Status.GetReceivedRecordCounts() {
			c.totals.records[count.Code] += c.takeIncrease(counterKey{node: node.ID, group: "records", name: count.Code}, count.Count)
		}
		for _, count := range node.Status.GetReceivedFrameCounts() {
			c.totals.frames[count.Code] += c.takeIncrease(counterKey{node: node.ID, group: "frames", name: count.Code}, count.Count)
		}
		if host := hosts[node.ID]; node.Status != nil && !countedHosts[host] {
			countedHosts[host] = true
			c.totals.packetCount += c.takeIncrease(counterKey{host: host}, node.Status.HostSentPacketCount)
			c.totals.socketCount += node.Status.HostSocketCount
		}
	}
	return c.totals
}

func (f figures) addTraffic() {
	first, last := f.monitor.getSample(f.measured.Start).traffic, f.monitor.getSample(f.measured.End).traffic
	writeCount := f.countDeliveredWrites(f.measured)
	if writeCount == 0 || len(last.frames) == 0 {
		return
	}
	divideIncreases := func(first, last map[string]uint64) map[string]float64 {
		ratios := map[string]float64{}
		for name, count := range last {
			ratios[name] = roundTo(float64(count-first[name])/writeCount, 3)
		}
		return ratios
	}
	report := &TrafficReport{
		RecordsPerWrite: divideIncreases(first.records, last.records), FramesPerWrite: divideIncreases(first.frames, last.frames),
		PacketsPerWrite: roundTo(float64(last.packetCount-first.packetCount)/writeCount, 3),
		SocketsPerNode:  roundTo(float64(last.socketCount)/float64(f.report.NodeCount), 0),
	}
	messageCount := report.FramesPerWrite["raft"]
	for _, ratio := range report.RecordsPerWrite {
		messageCount += ratio
	}
	report.MessagesPerWrite = roundTo(messageCount, 3)
	f.report.TrafficReport = report
}

func formatRatios(ratios map[string]float64) string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(ratios)) {
		if ratios[name] > 0 {
			texts = append(texts, fmt.Sprintf("%s %g", name, ratios[name]))
		}
	}
	return strings.Join(texts, ", ")
}
