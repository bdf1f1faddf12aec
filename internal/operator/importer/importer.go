// Package importer loads existing inventories from a CSV file, as ordinary mints.
//
// A mint's idempotency key is made of the import's name and the mint's number
// within its player's inventory. Such keys never expire, so an import can be
// interrupted and repeated at any time, from any machine, and mints nothing twice.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	// FromLine skips the players that start before this line.
	FromLine int
	// StartTimestamps has a timestamp for each shard that follows its earlier writes and
	// precedes those of this run. An older result is thus that of an earlier run.
	StartTimestamps map[topology.ShardID]hlc.Timestamp
	// WindowSize is the number of outstanding requests.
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
}

// Progress counts the players whose mints are all committed.
type Progress struct {
	// PlayerCount includes the players before FromLine.
	PlayerCount int
	// PaidCount has the players who received assets in this run, and EmptyCount those whose quantities
	// are all zero. The others were skipped: they precede FromLine, or were imported under Name before.
	PaidCount, EmptyCount int
	// ResumeLine is a FromLine that skips only committed players.
	ResumeLine int
}

// CheckFile validates the whole file and sends nothing. The error has a line for each problem.
func (i *Importer) CheckFile(ctx context.Context, source io.Reader) (Summary, error) {
	type accountLine struct {
		account uint64
		line    int
	}
	var summary Summary
	problems, accounts := problemSet{}, make([][]accountLine, len(i.Layout))
	err := i.readInventories(source, i.normalizeInventory, func(next *inventory) error {
		summary.PlayerCount++
		summary.RowCount += next.rowCount
		accounts[next.player.Region] = append(accounts[next.player.Region], accountLine{next.player.Account, next.firstLine})
		return ctx.Err()
	}, func(found *lineError) error { return cmp.Or(ctx.Err(), problems.addProblem(found)) })
	for region, regionAccounts := range accounts {
		slices.SortFunc(regionAccounts, func(a, b accountLine) int {
			return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.line, b.line))
		})
		for index := 1; index < len(regionAccounts) && err == nil; index++ {
			if current := regionAccounts[index]; current.account == regionAccounts[index-1].account {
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

// outstandingRequest is a slot of the window. Requests are retired in file order.
type outstandingRequest struct {
	call           client.Call
	done           chan struct{}
	line           int
	shard          topology.ShardID
	isLastOfPlayer bool
}

type importRun struct {
	*Importer
	window                       []outstandingRequest
	submittedCount, retiredCount int
	progress                     Progress
	// isPlayerPaid is for the player whose requests are being retired.
	isPlayerPaid bool
	nextReport   time.Time
}

// ImportFile mints the inventories of a file that CheckFile accepted. It stops
// at the first request that does not commit.
func (i *Importer) ImportFile(ctx context.Context, source io.Reader) (Progress, error) {
	run := importRun{
		Importer: i, window: make([]outstandingRequest, i.WindowSize),
		progress: Progress{ResumeLine: i.FromLine}, nextReport: time.Now().Add(progressInterval),
	}
	for index := range run.window {
		slot := &run.window[index]
		slot.done = make(chan struct{}, 1)
		slot.call = client.Call{Timeout: requestTimeout, Done: func(*client.Call) { slot.done <- struct{}{} }}
	}
	err := i.readInventories(source, i.buildRequests, func(next *inventory) error { return run.submitInventory(ctx, next) },
		func(found *lineError) error { return found })
	for err == nil && run.retiredCount < run.submittedCount {
		err = run.retireRequest(ctx)
	}
	return run.progress, err
}

func (r *importRun) submitInventory(ctx context.Context, next *inventory) error {
	if next.firstLine < r.FromLine {
		r.progress.PlayerCount++
		return ctx.Err()
	}
	for index, request := range next.requests {
		if r.submittedCount-r.retiredCount == len(r.window) {
			if err := r.retireRequest(ctx); err != nil {
				return err
			}
		}
		slot := &r.window[r.submittedCount%len(r.window)]
		slot.call.Write, slot.line, slot.isLastOfPlayer = request, next.firstLine, index == len(next.requests)-1
		slot.shard = r.Layout.GetShardMap().GetPlayerShard(next.player)
		r.submittedCount++
		r.Submit(next.player.Region, &slot.call)
	}
	return ctx.Err()
}

func (r *importRun) retireRequest(ctx context.Context) error {
	slot := &r.window[r.retiredCount%len(r.window)]
	r.progress.ResumeLine = slot.line
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-slot.done:
	}
	response, isEmpty := &slot.call.WriteResponse, slot.call.Write.GetCreatePlayer() != nil
	if response.Outcome != sunreachv1.Outcome_OUTCOME_OK && (!isEmpty || response.Error.GetCode() != command.CodePlayerExists.String()) {
		return fmt.Errorf("line %d: player %q: %s: %s: %s", slot.line, slot.call.Write.Player,
			response.Outcome, response.Error.GetCode(), response.Error.GetMessage())
	}
	r.isPlayerPaid = r.isPlayerPaid || hlc.Timestamp(response.Timestamp) > r.StartTimestamps[slot.shard]
	if r.retiredCount++; slot.isLastOfPlayer {
		if r.progress.PlayerCount++; isEmpty {
			r.progress.EmptyCount++
		} else if r.isPlayerPaid {
			r.progress.PaidCount++
		}
		r.isPlayerPaid = false
	}
	if now := time.Now(); now.After(r.nextReport) {
		r.nextReport = now.Add(progressInterval)
		r.ReportProgress(r.progress)
	}
	return nil
}
