package dropquery

import (
	"context"
	"errors"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// silenceDuration is how long after a timeout reads do not wait for a shard. It covers the probe that the next read starts.
const silenceDuration = 2 * bucketTimeout

// silentShard is a shard whose last read has timed out, such as one of a stopped cell.
type silentShard struct {
	until     time.Time
	isProbing bool
}

// readOptionalShard reads a shard without which the answer is only stale. It returns nil after bucketTimeout, and at once
// if that has just happened to another read. It then probes the shard, so that the next read waits for it if it has returned.
func (r *Reader) readOptionalShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	r.mutex.Lock()
	known := r.silentShards[id]
	isSilent := time.Now().Before(known.until)
	if isSilent && !known.isProbing {
		r.silentShards[id] = silentShard{known.until, true}
		panics.Go(func() {
			r.readShardWithTimeout(context.WithoutCancel(ctx), id, buildGetDropRequest(topology.NewObjectID(id, 0)))
		})
	}
	if r.mutex.Unlock(); isSilent {
		return nil
	}
	return r.readShardWithTimeout(ctx, id, request)
}

func (r *Reader) readShardWithTimeout(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	limited, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	response, err := r.ReadShard(limited, id, request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		delete(r.silentShards, id)
		return response
	case ctx.Err() == nil && errors.Is(limited.Err(), context.DeadlineExceeded):
		if r.silentShards == nil {
			r.silentShards = map[topology.ShardID]silentShard{}
		}
		r.silentShards[id] = silentShard{until: time.Now().Add(silenceDuration)}
	}
	return nil
}

// startShardReads reads each shard's view of a drop. The response of a shard that does not return one is nil.
func (r *Reader) startShardReads(ctx context.Context, request *sunreachv1.ReadRequest, shards []topology.ShardID) (wait func() []*sunreachv1.ReadResponse) {
	responses := make([]*sunreachv1.ReadResponse, len(shards))
	var group panics.WaitGroup
	for index, id := range shards {
		group.Go(func() {
			if response := r.readOptionalShard(ctx, id, request); response.GetDrop() != nil {
				responses[index] = response
			}
		})
	}
	return func() []*sunreachv1.ReadResponse {
		group.Wait()
		return responses
	}
}
