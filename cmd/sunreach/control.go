package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/operator/control"
)

// controlFlags are embedded by every command that sends a switch or a drop's control.
type controlFlags struct {
	writeFlags
	PrintKey bool `help:"Execute nothing, and print a key for --key. A switch, pause, resumption or reschedule accepts no other key."`
}

// connectRegions returns a connection whose Admin the caller closes.
func (f *connectionFlags) connectRegions(ctx context.Context) (*control.Connection, error) {
	loaded, err := f.loadProfile()
	if err != nil {
		return nil, err
	}
	adminClient, world, err := f.connectAdmin(ctx)
	if err != nil {
		return nil, err
	}
	return &control.Connection{Admin: adminClient, Profile: loaded, World: world, UsesOnlyProfileNodes: len(f.Addresses) > 0}, nil
}

func (f *controlFlags) runControl(ctx context.Context, request *sunreachv1.WriteRequest) error {
	if f.PrintKey && f.Key != "" {
		return errors.New("--print-key and --key exclude each other")
	}
	connection, err := f.connectRegions(ctx)
	if err != nil {
		return err
	}
	defer connection.Admin.Close()
	executor := control.NewExecutor(connection)
	if f.PrintKey {
		fmt.Fprintln(standardOutput, executor.ChooseKey(ctx, request, nil))
		return nil
	}
	response, warning, err := executeControl(ctx, executor, request, f.Key)
	return printWriteResult(response, warning, err)
}

// executeControl is executeWrite for a control. If key is empty, the control is a new action.
func executeControl(ctx context.Context, executor *control.Executor, request *sunreachv1.WriteRequest, key string) (response *sunreachv1.WriteResponse, warning string, err error) {
	write := control.Write{Request: request, Key: key, MayBeRetry: key != ""}
	if !write.MayBeRetry {
		write.Key = executor.ChooseKey(ctx, request, nil)
	}
	result, err := executor.Execute(ctx, write)
	if errors.Is(err, control.ErrInvalidKey) {
		return nil, "", fmt.Errorf("--key=%s: %w; get one with --print-key, or omit --key", key, err)
	} else if err != nil {
		return nil, "", fmt.Errorf("--key=%s: %w; repeat it when that region answers, or omit --key to execute it as a new action", key, err)
	}
	result.WaitForExpiry(ctx)
	switch response = result.Response; {
	case response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK:
		detail := response.GetError()
		response, err = explainWriteResult(response, write.Key,
			&client.Error{Outcome: response.GetOutcome(), Code: detail.GetCode(), Message: detail.GetMessage(), Key: write.Key, Region: detail.GetRegion()})
	case len(result.UndecidedRegions) > 0:
		err = fmt.Errorf("an attempt in %s has no result; %w, so repeat it only with --key=%s", strings.Join(result.UndecidedRegions, ", "), errUncertainWrite, write.Key)
	}
	return response, result.Warning, err
}

type switchesCommand struct{ connectionFlags }

func (c *switchesCommand) Run(ctx context.Context) error {
	connection, err := c.connectRegions(ctx)
	if err != nil {
		// The token may permit the request but not GetWorld. Any other failure recurs here.
		request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetSwitches{GetSwitches: &sunreachv1.GetSwitchesRequest{}}}
		return runRead(ctx, &c.connectionFlags, request, (*sunreachv1.ReadResponse).GetSwitches)
	}
	defer connection.Admin.Close()
	switches, err := connection.ReadSwitches(ctx)
	if err != nil {
		return err
	}
	return printMessage(switches)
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
