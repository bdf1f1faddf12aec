package replicastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// ChecksumsKey maps to a generation's Checksums, from format.Version5. It shares a table with MetadataKey.
var ChecksumsKey = []byte{kv.SpaceReplica, 0}

// ChecksumLayout is the part of a HistoryLayout that Checksums need.
type ChecksumLayout interface {
	// ListUncountedRanges returns the history that needs checksums, as whole buckets.
	ListUncountedRanges(shard topology.ShardID, checkpoint kv.Reader) (kv.Ranges, error)
	// GetBucketRange returns the keys that share a checksum with key, without aliasing it. Buckets are disjoint, and divide no unit.
	GetBucketRange(key []byte) kv.Range
	// HashRecord returns a record's term of a checksum. The sum over a unit is equal however a replica divides it.
	HashRecord(key, value []byte) uint64
	// MergeUnit adds to batch a unit with each row of records once. records are of one unit, from any replicas.
	MergeUnit(records iter.Seq2[[]byte, []byte], batch *kv.Batch) error
	// NewRowFilter returns a function that omits the rows of entries after checkpoint from a unit's record. A mistake only fails the checksum.
	NewRowFilter(shard topology.ShardID, checkpoint kv.Reader) (func(key, value []byte) []byte, error)
	// ListRowRanges returns the part of the live state whose checksum the state machine maintains.
	ListRowRanges(shard topology.ShardID) kv.Ranges
	// HashRow returns the term of that checksum for a record in ListRowRanges.
	HashRow(key, value []byte) uint64
}

// Checksums describe the uncounted history and the live rows of one checkpoint, so that a union of damaged copies can be verified.
// They are valid for every replica at that checkpoint, even one that lacks the history, so a snapshot includes them.
type Checksums struct {
	layout      HistoryLayout
	applied     Position
	rowChecksum uint64
	// covered is the result of ListUncountedRanges, and unread the part of it whose records are in no sum yet.
	covered, unread kv.Ranges
	// buckets are in key order. A covered key that is neither unread nor in one of them has no record.
	buckets []bucketChecksum
}

type bucketChecksum struct {
	// keys ends with its bucket, and begins above the pruned records, which a damaged copy may expose again.
	keys kv.Range
	sum  uint64
}

// LoadChecksums returns nil unless checkpoint has checksums of its own position.
func LoadChecksums(layout HistoryLayout, checkpoint kv.Reader) (*Checksums, error) {
	value, err := checkpoint.Get(ChecksumsKey)
	if value == nil {
		return nil, err
	}
	decoder := wire.NewDecoder(value)
	c := &Checksums{layout: layout, applied: ReadPosition(&decoder), covered: kv.ReadRanges(&decoder), unread: kv.ReadRanges(&decoder)}
	c.rowChecksum = decoder.ReadUint64()
	for range decoder.ReadCount() {
		c.buckets = append(c.buckets, bucketChecksum{kv.ReadRange(&decoder), decoder.ReadUint64()})
	}
	metadata, err := LoadMetadata(checkpoint)
	if err = errors.Join(err, decoder.Err()); err != nil || metadata.Applied != c.applied {
		return nil, err
	}
	return c, nil
}

// ToBatch returns the write that stores c.
func (c *Checksums) ToBatch() *kv.Batch {
	value := c.unread.AppendTo(c.covered.AppendTo(c.applied.AppendTo(nil)))
	value = binary.AppendUvarint(binary.LittleEndian.AppendUint64(value, c.rowChecksum), uint64(len(c.buckets)))
	for _, bucket := range c.buckets {
		value = binary.LittleEndian.AppendUint64(bucket.keys.AppendTo(value), bucket.sum)
	}
	batch := &kv.Batch{}
	batch.Set(ChecksumsKey, value)
	return batch
}

// ListMergeableRanges returns the keys that ListCompleteRanges can verify, and in which no record has been deleted. c may be nil.
func (c *Checksums) ListMergeableRanges() kv.Ranges { return c.ListOverlappingBuckets(AllHistory) }

// ListOverlappingBuckets returns the part of ListMergeableRanges that shares a checksum with a key in others.
func (c *Checksums) ListOverlappingBuckets(others kv.Ranges) (ranges kv.Ranges) {
	for keys := range c.iterateVerifiableBuckets {
		if slices.ContainsFunc(others, keys.Overlaps) {
			ranges = append(ranges, keys)
		}
	}
	return ranges.Add()
}

func (c *Checksums) iterateVerifiableBuckets(yield func(keys kv.Range, sum uint64) bool) {
	if c == nil {
		return
	}
	for _, bucket := range c.buckets {
		if keys := ExtendToUnits(c.layout, bucket.keys); !slices.ContainsFunc(c.unread, keys.Overlaps) && !yield(keys, bucket.sum) {
			return
		}
	}
}

// ListCompleteRanges returns the part of missing in which checkpoint, which c is from, has exactly the records that c describes. c may be nil.
func (c *Checksums) ListCompleteRanges(checkpoint kv.Reader, missing kv.Ranges) (kv.Ranges, error) {
	if c == nil {
		return nil, nil
	}
	occupied := slices.Clone(c.unread)
	for _, bucket := range c.buckets {
		occupied = append(occupied, ExtendToUnits(c.layout, bucket.keys))
	}
	complete := missing.Intersect(c.covered...).Subtract(occupied...)
	for keys, expected := range c.iterateVerifiableBuckets {
		if !slices.ContainsFunc(missing, keys.Overlaps) {
			continue
		}
		actual := uint64(0)
		if err := checkpoint.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			actual += c.layout.HashRecord(key, value)
			return true
		}); err != nil {
			return nil, err
		}
		if actual == expected {
			complete = append(complete, keys)
		}
	}
	return missing.Intersect(complete...), nil
}

// HasExactRows reports whether the records of checkpoint in ListRowRanges are those that c describes.
func (c *Checksums) HasExactRows(shard topology.ShardID, checkpoint kv.Reader) (bool, error) {
	var sum uint64
	for _, keys := range c.layout.ListRowRanges(shard) {
		if err := checkpoint.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			sum += c.layout.HashRow(key, value)
			return true
		}); err != nil {
			return false, err
		}
	}
	return sum == c.rowChecksum, nil
}

// ChecksumUpdate derives the Checksums of a checkpoint from those of the previous one.
type ChecksumUpdate struct {
	Layout HistoryLayout
	Shard  topology.ShardID
	// Stored has the previous checkpoint, and must not change before Changes are written.
	Stored kv.Reader
	// Changes lead to the checkpoint at Applied.
	Changes *kv.Batch
	Applied Position
	// RowChecksum is the state machine's, for that checkpoint.
	RowChecksum uint64
	// ReadLimitBytes bounds one read of the history that was stored without checksums, or that Changes delete.
	ReadLimitBytes int
}

// ToBatch returns the write to store atomically with u.Changes.
func (u ChecksumUpdate) ToBatch() (*kv.Batch, error) {
	c, loadError := LoadChecksums(u.Layout, u.Stored)
	missing, missingError := LoadMissingHistory(u.Stored)
	covered, coveredError := u.Layout.ListUncountedRanges(u.Shard, u.Stored)
	if err := errors.Join(loadError, missingError, coveredError); err != nil {
		return nil, err
	}
	if c == nil || !bytes.Equal(c.covered.AppendTo(nil), covered.AppendTo(nil)) {
		c = &Checksums{layout: u.Layout, covered: covered, unread: covered}
	}
	stored := u.Stored
	if missing != nil {
		stored = PartialReader{Source: stored, Missing: missing.RestartUnits(u.Layout).Ranges}
	} else if err := c.readStoredRecords(stored, u.ReadLimitBytes); err != nil {
		return nil, err
	}
	deletions := listDeletions(u.Changes)
	for _, keys := range covered.Intersect(deletions...) {
		if err := c.subtractRecords(stored, keys, u.ReadLimitBytes); err != nil {
			return nil, err
		}
	}
	tracked := covered.Subtract(c.unread...)
	for mutation := range u.Changes.All() {
		switch {
		case mutation.Key[0] != kv.SpaceHistory:
		case mutation.Kind != kv.MutationSet:
			deletions = deletions[1:]
		case tracked.Contains(mutation.Key) && !deletions.Contains(mutation.Key):
			c.addRecord(mutation.Key, mutation.Value)
		}
	}
	c.applied, c.rowChecksum = u.Applied, u.RowChecksum
	return c.ToBatch(), nil
}

// listDeletions returns one range for each deletion of history in batch, in the batch's order. They may overlap.
func listDeletions(batch *kv.Batch) (deletions kv.Ranges) {
	for mutation := range batch.All() {
		switch {
		case mutation.Key[0] != kv.SpaceHistory:
		case mutation.Kind == kv.MutationDelete:
			deletions = append(deletions, kv.Range{Lower: mutation.Key, Upper: append(slices.Clip(mutation.Key), 0)})
		case mutation.Kind == kv.MutationDeleteRange:
			deletions = append(deletions, kv.Range{Lower: mutation.Key, Upper: mutation.Value})
		}
	}
	return deletions
}

func (c *Checksums) addRecord(key, value []byte) {
	// The first bucket that ends above key.
	index, _ := slices.BinarySearchFunc(c.buckets, key, func(bucket bucketChecksum, key []byte) int {
		if bytes.Compare(bucket.keys.Upper, key) <= 0 {
			return -1
		}
		return 1
	})
	if index == len(c.buckets) || bytes.Compare(key, c.buckets[index].keys.Lower) < 0 {
		upper := c.layout.GetBucketRange(key).Upper
		if index == len(c.buckets) || !bytes.Equal(upper, c.buckets[index].keys.Upper) {
			c.buckets = slices.Insert(c.buckets, index, bucketChecksum{})
		}
		c.buckets[index].keys = kv.Range{Lower: slices.Clone(key), Upper: upper}
	}
	c.buckets[index].sum += c.layout.HashRecord(key, value)
}

// readStoredRecords sums about limitBytes of the unread records. It divides no unit.
func (c *Checksums) readStoredRecords(stored kv.Reader, limitBytes int) error {
	for len(c.unread) > 0 && limitBytes > 0 {
		keys := c.unread[0]
		var lastUnit []byte
		err := stored.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			unit := c.layout.GetUnitPrefix(key)
			if limitBytes <= 0 && (unit == nil || !bytes.Equal(unit, lastUnit)) {
				keys.Upper = slices.Clone(ExtendToUnits(c.layout, kv.Range{Lower: key}).Lower)
				return false
			}
			c.addRecord(key, value)
			limitBytes, lastUnit = limitBytes-len(key)-len(value), append(lastUnit[:0], unit...)
			return true
		})
		if err != nil {
			return err
		}
		c.unread = c.unread.Subtract(keys)
	}
	return nil
}

// subtractRecords takes the stored records in deleted out of the sums. It reads only those of a bucket that
// keeps others. If they are missing or exceed limitBytes, that bucket becomes unread.
func (c *Checksums) subtractRecords(stored kv.Reader, deleted kv.Range, limitBytes int) error {
	var kept []bucketChecksum
	for _, bucket := range c.buckets {
		if !bucket.keys.Overlaps(deleted) {
			kept = append(kept, bucket)
			continue
		}
		remaining, remainingBytes := kv.Ranges{bucket.keys}.Subtract(deleted), limitBytes
		if len(remaining) == 0 {
			continue
		}
		for _, keys := range (kv.Ranges{ExtendToUnits(c.layout, bucket.keys)}).Intersect(deleted).Subtract(c.unread...) {
			err := stored.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
				bucket.sum -= c.layout.HashRecord(key, value)
				remainingBytes -= len(key) + len(value)
				return remainingBytes >= 0
			})
			if errors.Is(err, ErrHistoryMissing) {
				remainingBytes = -1
			} else if err != nil {
				return err
			}
		}
		// Only a deletion of a bucket's first records leaves one range.
		if remainingBytes < 0 || !bytes.Equal(remaining[0].Lower, deleted.Upper) {
			c.unread = c.unread.Add(c.layout.GetBucketRange(bucket.keys.Lower))
			continue
		}
		bucket.keys = remaining[0]
		kept = append(kept, bucket)
	}
	c.buckets = kept
	return nil
}
