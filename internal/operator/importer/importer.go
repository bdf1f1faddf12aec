// Package importer loads existing inventories from a CSV file, as ordinary mints.
//
// A mint's idempotency key is made of the import's name and the mint's number
// within its player's inventory. Such keys never expire, so an import can be
// interrupted and repeated at any time, from any machine, and mints nothing twice.
package importer

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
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
	// ResumeLine is a FromLine that skips only committed players.
	ResumeLine int
}

// CheckFile validates the whole file and sends nothing.
func (i *Importer) CheckFile(ctx context.Context, source io.Reader) (Summary, error) {
	var summary Summary
	accounts := make([][]uint64, len(i.Layout))
	err := i.readInventories(source, i.normalizeInventory, func(next *inventory) error {
		summary.PlayerCount++
		summary.RowCount += next.rowCount
		accounts[next.player.Region] = append(accounts[next.player.Region], next.player.Account)
		return ctx.Err()
	})
	if err != nil {
		return Summary{}, err
	}
	for region, regionAccounts := range accounts {
		slices.Sort(regionAccounts)
		for index := 1; index < len(regionAccounts); index++ {
			if account := regionAccounts[index]; account == regionAccounts[index-1] {
				return Summary{}, fmt.Errorf("the rows of player %q are not adjacent; sort the file by player",
					i.Layout.FormatPlayer(topology.PlayerID{Region: topology.RegionID(region), Account: account}))
			}
		}
	}
	return summary, nil
}

// outstandingRequest is a slot of the window. Requests are retired in file order.
type outstandingRequest struct {
	call           client.Call
	done           chan struct{}
	line           int
	isLastOfPlayer bool
}

type importRun struct {
	*Importer
	window                       []outstandingRequest
	submittedCount, retiredCount int
	progress                     Progress
	nextReport                   time.Time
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
	err := i.readInventories(source, i.buildRequests, func(next *inventory) error { return run.submitInventory(ctx, next) })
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
	if response := &slot.call.WriteResponse; response.Outcome != sunreachv1.Outcome_OUTCOME_OK {
		return fmt.Errorf("line %d: player %q: %s: %s: %s", slot.line, slot.call.Write.Player,
			response.Outcome, response.Error.GetCode(), response.Error.GetMessage())
	}
	if r.retiredCount++; slot.isLastOfPlayer {
		r.progress.PlayerCount++
	}
	if now := time.Now(); now.After(r.nextReport) {
		r.nextReport = now.Add(progressInterval)
		r.ReportProgress(r.progress)
	}
	return nil
}
