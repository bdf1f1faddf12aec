package replication

import (
	"bytes"
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// historyChunkMultiple is the size of a historyChunk, in units of Tuning.SnapshotChunkBytes.
const historyChunkMultiple = 4

// historyRequest asks any replica for the first records in keys, from a checkpoint
// at or after minIndex. The source keeps no state between requests.
type historyRequest struct {
	shard    topology.ShardID
	minIndex uint64
	keys     kv.Range
	// isPartial asks for the records that the source has, even if it lacks others.
	isPartial bool
	// isVerification asks the source to read the records without sending them.
	isVerification bool
	// from is not encoded.
	from topology.NodeID
}

func (r *historyRequest) appendTo(buffer []byte) []byte {
	kind := kindHistoryRequest
	if r.isPartial {
		kind = kindPartialHistoryRequest
	} else if r.isVerification {
		kind = kindVerificationRequest
	}
	return r.keys.AppendTo(appendUvarints(appendMessageHeader(buffer, kind, r.shard), r.minIndex))
}

func readHistoryRequest(decoder *wire.Decoder, shard topology.ShardID, kind uint8) *historyRequest {
	return &historyRequest{
		shard: shard, minIndex: decoder.ReadUvarint(), keys: kv.ReadRange(decoder),
		isPartial: kind == kindPartialHistoryRequest, isVerification: kind == kindVerificationRequest,
	}
}

func (r *historyRequest) deliver(host *Host, from *peer) {
	r.from = from.node
	isRepeated := func(other *historyRequest) bool {
		return other.shard == r.shard && other.from == r.from && other.isPartial == r.isPartial
	}
	host.historyRequests = append(slices.DeleteFunc(host.historyRequests, isRepeated), r)
	host.serveHistoryRequests()
}

// serveHistoryRequests answers as many as the tick's budget allows.
func (h *Host) serveHistoryRequests() {
	for len(h.historyRequests) > 0 && h.bulkBudgetBytes > 0 {
		request := h.historyRequests[0]
		h.historyRequests = slices.Delete(h.historyRequests, 0, 1)
		h.serveHistoryRequest(request)
	}
}

func (h *Host) serveHistoryRequest(request *historyRequest) {
	chunk, g := &historyChunk{shard: request.shard, isPartial: request.isPartial, isVerification: request.isVerification}, h.groupsByShard[request.shard]
	minIndex := request.minIndex
	if g != nil && g.lacksHistory() {
		if !request.isVerification && g.serveFromSalvageCopies(request) {
			return
		}
		minIndex = max(minIndex, g.data.historyReceiver.sourceIndex)
	}
	if g == nil || g.isEmpty() || !request.isPartial && g.lacksHistory() && g.data.historyReceiver.ranges.Contains(request.keys.Lower) || !g.ensureCheckpoint(minIndex) {
		h.sendBulk(request.from, 0, chunk)
		return
	}
	limitBytes := historyChunkMultiple * h.config.Tuning.SnapshotChunkBytes
	if request.isVerification {
		limitBytes = salvageStepMultiple * h.config.Tuning.SnapshotChunkBytes
	} else if bytes.Equal(request.keys.Upper, confirmationKeys.Upper) {
		limitBytes = messageOverheadBytes // The confirmations of many shards must not use up the budget.
	}
	h.bulkBudgetBytes -= limitBytes
	chunk.source = h.incarnation + uint64(g.data.generation)<<1
	prefix := g.data.reader.prefix
	h.runTask(executor.QueueBulk, func() error {
		snapshot := newPrefixSnapshot(h.config.Store, prefix)
		defer h.closeSnapshot(snapshot)
		metadata, err := loadCheckpointMetadata(snapshot)
		if errors.Is(err, ErrNoReplica) {
			return nil // The generation was deleted, so the chunk is a refusal.
		} else if err != nil {
			return err
		}
		keys, hasKeys := request.keys, true
		missing, err := loadMissingHistory(snapshot)
		if missing != nil && !request.isPartial {
			keys, hasKeys = missing.trimToStored(h.config.History, keys, metadata.applied.index)
		}
		if err != nil || !hasKeys {
			return err
		}
		if chunk.index = metadata.applied.index; missing != nil {
			chunk.index = max(chunk.index, missing.sourceIndex)
		}
		chunk.records, chunk.keys, err = appendRecords(make([]byte, 0, limitBytes+limitBytes/8), snapshot, keys, limitBytes)
		if request.isVerification {
			chunk.records = nil
		}
		return err
	}, func() { h.sendBulk(request.from, len(chunk.records), chunk) })
}

// trimToStored returns the leading part of keys in which the replica equals a complete one with
// the checkpoint at checkpointIndex, or false if there is none.
func (m missingHistory) trimToStored(layout HistoryLayout, keys kv.Range, checkpointIndex uint64) (kv.Range, bool) {
	m.restartUnits(layout)
	stored := kv.Ranges{keys}.Subtract(m.ranges...)
	if checkpointIndex < m.sourceIndex || len(stored) == 0 || !slices.Equal(stored[0].Lower, keys.Lower) {
		return kv.Range{}, false
	}
	return stored[0], true
}

// appendRecords appends the first records in keys until records has limitBytes, and
// returns the part of keys that they cover.
func appendRecords(records []byte, reader kv.Reader, keys kv.Range, limitBytes int) ([]byte, kv.Range, error) {
	err := reader.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
		if len(records) >= limitBytes {
			keys.Upper = slices.Clone(key)
			return false
		}
		records = wire.AppendBytes(wire.AppendBytes(records, key), value)
		return true
	})
	return records, keys, err
}

// decodeRecords adds to batch the records whose keys satisfy isIncluded.
func decodeRecords(batch *kv.Batch, records []byte, isIncluded func(key []byte) bool) error {
	decoder := wire.NewDecoder(records)
	for decoder.Len() > 0 {
		if key, value := decoder.ReadBytes(), decoder.ReadBytes(); isIncluded(key) {
			batch.SetShared(key, value)
		}
	}
	return decoder.Err()
}
