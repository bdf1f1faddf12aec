package history

import (
	"slices"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	maxBatchEntryCount = 1000
	// maxBatchSizeBytes is the size of its entries at which a batch ends early. A generated gRPC stub accepts 4 MiB by default.
	maxBatchSizeBytes = 512 << 10
	namePrefetchCount = 128
)

var batchEntriesField = grpccodec.GetFieldNumber[*sunreachv1.LedgerBatch]("entries")

// encodedEntries is LedgerBatch.entries in its encoding. The zero value is empty.
type encodedEntries struct {
	// buffer is from bufferPool, so that an idle stream has none.
	buffer *[]byte
	count  int
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// beginEntry returns the buffer to append one entry to.
func (e *encodedEntries) beginEntry() *[]byte {
	if e.count++; e.buffer == nil {
		e.buffer = bufferPool.Get().(*[]byte)
		*e.buffer = (*e.buffer)[:0]
	}
	return e.buffer
}

func (e *encodedEntries) addMessage(entry *sunreachv1.LedgerEntry) {
	buffer := e.beginEntry()
	*buffer = grpccodec.AppendField(*buffer, batchEntriesField, entry)
}

// isFull requires an entry.
func (e *encodedEntries) isFull() bool {
	return e.count >= maxBatchEntryCount || len(*e.buffer) >= maxBatchSizeBytes
}

func (e *encodedEntries) release() {
	bufferPool.Put(e.buffer)
	*e = encodedEntries{}
}

// shardBounds has the size of a shard's catalog, and apply.GetMaxLostVersion, as of some entries or later.
type shardBounds struct {
	assetCount     uint32
	maxLostVersion uint64
}

func getShardBounds(source *sunreachv1.ShardLedger) shardBounds {
	return shardBounds{source.GetAssetCount(), apply.GetMaxLostVersion(source.GetGapBounds())}
}

// selectionReader has the buffers of addSelection.
type selectionReader struct {
	decoder ledger.Decoder
	entries []ledger.Entry
	queue   prefetch.Queue
}

var selectionReaderPool = sync.Pool{New: func() any { return new(selectionReader) }}

// addSelection is addChunkEntry for each entry of a ledger.Selection.
func (s *stream) addSelection(shard topology.ShardID, selection []byte, bounds shardBounds) (err error) {
	if len(selection) == 0 {
		return nil
	}
	r := selectionReaderPool.Get().(*selectionReader)
	defer selectionReaderPool.Put(r)
	if r.entries, err = r.decoder.AppendSelection(r.entries[:0], selection); err != nil {
		return err
	}
	for group := range slices.Chunk(r.entries, namePrefetchCount) {
		if assets := s.encoder.Catalog; assets != nil {
			assets.PrefetchNames(&r.queue, len(group), func(index int) catalog.AssetID { return catalog.AssetID(group[index].Asset) })
		}
		for index := range group {
			if err := s.addChunkEntry(shard, &group[index], bounds); err != nil {
				return err
			}
		}
	}
	return nil
}

// addChunkEntry adds the shard's next selected entry to the batch, unless it precedes its player's start, and sends a full
// batch. It fails if the node's catalog is older than the shard's, and lacks the entry's.
func (s *stream) addChunkEntry(shard topology.ShardID, entry *ledger.Entry, bounds shardBounds) error {
	start, hasStart := s.playerStarts[shard][entry.Account]
	if hasStart && !start.includes(entry.Version, entry.Sequence) {
		return nil
	} else if hasStart && start.precedesRestore(entry.Version, bounds) { // The shard was restored after the player's backfill.
		return newLostVersionError(s.world.Regions.FormatPlayer(topology.PlayerID{Region: shard.Region(), Account: entry.Account}), start.afterVersion)
	}
	encoder := &s.encoder
	*encoder = protocol.LedgerEncoder{Shard: shard, Layout: s.reader.backend.GetWorld().Regions, Catalog: s.reader.backend.GetCatalog()}
	if encoder.Catalog.CountAssets() < int(bounds.assetCount) && entry.Asset != 0 && encoder.Catalog.GetAsset(catalog.AssetID(entry.Asset)) == nil {
		return newOlderCatalogError(shard, entry.Asset)
	}
	if hasStart {
		s.advancePlayerStart(shard, entry.Account, entry.Sequence)
	}
	buffer := s.entries.beginEntry()
	if *buffer = encoder.AppendEntry(*buffer, batchEntriesField, entry, !hasStart && entry.Sequence < s.markEnds[shard]); !s.entries.isFull() {
		return nil
	}
	s.positions[shard] = entry.Sequence + 1
	return s.sendBatch()
}
