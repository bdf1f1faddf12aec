package procedures

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// installExecutable restarts the nodes at the given indexes of each cell with
// another binary. In a cell it takes one node at a time.
func installExecutable(ctx context.Context, running *cluster.Cluster, executable string, nodeIndexes ...int) error {
	var cells errgroup.Group
	for _, cell := range running.GetWorld().Cells {
		cells.Go(func() error {
			for _, index := range nodeIndexes {
				if err := restartWithExecutable(ctx, running, cell.Region, cell.Nodes[index].ID, executable); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cells.Wait()
}

func restartWithExecutable(ctx context.Context, running *cluster.Cluster, region topology.RegionID, id topology.NodeID, executable string) error {
	if err := errors.Join(running.Terminate(ctx, id), running.SetExecutable(id, executable), running.Restart(id)); err != nil {
		return err
	}
	return running.GetAdmin().WaitForRegion(ctx, running.GetWorld(), region, func(string) {})
}

func TestUpgradeRollBackAndFinalize(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, checkUpgradeUnderLoad)
}

func checkUpgradeUnderLoad(t *testing.T, release clustertest.Release) {
	released, current := release.BuildExecutable(t), clustertest.BuildExecutable(t)
	config := cluster.Config{Executable: released, ClusterVersion: release.Version}
	runDuringDropOn(t, config, func(ctx context.Context, running *cluster.Cluster) error {
		install := func(executable string, nodeIndexes ...int) func() error {
			return func() error { return installExecutable(ctx, running, executable, nodeIndexes...) }
		}
		finalize := func() error { return running.GetAdmin().FinalizeUpgrade(ctx, format.Latest, func(string) {}) }
		for _, step := range []struct {
			name string
			run  func() error
		}{
			{"upgrade of a majority", install(current, 0, 1)},
			{"upgrade of the rest", install(current, 2)},
			{"rollback", install(released, 0, 1, 2)},
			{"second upgrade", install(current, 2, 1, 0)},
			{"finalization", finalize},
			{"restart at the new version", install(current, 0)},
		} {
			err := step.run()
			if err == nil {
				err = auditAllReplicas(ctx, t, running)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
		}
		return nil
	})
}
