// Package importer loads existing inventories from a CSV file, as ordinary mints. Package bulk reads its files with it too.
//
// A mint's idempotency key is made of the import's name and the mint's number
// within its player's inventory. Such keys never expire, so an import can be
// interrupted and repeated at any time, from any machine, and mints nothing twice.
// A player's requests run in sequence, so a key that conflicts stops the later ones.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	mintReason       = "import"
	requestTimeout   = 2 * time.Minute
	progressInterval = time.Second
)

// Importer imports one file.
type Importer struct {
	Layout  topology.Layout
	Catalog *catalog.Catalog
	// Name scopes the idempotency keys. A player is imported once for each name.
	Name string
	// IgnoredColumns has the headings of the columns that are not read.
	IgnoredColumns []string
	// HasOnlyPlayers says that the file has no column but that of the players.
	HasOnlyPlayers bool
	// FromLine skips the players that start before this line.
	FromLine int
	// StartTimestamps has a timestamp for each shard of the file's players that follows its earlier writes and
	// precedes those of this run. An older result is thus that of an earlier run. They decide only for a result without a run ID.
	StartTimestamps map[topology.ShardID]hlc.Timestamp
	// WindowSize is the number of outstanding requests, at most one for each player.
	WindowSize int
	// Submit sends a request to the given home region of its player.
	Submit func(topology.RegionID, *client.Call)
	// ReportProgress is called at intervals.
	ReportProgress func(Progress)
}

// Summary describes a valid file.
type Summary struct {
	PlayerCount int
	RowCount    int
	// Shards has the players' shards, except for players that FromLine skips.
	Shards map[topology.ShardID]bool
}

// Progress counts the players whose requests have ended.
type Progress struct {
	// PlayerCount includes the players before FromLine.
	PlayerCount int
	// PaidCount has the players who received assets in this run, and EmptyCount those whose quantities are all zero.
	// SkippedCount has those who precede FromLine, or were imported under Name before.
	PaidCount, EmptyCount, SkippedCount int
	// FailedCount has the players with a request that was not executed, and UnknownCount those with one
	// that may have been. Such a player is also in PaidCount if an earlier request paid.
	FailedCount, UnknownCount int
	// ResumeLine is a FromLine that skips only committed players.
	ResumeLine int
}

// CheckFile validates the whole file and sends nothing. The error has a line for each problem.
func (i *Importer) CheckFile(ctx context.Context, source io.Reader) (Summary, error) {
	return i.checkInventories(ctx, source, i.normalizeInventory)
}

// checkInventories is CheckFile with finish as the check of one player's rows.
func (i *Importer) checkInventories(ctx context.Context, source io.Reader, finish func(*inventory) *lineError) (Summary, error) {
	type accountLine struct {
		account uint64
		line    int
	}
	summary, shards := Summary{Shards: map[topology.ShardID]bool{}}, i.Layout.GetShardMap()
	problems, accounts := problemSet{}, make([][]accountLine, len(i.Layout))
	err := i.readInventories(source, finish, func(next *inventory) error {
		summary.PlayerCount++
		summary.RowCount += next.rowCount
		if next.firstLine >= i.FromLine {
			summary.Shards[shards.GetPlayerShard(next.player)] = true
		}
		accounts[next.player.Region] = append(accounts[next.player.Region], accountLine{next.player.Account, next.firstLine})
		return ctx.Err()
	}, func(found *lineError) error { return cmp.Or(ctx.Err(), problems.addProblem(found)) })
	for region, regionAccounts := range accounts {
		slices.SortFunc(regionAccounts, func(a, b accountLine) int {
			return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.line, b.line))
		})
		for index := 1; index < len(regionAccounts) && err == nil; index++ {
			switch current := regionAccounts[index]; {
			case current.account != regionAccounts[index-1].account:
			case i.HasOnlyPlayers:
				summary.PlayerCount-- // ReadPlayers skips the repetition.
			default:
				err = problems.addProblem(&lineError{current.line, fmt.Errorf("the rows of player %q are not adjacent; sort the file by player",
					i.Layout.FormatPlayer(topology.PlayerID{Region: topology.RegionID(region), Account: current.account}))})
			}
		}
	}
	if err := errors.Join(problems.joinProblems(), err); err != nil {
		return Summary{}, err
	}
	return summary, nil
}

// outstandingPlayer is a slot of the window. Players are retired in file order.
type outstandingPlayer struct {
	call client.Call
	// unsent has the player's requests after that of call.
	unsent          []*sunreachv1.WriteRequest
	done            chan struct{}
	line            int
	region          topology.RegionID
	startTimestamp  hlc.Timestamp
	isEmpty, isPaid bool
}

// isCommitted reports whether the slot's last request has had its effect, in this run or an earlier one.
func (p *outstandingPlayer) isCommitted() bool {
	response := &p.call.WriteResponse
	if response.Outcome == sunreachv1.Outcome_OUTCOME_OK {
		return true
	}
	// After the mints, create_player only checks its key, which precedes the check for a freeze.
	code := response.Error.GetCode()
	return p.call.Write.GetCreatePlayer() != nil && (code == command.CodePlayerExists.String() || !p.isEmpty && code == command.CodePlayerFrozen.String())
}

type importRun struct {
	*Importer
	// id is the run_id of the mints. It is not zero.
	id                           uint32
	window                       []outstandingPlayer
	submittedCount, retiredCount int
	progress                     Progress
	// failure is that of the first player whose requests did not all commit.
	failure    error
	nextReport time.Time
}

// ImportFile mints the inventories of a file that CheckFile accepted. It starts no further player
// after a request that does not commit or the end of ctx, and then waits for the outstanding ones.
func (i *Importer) ImportFile(ctx context.Context, source io.Reader) (Progress, error) {
	run := importRun{
		Importer: i, id: NewRunID(), window: make([]outstandingPlayer, i.WindowSize),
		progress: Progress{ResumeLine: i.FromLine}, nextReport: time.Now().Add(progressInterval),
	}
	for index := range run.window {
		slot := &run.window[index]
		slot.done = make(chan struct{}, 1)
		slot.call = client.Call{Timeout: requestTimeout, Done: func(*client.Call) { run.finishRequest(slot) }}
	}
	err := i.readInventories(source, i.buildRequests, func(next *inventory) error { return run.submitInventory(ctx, next) },
		func(found *lineError) error { return found })
	for run.retiredCount < run.submittedCount {
		run.retirePlayer()
	}
	return run.progress, cmp.Or(run.failure, err)
}

func (r *importRun) submitInventory(ctx context.Context, next *inventory) error {
	if next.firstLine < r.FromLine {
		r.progress.PlayerCount++
		r.progress.SkippedCount++
		return ctx.Err()
	}
	if r.submittedCount-r.retiredCount == len(r.window) {
		r.retirePlayer()
	}
	if err := cmp.Or(r.failure, ctx.Err()); err != nil {
		return err
	}
	slot := &r.window[r.submittedCount%len(r.window)]
	slot.unsent, slot.line, slot.region = next.requests, next.firstLine, next.player.Region
	slot.startTimestamp = r.StartTimestamps[r.Layout.GetShardMap().GetPlayerShard(next.player)]
	slot.isEmpty, slot.isPaid = len(next.rows) == 0, false
	r.submittedCount++
	r.submitRequest(slot)
	return nil
}

func (r *importRun) submitRequest(slot *outstandingPlayer) {
	slot.call.Write, slot.unsent = slot.unsent[0], slot.unsent[1:]
	if mint := slot.call.Write.GetMint(); mint != nil {
		mint.RunId = r.id
	}
	r.Submit(slot.region, &slot.call)
}

// hasExecutedMint reports whether the response of slot is to an attempt of this run.
func (r *importRun) hasExecutedMint(slot *outstandingPlayer) bool {
	response := &slot.call.WriteResponse
	return response.RunId == r.id || response.RunId == 0 && hlc.Timestamp(response.Timestamp) > slot.startTimestamp
}

// finishRequest runs on any goroutine, and modifies only slot.
func (r *importRun) finishRequest(slot *outstandingPlayer) {
	isCommitted := slot.isCommitted()
	if isCommitted && slot.call.Write.GetMint() != nil && r.hasExecutedMint(slot) {
		slot.isPaid = true
	}
	if isCommitted && len(slot.unsent) > 0 {
		r.submitRequest(slot)
	} else {
		slot.done <- struct{}{}
	}
}

func (r *importRun) retirePlayer() {
	slot := &r.window[r.retiredCount%len(r.window)]
	<-slot.done
	r.retiredCount++
	response, isCommitted := &slot.call.WriteResponse, slot.isCommitted()
	if r.failure == nil {
		if r.progress.ResumeLine = slot.line; !isCommitted {
			r.failure = fmt.Errorf("line %d: player %q: %s: %s: %s", slot.line, slot.call.Write.Player,
				response.Outcome, response.Error.GetCode(), response.Error.GetMessage())
		}
	}
	if r.progress.PlayerCount++; slot.isPaid {
		r.progress.PaidCount++
	}
	switch {
	case response.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN || response.Outcome == sunreachv1.Outcome_OUTCOME_PENDING:
		r.progress.UnknownCount++
	case !isCommitted:
		r.progress.FailedCount++
	case slot.isEmpty:
		r.progress.EmptyCount++
	case !slot.isPaid:
		r.progress.SkippedCount++
	}
	if now := time.Now(); now.After(r.nextReport) {
		r.nextReport = now.Add(progressInterval)
		r.ReportProgress(r.progress)
	}
}

// NewRunID returns a random run_id, which is not zero.
func NewRunID() uint32 { return 1 + rand.Uint32N(math.MaxUint32) }
