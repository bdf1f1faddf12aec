package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// archiveCheckTimeout keeps an outage of the archive from delaying an override.
const archiveCheckTimeout = 10 * time.Second

// ErrArchiveIsAhead means that an override would discard entries that RestoreCells keeps.
var ErrArchiveIsAhead = errors.New("the archive has later entries than every remaining disk")

// CheckOverride returns ErrArchiveIsAhead if that holds for one of shards, and its cell can be restored alone.
// It checks nothing unless directory has the archive settings of world.
func CheckOverride(ctx context.Context, directory provision.Directory, client *admin.Client, world *topology.World, shards []topology.ShardID) error {
	settings, err := archive.LoadSettings(directory.GetArchiveSettingsPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!settings.IsEnabled || !settings.HasStandbys) {
		return nil
	} else if err != nil {
		return err
	}
	if recorded, err := topology.LoadWorld(directory.GetWorldPath()); err != nil || recorded.Epoch != world.Epoch {
		return err
	}
	status := client.SampleStatus(ctx, world)
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	source, err := archive.OpenForRestore(ctx, directory.GetArchiveSettingsPath(), func(string) {})
	if err != nil {
		return err
	}
	for _, report := range status.Shards {
		lastIndex, isKnown := findLastIndex(status.Nodes, report.ID)
		if !slices.Contains(shards, report.ID) || report.Leader != "" || !isKnown || !status.CanRestoreCell(world.FindShardCell(report.ID)) {
			continue
		}
		if chain, err := source.FindChain(ctx, report.ID, archive.Latest); err != nil {
			return err
		} else if chain != nil && chain.End.Index > lastIndex {
			return fmt.Errorf("%w: shard %s has index %d there, and at most %d on the nodes that answer. To keep them, stop the cell's nodes and run `sunreach restore --cell %s`",
				ErrArchiveIsAhead, report.Name, chain.End.Index, lastIndex, report.Cell)
		}
	}
	return nil
}

// findLastIndex returns the end of the longest log of shard. It is unknown if a replica with data does not report its own.
func findLastIndex(reports []admin.NodeReport, shard topology.ShardID) (lastIndex uint64, isKnown bool) {
	for _, report := range reports {
		for _, replica := range report.Status.GetReplicas() {
			if topology.ShardID(replica.GetShard()) != shard {
				continue
			} else if replica.GetLastIndex() == 0 && replica.GetAppliedIndex() > 0 {
				return 0, false
			}
			lastIndex = max(lastIndex, replica.GetLastIndex(), replica.GetAppliedIndex())
		}
	}
	return lastIndex, true
}
