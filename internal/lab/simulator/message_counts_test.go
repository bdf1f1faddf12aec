package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// sumReceivedCounts returns the frames and records that all nodes have received, by kind.
func (w *largeWorld) sumReceivedCounts() map[string]float64 {
	counts := map[string]float64{}
	for _, member := range w.machines {
		status := member.process.engine.GetStatus()
		for _, count := range slices.Concat(status.ReceivedFrameCounts, status.ReceivedRecordCounts) {
			counts[count.Code] += float64(count.Count)
		}
	}
	return counts
}

// BenchmarkMessagesPerWrite counts what the nodes of five equal regions send for the full load's
// 150,000 writes/s and the reads of players, with one shard per node and with 40 per region. Use -benchtime=1x; 600 nodes take minutes.
func BenchmarkMessagesPerWrite(b *testing.B) {
	const regionCount, fullShardCount, writesPerSecond, localWritesPerShard, readsPerShard = 5, 600, 150_000, 170, 450
	const warmup, duration = 2500 * time.Millisecond, 500 * time.Millisecond
	for _, size := range []struct{ nodeCount, shardCount int }{{15, 15}, {60, 60}, {150, 150}, {600, 600}, {60, 200}, {600, 200}} {
		b.Run(fmt.Sprintf("nodes=%d,shards=%d", size.nodeCount, size.shardCount), func(b *testing.B) {
			runWorldWithShardCount(b, regionCount, size.nodeCount/regionCount, size.shardCount/regionCount, func(w *largeWorld) {
				loadFactor := float64(fullShardCount) / float64(size.shardCount)
				runLoad := func(duration time.Duration) {
					for _, shard := range w.world.Regions.ListShards() {
						query := newPlayerQuery(w.players[shard.Region()][shard.Index()])
						for range int(localWritesPerShard * loadFactor * duration.Seconds()) {
							w.scheduleAfter(w.random.drawDuration(0, duration), func() {
								w.writeAtLeader(shard, nil, `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
							})
						}
						for range int(readsPerShard * loadFactor * duration.Seconds()) {
							w.scheduleAfter(w.random.drawDuration(0, duration), func() {
								w.sendCall(w.findLeader(shard), &rpc.Call{Shard: shard, Query: query, EncodedResponse: []byte{}}, func(*rpc.Call) {})
							})
						}
					}
					w.runTrading(duration, loadFactor)
				}
				runLoad(warmup)
				before := w.sumReceivedCounts()
				runLoad(duration)
				var messageCount float64
				for kind, count := range w.sumReceivedCounts() {
					perWrite := (count - before[kind]) / writesPerSecond / duration.Seconds()
					if b.ReportMetric(perWrite, kind+"/write"); kind != "live" && kind != "bulk" {
						messageCount += perWrite
					}
				}
				b.ReportMetric(messageCount, "messages/write")
			})
		})
	}
}
