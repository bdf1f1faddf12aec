package idempotency

import (
	"encoding/binary"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// maxPageSizeBytes bounds the mean size of a generation's pages.
	maxPageSizeBytes = 8 << 10
	// checkpointStepBytes is the amount of data that one ContinueCheckpoint handles.
	checkpointStepBytes = 128 << 10
)

// checkpointWriter is the progress of the running checkpoint, and what this
// replica has yet to delete from its store.
type checkpointWriter struct {
	batch *kv.Batch
	runs  []run
	// removedPending has the pending records that the checkpoint has yet to delete.
	removedPending []command.KeyID
	// storedEpochs has the numbers of the epochs that have pages, in order.
	storedEpochs []uint64
	// deletedGenerations is the number of the first generation that was not deleted.
	deletedGenerations uint64
}

// run is the new rows of one set.
type run struct {
	// page identifies the next page to write.
	page         pageID
	isGeneration bool
	// isEpochInMemory means that a restarted replica loads these rows.
	isEpochInMemory bool
	chunks          [][]byte
	// partitions are a generation's pages, indexed by the leading bits of the hash.
	partitions   [][]byte
	writtenCount int
}

// BeginCheckpoint starts writing the changes since the previous checkpoint to batch.
func (t *Table) BeginCheckpoint(batch *kv.Batch) {
	writer := &t.writer
	writer.batch = batch
	t.keyCounts.dropExpired(t.getFirstStored())
	batch.Set(watermarksKey, t.encode())
	t.deleteObsoleteRecords()
	t.pending.dirty.BeginCheckpoint()
	writer.removedPending, t.pending.removed = t.pending.removed, nil
	t.storing, t.unstored = t.unstored, nil
	for _, set := range t.storing {
		next := run{
			page:            pageID{setNumber: set.number, run: set.runCount},
			isGeneration:    set.isGeneration(),
			isEpochInMemory: set == t.currentEpoch || set == t.previousEpoch,
			chunks:          set.takeUnstoredRows(),
		}
		if next.isEpochInMemory && set.runCount == 0 {
			writer.storedEpochs = append(writer.storedEpochs, set.number)
		}
		set.runCount++
		writer.runs = append(writer.runs, next)
	}
}

// getFirstStored returns the first generation that the store keeps. From format.Version3
// it keeps an expired one until its whole bucket has expired, so that keyCounts covers every retained key.
func (t *Table) getFirstStored() uint64 {
	if t.deletesWholeBuckets {
		return t.getFirstBucketStart()
	}
	return t.firstRetained
}

// deleteObsoleteRecords deletes the pages of past epochs, and expired keys. An
// expired key that a checkpoint writes afterwards goes with the next expiry.
func (t *Table) deleteObsoleteRecords() {
	writer := &t.writer
	firstEpoch := t.previousEpoch.number
	if len(writer.storedEpochs) > 0 && writer.storedEpochs[0] < firstEpoch {
		writer.batch.DeleteRange(
			makePageKey(epochPrefix, pageID{setNumber: writer.storedEpochs[0]}),
			makePageKey(epochPrefix, pageID{setNumber: firstEpoch}))
	}
	for len(writer.storedEpochs) > 0 && writer.storedEpochs[0] < firstEpoch {
		writer.storedEpochs = writer.storedEpochs[1:]
	}
	if firstStored := t.getFirstStored(); writer.deletedGenerations < firstStored {
		writer.deletedGenerations = firstStored
		for _, expired := range listExpiredRanges(firstStored) {
			writer.batch.DeleteRange(expired.Lower, expired.Upper)
		}
	}
}

// getFirstBucketStart returns the first generation of the bucket that has firstRetained.
func (w *watermarks) getFirstBucketStart() uint64 {
	return w.firstRetained / bucketGenerationCount * bucketGenerationCount
}

// listExpiredRanges returns the store keys of the generations below firstStored.
func listExpiredRanges(firstStored uint64) kv.Ranges {
	firstKey := makeRecordKey(individualPrefix, command.KeyID{High: firstStored << generationShift})
	return kv.Ranges{
		{Lower: generationPrefix[:], Upper: makePageKey(generationPrefix, pageID{setNumber: firstStored})}, {Lower: individualPrefix[:], Upper: firstKey[:]},
	}
}

// ContinueCheckpoint does a bounded amount of work, and reports whether the
// batch has the whole state as of BeginCheckpoint.
func (t *Table) ContinueCheckpoint() (isComplete bool) {
	writer := &t.writer
	for workBytes := 0; workBytes < checkpointStepBytes; {
		if len(writer.runs) > 0 {
			sizeBytes, isRunComplete := writer.runs[0].writeStep(writer.batch)
			workBytes += sizeBytes
			if isRunComplete {
				writer.runs[0] = run{}
				writer.runs = writer.runs[1:]
			}
			continue
		}
		workBytes += maxRowSizeBytes
		if len(writer.removedPending) > 0 {
			key := makeRecordKey(pendingPrefix, writer.removedPending[0])
			writer.batch.Delete(key[:])
			writer.removedPending = writer.removedPending[1:]
		} else if handle := t.pending.dirty.Pop(); handle != 0 {
			t.pending.writeEntry(handle, writer.batch)
		} else {
			writer.batch, writer.runs, writer.removedPending = nil, nil, nil
			return true
		}
	}
	return false
}

// FinishCheckpoint releases evicted keys, now that the store has the batch.
func (t *Table) FinishCheckpoint() { t.storing = nil }

// writeStep handles one chunk or page, and returns its size.
func (r *run) writeStep(batch *kv.Batch) (sizeBytes int, isComplete bool) {
	if len(r.chunks) == 0 {
		page := r.partitions[r.writtenCount]
		r.writtenCount++
		if len(page) > 0 {
			r.page.position = uint16(r.writtenCount<<16/len(r.partitions) - 1)
			batch.SetShared(makePageKey(generationPrefix, r.page), page)
		}
		return len(page), r.writtenCount == len(r.partitions)
	}
	chunk := r.chunks[0]
	if r.isGeneration {
		r.partitionChunk(chunk)
	} else {
		r.writeEpochChunk(chunk, batch)
	}
	r.chunks = r.chunks[1:]
	return len(chunk), len(r.chunks) == 0 && !r.isGeneration
}

func (r *run) partitionChunk(chunk []byte) {
	if r.partitions == nil {
		sizeBytes := 0
		for _, remaining := range r.chunks {
			sizeBytes += len(remaining)
		}
		r.partitions = make([][]byte, 1<<bits.Len(uint(sizeBytes/maxPageSizeBytes)))
		// A quarter of slack lets almost every partition fit in one shared allocation.
		capacity := sizeBytes / len(r.partitions) * 5 / 4
		buffer := make([]byte, capacity*len(r.partitions))
		for index := range r.partitions {
			r.partitions[index] = buffer[index*capacity : index*capacity : (index+1)*capacity]
		}
	}
	for row := range iterateRows(chunk, generationKeySizeBytes) {
		index, _ := bits.Mul64(getRowHash(row), uint64(len(r.partitions)))
		r.partitions[index] = append(r.partitions[index], row...)
	}
}

func (r *run) writeEpochChunk(chunk []byte, batch *kv.Batch) {
	for row := range iterateRows(chunk, fullKeySizeBytes) {
		key := makeRecordKey(individualPrefix, command.KeyID{High: binary.LittleEndian.Uint64(row[8:]), Low: getRowHash(row)})
		batch.Set(key[:], row[fullKeySizeBytes+1:])
	}
	if r.isEpochInMemory && len(chunk) > 0 {
		batch.Set(makePageKey(epochPrefix, r.page), chunk)
		r.page.position++
	}
}
