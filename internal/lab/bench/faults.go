package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// faultRunner executes a scenario's timeline, chaos and stalls.
type faultRunner struct {
	*run

	mutex  sync.Mutex
	random *rand.Rand
	// busyCounts has the number of unrecovered faults of each cell and link, by name.
	busyCounts map[string]int
	reports    []FaultReport
	// failures are the reasons why faults did not take effect.
	failures []string
}

// activeFault is a fault with its targets selected.
type activeFault struct {
	scenario.Fault
	targetName string
	// end is when the fault is undone.
	end   time.Duration
	nodes []topology.Node
	cells []*topology.Cell
	links [][2]topology.RegionID
}

func newFaultRunner(r *run) (*faultRunner, error) {
	for index, fault := range r.scenario.Faults {
		if fault.Node != "" && fault.Node != scenario.NodeBusiest && fault.Node != scenario.NodeRandom {
			if _, _, err := r.target.world.ResolveNode(fault.Node); err != nil {
				return nil, fmt.Errorf("faults.%d.node: %w", index, err)
			}
		}
	}
	injectedKinds := slices.Clone(r.scenario.Chaos.Kinds)
	for _, fault := range r.scenario.Faults {
		if !fault.IsExternal {
			injectedKinds = append(injectedKinds, fault.Kind)
		}
	}
	if r.scenario.Stalls.IsEnabled() {
		injectedKinds = append(injectedKinds, scenario.FaultPause)
	}
	switch {
	case len(injectedKinds) == 0:
	case r.Part.Count > 1 || r.target.injector == nil:
		return nil, fmt.Errorf("faults %v cannot be injected into this world; inject them yourself and set external=true", injectedKinds)
	case r.target.cluster == nil && (slices.Contains(injectedKinds, scenario.FaultDegrade) || slices.Contains(injectedKinds, scenario.FaultSlowNode)):
		return nil, fmt.Errorf("a fault of kind %q or %q needs a world that the benchmark starts", scenario.FaultDegrade, scenario.FaultSlowNode)
	}
	return &faultRunner{run: r, random: rand.New(rand.NewPCG(r.Seed, 1<<63)), busyCounts: map[string]int{}}, nil
}

// runFaults returns once every fault has been undone and its targets have recovered.
func (f *faultRunner) runFaults(ctx context.Context) error {
	faults, ctx := errgroup.WithContext(ctx)
	for _, fault := range f.scenario.Faults {
		faults.Go(func() error {
			if fault.IsExternal {
				return f.observeFault(ctx, fault)
			}
			if !f.clock.SleepUntil(ctx, fault.At.Duration) {
				return nil
			}
			selected, err := f.selectTargets(ctx, fault)
			if errors.Is(err, errNoFreeTarget) {
				f.addFailure(selected, err)
				return nil
			}
			if err != nil {
				return err
			}
			return f.executeFault(ctx, selected)
		})
	}
	faults.Go(func() error { return f.runChaos(ctx, faults) })
	faults.Go(func() error { return f.runStalls(ctx) })
	return faults.Wait()
}

func (f *faultRunner) executeFault(ctx context.Context, fault *activeFault) error {
	start := f.clock.Now()
	f.printf("%6.1fs  fault: %s %s until %.1fs", start.Seconds(), fault.Kind, fault.targetName, fault.end.Seconds())
	inject := f.injectLinkFault
	if fault.Kind.IsPartial() {
		inject = f.injectPartialFault
	} else if fault.Kind.IsNodeFault() {
		inject = f.injectNodeFault
	}
	if err := inject(ctx, fault); err != nil {
		return fmt.Errorf("fault %s of %s: %w", fault.Kind, fault.targetName, err)
	}
	f.addReport(fault, start, f.clock.Now())
	if err := f.waitForRecovery(ctx, fault); err != nil {
		return fmt.Errorf("recovery from fault %s of %s: %w", fault.Kind, fault.targetName, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addBusyCounts(fault, -1)
	return nil
}

func (f *faultRunner) addReport(fault *activeFault, start, end time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reports = append(f.reports, FaultReport{
		Kind: fault.Kind, Target: fault.targetName, StartSeconds: roundSeconds(start), EndSeconds: roundSeconds(end),
		start: start, end: end, cells: fault.cells,
	})
	if f.Part.Index == 0 {
		f.recorder.RecordFault(history.Fault{
			Kind: string(fault.Kind), Target: fault.targetName, Start: f.clock.GetTimestamp(start), End: f.clock.GetTimestamp(end),
		})
	}
}

func (f *faultRunner) addFailure(fault *activeFault, reason error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failures = append(f.failures, fmt.Sprintf("fault %s of %s at %v did not take effect: %v", fault.Kind, fault.targetName, fault.At, reason))
}

// runChaos starts faults until too little of the run remains for one.
func (f *faultRunner) runChaos(ctx context.Context, faults *errgroup.Group) error {
	const retryInterval = 200 * time.Millisecond
	chaos := f.scenario.Chaos
	random := rand.New(rand.NewPCG(f.Seed, 1<<62))
	var kinds []scenario.FaultKind
	for at := chaos.At.Duration; len(chaos.Kinds) > 0 && f.clock.SleepUntil(ctx, at); {
		if len(kinds) == 0 {
			kinds = slices.Clone(chaos.Kinds)
			random.Shuffle(len(kinds), func(first, second int) { kinds[first], kinds[second] = kinds[second], kinds[first] })
		}
		if at+chaos.MinDuration.Duration > f.scenario.Duration.Duration {
			return nil
		}
		selected, err := f.selectTargets(ctx, f.drawFault(random, kinds[0], at))
		if errors.Is(err, errNoFreeTarget) {
			at = f.clock.Now() + retryInterval
			continue
		}
		if err != nil {
			return err
		}
		faults.Go(func() error { return f.executeFault(ctx, selected) })
		kinds = kinds[1:]
		at += time.Duration((0.5 + random.Float64()) * float64(chaos.MeanInterval.Duration))
	}
	return nil
}

func (f *faultRunner) drawFault(random *rand.Rand, kind scenario.FaultKind, at time.Duration) scenario.Fault {
	drawDuration := func(minimum, maximum time.Duration) scenario.Duration {
		return scenario.Duration{Duration: minimum + time.Duration(random.Float64()*float64(maximum-minimum))}
	}
	chaos := f.scenario.Chaos
	fault := scenario.Fault{
		Kind: kind, At: scenario.Duration{Duration: at}, Node: scenario.NodeRandom,
		Duration: drawDuration(chaos.MinDuration.Duration, min(chaos.MaxDuration.Duration, f.scenario.Duration.Duration-at)),
		Period:   drawDuration(100*time.Millisecond, 2*time.Second),
		Conditions: scenario.Conditions{
			Jitter: drawDuration(0, 100*time.Millisecond), LossShare: 0.05 * random.Float64(), BandwidthMbit: 10 + 90*random.Float64(),
		},
	}
	fault.Pause.Duration = fault.Period.Duration / 4
	if !kind.IsNodeFault() {
		regions := f.target.world.Regions
		order := random.Perm(len(regions))
		fault.Region, fault.Link = regions[order[0]].Name, []string{regions[order[0]].Name, regions[order[1]].Name}
	}
	return fault
}
