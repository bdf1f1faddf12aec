package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// progressChunkCount chunks of history separate two saves of a checkpoint's progress.
const progressChunkCount = 64

var historyLayout economy.HistoryLayout

// chunk is an object with a checkpoint's records in a range that divides no unit. If that is append-only, it has all of them.
type chunk struct {
	name string
	keys kv.Range
	// isSealed means that loading the state reads none of the records.
	isSealed bool
	// isAppendOnly means that keys never gets another record. Then the chunk stays
	// current while its first record, at keys.Lower or in that unit, and its last one exist.
	isAppendOnly        bool
	firstKey, lastKey   []byte
	firstHash, lastHash uint64
}

// manifest describes a checkpoint. Its chunks are in no order.
type manifest struct {
	metadata replicastore.Metadata
	chunks   []chunk
	// pruned has the history that is deleted, although a chunk from an earlier life of the shard may have it.
	pruned kv.Ranges
}

func (m *manifest) encode() []byte {
	buffer := wire.AppendUvarints(m.metadata.AppendTo(nil), uint64(len(m.chunks)))
	for _, part := range m.chunks {
		buffer = wire.AppendBool(wire.AppendBool(part.keys.AppendTo(wire.AppendBytes(buffer, part.name)), part.isSealed), part.isAppendOnly)
		buffer = wire.AppendUvarints(wire.AppendBytes(wire.AppendBytes(buffer, part.firstKey), part.lastKey), part.firstHash, part.lastHash)
	}
	return m.pruned.AppendTo(buffer)
}

func (a *Archive) loadManifest(ctx context.Context, shard topology.ShardID, position Position) (*manifest, error) {
	return a.readManifest(ctx, a.getShardPath(shard, checkpointDirectory, position.String()))
}

func (a *Archive) readManifest(ctx context.Context, name string) (*manifest, error) {
	encoded, err := a.getObject(ctx, name)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(encoded)
	loaded := &manifest{metadata: replicastore.ReadMetadata(&decoder)}
	for range decoder.ReadCount() {
		loaded.chunks = append(loaded.chunks, chunk{
			name: string(decoder.ReadBytes()), keys: kv.ReadRange(&decoder), isSealed: decoder.ReadBool(), isAppendOnly: decoder.ReadBool(),
			firstKey: decoder.ReadBytes(), lastKey: decoder.ReadBytes(), firstHash: decoder.ReadUvarint(), lastHash: decoder.ReadUvarint(),
		})
	}
	loaded.pruned = kv.ReadRanges(&decoder)
	return loaded, decoder.Err()
}

// readPosition returns the position of a stored checkpoint.
func readPosition(shard topology.ShardID, checkpoint kv.Reader) (Position, replicastore.Metadata, error) {
	metadata, err := replicastore.LoadMetadata(checkpoint)
	if err != nil {
		return Position{}, metadata, err
	}
	timestamp, err := economy.ReadTimestamp(shard, checkpoint)
	return Position{timestamp, metadata.Applied.Index}, metadata, err
}

// checkpointWriter uploads one checkpoint.
type checkpointWriter struct {
	archive *Archive
	shard   topology.ShardID
	source  kv.Reader
	// pace follows each chunk of sizeBytes.
	pace     func(ctx context.Context, sizeBytes int) error
	position Position
	// manifest may start with history that source lacks.
	manifest manifest
	// savesProgress lets a later writer share the history of an attempt that does not finish.
	savesProgress bool
	// storesDuplicates stores each append-only chunk twice.
	storesDuplicates bool
}

// write uploads the chunks that the shard's last checkpoint lacks, and then the manifest. It sets position.
func (w *checkpointWriter) write(ctx context.Context) (err error) {
	if w.position, w.manifest.metadata, err = readPosition(w.shard, w.source); err != nil {
		return err
	}
	if missing, err := replicastore.LoadMissingHistory(w.source); err != nil {
		return err
	} else if missing != nil {
		return replicastore.ErrHistoryMissing
	}
	stored, err := w.archive.listCheckpoints(ctx, w.shard)
	if err != nil {
		return err
	}
	chunks, err := w.archive.listChunks(ctx, w.shard)
	if err != nil {
		return err
	}
	if slices.Contains(stored, w.position) {
		if err := w.archive.checkCheckpoint(ctx, w.shard, w.position, &chunks); !errors.Is(err, ErrUnreadable) {
			return err
		}
	}
	sealed, sealedErr := historyLayout.ListSealedRanges(w.source)
	appendOnly, appendOnlyErr := historyLayout.ListAppendOnlyRanges(w.source)
	if err := errors.Join(sealedErr, appendOnlyErr); err != nil {
		return err
	}
	unshared, err := w.shareEarlierChunks(ctx, stored, chunks, appendOnly)
	if err != nil {
		return err
	}
	for _, class := range []struct {
		ranges   kv.Ranges
		template chunk
	}{
		{kv.Ranges{replicastore.MachineKeys}.Subtract(sealed...), chunk{}},
		{sealed.Subtract(appendOnly...), chunk{isSealed: true}},
		{unshared, chunk{isSealed: true, isAppendOnly: true}},
	} {
		for _, keys := range class.ranges {
			if err := w.writeRange(ctx, keys, class.template); err != nil {
				return err
			}
		}
	}
	return w.archive.putObject(ctx, w.archive.getShardPath(w.shard, checkpointDirectory, w.position.String()), w.manifest.encode())
}

// shareEarlierChunks applies shareChunks to the last readable manifest, and to the progress of an unfinished checkpoint.
func (w *checkpointWriter) shareEarlierChunks(ctx context.Context, checkpoints []Position, stored chunkNames, appendOnly kv.Ranges) (kv.Ranges, error) {
	var candidates []chunk
	for _, position := range slices.Backward(checkpoints) {
		if base, err := w.archive.loadManifest(ctx, w.shard, position); err == nil {
			candidates = base.chunks
			break
		} else if !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
	}
	unshared, err := w.shareChunks(ctx, candidates, stored, appendOnly)
	if err != nil || !w.savesProgress {
		return unshared, err
	}
	name := w.archive.getShardPath(w.shard, progressName)
	progress, err := w.archive.readManifest(ctx, name)
	if errors.Is(err, ErrUnreadable) {
		w.archive.damage.removeObject(name) // No restore needs it.
		return unshared, nil
	} else if err != nil {
		return nil, err
	}
	// Pruning may delete the chunks that precede the last checkpoint.
	return w.shareChunks(ctx, slices.DeleteFunc(progress.chunks, func(part chunk) bool {
		position, _ := parsePosition(part.name)
		return len(checkpoints) > 0 && position.Timestamp < checkpoints[len(checkpoints)-1].Timestamp
	}), stored, unshared)
}

// shareChunks adds the candidates that are still current and readable, and returns the rest of appendOnly.
// Pruning removes a chunk's first record, and a shard that has lost entries has another last one.
func (w *checkpointWriter) shareChunks(ctx context.Context, candidates []chunk, stored chunkNames, appendOnly kv.Ranges) (kv.Ranges, error) {
	var shared []kv.Range
	for _, part := range candidates {
		if !part.isAppendOnly || len(kv.Ranges{part.keys}.Subtract(appendOnly...)) > 0 || w.archive.checkChunk(w.shard, part.name, &stored) != nil {
			continue
		}
		first, firstErr := w.source.Get(part.firstKey)
		last, lastErr := w.source.Get(part.lastKey)
		if err := errors.Join(firstErr, lastErr, ctx.Err()); err != nil {
			return nil, err
		}
		if economy.HashRecord(part.firstKey, first) == part.firstHash && economy.HashRecord(part.lastKey, last) == part.lastHash {
			w.manifest.chunks, shared = append(w.manifest.chunks, part), append(shared, part.keys)
		}
	}
	return appendOnly.Subtract(kv.Ranges(shared).Add()...), nil
}

func (w *checkpointWriter) putChunk(ctx context.Context, part chunk, records []byte) error {
	chunkPath, compressed := w.archive.getShardPath(w.shard, chunkDirectory, part.name), getCompressor().EncodeAll(records, nil)
	err := w.archive.putCompressedObject(ctx, chunkPath, compressed)
	if err == nil && w.storesDuplicates && part.isAppendOnly {
		err = errors.Join(w.archive.putCompressedObject(ctx, getTwinPath(chunkPath), compressed), w.pace(ctx, len(compressed)))
	}
	return err
}

func (w *checkpointWriter) writeRange(ctx context.Context, keys kv.Range, template chunk) error {
	var records replicastore.Records
	for {
		part := template
		var lastValue []byte
		records = records[:0]
		err := w.source.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			if len(records) == 0 {
				part.firstKey, part.firstHash = bytes.Clone(key), economy.HashRecord(key, value)
			} else if len(records) >= w.archive.objectSizeBytes {
				if unit := historyLayout.GetUnitPrefix(key); unit == nil || !bytes.HasPrefix(part.lastKey, unit) {
					return false
				}
			}
			records, part.lastKey = records.Append(key, value), append(part.lastKey[:0], key...)
			lastValue = records[len(records)-len(value):]
			return true
		})
		if err != nil || len(records) == 0 {
			return err
		}
		part.name, part.lastHash = w.position.String()+"-"+rand.Text(), economy.HashRecord(part.lastKey, lastValue)
		part.keys = replicastore.ExtendToUnits(historyLayout, kv.Range{Lower: part.firstKey, Upper: slices.Concat(part.lastKey, []byte{0})})
		if err := w.putChunk(ctx, part, records); err != nil {
			return err
		}
		w.manifest.chunks, keys.Lower = append(w.manifest.chunks, part), part.keys.Upper
		if w.savesProgress && part.isAppendOnly && len(w.manifest.chunks)%progressChunkCount == 0 {
			if err := w.archive.putObject(ctx, w.archive.getShardPath(w.shard, progressName), w.manifest.encode()); err != nil {
				return err
			}
		}
		if err := w.pace(ctx, len(records)); err != nil || bytes.Compare(keys.Lower, keys.Upper) >= 0 {
			return err
		}
	}
}
