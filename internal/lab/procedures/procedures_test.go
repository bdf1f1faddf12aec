package procedures

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

const procedureTimeout = 4 * time.Minute

// runDuringDrop starts procedure one second into a drop. It checks that there is
// no violation, that every copy sells, and that every request gets a final result.
func runDuringDrop(t *testing.T, procedure func(context.Context, *cluster.Cluster) error) {
	runDuringDropOn(t, cluster.Config{Executable: clustertest.BuildExecutable(t)}, procedure)
}

// runDuringDropOn is runDuringDrop on a cluster with the given configuration, and with overrides of the scenario.
func runDuringDropOn(t *testing.T, config cluster.Config, procedure func(context.Context, *cluster.Cluster) error, overrides ...string) {
	runActionDuringDrop(t, config, func(ctx context.Context, environment *bench.Environment) error {
		return procedure(ctx, environment.Cluster)
	}, overrides...)
}

// runActionDuringDrop is runDuringDropOn for a procedure that records writes of its own.
func runActionDuringDrop(t *testing.T, config cluster.Config, procedure func(context.Context, *bench.Environment) error, overrides ...string) {
	t.Parallel()
	described, err := scenario.Load("testdata/long-drop.toml", overrides...)
	if err != nil {
		t.Fatal(err)
	}
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: described, Seed: 1, Progress: t.Output(),
		Local: config,
		Action: func(ctx context.Context, environment *bench.Environment) error {
			environment.Clock.SleepUntil(ctx, time.Second)
			ctx, cancel := context.WithTimeout(ctx, procedureTimeout)
			defer cancel()
			defer func() { t.Logf("the procedure ended at %v", environment.Clock.Now()) }()
			return procedure(ctx, environment)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	if report.ViolationCount != 0 {
		t.Errorf("%d violations:\n%s", report.ViolationCount, strings.Join(report.Violations, "\n"))
	}
	if report.DropSoldCount != report.DropStockCount {
		t.Errorf("%d of %d copies were sold", report.DropSoldCount, report.DropStockCount)
	}
	t.Logf("results: %v", report.Results)
	for operation, counts := range report.Results {
		for _, result := range []string{"unknown", "unavailable", "overloaded", "region_unreachable", "pending"} {
			if counts[result] > 0 {
				t.Errorf("%d %s requests ended as %s", counts[result], operation, result)
			}
		}
	}
}

// checkReplicaCounts compares the nodes of the first region with expected.
func checkReplicaCounts(ctx context.Context, running *cluster.Cluster, expected string) error {
	var counts []int
	for _, node := range running.GetAdmin().GetRegionStatus(ctx, running.GetWorld(), 0).Nodes {
		counts = append(counts, len(node.Status.GetReplicas()))
	}
	if actual := fmt.Sprint(counts); actual != expected {
		return fmt.Errorf("the nodes have %s replicas, expected %s", actual, expected)
	}
	return nil
}

func resizeRegion(ctx context.Context, running *cluster.Cluster, nodeCount int, removedCell, grownCounts, finalCounts string) error {
	machines, err := running.AllocateMachines(nodeCount)
	if err != nil {
		return err
	}
	for _, step := range []struct {
		edit           func(*provision.Editor) error
		expectedCounts string
	}{
		{edit: func(editor *provision.Editor) error {
			_, err := editor.AddCell(ctx, "europe", machines)
			return err
		}},
		{func(editor *provision.Editor) error { return editor.Rebalance(ctx, "europe") }, grownCounts},
		{func(editor *provision.Editor) error { return editor.RemoveCell(ctx, removedCell) }, finalCounts},
	} {
		if err := running.EditTopology(ctx, step.edit); err != nil {
			return err
		}
		if step.expectedCounts == "" {
			continue
		}
		// A former replica deletes its data shortly after the move.
		if err := admin.PollUntil(ctx, func() error { return checkReplicaCounts(ctx, running, step.expectedCounts) }); err != nil {
			return err
		}
	}
	return nil
}

func TestResizeRegion(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		return resizeRegion(ctx, running, 3, "europe-2", "[2 2 2 2 2 2]", "[4 4 4]")
	})
}

// Every node that the region's clients first connected to is removed.
func TestMoveRegionToCellOfFive(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		return resizeRegion(ctx, running, 5, "europe-1", "[2 2 2 2 2 2 2 2]", "[4 4 4 4 4]")
	})
}

func TestReplaceNode(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		lost := running.GetWorld().Cells[0].Nodes[0]
		machines, err := running.AllocateMachines(1)
		if err = errors.Join(err, running.Wipe(lost.ID)); err != nil {
			return err
		}
		replaceNode := func(name string) error {
			return running.EditTopology(ctx, func(editor *provision.Editor) error {
				_, err := editor.ReplaceNode(ctx, name, machines[0])
				return err
			})
		}
		if err := replaceNode("europe-1-b"); err == nil || !strings.Contains(err.Error(), "not a majority") {
			return errors.Join(errors.New("replacing a surviving node was not refused for lack of a majority"), err)
		}
		// The command is refused until the survivors have elected leaders.
		if err := admin.PollUntil(ctx, func() error { return replaceNode(lost.Name) }); err != nil {
			return err
		}
		return running.WaitUntilHealthy(ctx)
	})
}

func TestRollingRestart(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		start := time.Now()
		if err := running.RestartAll(ctx); err != nil {
			return err
		}
		for _, node := range running.GetAdmin().GetStatus(ctx, running.GetWorld()).Nodes {
			if node.Status.GetStartedAt() < start.UnixMicro() {
				return fmt.Errorf("node %s was not restarted", node.Name)
			}
		}
		return nil
	})
}

func TestKillAllNodes(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		// Pausing first makes the kills simultaneous: no node sees another one fail.
		for _, apply := range []func(topology.NodeID) error{running.Pause, running.Kill, running.Restart} {
			for _, node := range running.GetWorld().ListNodes() {
				if err := apply(node.ID); err != nil {
					return err
				}
			}
		}
		return running.WaitUntilHealthy(ctx)
	})
}
