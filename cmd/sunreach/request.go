package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/control"
)

// connectClient connects to a region or, if region is empty, to the first node that answers.
func (f *connectionFlags) connectClient(ctx context.Context, region string) (*client.Client, error) {
	loaded, err := f.loadProfile()
	if err != nil {
		return nil, err
	}
	options := loaded.GetClientOptions()
	options.Region, options.SilenceTimeout = region, control.SilenceTimeout
	options.MaxRetryQueueLength, options.OnAttempt = maxImportWindowSize, f.onAttempt
	return client.Connect(ctx, options)
}

// connectOwner connects to the region that executes a request, so that a cut between
// other regions and that one does not affect it. --address overrides the choice.
func (f *connectionFlags) connectOwner(ctx context.Context, findShard func(topology.Layout) (topology.ShardID, bool)) (*client.Client, error) {
	if len(f.Addresses) > 0 {
		return f.connectClient(ctx, "")
	}
	adminClient, world, err := f.connectAdmin(ctx)
	if err != nil {
		// The token may permit the request but not GetWorld. Any other failure recurs here.
		return f.connectClient(ctx, "")
	}
	adminClient.Close()
	shard, hasShard := findShard(world.Regions)
	if !hasShard {
		return f.connectClient(ctx, "")
	}
	economy, err := f.connectClient(ctx, world.Regions[shard.Region()].Name)
	if err != nil {
		return nil, fmt.Errorf("%w; to send the request through another region, pass --address with one of its nodes", err)
	}
	return economy, nil
}

// explainUnreachableRegion adds the operator's next step to a region_unreachable error.
func explainUnreachableRegion(err error) error {
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.Region != "" {
		return fmt.Errorf("%w; repeat the command when `sunreach status` shows that region %s is reachable", err, failure.Region)
	}
	return err
}

// runRead prints the part of the response that selectResult returns.
func runRead[Result proto.Message](ctx context.Context, flags *connectionFlags, request *sunreachv1.ReadRequest,
	selectResult func(*sunreachv1.ReadResponse) Result,
) error {
	economy, err := flags.connectOwner(ctx, routing.GetReadKey(request).FindShard)
	if err != nil {
		return err
	}
	defer economy.Close()
	response, err := economy.Read(ctx, request)
	if err != nil {
		return explainUnreachableRegion(err)
	}
	return printMessage(selectResult(response))
}

// writeFlags are embedded by every command that sends one write.
type writeFlags struct {
	connectionFlags
	Key string `help:"Idempotency key. Repeat a command with the same key to be sure that it takes effect once (default: a new key)."`
}

var (
	errEmptyKey       = errors.New("the idempotency key is empty")
	errUncertainWrite = errors.New("the write may take effect")
)

// AfterApply rejects an empty --key, such as an unset variable, with which each repetition would take effect.
func (f *writeFlags) AfterApply(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		if element.Flag != nil && element.Flag.Name == "key" && f.Key == "" {
			return fmt.Errorf("--key: %w", errEmptyKey)
		}
	}
	return f.connectionFlags.AfterApply(parsed)
}

func (f *writeFlags) runWrite(ctx context.Context, request *sunreachv1.WriteRequest) error {
	response, err := f.executeWrite(ctx, request)
	return printWriteResult(response, control.FormatWarning(response), err)
}

// printWriteResult prints response unless it is nil, and returns writeErr.
func printWriteResult(response *sunreachv1.WriteResponse, warning string, writeErr error) error {
	if response == nil {
		return writeErr
	}
	if warning != "" {
		defer fmt.Fprintln(os.Stderr, "Warning:", warning)
	}
	return errors.Join(printMessage(response), writeErr)
}

// executeWrite returns no response if the write was not sent, or has no final result.
func (f *writeFlags) executeWrite(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	// An unknown outcome of any attempt replaces the refusals of the others, and has no region.
	var unreachableRegion atomic.Value
	connection := f.connectionFlags
	connection.onAttempt = func(call *client.Call, _ client.Attempt) {
		if region := call.WriteResponse.GetError().GetRegion(); region != "" {
			unreachableRegion.Store(region)
		}
	}
	economy, err := connection.connectOwner(ctx, func(layout topology.Layout) (topology.ShardID, bool) {
		if request.GetPlayer() == "" {
			// Account 0 of the first region executes it, even if it names a listing or a drop.
			return layout.GetShardMap().GetPlayerShard(topology.PlayerID{}), true
		}
		return routing.NewPlayerKey(request.GetPlayer()).FindShard(layout)
	})
	if err != nil {
		return nil, err
	}
	defer economy.Close()
	request.IdempotencyKey = cmp.Or(f.Key, client.NewKey())
	response, err := economy.Write(ctx, request)
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN {
		failure.Region, _ = unreachableRegion.Load().(string)
	}
	return explainWriteResult(response, request.GetIdempotencyKey(), err)
}

// explainWriteResult adds the operator's next step to err. It returns no response if the write with key has no final result.
func explainWriteResult(response *sunreachv1.WriteResponse, key string, err error) (*sunreachv1.WriteResponse, error) {
	if control.IsUncertain(response) {
		return nil, fmt.Errorf("%w; %w, so repeat it only with --key=%s", explainUnreachableRegion(err), errUncertainWrite, key)
	}
	return response, explainUnreachableRegion(err)
}

// parseAmounts parses arguments of the form ASSET=QUANTITY or ASSET#SERIAL.
func parseAmounts(arguments []string) ([]*sunreachv1.Amount, error) {
	var amounts []*sunreachv1.Amount
	for _, argument := range arguments {
		var err error
		amount := &sunreachv1.Amount{Quantity: 1}
		if asset, serial, hasSerial := strings.Cut(argument, "#"); hasSerial {
			amount.Asset = asset
			amount.Serial, err = strconv.ParseUint(serial, 10, 64)
		} else {
			var quantity string
			amount.Asset, quantity, _ = strings.Cut(argument, "=")
			amount.Quantity, err = strconv.ParseInt(quantity, 10, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("amount %q must have the form ASSET=QUANTITY or ASSET#SERIAL, such as gold=100", argument)
		}
		amounts = append(amounts, amount)
	}
	return amounts, nil
}
