package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// The delay before an attempt grows by finalRetryDelay, so that the attempts outlast an election on a starved machine.
	finalAttemptCount, finalRetryDelay = 10, time.Second
	// attemptLifetime lets the attempts of the load's last moment reach their shards.
	attemptLifetime = 3 * time.Second
	// settlementTimeout exceeds the longest listing with the longest grace period.
	settlementTimeout = 90 * time.Second
	// convergenceTime lets the last settlements reach their players and the leaderboards.
	convergenceTime = 3 * time.Second
	// finalConcurrencyPerCore is low for the same reason as maxConcurrencyPerCore.
	finalConcurrencyPerCore = 16
)

// runConcurrently starts no further value after an error.
func runConcurrently[T any](values []T, run func(T) error) error {
	group, groupContext := errgroup.WithContext(context.Background())
	group.SetLimit(finalConcurrencyPerCore * runtime.GOMAXPROCS(0))
	for _, value := range values {
		if groupContext.Err() == nil {
			group.Go(func() error { return run(value) })
		}
	}
	return group.Wait()
}

// readFinalState waits for every timer, asks for the status of every key, and reads every object.
func (w *workload) readFinalState(ctx context.Context) error {
	w.nodes.isFinalPhase.Store(true)
	operator := &session{workload: w, ctx: ctx, Rand: rand.New(rand.NewPCG(0, 0))}
	for _, feature := range switchFeatures {
		operator.sendControl(newSetSwitch(feature, true))
	}
	time.Sleep(attemptLifetime)
	// The first round reveals the drops and the moves that got no answer.
	for _, step := range []func() error{
		func() error {
			return w.readStatuses(ctx, func(target *write) bool {
				return target.request.GetCreateDrop() != nil || target.request.GetMovePlayer() != nil
			})
		},
		operator.waitUntilSettled,
		func() error { return w.readStatuses(ctx, func(*write) bool { return true }) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	w.record.finalStart = getTime()
	for region := range regionNames {
		if err := w.exportLedger(ctx, region); err != nil {
			return err
		}
	}
	requests := append(slices.Repeat([]*sunreachv1.ReadRequest{newGetLeaderboard()}, 30), w.listCustomerReads()...)
	for _, player := range w.players {
		requests = append(requests, newGetPlayer(player))
	}
	for _, asset := range bookAssets {
		requests = append(requests, newGetOrderBook(asset))
	}
	for _, serial := range w.itemSerials[:min(len(w.itemSerials), 200)] {
		requests = append(requests, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{
			GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: serial, PageSize: 1000},
		}})
	}
	requests = append(requests, w.listObjectReads()...)
	if err := runConcurrently(requests, func(request *sunreachv1.ReadRequest) error { return w.readFinalObject(ctx, request) }); err != nil {
		return err
	}
	return w.waitForEventStreams(ctx)
}

func (w *workload) readStatuses(ctx context.Context, isSelected func(*write) bool) error {
	return runConcurrently(w.record.writes, func(target *write) error {
		if !isSelected(target) {
			return nil
		}
		for attemptCount := range finalAttemptCount {
			time.Sleep(time.Duration(attemptCount) * finalRetryDelay)
			response := w.sendAttempt(ctx, target, attemptStatus)
			if code := response.GetError().GetCode(); response.Outcome != outcomeError || slices.Contains([]string{"key_not_found", "key_expired", "player_moved", "player_erased"}, code) {
				return nil
			}
		}
		return fmt.Errorf("no status in a healthy world: %v", target)
	})
}

// listObjectReads returns a read of each listing, drop, trade and order that a result has revealed.
func (w *workload) listObjectReads() (requests []*sunreachv1.ReadRequest) {
	for _, current := range w.record.writes {
		switch result, _ := current.getResult(); {
		case result.GetId() == 0:
		case current.request.GetCreateListing() != nil:
			requests = append(requests, newGetListing(result.Id))
		case current.request.GetCreateDrop() != nil:
			requests = append(requests, newGetDrop(result.Id))
		case current.request.GetOpenTrade() != nil:
			requests = append(requests, newGetTrade(result.Id))
		case current.request.GetCreateOrder() != nil && result.Outcome == outcomeOK:
			requests = append(requests, newGetOrder(result.Id))
		}
	}
	return requests
}

// readFinalObject also reads the auctions of an announced drop.
func (w *workload) readFinalObject(ctx context.Context, request *sunreachv1.ReadRequest) error {
	for attemptCount := range finalAttemptCount {
		time.Sleep(time.Duration(attemptCount) * finalRetryDelay)
		if response := w.sendRead(ctx, rand.IntN(len(regionNames)), request); response != nil {
			var err error
			for _, id := range response.GetDrop().GetAuctionListingIds() {
				if !response.GetDrop().Unannounced {
					err = errors.Join(err, w.readFinalObject(ctx, newGetListing(id)))
				}
			}
			return err
		}
	}
	return fmt.Errorf("no answer in a healthy world: {%v}: {%v}", request, w.nodes.sendRead(ctx, 0, request).response)
}

// waitUntilSettled resumes paused drops, and waits until no player has escrow and no drop has a deadline ahead.
// After settlementTimeout it leaves the verdict to the rules.
func (s *session) waitUntilSettled() error {
	requests := slices.DeleteFunc(s.listObjectReads(), func(request *sunreachv1.ReadRequest) bool { return request.GetGetDrop() == nil })
	requests = append(requests, s.listCustomerReads()...)
	deadline := time.Now().Add(settlementTimeout)
	for _, player := range s.players {
		requests = append(requests, newGetPlayer(player))
	}
	for len(requests) > 0 && time.Now().Before(deadline) && s.ctx.Err() == nil {
		responses := s.sendReads(s.ctx, requests)
		var unsettled []*sunreachv1.ReadRequest
		for index, response := range responses {
			if drop := response.GetDrop(); drop.GetState() == "paused" {
				s.sendControl(newControlDrop(drop.DropId, actionResume))
			}
			if !isSettled(response) {
				unsettled = append(unsettled, requests[index])
			}
		}
		requests = unsettled
		time.Sleep(time.Second)
	}
	if len(requests) > 0 {
		log.Printf("%d objects are unsettled after %v, such as {%v}", len(requests), settlementTimeout, requests[0])
	}
	time.Sleep(convergenceTime)
	return s.ctx.Err()
}

// sendReads returns each request's response, or nil where it has failed.
func (w *workload) sendReads(ctx context.Context, requests []*sunreachv1.ReadRequest) []*sunreachv1.ReadResponse {
	responses := make([]*sunreachv1.ReadResponse, len(requests))
	_ = runConcurrently(requests, func(request *sunreachv1.ReadRequest) error {
		responses[slices.Index(requests, request)] = w.sendRead(ctx, rand.IntN(len(regionNames)), request)
		return nil
	})
	return responses
}

func isSettled(response *sunreachv1.ReadResponse) bool {
	if drop := response.GetDrop(); drop != nil {
		isWaiting := slices.Contains([]string{"scheduled", "paused", "drawing"}, drop.State) || drop.Draw != nil && drop.State == "open"
		return !isWaiting && !drop.Stale && (drop.OpenAuctionCount == 0 || drop.Unannounced)
	}
	player := response.GetPlayer()
	return player != nil && len(player.Held)+len(player.PendingRequests)+len(player.Escrow) == 0
}

// waitForEventStreams waits until every open stream has its players' last entries, or leaves the verdict to the rules after settlementTimeout.
func (w *workload) waitForEventStreams(ctx context.Context) error {
	ledgers := groupByPlayer(w.record.ledger)
	isBehind := func(stream *eventStream) bool {
		events := groupByPlayer(stream.entries)
		return stream.openedAt != 0 && slices.ContainsFunc(stream.players, func(player string) bool {
			last, delivered := ledgers[player][len(ledgers[player])-1], events[player]
			return last.Timestamp > stream.openedAt && (len(delivered) == 0 || delivered[len(delivered)-1].Id != last.Id)
		})
	}
	for deadline := time.Now().Add(settlementTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(time.Second) {
		w.mutex.Lock()
		isWaiting := slices.ContainsFunc(w.record.eventStreams, isBehind)
		w.mutex.Unlock()
		if !isWaiting {
			break
		}
	}
	return ctx.Err()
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
