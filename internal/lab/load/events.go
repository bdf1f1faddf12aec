package load

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

// startEventStreams follows the worker's active players until the returned function is called.
func (w *worker) startEventStreams(ctx context.Context) (stop func()) {
	playersPerStream, region := w.scenario.EventStreams.PlayersPerStream, w.regions[w.region]
	if playersPerStream == 0 {
		return func() {}
	}
	var players []string
	for rank := w.index; rank < region.activeRanks.count; rank += w.count {
		players = append(players, w.layout.FormatPlayer(region.getPlayer(rank, region.activeSeed)))
	}
	// The order of the IDs is unrelated to the ranks, so the busiest players are on different streams.
	slices.Sort(players)
	// A collection then marks one object instead of one for each player.
	names := strings.Join(players, "")
	for index, player := range players {
		players[index], names = names[:len(player)], names[len(player):]
	}
	ctx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	for part := range slices.Chunk(players, playersPerStream) {
		streams.Go(func() { w.followEvents(ctx, part) })
	}
	return func() {
		cancel()
		streams.Wait()
	}
}

// followEvents checks and times the entries of one stream, which it reopens whenever the client gives it up.
func (w *worker) followEvents(ctx context.Context, players []string) {
	request, verifier := &sunreachv1.StreamEventsRequest{Players: players}, checker.NewStreamVerifier(players, currency)
	for {
		err := w.client.StreamEvents(ctx, request, func(batch *sunreachv1.LedgerBatch) error {
			request.Cursor = batch.GetCursor()
			w.timeEvents(batch.GetEntries())
			return verifier.CheckEntries(batch.GetEntries())
		})
		if ctx.Err() != nil {
			return
		}
		failure, isClientError := errors.AsType[*client.Error](err)
		w.attemptMutex.Lock()
		if isClientError {
			w.attemptMeasurements.Results[measure.Result{Operation: "stream_events", Code: failure.Code}]++
			w.attemptMeasurements.RecordLatency(measure.EventLag, 0, w.clock.Now(), measure.Infinite)
		} else {
			w.attemptMeasurements.Violations = append(w.attemptMeasurements.Violations, err.Error())
		}
		w.attemptMutex.Unlock()
		if !isClientError || !w.clock.SleepUntil(ctx, w.clock.Now()+time.Second) {
			return
		}
	}
}

func (w *worker) timeEvents(entries []*sunreachv1.LedgerEntry) {
	if len(entries) == 0 {
		return
	}
	now := w.clock.Now()
	var lag time.Duration
	for _, entry := range entries {
		lag = max(lag, time.Duration(int64(w.clock.GetTimestamp(now))-entry.GetTimestamp())*time.Microsecond)
	}
	w.attemptMutex.Lock()
	defer w.attemptMutex.Unlock()
	w.attemptMeasurements.RecordLatency(measure.EventLag, 0, now, lag)
	w.attemptMeasurements.AddCount(measure.StreamedEvents, 0, now, len(entries))
}
