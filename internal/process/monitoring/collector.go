package monitoring

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// NodeStatus has four latency buckets per power of two microseconds. The
// metric keeps every second bound from 0.26 ms to 4.2 s.
const (
	bucketsPerOctave = 4
	firstBucketIndex = 8 * bucketsPerOctave
	lastBucketIndex  = 22 * bucketsPerOctave
	bucketIndexStep  = 2
)

// totalsTimeout and statusTimeout together are less than Prometheus's default timeout of 10 s.
const totalsTimeout = 3 * time.Second

// minTotalsInterval is how long a scan of the totals that found no violation answers further scrapes. It takes 4 ms per replica with 55,000 assets.
const minTotalsInterval = 30 * time.Second

// collector's labels are regions, lanes, result codes, currencies, a bounded number of
// reasons and the node's own shards. A player, listing or item type is never a label.
type collector struct {
	source Source
	// balancedAt is the time of the last scan of the totals, unless that found a violation.
	balancedAt atomic.Pointer[time.Time]
}

// Describe sends nothing, which makes the collector unchecked: its series change when shards move.
func (*collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(output chan<- prometheus.Metric) {
	now, balancedAt := time.Now(), c.balancedAt.Load()
	omitsTotals := balancedAt != nil && now.Sub(*balancedAt) < minTotalsInterval
	status, err := c.getStatus(&sunreachv1.GetNodeStatusRequest{OmitTotals: omitsTotals, OmitBalancedItems: true, IncludeSupplyCounts: true}, totalsTimeout)
	hasTotals := err == nil
	if errors.Is(err, context.DeadlineExceeded) {
		// The totals take many cycles, so they are what an overloaded node cannot report.
		status, err = c.getStatus(&sunreachv1.GetNodeStatusRequest{OmitTotals: true}, statusTimeout)
	}
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	if hasTotals && !omitsTotals && !slices.ContainsFunc(status.Replicas, mayBeUnbalanced) {
		c.balancedAt.Store(&now)
	}
	metrics := metricWriter{output: output}
	metrics.writeNode(status)
	metrics.writeCounter("panics_total", "Panics that have ended a request, stopped a replica or restarted a background service.", panics.GetCount())
	layout := c.source.GetWorld().Regions
	for _, replica := range status.Replicas {
		labeled := metrics.withLabel("shard", layout.FormatShard(topology.ShardID(replica.Shard)))
		if labeled.writeReplica(replica); hasTotals {
			labeled.writeGauge("unbalanced_assets", "Assets whose running totals violate conservation.", float64(len(admin.ListUnbalancedAssets(replica))))
		}
	}
}

// mayBeUnbalanced includes a replica that is still loading, whose totals are not known.
func mayBeUnbalanced(replica *sunreachv1.ReplicaStatus) bool {
	return !replica.GetReady() || len(admin.ListUnbalancedAssets(replica)) > 0
}

func (c *collector) getStatus(request *sunreachv1.GetNodeStatusRequest, timeout time.Duration) (*sunreachv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return c.source.GetStatus(ctx, request)
}

type metricWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w metricWriter) withLabel(name, value string) metricWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return metricWriter{output: w.output, labels: labels}
}

func (w metricWriter) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("sunreach_"+name, help, nil, w.labels)
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.GaugeValue, value)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w metricWriter) writeCounter(name, help string, value uint64) {
	w.writeQuantity(name, help, float64(value))
}

// writeQuantity writes a counter that can exceed 64 bits.
func (w metricWriter) writeQuantity(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.CounterValue, value)
}

func (w metricWriter) writeNode(status *sunreachv1.NodeStatus) {
	w.withLabel("node", status.Name).withLabel("region", status.Region).withLabel("cell", status.Cell).
		withLabel("version", status.Version).writeGauge("node_info", "The node's identity.", 1)
	w.writeGauge("topology_version", "The version of the node's topology.", float64(status.TopologyVersion))
	w.writeFlag("draining", "1 while the node shuts down.", status.Draining)
	w.writeCounter("reads_total", "Reads received from clients, except refused ones.", status.ReadCount)
	w.writeCounter("forwarded_total", "Requests forwarded to another node.", status.ForwardedCount)
	w.writeCounter("node_shed_total", "Requests refused as overloaded, because the node was over capacity or their client did not read its responses.", status.ShedRequestCount)
	w.writeGauge("queue_delay_seconds", "How long requests have recently waited for the event loop.", status.QueueDelayMs/1e3)
	w.writeCounter("cycles_total", "Cycles of the event loop.", status.CycleCount)
	w.writeGauge("open_requests", "Requests accepted and not yet answered.", float64(status.OpenCallCount))
	w.writeGauge("clock_offset_seconds", "The node's wall clock minus its cell's time.", status.ClockOffsetMs/1e3)
	w.writeFlag("clock_skewed", "1 while the node's wall clock disagrees with its cell's time.", status.ClockSkewed)
	w.writeGauge("timestamp_lead_seconds", "How far another cell's clock has moved timestamps ahead of this cell's time.", status.TimestampLeadMs/1e3)
	w.writeFlag("disk_stalled", "1 while the node's disk keeps it from leading.", status.DiskStalled)
	w.writeGauge("disk_available_bytes", "The free space of the data directory's file system.", float64(status.DiskAvailableBytes))
	w.writeGauge("disk_size_bytes", "The size of the data directory's file system.", float64(status.DiskSizeBytes))
	w.writeFlag("disk_nearly_full", "1 while only the reserve is free, so that the shards that the node leads refuse writes.", status.DiskNearlyFull)
	w.writeGauge("unconfirmed_shards", "The shards of the region whose leaders have not confirmed that the node needs no replica. Until then no other disk of its cell may fail.", float64(len(status.UnconfirmedShards)))
	w.writeFlag("history_unverified", "1 while the node serves, and its first scrub has not verified all history. Until then no other disk of its cell may fail.", status.HistoryUnverified)
	w.writeGauge("withheld_cpu_ratio", "The share of the last seconds in which the node was ready to run and its host did not let it.", status.WithheldCpuShare)
	w.writeFlag("node_slow", "1 while the node is less fit than the others of its cell, which keeps it from leading.", status.Slow)
	w.writeFlag("host_congestion_control", "1 if connections to other regions do not use BBR.", status.UsesHostCongestionControl)
	w.writeGauge("peer_stripes", "Parallel connections that the node has added because of packet loss.", float64(status.StripeCount))
	w.writeCounter("log_writes_total", "Writes to the Raft log.", status.LogWriteCount)
	w.writeCounter("log_bytes_total", "Bytes written to the Raft log.", status.LogBytes)
	w.writeCounter("checkpoint_bytes_total", "Bytes written by checkpoints.", status.CheckpointBytes)
	w.writeCounter("elections_total", "Elections on this node.", status.ElectionCount)
	w.writeCounter("snapshots_total", "Snapshot transfers on this node.", status.SnapshotCount)
	w.writeCounter("catch_up_sent_bytes_total", "Archived log, snapshots and history sent to other replicas.", status.CatchUpSentBytes)
	w.writeCounter("peer_sent_bytes_total", "Frame bytes sent to other nodes.", status.PeerSentBytes)
	w.writeCounter("peer_received_bytes_total", "Frame bytes received from other nodes.", status.PeerReceivedBytes)
	w.writeGauge("peer_queued_bytes", "Frame bytes in send queues.", float64(status.PeerQueuedBytes))
	w.writeCounter("peer_dropped_frames_total", "Frames dropped from a send queue.", status.DroppedFrameCount)
	for _, count := range status.WriteCounts {
		w.withLabel("code", count.Code).writeCounter("writes_total", "Writes received from clients, by result code.", count.Count)
	}
	for _, link := range status.Links {
		labeled := w.withLabel("destination", link.Region)
		labeled.writeFlag("link_reachable", "1 if the destination region is reachable in both directions.", link.Reachable)
		labeled.writeGauge("link_round_trip_seconds", "The round trip to the destination region.", link.RoundTripMs/1e3)
		labeled.writeFlag("link_detour", "1 if the node reaches the destination region only through another node.", link.DetourNodeId != 0)
		for traffic, sentBytes := range map[string]uint64{"live": link.LiveSentBytes, "backlog": link.BacklogSentBytes, "index": link.IndexSentBytes} {
			labeled.withLabel("traffic", traffic).writeCounter("link_sent_bytes_total", "TCP payload sent to the destination region.", sentBytes)
		}
	}
	w.writeGauge("indexed_listings", "Open listings in the node's search index.", float64(status.IndexedListingCount))
	for _, feed := range status.Feeds {
		labeled := w.withLabel("source", feed.Region)
		labeled.writeFlag("feed_loaded", "1 if the search index has all shards of the source region.", feed.Loaded)
		labeled.writeGauge("feed_lag_seconds", "The age of the search index's data from the source region.", feed.LagMs/1e3)
	}
	w.writeGauge("token_revocations", "Revoked tokens and subjects that the node knows.", float64(status.RevocationCount))
	w.writeFlag("archive_enabled", "1 if the node uploads to an archive.", status.Archive != nil)
	w.writeGauge("archive_lag_seconds", "The greatest age of the restorable state of a shard that the node leads.", status.Archive.GetLagMs()/1e3)
	w.writeGauge("archive_unrestorable_shards", "The shards that the node leads whose archived log follows no readable checkpoint.", float64(status.Archive.GetUnrestorableShardCount()))
	w.writeCounter("archive_losses_total", "Missing or damaged objects and gaps found in the archive.", status.Archive.GetLossCount())
	w.writeCounter("archive_errors_total", "Failed attempts to update the archive.", status.Archive.GetErrorCount())
	w.writeFlag("standby_enabled", "1 if the node uses standbys.", status.Standby.GetEnabled())
	isUnprotected := slices.ContainsFunc(status.Standby.GetGates(), func(gate *sunreachv1.GateStatus) bool { return !gate.Protected })
	w.writeFlag("standby_bypassed", "1 while another cell may have messages whose entries no standby has.", isUnprotected)
	w.writeGauge("standby_stored_bytes", "The other cells' entries and messages in the node's memory.", float64(status.Standby.GetStoredBytes()))
	w.writeLatency(status.WriteLatencyBuckets)
}

func (w metricWriter) writeLatency(counts []uint64) {
	var totalCount uint64
	var sumSeconds float64
	buckets := map[float64]uint64{}
	for index := range max(len(counts), lastBucketIndex+1) {
		boundSeconds := math.Exp2(float64(index)/bucketsPerOctave) / 1e6
		if index < len(counts) {
			totalCount += counts[index]
			sumSeconds += float64(counts[index]) * boundSeconds
		}
		if index >= firstBucketIndex && index <= lastBucketIndex && index%bucketIndexStep == 0 {
			buckets[boundSeconds] = totalCount
		}
	}
	description := w.describeMetric("write_duration_seconds",
		"Latency of writes that were not refused and did not wait for another shard. The sum is an upper bound, within 19%.")
	w.output <- prometheus.MustNewConstHistogram(description, totalCount, sumSeconds, buckets)
}

func (w metricWriter) writeReplica(replica *sunreachv1.ReplicaStatus) {
	w.writeFlag("replica_leader", "1 if this replica leads its shard.", replica.State == admin.StateLeader)
	w.writeGauge("replica_time_lead_seconds", "How far the shard's time is ahead of its cell's.", replica.TimeLeadMs/1e3)
	w.writeGauge("replica_retention_delay_seconds", "The unconfirmed gaps that delay key expiry and pruning.", replica.RetentionDelayMs/1e3)
	w.writeFlag("replica_ready", "1 if this replica is a caught-up voter with a leader.", replica.Ready)
	w.writeFlag("replica_blocked", "1 if safety keeps this replica from voting.", replica.BlockedReason != "")
	w.writeGauge("replica_demoted_nodes", "The nodes that the shard has demoted for their silence.", float64(len(replica.DemotedNodeIds)))
	w.writeFlag("replica_halted", "1 if the shard has lost entries that another shard depends on, and has stopped.", replica.HaltReason != "" && replica.State != admin.StateFailed)
	w.writeFlag("replica_failed", "1 if this replica has stopped because its state machine has panicked.", replica.State == admin.StateFailed)
	w.writeGauge("replica_cluster_version", "The cluster version whose rules the replica applies.", float64(replica.ClusterVersion))
	w.writeGauge("replica_term", "The Raft term.", float64(replica.Term))
	w.writeGauge("replica_commit_index", "The last committed log index.", float64(replica.CommitIndex))
	w.writeGauge("replica_applied_index", "The last applied log index.", float64(replica.AppliedIndex))
	w.writeGauge("replica_checkpoint_index", "The log index of the last checkpoint.", float64(replica.CheckpointIndex))
	w.writeGauge("queued_commands", "Commands that wait for admission.", float64(replica.QueuedCommandCount))
	w.writeCounter("shed_total", "Commands refused as overloaded.", replica.ShedCount)
	hottestRate := 0.0
	for _, key := range replica.HotKeys {
		hottestRate = max(hottestRate, key.RequestsPerSecond)
	}
	w.writeGauge("hottest_key_requests_per_second", "The request rate of the shard's busiest key.", hottestRate)
	if replica.State != admin.StateLeader {
		return
	}
	for _, count := range replica.SupplyCounts {
		labeled := w.withLabel("reason", count.Reason).withLabel("currency", count.Currency)
		labeled.writeQuantity("minted_total", "The quantity minted, reported by the shard's leader. An empty currency is all item types.", count.Minted)
		labeled.writeQuantity("sunk_total", "The quantity sunk, reported by the shard's leader. An empty currency is all item types.", count.Sunk)
	}
	for _, outbox := range replica.Outbox {
		for lane, count := range map[string]uint64{"market": outbox.MarketCount, "transfer": outbox.TransferCount, "backlog": outbox.BacklogCount} {
			w.withLabel("destination", outbox.Region).withLabel("lane", lane).
				writeGauge("outbox_messages", "Unacknowledged messages, reported by the shard's leader.", float64(count))
		}
	}
}
