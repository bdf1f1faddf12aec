// Package apibench times every operation through every client interface, on one
// cell of real nodes, to find the combinations that cost more than they should.
package apibench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// The kinds of idempotency key.
const (
	KeyUUIDv7 = "uuidv7"
	KeyOpaque = "opaque"
)

const (
	// loneCount is the number of requests that are sent one at a time.
	loneCount = 15
	// batchedFactor multiplies the request count and the concurrency of an
	// interface that batches.
	batchedFactor = 10
	concurrency   = 64
	callTimeout   = time.Minute
	retryDelay    = 20 * time.Millisecond
)

// Options configures Run.
type Options struct {
	// Filter selects rows by "operation interface keys".
	Filter *regexp.Regexp
	// RequestCount is the number of requests per row, before batchedFactor.
	RequestCount int
	// HasEqualLoad gives every interface the request count and the concurrency of one that batches.
	HasEqualLoad bool
	// InventorySize is the number of unique items of the large player.
	InventorySize int
	// ListingCount is the number of open listings of the searched item type.
	ListingCount int
	// TypeScriptDriver, if set, is the path of sdk/typescript's built bench/driver.js.
	TypeScriptDriver string
}

// Row is the result of one operation through one interface.
type Row struct {
	Operation, Interface, Keys string
	RequestsPerSecond          float64
	// LoneLatency is the median with one request in flight, and P99Latency is under load.
	LoneLatency, P99Latency time.Duration
	// ServerCPU, of all three nodes, and ClientCPU are per request.
	ServerCPU, ClientCPU time.Duration
}

// Run seeds running, which must be a new world with the region RegionName and the
// sample catalog, and passes each row to report. Any final outcome but OK is an error.
func Run(ctx context.Context, running *cluster.Cluster, options Options, report func(Row)) (err error) {
	clientOptions := running.GetProfile().GetClientOptions()
	clientOptions.Timeout = callTimeout
	connected, err := client.Connect(ctx, clientOptions)
	if err != nil {
		return err
	}
	defer connected.Close()
	drivers, closeDrivers, err := openDrivers(ctx, connected, clientOptions, running.GetWorld().ListNodes()[0], options.TypeScriptDriver)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeDrivers()) }()
	b := benchmark{running: running, world: world{client: connected}, options: options}
	if err := b.world.seed(ctx, options); err != nil {
		return err
	}
	for _, operation := range listCases() {
		keyKinds := []string{KeyUUIDv7, KeyOpaque}
		if operation.isRead {
			keyKinds = []string{"-"}
		}
		for _, keyKind := range keyKinds {
			for _, target := range drivers {
				row := Row{Operation: operation.name, Interface: target.name, Keys: keyKind}
				label := fmt.Sprint(row.Operation, " ", row.Interface, " ", row.Keys)
				if !options.Filter.MatchString(label) {
					continue
				}
				if err := b.measureRow(ctx, &row, operation, target); err != nil {
					return fmt.Errorf("%s: %w", label, err)
				}
				report(row)
			}
		}
	}
	return nil
}

type benchmark struct {
	running *cluster.Cluster
	world   world
	options Options
}

func (b *benchmark) measureRow(ctx context.Context, row *Row, operation benchmarkCase, target driver) error {
	count, workerCount := b.options.RequestCount, concurrency
	if target.isBatched || b.options.HasEqualLoad {
		count, workerCount = count*batchedFactor, workerCount*batchedFactor
	}
	if operation.maxCount > 0 {
		count = min(count, operation.maxCount)
	}
	requests, err := b.world.buildRequests(ctx, operation, row.Keys, loneCount+count)
	if err != nil {
		return err
	}
	lone, err := target.run(ctx, requests[:loneCount], 1)
	if err != nil {
		return err
	}
	startCPU, startError := b.getServerCPU()
	loaded, err := target.run(ctx, requests[loneCount:], workerCount)
	endCPU, endError := b.getServerCPU()
	if err := errors.Join(startError, err, endError); err != nil {
		return err
	}
	slices.Sort(lone.Latencies)
	slices.Sort(loaded.Latencies)
	row.RequestsPerSecond = float64(count) / loaded.Elapsed.Seconds()
	row.LoneLatency, row.P99Latency = lone.Latencies[loneCount/2], loaded.Latencies[count*99/100]
	row.ServerCPU, row.ClientCPU = (endCPU-startCPU)/time.Duration(count), loaded.ClientCPU/time.Duration(count)
	return nil
}

func (b *benchmark) getServerCPU() (total time.Duration, err error) {
	for _, node := range b.running.GetWorld().ListNodes() {
		usage, err := b.running.GetUsage(node.ID)
		if err != nil {
			return 0, err
		}
		total += usage.CPUTime
	}
	return total, nil
}
