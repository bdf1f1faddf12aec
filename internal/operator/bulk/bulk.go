// Package bulk runs one action for each player of a file.
//
// A job keeps no state of its own. Each player's write has a permanent idempotency key that is made of the job's
// action and name, so the job can be interrupted and repeated from any machine, and affects nobody twice.
// No player's outcome stops it.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/operator/importer"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Action is what a job does to each player.
type Action string

// The actions.
const (
	ActionGrant    Action = "grant"
	ActionClawBack Action = "claw-back"
	ActionFreeze   Action = "freeze"
	ActionUnfreeze Action = "unfreeze"
)

// HasAmounts reports whether the action's file has assets and quantities.
func (a Action) HasAmounts() bool { return a == ActionGrant || a == ActionClawBack }

// Status is what has become of one player.
type Status string

// The statuses. A repetition of the job tries every player again whose status is neither of the first two.
const (
	StatusDone        Status = "done"
	StatusDoneEarlier Status = "done_earlier"
	// StatusReady replaces StatusDone in a dry run.
	StatusReady Status = "ready"
	// StatusSkipped has a code that says why the action does not apply.
	StatusSkipped Status = "skipped"
	// StatusFailed has had no effect. StatusUnknown may have had one.
	StatusFailed  Status = "failed"
	StatusUnknown Status = "unknown"
)

// codeNoAmounts is the Code of a player whose quantities are all zero.
const codeNoAmounts = "no_amounts"

// codeDuplicatePlayer is the Code of a claw-back's row whose player, under another ID, has another row.
const codeDuplicatePlayer = "duplicate_player"

// skippedCodes are the codes that concern a player instead of the job.
var skippedCodes = []command.Code{command.CodePlayerNotFound, command.CodePlayerErased, command.CodePlayerFrozen, command.CodeBalanceLimit}

// playerTimeout bounds the requests of one player, whose region may be down.
const playerTimeout = 30 * time.Second

// Client sends requests to one region.
type Client interface {
	Read(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	Write(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error)
}

// Job is one run over one file.
type Job struct {
	Action Action
	// Name scopes the idempotency keys, and is in each ledger entry's external reference.
	Name, Reason string
	// Shortfall is the policy of ActionClawBack.
	Shortfall sunreachv1.ShortfallPolicy
	IsDryRun  bool
	// WindowSize is the number of players in progress.
	WindowSize int
	File       *importer.Importer
	// GetClient returns the client of a player's home region. It is called concurrently.
	GetClient func(topology.RegionID) (Client, error)

	// runID is the run_id of this run's writes.
	runID uint32
	// movedPlayers has the current IDs of the moved players that this run has reached. A file can name several IDs of one.
	movedPlayers *sync.Map
	// clawedBackPlayers has the current ID of each finished row of a claw-back.
	clawedBackPlayers *sync.Map
}

// Result is the report of one player.
type Result struct {
	Line   int
	Player string
	Status Status
	// Code is empty unless the player was skipped or has failed.
	Code string
	// Shortfall is the number of units that a claw-back has not found, or in a dry run would not.
	Shortfall int64
	// NewPlayer is the current ID of a player who has moved, to which the action has gone.
	NewPlayer string
	// UnconfirmedRegions may not have applied a freeze or its end yet.
	UnconfirmedRegions []string
}

// IsMissed reports whether the file asks for something that the player has not got.
func (r *Result) IsMissed() bool { return r.Status == StatusSkipped && r.Code != codeNoAmounts }

// Run calls report for each player of a checked file, in file order. After the end of ctx or an error of report,
// it starts no further player, and reports those in progress.
func (j *Job) Run(ctx context.Context, source io.Reader, report func(Result) error) error {
	j.movedPlayers, j.clawedBackPlayers = &sync.Map{}, &sync.Map{}
	j.runID = importer.NewRunID()
	var window deque.Deque[chan Result]
	var reportErr error
	reportOldest := func() { reportErr = cmp.Or(reportErr, report(<-window.PopFront())) }
	err := j.File.ReadPlayers(source, func(player importer.Player) error {
		if window.Len() == j.WindowSize {
			reportOldest()
		}
		if err := cmp.Or(reportErr, ctx.Err()); err != nil {
			return err
		}
		finished := make(chan Result, 1)
		window.PushBack(finished)
		go func() { finished <- j.processPlayer(context.WithoutCancel(ctx), player) }()
		return nil
	})
	for window.Len() > 0 {
		reportOldest()
	}
	return cmp.Or(err, reportErr)
}

func (j *Job) buildWrite(player importer.Player) *sunreachv1.WriteRequest {
	request := &sunreachv1.WriteRequest{
		Player: j.File.Layout.FormatPlayer(player.ID), IdempotencyKey: fmt.Sprintf("bulk:%s:%s", j.Action, j.Name), ExternalReference: "bulk:" + j.Name, Bulk: true,
	}
	switch j.Action {
	case ActionGrant:
		request.Operation = &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: player.Amounts, Reason: j.Reason, RunId: j.runID}}
	case ActionClawBack:
		request.Operation = &sunreachv1.WriteRequest_ClawBack{ClawBack: &sunreachv1.ClawBack{Amounts: player.Amounts, Reason: j.Reason, ShortfallPolicy: j.Shortfall, RunId: j.runID}}
	case ActionFreeze, ActionUnfreeze:
		request.ExternalReference += " " + j.Reason // A freeze has no field for it.
		request.Operation = &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: j.Action == ActionFreeze, RunId: j.runID}}
	}
	return request
}

// processPlayer follows the player's moves. The key takes effect once under all of a player's IDs.
func (j *Job) processPlayer(ctx context.Context, player importer.Player) Result {
	ctx, cancel := context.WithTimeout(ctx, playerTimeout)
	defer cancel()
	result := Result{Line: player.Line, Player: j.File.Layout.FormatPlayer(player.ID)}
	if j.Action.HasAmounts() && len(player.Amounts) == 0 {
		result.Status, result.Code = StatusSkipped, codeNoAmounts
		return result
	}
	for {
		err := j.applyAction(ctx, player, &result)
		if moved, isFailure := errors.AsType[*client.Error](err); isFailure && getCode(err) == command.CodePlayerMoved.String() {
			result = Result{Line: result.Line, Player: result.Player, NewPlayer: moved.Player}
			if player.ID, err = j.File.Layout.ParsePlayer(moved.Player); err == nil {
				continue
			}
		}
		if err != nil {
			result.setFailure(err)
		} else if j.Action == ActionClawBack {
			// The key takes only one row's amounts, also if both have the same.
			if _, isRepeated := j.clawedBackPlayers.LoadOrStore(player.ID, nil); isRepeated {
				result.Status, result.Code, result.Shortfall = StatusFailed, codeDuplicatePlayer, 0
			}
		}
		return result
	}
}

// applyAction sets result unless it returns an error.
func (j *Job) applyAction(ctx context.Context, player importer.Player, result *Result) error {
	regionClient, err := j.GetClient(player.ID.Region)
	if err != nil {
		return err
	}
	request := j.buildWrite(player)
	if err := j.predictResult(ctx, regionClient, request, player.Amounts, result); err != nil || j.IsDryRun || result.Status == StatusSkipped {
		return err
	}
	// An earlier write is repeated too, because only that shows whether it had the same amounts.
	response, err := regionClient.Write(ctx, request)
	if result.Shortfall, result.UnconfirmedRegions = response.GetShortfall(), response.GetUnconfirmedRegions(); result.Status == StatusReady {
		result.Status = StatusDone
		if runID := response.GetRunId(); runID != 0 && runID != j.runID {
			result.Status = StatusDoneEarlier // An overlapping run has executed the key since predictResult.
		}
	}
	return err
}

// predictResult sets the result of a dry run. A player is never deleted, so a grant cannot create one that this has found.
func (j *Job) predictResult(ctx context.Context, regionClient Client, request *sunreachv1.WriteRequest, amounts []*sunreachv1.Amount, result *Result) error {
	statusQuery := &sunreachv1.GetRequestStatusRequest{Player: request.GetPlayer(), IdempotencyKey: request.GetIdempotencyKey()}
	response, err := regionClient.Read(ctx, &sunreachv1.ReadRequest{Bulk: true, Query: &sunreachv1.ReadRequest_GetRequestStatus{GetRequestStatus: statusQuery}})
	if recorded := response.GetRequestStatus(); recorded != nil {
		if failure := recorded.GetError(); failure != nil {
			return &client.Error{Outcome: recorded.GetOutcome(), Code: failure.GetCode(), Player: failure.GetPlayer()}
		}
		result.Status, result.Shortfall = StatusDoneEarlier, recorded.GetShortfall()
		return nil
	}
	if getCode(err) != command.CodeKeyNotFound.String() {
		return err
	}

	playerQuery := &sunreachv1.GetPlayerRequest{Player: request.GetPlayer(), PageSize: 1}
	if j.Action == ActionClawBack {
		playerQuery.PageSize = protocol.MaxInventoryPageSize
		for _, amount := range amounts {
			playerQuery.Assets = append(playerQuery.Assets, amount.GetAsset())
		}
	}
	if response, err = regionClient.Read(ctx, &sunreachv1.ReadRequest{Bulk: true, Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: playerQuery}}); err != nil {
		return err
	}
	switch result.Status = StatusReady; {
	case j.Action == ActionGrant && response.GetPlayer().GetFrozen():
		result.Status, result.Code = StatusSkipped, command.CodePlayerFrozen.String()
	case len(response.GetPlayer().GetPreviousPlayers()) > 0 && !j.claimMovedPlayer(request.GetPlayer()):
		result.Status = StatusDoneEarlier
	case j.Action == ActionClawBack:
		result.Shortfall = computeShortfall(response.GetPlayer(), amounts)
	}
	return nil
}

// claimMovedPlayer reports whether no other row of this run has led to the current ID player.
func (j *Job) claimMovedPlayer(player string) bool {
	_, isClaimed := j.movedPlayers.LoadOrStore(player, nil)
	return !isClaimed
}

// computeShortfall takes amounts of different assets.
func computeShortfall(view *sunreachv1.Player, amounts []*sunreachv1.Amount) (shortfall int64) {
	for _, amount := range amounts {
		missing := amount.GetQuantity()
		for _, present := range slices.Concat(view.GetAvailable(), view.GetClaimable()) {
			if present.GetAsset() == amount.GetAsset() {
				missing -= min(missing, present.GetQuantity())
			}
		}
		shortfall += min(missing, math.MaxInt64-shortfall)
	}
	return shortfall
}

func getCode(err error) string {
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		return failure.Code
	}
	return command.CodeUnavailable.String()
}

func (r *Result) setFailure(err error) {
	failure, _ := errors.AsType[*client.Error](err)
	switch r.Code = getCode(err); {
	case failure != nil && failure.Key != "" && (failure.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN || failure.Outcome == sunreachv1.Outcome_OUTCOME_PENDING):
		r.Status = StatusUnknown
	case slices.Contains(skippedCodes, protocol.FindCode(r.Code)):
		r.Status = StatusSkipped
	default:
		r.Status = StatusFailed
	}
}

// GetMinVersion returns the cluster version that a job needs: that of the external reference, which each of its writes has.
func GetMinVersion() format.Version {
	return apiversion.GetMinVersion(&sunreachv1.WriteRequest{ExternalReference: "job"})
}
