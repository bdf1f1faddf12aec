package repair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// damagedCheckpoint is that of a discarded replica, as far as a salvage copy has it. It is used off the event loop.
type damagedCheckpoint struct {
	layout    replicastore.HistoryLayout
	shard     topology.ShardID
	metadata  replicastore.Metadata
	checksums *replicastore.Checksums
	// intact has the readable records in loaded: the live state, the unsealed history and gaps. copied has the others.
	intact *kv.Memory
	loaded kv.Ranges
	copied kv.Reader
	// Loading reads rowGaps and unsealedGaps. gaps also has the sealed ones that share a checksum with those.
	rowGaps, unsealedGaps, gaps kv.Ranges
	// removals deletes the rows in rowGaps that the replica is known to have removed. An earlier checkpoint still has them.
	removals kv.Batch
}

// readDamagedCheckpoint returns the checkpoint of replica, or nil if it has no gap that loading reads.
func (s *salvageStep) readDamagedCheckpoint(replica *salvagedReplica) (d *damagedCheckpoint, err error) {
	layout := s.config.History
	d = &damagedCheckpoint{
		layout: layout, shard: s.shard, metadata: replica.metadata, intact: kv.NewMemory(), copied: &replicastore.Reader{Source: exactReader{replica.source}, Prefix: replica.prefix},
	}
	if d.checksums, err = replicastore.LoadChecksums(layout, d.copied); d.checksums == nil {
		return nil, cmp.Or(err, errors.New("its checkpoint has no checksums"))
	}
	d.intact.Apply(d.checksums.ToBatch())
	d.rowGaps, err = d.loadRecords(replica, kv.Ranges{replicastore.MachineKeys}.Subtract(replicastore.AllHistory...))
	if err != nil {
		return nil, err
	} else if unverifiable := d.rowGaps.Subtract(layout.ListRowRanges(s.shard)...); len(unverifiable) > 0 {
		return nil, fmt.Errorf("its live state has a gap in keys=%x, which have no checksum", unverifiable[0])
	}
	for _, keys := range d.rowGaps {
		// A missing removal only fails the checksum, so an error does not end the salvage.
		_ = replica.source.ScanDeleted(replicastore.AddPrefix(replica.prefix, keys), func(key []byte) { d.removals.Delete(key[kv.ReplicaPrefixSizeBytes:]) })
	}
	sealed, err := layout.ListSealedRanges(d.intact)
	if err != nil {
		return nil, err
	}
	if d.unsealedGaps, err = d.loadRecords(replica, replicastore.AllHistory.Subtract(sealed...)); err != nil || len(d.rowGaps)+len(d.unsealedGaps) == 0 {
		return nil, err
	}
	buckets := d.checksums.ListOverlappingBuckets(d.unsealedGaps)
	sealedGaps, err := replica.scanIntact(layout, buckets.Intersect(sealed...), func(_, _ []byte) {})
	if err != nil {
		return nil, err
	}
	sealedGaps = sealedGaps.Add(replica.missing.RestartUnits(layout).Ranges.Intersect(buckets...)...)
	d.gaps = sealedGaps.Add(d.rowGaps...).Add(d.unsealedGaps.Intersect(buckets...)...)
	_, err = d.loadRecords(replica, sealedGaps)
	return d, err
}

func (d *damagedCheckpoint) loadRecords(replica *salvagedReplica, ranges kv.Ranges) (gaps kv.Ranges, err error) {
	d.loaded = d.loaded.Add(ranges...)
	return replica.scanIntact(d.layout, ranges, d.intact.Set)
}

// mergeRecords returns the checkpoint, if received completes it so that it matches its checksums.
func (d *damagedCheckpoint) mergeRecords(received []peerRecords) (kv.Reader, error) {
	merged, err := d.mergeRows(received)
	if err != nil {
		return nil, err
	}
	if err := d.mergeUnits(merged, received); err != nil {
		return nil, err
	}
	complete, err := d.checksums.ListCompleteRanges(mergedReader{merged, d}, d.unsealedGaps)
	if unverified := d.unsealedGaps.Subtract(complete...); err == nil && len(unverified) > 0 {
		err = fmt.Errorf("the history in keys=%x does not match a checksum", unverified[0])
	}
	return merged, err
}

// mergeRows returns a copy of d.intact whose rowGaps are filled. The peers' checkpoints are of other entries,
// and a row or a removal that is readable in a gap may be outdated, so it tries each order of precedence.
func (d *damagedCheckpoint) mergeRows(received []peerRecords) (*kv.Memory, error) {
	if len(d.rowGaps) == 0 {
		return d.intact.Clone(), nil
	}
	deletion, own, rowsByPeer := &kv.Batch{}, &kv.Batch{}, map[topology.NodeID]*kv.Batch{}
	for _, keys := range d.rowGaps {
		deletion.DeleteRange(keys.Lower, keys.Upper)
		_ = d.intact.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool { // It is in memory.
			own.Set(key, value)
			return true
		})
	}
	for _, response := range received {
		rowsByPeer[response.peer] = cmp.Or(rowsByPeer[response.peer], &kv.Batch{})
		for key, value := range response.records.All {
			if d.rowGaps.Contains(key) {
				rowsByPeer[response.peer].Set(key, value)
			}
		}
	}
	// In each candidate, a later batch overwrites the earlier ones.
	candidates, peers := [][]*kv.Batch{{own}}, slices.Sorted(maps.Keys(rowsByPeer))
	addCandidates := func(peerRows ...*kv.Batch) {
		if candidates = append(candidates, slices.Concat(peerRows, []*kv.Batch{own})); d.removals.SizeBytes() > 0 {
			candidates = append(candidates, slices.Concat(peerRows, []*kv.Batch{&d.removals, own}))
		}
	}
	for _, peer := range peers {
		rows := rowsByPeer[peer]
		candidates = append(candidates, []*kv.Batch{rows}, []*kv.Batch{own, rows})
		addCandidates(rows)
		for _, other := range peers {
			if other != peer {
				addCandidates(rowsByPeer[other], rows)
			}
		}
	}
	for _, batches := range candidates {
		merged := d.intact.Clone()
		for _, batch := range slices.Concat([]*kv.Batch{deletion}, batches) {
			merged.Apply(batch)
		}
		if isExact, err := d.checksums.HasExactRows(d.shard, merged); isExact || err != nil {
			return merged, err
		}
	}
	return nil, fmt.Errorf("no peer has the rows in keys=%x as of index=%d", d.rowGaps, d.metadata.Applied.Index)
}

// mergeUnits leaves out the rows of later entries, with which the replica would skip a write that its peers execute.
func (d *damagedCheckpoint) mergeUnits(merged *kv.Memory, received []peerRecords) error {
	omitLaterRows, err := d.layout.NewRowFilter(d.shard, merged)
	if err != nil {
		return err
	}
	units, batch := unitMerge{layout: d.layout, stored: merged}, &kv.Batch{}
	for _, response := range received {
		for key, value := range response.records.All {
			unit := d.layout.GetUnitPrefix(key)
			if unit != nil && response.checkpointIndex > d.metadata.Applied.Index {
				value = omitLaterRows(key, value)
			}
			if unit != nil && len(value) > 0 && d.gaps.Contains(key) {
				units.addRecord(unit, key, value)
			}
		}
	}
	err = units.writeUnits(batch)
	merged.Apply(batch)
	return err
}

// mergedReader scans a merge of a damagedCheckpoint together with the sealed history in its salvage copy.
type mergedReader struct {
	*kv.Memory
	damaged *damagedCheckpoint
}

// Scan implements kv.Reader for a visit that never returns false.
func (r mergedReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) (err error) {
	scanned, loaded := kv.Ranges{{Lower: lower, Upper: upper}}, r.damaged.loaded
	parts := slices.Concat(scanned.Intersect(loaded...), scanned.Subtract(loaded...))
	slices.SortFunc(parts, func(left, right kv.Range) int { return bytes.Compare(left.Lower, right.Lower) })
	for _, keys := range parts {
		source := r.damaged.copied
		if loaded.Contains(keys.Lower) {
			source = r.Memory
		}
		err = errors.Join(err, source.Scan(keys.Lower, keys.Upper, visit))
	}
	return err
}
