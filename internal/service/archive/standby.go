package archive

import (
	"context"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// unknownConfiguration holds at no position.
var unknownConfiguration = replicastore.Configuration{Position: replicastore.Position{Index: math.MaxUint64}}

// UploadStandbyEntries is standby.Config.Upload, but blocks. Each request has a timeout.
func (u *Uploader) UploadStandbyEntries(shard topology.ShardID, entries []*raftpb.Entry) (isStored bool) {
	err := u.archive.PutStandbyEntries(context.Background(), shard, entries)
	if err != nil {
		u.recordError(err)
	}
	return err == nil
}

// PutStandbyEntries stores the entries of a standby's stream, with one attempt. It fails at a location that has moved.
func (a *Archive) PutStandbyEntries(ctx context.Context, shard topology.ShardID, entries []*raftpb.Entry) error {
	target := a.withRetries(0, isOutage)
	if err := target.putEntries(ctx, shard, entries); err != nil {
		return err
	}
	return target.checkMarker(ctx, a.settings.getLocationMarker(), errLocationRetired)
}

// putEntries stores consecutive committed entries of shard that follow the first with a timestamp.
func (a *Archive) putEntries(ctx context.Context, shard topology.ShardID, entries []*raftpb.Entry) error {
	first := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return len(replicastore.GetCommandData(entry)) > 0 })
	if first < 0 {
		return nil
	}
	for previous, rest := getEntryPosition(entries[first]), entries[first+1:]; len(rest) > 0; {
		count, sizeBytes := 0, 0
		for ; count < len(rest) && sizeBytes < a.objectSizeBytes; count++ {
			sizeBytes += len(replicastore.GetCommandData(rest[count]))
		}
		last, err := a.putSegment(ctx, shard, previous, unknownConfiguration, rest[:count])
		if err != nil {
			return err
		}
		previous, rest = last, rest[count:]
	}
	return nil
}
