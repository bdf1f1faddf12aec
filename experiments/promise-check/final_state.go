package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	finalAttemptCount = 10
	// finalConcurrencyPerCore is low for the same reason as maxConcurrencyPerCore.
	finalConcurrencyPerCore = 16
)

func runConcurrently[T any](values []T, run func(T) error) error {
	var group errgroup.Group
	group.SetLimit(finalConcurrencyPerCore * runtime.GOMAXPROCS(0))
	for _, value := range values {
		group.Go(func() error { return run(value) })
	}
	return group.Wait()
}

// readFinalState waits for every timer, asks for the status of every key, and reads every object.
func (w *workload) readFinalState(ctx context.Context) error {
	time.Sleep(maxLifetime + 5*time.Second)
	w.record.finalStart = getTime()
	err := runConcurrently(w.record.writes, func(target *write) error {
		for range finalAttemptCount {
			response := w.sendAttempt(ctx, target, attemptStatus)
			if code := response.GetError().GetCode(); response.Outcome != outcomeError || code == "key_not_found" || code == "key_expired" {
				return nil
			}
		}
		return fmt.Errorf("no status in a healthy world: %v", target)
	})
	if err != nil {
		return err
	}
	for region := range regionNames {
		if err := w.exportLedger(ctx, region); err != nil {
			return err
		}
	}
	requests := slices.Repeat([]*sunreachv1.ReadRequest{newGetLeaderboard()}, 30)
	for _, player := range w.players {
		requests = append(requests, newGetPlayer(player))
	}
	for _, serial := range w.itemSerials[:min(len(w.itemSerials), 200)] {
		requests = append(requests, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{
			GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: serial, PageSize: 1000},
		}})
	}
	for _, listing := range w.auctions {
		requests = append(requests, newGetListing(listing.ListingId))
	}
	for _, current := range w.record.writes {
		switch result, _ := current.getResult(); {
		case result.GetId() == 0:
		case current.request.GetCreateListing() != nil:
			requests = append(requests, newGetListing(result.Id))
		case current.request.GetCreateDrop() != nil:
			requests = append(requests, newGetDrop(result.Id))
		case current.request.GetOpenTrade() != nil:
			requests = append(requests, newGetTrade(result.Id))
		}
	}
	return runConcurrently(requests, func(request *sunreachv1.ReadRequest) error {
		for range finalAttemptCount {
			if w.sendRead(ctx, rand.IntN(len(regionNames)), request) != nil {
				return nil
			}
		}
		return fmt.Errorf("no answer in a healthy world: {%v}: {%v}", request, w.nodes.sendRead(ctx, 0, request).response)
	})
}

func (w *workload) exportLedger(ctx context.Context, region int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	service := sunreachv1.NewHistoryServiceClient(w.nodes.byRegion[region][0].connection)
	stream, err := service.ExportLedger(ctx, &sunreachv1.ExportLedgerRequest{Regions: regionNames[region : region+1]})
	for err == nil {
		var batch *sunreachv1.LedgerBatch
		batch, err = stream.Recv()
		w.record.ledger = append(w.record.ledger, batch.GetEntries()...)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("export the ledger of %s: %w", regionNames[region], err)
}
