package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// maxExportConcurrency bounds the memory of an export, which may run beside the nodes.
const maxExportConcurrency = 16

// recordState audits the world and records its state. Each part exports a share
// of its own region's shards into its own history, and part 0 completes the audit.
func (r *run) recordState(ctx context.Context, phase history.Phase) error {
	defer checker.LimitHeapGrowth()()
	world, err := r.target.getWorld(ctx)
	if err != nil {
		return err
	}
	if len(world.Regions) > len(r.setup.Layout) {
		r.setup.Layout = world.Regions
		r.recorder.RecordSetup(r.setup)
	}
	options := admin.ExportOptions{AllReplicas: phase == history.PhaseFinal && !r.ExportsOneReplica, Concurrency: min(runtime.GOMAXPROCS(0), maxExportConcurrency)}
	if r.Part.Count > 1 {
		options.Group = r.parts
	}
	if options.AllReplicas {
		if err := r.waitForOwnRegions(ctx, world); err != nil {
			return err
		}
	}
	auditor := checker.NewDumpAuditor(r.recorder, phase)
	cut, err := auditor.AddExports(ctx, r.target.admin, world, options)
	if err != nil {
		return err
	}
	all, err := collectValues(ctx, r.parts, auditor.GetFindings())
	if err != nil || r.Part.Index != 0 {
		return err
	}
	for _, findings := range all[1:] {
		auditor.AddFindings(findings)
	}
	report, err := auditor.Finish(world.Regions, cut)
	if err != nil {
		return err
	}
	return checker.FinishDump(r.recorder, phase, report)
}

// waitForOwnRegions keeps the export from leaving out a restarted node, to which
// this part's connection may still be in its backoff.
func (r *run) waitForOwnRegions(ctx context.Context, world *topology.World) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for region, indexes := range r.parts.regionParts {
		if !slices.Contains(indexes, r.Part.Index) {
			continue
		}
		if err := r.target.admin.WaitForRegion(ctx, world, topology.RegionID(region), func(text string) { r.printf("  %s", text) }); err != nil {
			return fmt.Errorf("wait for region %s: %w", world.Regions[region].Name, err)
		}
	}
	return nil
}

// OwnsShard implements admin.ExportGroup.
func (p *parts) OwnsShard(shard topology.ShardID) bool {
	indexes := p.regionParts[shard.Region()]
	return indexes[shard.Index()%len(indexes)] == p.Index
}

// cutProposal is one part's arguments of AgreeOnCut.
type cutProposal struct {
	Cut     hlc.Timestamp
	Failure string
}

// AgreeOnCut implements admin.ExportGroup.
func (p *parts) AgreeOnCut(ctx context.Context, cut hlc.Timestamp, failure error) (hlc.Timestamp, error) {
	own := cutProposal{Cut: cut}
	if failure != nil {
		own.Failure = failure.Error()
	}
	proposals, err := gatherValues(ctx, p, own)
	for index, proposal := range proposals {
		if cut = max(cut, proposal.Cut); proposal.Failure != "" {
			err = errors.Join(err, fmt.Errorf("part %d: %s", index, proposal.Failure))
		}
	}
	return cut, err
}
