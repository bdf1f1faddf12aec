package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Gap is the times after After and before Before, to which a shard cannot be restored.
type Gap struct{ After, Before hlc.Timestamp }

func (g Gap) String() string {
	return fmt.Sprintf("after %s and before %s", FormatTime(g.After), FormatTime(g.Before))
}

// Survey describes all that the archive has of a shard, according to the listings and the manifests.
type Survey struct {
	// Start is the timestamp of the first readable checkpoint, and End that of the last one's chain. Both are zero without one.
	Start, End hlc.Timestamp
	// Gaps precede End.
	Gaps []Gap
	// StoredThrough is after End if segments follow a gap, and no checkpoint does yet.
	StoredThrough hlc.Timestamp
	// Damage has one error for each unreadable checkpoint.
	Damage []error
	// chunks and segments are the objects that the checkpoints may need.
	chunks   []string
	segments []segment
}

// HasEntries reports whether the shard has a segment, or a readable checkpoint after its first entry.
func (s *Survey) HasEntries() bool { return s.End != 0 || len(s.segments) > 0 }

// SurveyShards returns the Survey of each of shards.
func (a *Archive) SurveyShards(ctx context.Context, shards []topology.ShardID) ([]*Survey, error) {
	surveys := make([]*Survey, len(shards))
	lists := errorGroup{new(errgroup.Group)}
	lists.SetLimit(maxListCount)
	for index, shard := range shards {
		lists.Go(func() (err error) {
			surveys[index], err = a.surveyShard(ctx, shard)
			return err
		})
	}
	return surveys, lists.Wait()
}

// surveyShard may run while the shard is uploaded and pruned.
func (a *Archive) surveyShard(ctx context.Context, shard topology.ShardID) (*Survey, error) {
	checkpoints, err := a.listCheckpoints(ctx, shard)
	if err != nil {
		return nil, err
	}
	survey := &Survey{}
	if survey.segments, err = a.listSegments(ctx, shard, ""); err != nil {
		return nil, err
	}
	chunks, err := a.listChunks(ctx, shard)
	if err != nil {
		return nil, err
	}
	// A manifest is stored last and pruned first, so the listings have all objects of one that precedes and outlasts them.
	remaining, err := a.listCheckpoints(ctx, shard)
	if err != nil {
		return nil, err
	}
	var readable []Position
	for _, position := range checkpoints {
		if !slices.Contains(remaining, position) {
			continue
		}
		if err := a.checkCheckpoint(ctx, shard, position, &chunks); err == nil {
			readable = append(readable, position)
		} else if !errors.Is(err, ErrUnreadable) {
			return nil, err
		} else if remaining, listErr := a.listCheckpoints(ctx, shard); listErr != nil {
			return nil, listErr
		} else if slices.Contains(remaining, position) {
			survey.Damage = append(survey.Damage, err)
		}
	}
	survey.chunks = chunks
	for index, position := range readable {
		limit := Latest
		if index+1 < len(readable) {
			limit = readable[index+1].Timestamp
		}
		first := sort.Search(len(survey.segments), func(index int) bool { return survey.segments[index].last.Timestamp > position.Timestamp })
		survey.Start, survey.End = readable[0].Timestamp, a.buildChain(shard, position, survey.segments[first:], limit).End.Timestamp
		// Timestamp zero precedes the shard's first entry, and is no time to restore.
		if limit != Latest && survey.End != 0 && survey.End+1 < limit {
			survey.Gaps = append(survey.Gaps, Gap{survey.End, limit})
		}
	}
	if len(readable) > 0 {
		survey.StoredThrough = findLastTimestamp(survey.segments, replicastore.GetLife(readable[len(readable)-1].Index))
	}
	return survey, nil
}
