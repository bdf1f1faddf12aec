package economytest

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// maxIdleEntryCount bounds the work of one logIdleEntries. The rest of a longer interval is a gap.
const maxIdleEntryCount = 2 * 3600

// idleTailDuration exceeds a grace period.
const idleTailDuration = 12 * time.Second

// logIdleEntries commits the empty entries that a serving shard has logged since its last one, so that it has had no gap.
// It omits most if no deadline is in open time. Under format.Version3 a test makes a downtime by AdvanceTime.
func (w *World) logIdleEntries(shard *Shard) {
	now, builder, queuedKeys := w.Now, shard.Builder, shard.QueuedKeys
	shard.Builder, shard.QueuedKeys = economy.EntryBuilder{Version: builder.Version}, nil
	view := shard.Leader.State.GetView()
	for count := 0; !shard.WasDown && view.Version >= format.Version4; count++ {
		if w.Now = shard.lastEntryAt.Add(time.Second); w.Now >= now {
			break
		}
		if count >= maxIdleEntryCount || view.Listings.Len() == 0 && len(view.Drops.ListIDs()) == 0 {
			// Only the last entries matter, which end the grace period of the gap before them.
			w.Now = max(w.Now, now.Add(-idleTailDuration))
		}
		w.commitQueuedParts(shard, w.applyIdleEntryToFollower)
	}
	w.Now, shard.Builder, shard.QueuedKeys = now, builder, queuedKeys
}

// CommitEntry applies what is queued on shard as one entry.
func (w *World) CommitEntry(shard *Shard) {
	w.logIdleEntries(shard)
	w.commitQueuedParts(shard, w.applyToFollower)
}

func (w *World) commitQueuedParts(shard *Shard, replicate func(*Shard, []byte)) {
	followsGap := shard.WasDown && w.Now.Sub(shard.lastEntryAt) > hlc.MaxEntryInterval
	shard.lastEntryAt, shard.WasDown = w.Now, false
	var unreachable topology.RegionSet
	for region := range topology.RegionID(len(w.Layout)) {
		if w.isPartitionDetected && w.IsLinkCut(shard.ID.Region(), region) {
			unreachable = unreachable.With(region)
		}
	}
	timestamp := w.Now.Add(w.EastClockOffset + slices.Max(w.CellTimeOffsets[:]))
	shard.Builder.AddCellTime(hlc.EntryTime{Timestamp: timestamp, CellTime: w.GetCellTime(shard.ID), Continuity: shard.Continuity, FollowsGap: followsGap})
	shard.Continuity = hlc.Continuous
	shard.Builder.AddEntropy(shard.Leader.State, func(buffer []byte) { binary.LittleEndian.PutUint64(buffer, w.Random.Uint64()) })
	entry, output := shard.Builder.Finish(timestamp, unreachable), &shard.Leader.Output
	shard.Builder.Reset()
	if w.HasFollowers {
		shard.Log = append(shard.Log, entry)
	}
	shard.Leader.State.Apply(uint64(len(shard.Log)), entry, output)
	if w.HasFollowers {
		replicate(shard, entry)
	}
	RequireEqual(w.T, "result count", len(output.Results), len(shard.QueuedKeys))
	for index, key := range shard.QueuedKeys {
		w.Results[key], w.DecidedAt[key] = output.Results[index], w.Now
	}
	for _, change := range output.ListingChanges {
		if w.PublishedListingStates[change.ID] = change.State; change.State == market.StateOpen {
			w.PublishedListingCount++
		}
	}
	for _, completion := range output.Completions {
		w.Results[completion.KeyID], w.DecidedAt[completion.KeyID] = completion.Result, w.Now
	}
	if shard.QueuedKeys = shard.QueuedKeys[:0]; w.ObserveEntry != nil {
		w.ObserveEntry(shard)
	}
}

// QueueCommand adds request to its shard's next entry, with any evidence that it needs.
// A move_player skips its announcement.
func (w *World) QueueCommand(request *command.Command) *Shard {
	version, marked := w.ByID[w.Layout.GetShardMap().GetPlayerShard(request.Player)].Builder.Version, *request
	if request.Operation == command.OperationMovePlayer && cmp.Or(version, format.Latest) >= format.Version5 {
		marked.KeyProbe |= command.MoveIsAnnounced
	}
	return w.queueExactCommand(&marked)
}

func (w *World) queueExactCommand(request *command.Command) *Shard {
	shard, marked := w.ByID[w.Layout.GetShardMap().GetPlayerShard(request.Player)], *request
	if !w.isNodeOutdated && !request.Key.IsTimed() && cmp.Or(shard.Builder.Version, format.Latest) >= format.Version3 {
		marked.IsVariantKnown = true
	}
	encoded := marked.Append(nil)
	var evidence []byte
	if lookup := shard.Leader.State.PrepareLookup(command.Peek(encoded)); lookup != nil {
		var err error
		evidence, err = lookup(shard.Leader.Store)
		RequireNoError(w.T, err)
	}
	shard.Builder.AddCommand(encoded, evidence)
	shard.QueuedKeys = append(shard.QueuedKeys, request.Key)
	return shard
}
