// Package control executes an operator's writes for the command line and the console.
//
// A control is a set_switch or a control_drop. Any cell can decide one, under one of its players, and
// relays it to the others. A partition delays that relay, but the operator's machine may reach both
// sides. So an Executor repeats a control in each cell of a region that has not confirmed it.
//
// An idempotency key belongs to one player, so it cannot keep a second execution, in another region,
// from undoing a later control. The control_version in the key does: the highest one prevails.
package control

import (
	"context"
	"errors"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// ErrInvalidKey means that a control was not sent, because its key is not one of ChooseKey for it.
var ErrInvalidKey = errors.New("the key has no control_version for this control")

// Executor executes writes in one world.
type Executor struct {
	layout   topology.Layout
	regions  regionClient
	protocol protocol
}

// regionClient sends requests to the regions. Tests replace it.
type regionClient interface {
	// listDeciders returns, in the world's order, the cells whose player answers whether it has key.
	listDeciders(ctx context.Context, key string) []decider
	// send sends request to the region of its player, and retries it. The response is never nil.
	send(ctx context.Context, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse
	// readVersion returns the highest control_version that any region reports for the state that request sets, or zero.
	readVersion(ctx context.Context, request *sunreachv1.WriteRequest) int64
	// readDrop returns the drop as read through each region, or nil for one that lacks it or does not answer. The error says why.
	readDrop(ctx context.Context, id uint64) ([]*sunreachv1.Drop, error)
}

// protocol is the part that depends on the cluster version.
type protocol interface {
	// chooseKey and execute keep a reversible control from undoing a later one.
	chooseKey(ctx context.Context, request *sunreachv1.WriteRequest, earlierKeys []string) string
	execute(ctx context.Context, write Write) (*Result, error)
	// isRepetitionLate reports whether the regions that repetition confirms must still be reported, after the response first.
	isRepetitionLate(first, repetition *sunreachv1.WriteResponse) bool
	// isOverruled reports whether response says that a close or cancellation prevails over request in its region.
	isOverruled(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse) bool
	// describeExposure says what the players of response's unconfirmed regions can get of the drop, if anything.
	describeExposure(control *sunreachv1.ControlDrop, response *sunreachv1.WriteResponse) string
}

// NewExecutor returns an Executor that is valid while the topology is connection.World.
func NewExecutor(connection *Connection) *Executor {
	return newExecutor(connection.World.Regions, connection.World.GetClusterVersion(), connection)
}

func newExecutor(layout topology.Layout, version format.Version, regions regionClient) *Executor {
	executor := &Executor{layout: layout, regions: regions}
	executor.selectProtocol(version)
	return executor
}

// Write is an operator's action.
type Write struct {
	// Request lacks its idempotency_key and, if it is a control, its player. An Executor does not modify it.
	Request *sunreachv1.WriteRequest
	// Key is from ChooseKey. Any idempotency key will do unless Request is reversible.
	Key string
	// MayBeRetry says that an earlier call of Execute may have had Key.
	MayBeRetry bool
	// EarlierKeys are those of the writes without a result that set the same switch, freeze, pause or opening time.
	EarlierKeys []string
}

// Result is the combined result of a Write in all regions.
type Result struct {
	// Response is the first success, or else the most informative failure. Its unconfirmed_regions are those that remain.
	Response *sunreachv1.WriteResponse
	// Warning is empty unless Response has unconfirmed regions or is superseded.
	Warning string
	// UndecidedRegions are those in which an attempt may still execute, and then undo a later action.
	UndecidedRegions []string
	// UndecidedEarlierKeys maps each of Write.EarlierKeys that may still undo the Write to the regions in which it may.
	UndecidedEarlierKeys map[string][]string
	// overruledRegions are those of Response's unconfirmed regions in which a close or cancellation prevails.
	overruledRegions []string
	// expiresAt, if not zero, is when the attempts in UndecidedRegions can no longer execute.
	expiresAt time.Time
}

// isControl reports whether any region can decide request.
func isControl(request *sunreachv1.WriteRequest) bool {
	return request.GetSetSwitch() != nil || request.GetControlDrop() != nil
}

// isReversible reports whether request is a control that a later one can undo. Nothing undoes a drop's close or cancellation.
func isReversible(request *sunreachv1.WriteRequest) bool {
	action := request.GetControlDrop().GetAction()
	return isControl(request) && action != sunreachv1.DropAction_DROP_ACTION_CLOSE && action != sunreachv1.DropAction_DROP_ACTION_CANCEL
}

func isReschedule(request *sunreachv1.WriteRequest) bool {
	return request.GetControlDrop().GetAction() == sunreachv1.DropAction_DROP_ACTION_RESCHEDULE
}

// ChooseKey returns the key of a new action, which follows those of earlierKeys. It changes nothing in the world.
func (e *Executor) ChooseKey(ctx context.Context, request *sunreachv1.WriteRequest, earlierKeys []string) string {
	if !isReversible(request) {
		return client.NewKey()
	}
	return e.protocol.chooseKey(ctx, request, earlierKeys)
}

// Execute executes write. It returns an error only if it has not sent write.Request.
func (e *Executor) Execute(ctx context.Context, write Write) (result *Result, err error) {
	undecidedKeys := e.fenceEarlierKeys(ctx, write)
	switch {
	case isReversible(write.Request):
		result, err = e.protocol.execute(ctx, write)
	case isControl(write.Request):
		result = e.executeInRegions(ctx, buildRequest(write.Request, write.Key), e.regions.listDeciders(ctx, write.Key))
		result.UndecidedRegions = nil
	default:
		result = &Result{Response: e.regions.send(ctx, buildRequest(write.Request, write.Key))}
	}
	if err != nil {
		return nil, err
	}
	result.UndecidedEarlierKeys, result.Warning = undecidedKeys, e.formatWarning(write.Request, result)
	return result, nil
}

// WaitForExpiry clears r.UndecidedRegions once the attempts there can no longer execute, if they have a not_after.
func (r *Result) WaitForExpiry(ctx context.Context) {
	if len(r.UndecidedRegions) == 0 || r.expiresAt.IsZero() {
		return
	}
	select {
	case <-time.After(time.Until(r.expiresAt)):
		r.UndecidedRegions = nil
	case <-ctx.Done():
	}
}
