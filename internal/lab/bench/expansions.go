package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// ExpansionReport is one added cell or region. Its times are seconds since the end of the warm-up.
type ExpansionReport struct {
	Kind         scenario.ExpansionKind `json:"kind"`
	Region       string                 `json:"region"`
	StartSeconds float64                `json:"start_seconds"`
	// EndSeconds is when the world was healthy again.
	EndSeconds float64 `json:"end_seconds"`
}

// runExpansions runs the scenario's topology commands in turn. They exempt no request.
func (r *run) runExpansions(ctx context.Context) error {
	for _, expansion := range r.scenario.Expansions {
		if r.target.cluster == nil {
			return errors.New("expansions need a world that the benchmark starts")
		}
		if !r.clock.SleepUntil(ctx, expansion.At.Duration) {
			return nil
		}
		start := r.clock.Now()
		r.printf("%6.1fs  %s %s", start.Seconds(), expansion.Kind, expansion.Region)
		if err := r.expandWorld(ctx, expansion); err != nil {
			return fmt.Errorf("%s %s: %w", expansion.Kind, expansion.Region, err)
		}
		r.printf("%6.1fs  %s %s is complete", r.clock.Now().Seconds(), expansion.Kind, expansion.Region)
		r.expansions = append(r.expansions, ExpansionReport{expansion.Kind, expansion.Region, roundSeconds(start), roundSeconds(r.clock.Now())})
	}
	return nil
}

func (r *run) expandWorld(ctx context.Context, expansion scenario.Expansion) error {
	running, world := r.target.cluster, r.scenario.World
	machines, err := running.AllocateMachines(world.NodesPerCell)
	if err != nil {
		return err
	}
	err = running.EditTopology(ctx, func(editor *provision.Editor) (err error) {
		if expansion.Kind == scenario.AddCell {
			_, err = editor.AddCell(ctx, expansion.Region, machines)
		} else {
			_, err = editor.AddRegion(ctx, topology.RegionSpecification{
				Name: expansion.Region, ReplicaCount: world.NodesPerCell, ShardCount: world.ShardsPerCell, Machines: machines,
			})
		}
		return err
	})
	if err == nil && expansion.Kind == scenario.AddCell {
		err = running.EditTopology(ctx, func(editor *provision.Editor) error { return editor.Rebalance(ctx, expansion.Region) })
	}
	if err != nil {
		return err
	}
	return r.target.waitUntilHealthy(ctx)
}
