package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

const (
	// A scrub waits scrubObjectDelay for each object, or longer to stay below scrubBytesPerSecond, unless it would exceed maxScrubDuration.
	scrubObjectDelay    = 200 * time.Millisecond
	scrubBytesPerSecond = 256 << 10
	maxScrubDuration    = 24 * time.Hour
)

// scrubObjects downloads and authenticates every object of the shard in source, and reports each loss. wait returns after its delay.
func (u *logUploader) scrubObjects(ctx context.Context, source *Archive, wait func(context.Context, time.Duration) error) error {
	// Pruning deletes a record after the objects before its gap, so this listing precedes the survey.
	predecessors, err := source.listPredecessors(ctx)
	if err != nil {
		return err
	}
	survey, err := source.surveyShard(ctx, u.shard)
	if err != nil {
		return err
	}
	for _, gap := range excludePredecessorGaps(survey.Gaps, predecessors) {
		u.losses.recordLoss(fmt.Sprintf("shard %s cannot be restored to a time %s", u.shardName, gap))
	}
	for _, damage := range survey.Damage {
		u.losses.recordLoss(damage.Error())
	}
	needsDuplicate, err := u.listDuplicatedChunks(ctx, source)
	if err != nil {
		return err
	}
	// A random start lets successive short terms cover all objects.
	objectCount := len(survey.chunks) + len(survey.segments)
	start := rand.IntN(objectCount + 1)
	for offset := range objectCount {
		var name string
		if index := (start + offset) % objectCount; index < len(survey.chunks) {
			name = u.archive.getShardPath(u.shard, chunkDirectory, survey.chunks[index])
		} else {
			name = u.archive.getShardPath(u.shard, logDirectory, survey.segments[index-len(survey.chunks)].formatName())
		}
		startedAt := time.Now()
		compressed, err := source.getCompressedObject(ctx, name)
		switch {
		case errors.Is(err, objectstore.ErrNotFound):
			// It may have been pruned. The listings show whether it is needed.
			u.archive.damage.removeObject(name)
		case errors.Is(err, ErrUnreadable):
			u.losses.recordLoss(err.Error())
			u.requestVerification()
		case err != nil:
			return err
		}
		delay := max(scrubObjectDelay, time.Duration(len(compressed))*time.Second/scrubBytesPerSecond)
		if err == nil && needsDuplicate[name] {
			lossErr, err := source.scrubDuplicate(ctx, name, compressed)
			if lossErr != nil {
				u.losses.recordLoss(lossErr.Error())
			}
			if delay *= 2; err != nil {
				return err
			}
		}
		if err := wait(ctx, min(delay, maxScrubDuration/time.Duration(objectCount))-time.Since(startedAt)); err != nil {
			return err
		}
	}
	return nil
}

// listDuplicatedChunks returns the paths of the chunks that need a duplicate, according to the last readable checkpoint.
func (u *logUploader) listDuplicatedChunks(ctx context.Context, source *Archive) (map[string]bool, error) {
	if !hasDuplicates(u.node.GetWorld().GetClusterVersion()) {
		return nil, nil
	}
	chain, err := source.FindChain(ctx, u.shard, Latest)
	if chain == nil {
		return nil, err
	}
	loaded, err := source.loadManifest(ctx, u.shard, chain.Checkpoint)
	if err != nil {
		return nil, err
	}
	paths := map[string]bool{}
	for _, name := range loaded.listAppendOnlyChunks() {
		paths[source.getShardPath(u.shard, chunkDirectory, name)] = true
	}
	return paths, nil
}

// excludePredecessorGaps removes the last of gaps that begins before each predecessor's replacement: the uploads went there meanwhile.
func excludePredecessorGaps(gaps []Gap, predecessors []predecessor) []Gap {
	remaining := slices.Clone(gaps)
	for _, previous := range predecessors {
		if count := sort.Search(len(gaps), func(index int) bool { return gaps[index].After >= previous.replacedAt }); count > 0 {
			remaining = slices.DeleteFunc(remaining, func(gap Gap) bool { return gap == gaps[count-1] })
		}
	}
	return remaining
}

func waitForDelay(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
