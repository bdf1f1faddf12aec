package client

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// version1CursorPrefixBytes is the size of the format version and the epoch, which precede a cursor's positions.
const version1CursorPrefixBytes = 9

// parseVersion1Cursor returns the sequence number of each shard's next entry. The format is that of a release, so it never changes.
func parseVersion1Cursor(cursor string) map[topology.ShardID]uint64 {
	positions := map[topology.ShardID]uint64{}
	data, _ := base64.RawURLEncoding.DecodeString(cursor) // The node reports a malformed cursor.
	for data = data[min(len(data), version1CursorPrefixBytes):]; ; {
		shard, shardSizeBytes := binary.Uvarint(data)
		sequence, sequenceSizeBytes := binary.Uvarint(data[max(shardSizeBytes, 0):])
		if shardSizeBytes <= 0 || sequenceSizeBytes <= 0 {
			return positions
		}
		positions[topology.ShardID(shard)], data = sequence, data[shardSizeBytes+sequenceSizeBytes:]
	}
}

// checkOpeningTotals returns an error if a node of version 1, which has no opening totals,
// has started a shard's export after its first entry. previousCursor is that of the batch before.
func checkOpeningTotals(previousCursor string, batch *sunreachv1.LedgerBatch) error {
	if batch.IsLast != nil {
		return nil
	}
	previous := parseVersion1Cursor(previousCursor)
	for shard, sequence := range parseVersion1Cursor(batch.GetCursor()) {
		isFirstEntry := func(entry *sunreachv1.LedgerEntry) bool { return entry.GetId() == topology.NewObjectID(shard, 1) }
		if previous[shard] == 0 && sequence > 1 && !slices.ContainsFunc(batch.GetEntries(), isFirstEntry) {
			return fmt.Errorf("shard %s has pruned entries, and the node cannot report their opening totals until it is upgraded", shard)
		}
	}
	return nil
}
