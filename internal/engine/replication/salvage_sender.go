package replication

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// salvageCopyRetryDelay follows a request that the salvage copies could not answer.
const salvageCopyRetryDelay = 2 * time.Second

// serveFromSalvageCopies reports whether it will answer request. A discarded replica's checkpoint
// is too old for its replacement, which has a later snapshot, but may be new enough for a peer.
func (g *group) serveFromSalvageCopies(request *historyRequest) bool {
	host, receiver := g.host, g.data.historyReceiver
	if request.isPartial || len(host.config.SalvageCopies) == 0 || !receiver.ranges.Contains(request.keys.Lower) || host.now < receiver.nextCopyReadAt[request.from] {
		return false
	}
	step := &salvageStep{
		config: &host.config, world: host.world, shard: g.shard, replica: g.replica, applied: g.data.applied,
		keys: request.keys, limitBytes: historyChunkMultiple * host.config.Tuning.SnapshotChunkBytes, isDiscardedOnly: true,
	}
	host.bulkBudgetBytes -= step.limitBytes
	receiver.nextCopyReadAt[request.from] = host.now + maxSalvageDelay
	var chunk *historyChunk
	host.runTask(executor.QueueBulk, func() error {
		chunk = step.readChunk(request.minIndex, host.incarnation)
		return nil
	}, func() {
		if receiver.nextCopyReadAt[request.from] = 0; chunk.index == 0 {
			receiver.nextCopyReadAt[request.from] = host.now + salvageCopyRetryDelay
		}
		host.sendBulk(request.from, len(chunk.records), chunk)
	})
	return true
}

// readChunk returns what one of the copies' replicas would have answered, or a refusal.
func (s *salvageStep) readChunk(minIndex, incarnation uint64) *historyChunk {
	replicas, _ := s.readReplicas() // The replica's own salvage logs an unreadable copy.
	for _, replica := range replicas {
		replica.missing.ranges = replica.missing.ranges.Add(replica.gaps...)
		keys, hasKeys := replica.missing.trimToStored(s.config.History, s.keys, replica.checkpointIndex)
		if !hasKeys || replica.checkpointIndex < minIndex {
			continue
		}
		identity := replica.checkpointIndex<<16 | uint64(binary.BigEndian.Uint16(replica.prefix[2:]))
		chunk := &historyChunk{shard: s.shard, index: replica.checkpointIndex, source: incarnation + identity<<1, keys: keys}
		for decoder := wire.NewDecoder(replica.records); decoder.Len() > 0; {
			key, value := decoder.ReadBytes(), decoder.ReadBytes()
			if bytes.Compare(key, keys.Upper) >= 0 {
				break
			} else if len(chunk.records) >= s.limitBytes {
				chunk.keys.Upper = key
				break
			}
			chunk.records = wire.AppendBytes(wire.AppendBytes(chunk.records, key), value)
		}
		return chunk
	}
	return &historyChunk{shard: s.shard}
}
