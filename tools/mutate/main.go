// Command mutate finds rules that no test protects. It makes one small change to
// a package at a time, through the go command's -overlay, and lists the changes
// that the tests pass with. It never writes to the source tree.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type options struct {
	sampleCount, jobCount, memoryLimitMiB  int
	seed                                   uint64
	filePattern, testPackages, testPattern string
	timeout                                time.Duration
}

func main() {
	var o options
	flag.IntVar(&o.sampleCount, "sample", 100, "Mutants to run for each package; 0 runs all.")
	flag.Uint64Var(&o.seed, "seed", 1, "Seed of the sample.")
	flag.IntVar(&o.jobCount, "jobs", 4, "Mutants that run at once, each on one core.")
	flag.StringVar(&o.filePattern, "files", "", "Mutate only files whose name matches this regular expression.")
	flag.StringVar(&o.testPackages, "tests", "", "Packages whose tests to run, separated by commas (default: the mutated package).")
	flag.StringVar(&o.testPattern, "run", "", "Run only tests that match this regular expression.")
	flag.DurationVar(&o.timeout, "timeout", 0, "Limit on one mutant's tests (default: 10 s more than three times that of the original).")
	flag.IntVar(&o.memoryLimitMiB, "memory-mib", 6144, "Limit on one test process's memory.")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := mutatePackages(ctx, o, flag.Args(), os.Stdout)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func mutatePackages(ctx context.Context, o options, patterns []string, output io.Writer) error {
	if o.jobCount < 1 || o.sampleCount < 0 {
		return fmt.Errorf("jobs=%d must be positive and sample=%d must not be negative", o.jobCount, o.sampleCount)
	}
	filePattern, err := regexp.Compile(o.filePattern)
	if err != nil {
		return fmt.Errorf("files=%q: %w", o.filePattern, err)
	}
	targets, err := listPackages(ctx, patterns)
	if err != nil {
		return err
	}
	for _, target := range targets {
		target.GoFiles = slices.DeleteFunc(target.GoFiles, func(name string) bool { return !filePattern.MatchString(name) })
		if err := mutatePackage(ctx, o, target, output); err != nil {
			return fmt.Errorf("%s: %w", target.ImportPath, err)
		}
	}
	return nil
}

func mutatePackage(ctx context.Context, o options, target goPackage, output io.Writer) (err error) {
	runner := &testRunner{options: o, testPackages: []goPackage{target}}
	if o.testPackages != "" {
		if runner.testPackages, err = listPackages(ctx, strings.Split(o.testPackages, ",")); err != nil {
			return err
		}
	}
	mutants, err := listMutants(target)
	if err != nil || len(mutants) == 0 {
		return err
	}
	covered, err := runner.measureBaseline(ctx, target)
	if err != nil {
		return err
	}
	totalCount := len(mutants)
	mutants = slices.DeleteFunc(mutants, func(m mutant) bool { return !covered.containsPosition(m.position) })
	uncoveredCount := totalCount - len(mutants)
	rand.New(rand.NewPCG(o.seed, 0)).Shuffle(len(mutants), func(i, j int) { mutants[i], mutants[j] = mutants[j], mutants[i] })
	if o.sampleCount > 0 {
		mutants = mutants[:min(len(mutants), o.sampleCount)]
	}

	var mutex sync.Mutex
	counts := map[outcome]int{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.jobCount)
	for _, m := range mutants {
		group.Go(func() error {
			result, err := runner.testMutant(ctx, m)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if counts[result]++; result == outcomeSurvived {
				fmt.Fprintln(output, "survived", m)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s: mutants=%d uncovered=%d sampled=%d killed=%d timed_out=%d survived=%d invalid=%d\n", target.ImportPath,
		totalCount, uncoveredCount, len(mutants), counts[outcomeKilled], counts[outcomeTimedOut], counts[outcomeSurvived], counts[outcomeInvalid])
	return err
}
