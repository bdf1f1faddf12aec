package procedures

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
)

const historyBytes = 64 << 20

// agedCell is a cell whose nodes start with historyBytes each. target is the one that fails.
type agedCell struct {
	*cluster.Cluster
	target topology.Node
}

// runInAgedWorld ends with the check that compares the ledger and the keys of all replicas.
func runInAgedWorld(t *testing.T, procedure func(context.Context, agedCell) error) {
	runDuringDropOn(t, cluster.Config{Executable: clustertest.BuildExecutable(t)}, func(ctx context.Context, running *cluster.Cluster) error {
		return procedure(ctx, agedCell{running, running.GetWorld().Cells[0].Nodes[0]})
	}, fmt.Sprint("world.regions.0.history_mib=", historyBytes>>20))
}

// getStatuses returns the target's status first. That of a node that does not answer is nil.
func (c agedCell) getStatuses(ctx context.Context) (statuses []*sunreachv1.NodeStatus) {
	for _, member := range c.GetAdmin().GetRegionStatus(ctx, c.GetWorld(), 0).Nodes {
		statuses = append(statuses, member.Status)
	}
	return statuses
}

// checkRecovery waits for a healthy world, and checks what the target has needed for it.
func (c agedCell) checkRecovery(ctx context.Context, expectedSnapshotCount, minBytes, maxBytes uint64) error {
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	statuses := c.getStatuses(ctx)
	snapshotCount, sentBytes := statuses[0].GetSnapshotCount(), statuses[1].GetCatchUpSentBytes()+statuses[2].GetCatchUpSentBytes()
	if snapshotCount != expectedSnapshotCount || sentBytes < minBytes || sentBytes > maxBytes {
		return fmt.Errorf("the node needed snapshot_count=%d and sent_bytes=%d; expected %d, and %d to %d",
			snapshotCount, sentBytes, expectedSnapshotCount, minBytes, maxBytes)
	}
	return nil
}

func TestRejoinAgedWorld(t *testing.T) {
	runInAgedWorld(t, func(ctx context.Context, cell agedCell) error {
		if err := cell.Kill(cell.target.ID); err != nil {
			return err
		}
		// Once checkpoints cover the missed entries, the peers no longer have them in memory.
		missed := cell.getStatuses(ctx)
		err := admin.PollUntil(ctx, func() error {
			const minMissedCount = 50
			for index, status := range cell.getStatuses(ctx)[1:] {
				for shard, replica := range missed[1+index].GetReplicas() {
					if replicas := status.GetReplicas(); len(replicas) == 0 || replicas[shard].CheckpointIndex < replica.AppliedIndex+minMissedCount {
						return fmt.Errorf("shard=%d has no new checkpoint on node=%s", replica.Shard, status.GetName())
					}
				}
			}
			return nil
		})
		if err = errors.Join(err, cell.Restart(cell.target.ID)); err != nil {
			return err
		}
		return cell.checkRecovery(ctx, 0, 1, historyBytes/16)
	})
}

func TestReplaceDiskInAgedWorld(t *testing.T) {
	runInAgedWorld(t, func(ctx context.Context, cell agedCell) error {
		if err := errors.Join(cell.Wipe(cell.target.ID), cell.Restart(cell.target.ID)); err != nil {
			return err
		}
		shardCount := len(cell.GetWorld().Cells[0].Shards)
		if err := cell.checkRecovery(ctx, uint64(shardCount), historyBytes, historyBytes*3/2); err != nil {
			return err
		}
		log, err := os.ReadFile(filepath.Join(cell.GetDirectory().GetNodePath(cell.target.Name), "node.log"))
		if count := strings.Count(string(log), `"lacks_history":true`); err == nil && count != shardCount {
			return fmt.Errorf("%d snapshots left out the history; expected %d", count, shardCount)
		}
		return err
	})
}

func TestRepairDamagedSegment(t *testing.T) {
	runInAgedWorld(t, func(ctx context.Context, cell agedCell) error {
		config, err := node.LoadConfig(cell.GetDirectory().GetConfigPath(cell.target.Name))
		if err = errors.Join(err, cell.Kill(cell.target.ID)); err != nil {
			return err
		}
		if err := errors.Join(damageLargestBlobFile(config.DataDirectory), cell.Restart(cell.target.ID)); err != nil {
			return err
		}
		if err := cell.checkRecovery(ctx, 0, 1<<20, historyBytes/3); err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(config.DataDirectory, "corrupt-1")); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(errors.New("the node has set its data aside"), err)
		}
		return admin.PollUntil(ctx, func() error {
			if _, err := os.Stat(filepath.Join(config.DataDirectory, "salvage-1")); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(errors.New("salvage-1 remains after the repair"), err)
			}
			return nil
		})
	})
}

// damageLargestBlobFile flips a bit in the middle of a file of ledger pages.
func damageLargestBlobFile(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, "replicas", "store")
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	getBlobSize := func(entry fs.DirEntry) int64 {
		if information, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".blob" {
			return information.Size()
		}
		return 0
	}
	largest := slices.MaxFunc(entries, func(left, right fs.DirEntry) int { return cmp.Compare(getBlobSize(left), getBlobSize(right)) })
	contents, err := os.ReadFile(filepath.Join(directory, largest.Name()))
	if err != nil {
		return err
	}
	contents[len(contents)/2] ^= 1
	return os.WriteFile(filepath.Join(directory, largest.Name()), contents, 0o600)
}
