package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func (f *writeFlags) runControl(ctx context.Context, request *sunreachv1.WriteRequest) error {
	return printWriteResult(f.executeControl(ctx, request))
}

// executeControl executes a write that any region can decide, in the first one that answers. It repeats
// it in each region that has not confirmed it and that this machine reaches, so that a cut does not delay it.
func (f *writeFlags) executeControl(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	adminClient, world, err := f.connectAdmin(ctx)
	if err != nil {
		return nil, err
	}
	flags := writeFlags{f.connectionFlags, cmp.Or(f.Key, client.NewKey())}
	defer adminClient.Close()
	deciders := adminClient.ListDeciders(ctx, world, f.Addresses, flags.Key)
	attempts := controlAttempts{request: request, hasDeadlines: world.GetClusterVersion() >= format.Version3}
	if slices.ContainsFunc(deciders, hasKey) {
		// A retry gets the recorded results, and executes nowhere else.
		deciders = slices.DeleteFunc(deciders, func(decider admin.Decider) bool { return !decider.HasKey })
	} else if isReversible(request) {
		startKey := formatStartKey(flags.Key)
		if f.Key != "" && len(deciders) < len(world.Regions) {
			if witnesses := adminClient.ListDeciders(ctx, world, f.Addresses, startKey); len(witnesses) < max(len(deciders), 1) || slices.ContainsFunc(witnesses, hasKey) {
				return nil, fmt.Errorf("--key=%s: %w", f.Key, errMayHaveExecuted)
			}
		}
		attempts.observeTimestamp(adminClient.RecordKey(ctx, world, f.Addresses, deciders, startKey))
	}
	if len(deciders) == 0 {
		return flags.executeWrite(ctx, request) // Its error has the cause.
	}
	var regions []string
	for _, region := range world.Regions {
		regions = append(regions, region.Name)
	}
	response, err := executeInRegions(request, regions, deciders, func() (*sunreachv1.WriteResponse, error) {
		return attempts.executeNext(func() (*sunreachv1.WriteResponse, error) { return flags.executeWrite(ctx, request) })
	})
	return response, errors.Join(err, attempts.waitForExpiry(ctx))
}

func hasKey(decider admin.Decider) bool { return decider.HasKey }

// executeInRegions calls execute for each decider whose region may still lack the effect of request.
// It returns the first success, or else the first rejection, with the regions that may lack it in the end,
// and those that it reached only after its confirmation_deadline.
func executeInRegions(request *sunreachv1.WriteRequest, regions []string, deciders []admin.Decider,
	execute func() (*sunreachv1.WriteResponse, error),
) (result *sunreachv1.WriteResponse, resultErr error) {
	unconfirmed, isDecided := slices.Clone(regions), false
	unconfirmedByDeadline := slices.Clone(regions)
	for _, decider := range deciders {
		if !slices.Contains(unconfirmed, decider.Region) {
			continue
		}
		request.Player = decider.Player
		response, err := execute()
		isLate := isRepetitionLate(result.GetConfirmationDeadline(), response)
		isConfirmed := func(string) bool { return false }
		switch code := response.GetError().GetCode(); {
		case err == nil:
			isConfirmed = func(region string) bool { return !slices.Contains(response.GetUnconfirmedRegions(), region) }
			if !isDecided || resultErr != nil {
				result, resultErr, isDecided = response, nil, true
			}
		case code == command.CodeDropClosed.String() && request.GetControlDrop().GetAction() != sunreachv1.DropAction_DROP_ACTION_RESUME:
			// This region has stopped the drop, which says nothing of the others.
			isConfirmed = func(region string) bool { return region == decider.Region }
			if !isDecided {
				result, resultErr, isDecided = response, err, true
			}
		case isDecided:
		case response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REFUSED:
			result, resultErr = response, err // It had no effect, so another region may decide.
		default:
			return response, err
		}
		if unconfirmed = slices.DeleteFunc(unconfirmed, isConfirmed); !isLate {
			unconfirmedByDeadline = slices.DeleteFunc(unconfirmedByDeadline, isConfirmed)
		}
	}
	if isDecided {
		result.UnconfirmedRegions = unconfirmedByDeadline
	}
	return result, resultErr
}

// isRepetitionLate reports whether the regions that response confirms may have got the action after deadline, which is zero
// if there is none. A response with the same deadline confirms only regions that have met it, whatever its timestamp.
// A success without a deadline may be from a region that has missed a postponement and announced the drop.
func isRepetitionLate(deadline int64, response *sunreachv1.WriteResponse) bool {
	mayBeAnnounced := response.GetError() == nil && response.GetConfirmationDeadline() == 0
	return deadline != 0 && response.GetConfirmationDeadline() != deadline && (mayBeAnnounced || response.GetTimestamp()-response.GetTimestampLead() >= deadline)
}

func warnOfUnconfirmedRegions(response *sunreachv1.WriteResponse) {
	switch regions, deadline := response.GetUnconfirmedRegions(), response.GetConfirmationDeadline(); {
	case len(regions) == 0:
	case deadline != 0:
		fmt.Fprintf(os.Stderr, "Warning: not confirmed in %s by confirmation_deadline=%d, from when players there may see or buy the drop. "+
			"A region that has missed a postponement may have announced it earlier. "+
			"A region that still lacks the action applies it when it is reachable again.\n", strings.Join(regions, ", "), deadline)
	default:
		fmt.Fprintf(os.Stderr, "Warning: not confirmed in %s. A region applies the action when it is reachable again.\n", strings.Join(regions, ", "))
	}
}

type switchesCommand struct{ connectionFlags }

// Run asks a region directly if the first node does not reach it, unless --address names the nodes.
func (c *switchesCommand) Run(ctx context.Context) error {
	switches, err := c.readSwitches(ctx, "")
	if err != nil {
		return err
	}
	for index, region := range switches.GetRegions() {
		if !region.GetUnreachable() || len(c.Addresses) > 0 {
			continue
		}
		completeRegionSwitches(switches, index, func() (*sunreachv1.Switches, error) { return c.readSwitches(ctx, region.GetRegion()) })
	}
	return printMessage(switches)
}

// completeRegionSwitches replaces the unreachable region at index by what readDirectly gets from that region's own nodes.
// It repeats a read that lacks one of their shards, as during an election.
func completeRegionSwitches(switches *sunreachv1.Switches, index int, readDirectly func() (*sunreachv1.Switches, error)) {
	const maxAttemptCount = 3
	for attemptCount := 0; attemptCount < maxAttemptCount && switches.GetRegions()[index].GetUnreachable(); attemptCount++ {
		direct, err := readDirectly()
		if err != nil {
			return
		}
		switches.Regions[index] = direct.GetRegions()[index]
	}
}

func (c *switchesCommand) readSwitches(ctx context.Context, region string) (*sunreachv1.Switches, error) {
	economy, err := c.connectClient(ctx, region)
	if err != nil {
		return nil, err
	}
	defer economy.Close()
	response, err := economy.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetSwitches{GetSwitches: &sunreachv1.GetSwitchesRequest{}}})
	return response.GetSwitches(), err
}

type trailCommand struct {
	connectionFlags
	Player    string `help:"Print only the actions on this player."`
	Operation string `help:"Print only this operation, such as set_switch or mint."`
	Caller    string `help:"Print only the actions of this token subject."`
	PageSize  uint32 `placeholder:"N" help:"The most actions to print (default: 100)."`
	PageToken string `help:"The next_page_token of the previous page."`
}

func (c *trailCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListOperatorActions{
		ListOperatorActions: &sunreachv1.ListOperatorActionsRequest{
			Player: c.Player, Operation: c.Operation, Caller: c.Caller, PageSize: c.PageSize, PageToken: c.PageToken,
		},
	}}, (*sunreachv1.ReadResponse).GetOperatorActionPage)
}
