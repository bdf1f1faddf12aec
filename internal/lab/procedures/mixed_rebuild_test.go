package procedures

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// The node gets its snapshots and its history from peers that all run the other binary.
func TestEmptyDiskIsRebuiltBetweenBinaries(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, func(t *testing.T, release clustertest.Release) {
		released, current := release.BuildExecutable(t), clustertest.BuildExecutable(t)
		runDuringDropOn(t, cluster.Config{Executable: released, ClusterVersion: release.Version}, func(ctx context.Context, running *cluster.Cluster) error {
			cell := running.GetWorld().Cells[0]
			rebuild := func(executable string) error {
				id := cell.Nodes[0].ID
				if err := errors.Join(running.Wipe(id), running.SetExecutable(id, executable), running.Restart(id)); err != nil {
					return err
				}
				if err := running.WaitUntilHealthy(ctx); err != nil {
					return fmt.Errorf("rebuild with executable=%s: %w", executable, err)
				}
				return auditAllReplicas(ctx, t, running)
			}
			if err := rebuild(current); err != nil {
				return err
			}
			if err := installExecutable(ctx, running, current, 1, 2); err != nil {
				return err
			}
			return rebuild(released)
		})
	})
}
