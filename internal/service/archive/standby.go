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
	err := u.archive.putEntries(context.Background(), shard, entries)
	if err == nil {
		err = u.archive.checkMarker(context.Background(), u.archive.settings.getLocationMarker(), errLocationRetired)
	}
	if err != nil {
		u.recordError(err)
	}
	return err == nil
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
