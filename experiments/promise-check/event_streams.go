package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// Each region opens about lateStreamCount streams during the load, each for lateStreamPlayerCount players of any region.
	lateStreamCount, lateStreamPlayerCount = 16, 8
	minLateStreamInterval                  = 2 * time.Second
)

// eventStream is one logical stream over its successive connections.
type eventStream struct {
	players       []string
	afterVersions map[string]uint64
	// The stream has started between requestedAt and openedAt, which is zero until its first batch.
	requestedAt, openedAt int64
	// library is empty, or names the client that receives and resumes the stream.
	library string
	cursor  string
	entries []*sunreachv1.LedgerEntry
}

// startEventStreams follows each region's players from before their creation.
func (w *workload) startEventStreams(ctx context.Context, streams *sync.WaitGroup) error {
	for region := range regionNames {
		stream := w.addEventStream(slices.DeleteFunc(slices.Clone(w.players), func(player string) bool { return getRegion(player) != region }))
		for attemptCount := 1; stream.cursor == ""; attemptCount++ {
			if err := w.receiveEvents(ctx, region, stream, time.Second); attemptCount > finalAttemptCount {
				return fmt.Errorf("open the event stream of %s: %w", regionNames[region], err)
			}
		}
		streams.Go(func() { w.followEvents(ctx, region, stream) })
	}
	return nil
}

// openLateStreams opens streams from the finalization until loadContext ends. Half of their players start after a version that an earlier stream has delivered.
func (w *workload) openLateStreams(loadContext, streamContext context.Context, streams *sync.WaitGroup, duration time.Duration) {
	for {
		select {
		case <-time.After(max(minLateStreamInterval, duration/lateStreamCount)):
		case <-loadContext.Done():
			return
		}
		if !w.isFinalized() {
			continue
		}
		for region := range regionNames {
			var players []string
			for _, index := range rand.Perm(len(w.players))[:lateStreamPlayerCount] {
				players = append(players, w.players[index])
			}
			stream := w.addEventStream(players)
			w.mutex.Lock()
			for _, player := range players[:len(players)/2] {
				if delivered := groupByPlayer(w.record.eventStreams[getRegion(player)].entries)[player]; len(delivered) > 0 {
					stream.afterVersions[player] = delivered[rand.IntN(len(delivered))].Version
				}
			}
			w.mutex.Unlock()
			if libraries := w.nodes.libraries[region]; len(libraries) > 0 && rand.IntN(2) == 0 {
				streams.Go(func() { w.followEventsWithLibrary(streamContext, libraries[rand.IntN(len(libraries))], stream) })
			} else {
				streams.Go(func() { w.followEvents(streamContext, region, stream) })
			}
		}
	}
}

func (w *workload) addEventStream(players []string) *eventStream {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stream := &eventStream{players: players, afterVersions: map[string]uint64{}}
	w.record.eventStreams = append(w.record.eventStreams, stream)
	return stream
}

// followEvents moves stream to another node of region every few seconds, until ctx ends.
func (w *workload) followEvents(ctx context.Context, region int, stream *eventStream) {
	for ctx.Err() == nil {
		_ = w.receiveEvents(ctx, region, stream, rand.N(3*time.Second)) // The cursor resumes after any error.
		time.Sleep(20 * time.Millisecond)
	}
}

// followEventsWithLibrary leaves failover to the library, and opens the stream again only if that gives up.
func (w *workload) followEventsWithLibrary(ctx context.Context, selected *library, stream *eventStream) {
	w.mutex.Lock()
	stream.library = selected.name
	w.mutex.Unlock()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		selected.call(ctx, "StreamEvents", w.newStreamRequest(stream), libraryTimeout, func(payload string) {
			batch := &sunreachv1.LedgerBatch{}
			parsePayload(payload, batch)
			w.addEvents(stream, batch)
		})
	}
}

func (w *workload) newStreamRequest(stream *eventStream) *sunreachv1.StreamEventsRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := &sunreachv1.StreamEventsRequest{Players: stream.players, Cursor: stream.cursor}
	if stream.cursor == "" {
		request.AfterVersions, stream.requestedAt = stream.afterVersions, getTime()
	}
	return request
}

func (w *workload) addEvents(stream *eventStream, batch *sunreachv1.LedgerBatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if stream.entries, stream.cursor = append(stream.entries, batch.Entries...), batch.Cursor; stream.openedAt == 0 {
		stream.openedAt = getTime()
	}
}

func (w *workload) receiveEvents(ctx context.Context, region int, stream *eventStream, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	batches, err := sunreachv1.NewHistoryServiceClient(w.nodes.selectNode(region).connection).StreamEvents(ctx, w.newStreamRequest(stream))
	for err == nil {
		var batch *sunreachv1.LedgerBatch
		if batch, err = batches.Recv(); err == nil {
			w.addEvents(stream, batch)
		}
	}
	return err
}

// checkEventStream compares a stream with the players' ledgers, and its start with their observed versions.
func (c *checker) checkEventStream(stream *eventStream, ledgers map[string][]*sunreachv1.LedgerEntry, observations map[string][]observation) {
	events := groupByPlayer(stream.entries)
	for _, player := range stream.players {
		ledger, delivered := ledgers[player], events[player]
		skipped := ledger[:max(0, len(ledger)-len(delivered))]
		c.expect("G6 event streams deliver each entry once, in order", slices.EqualFunc(delivered, ledger[len(skipped):], isSameEvent),
			player, len(delivered), "events for", len(ledger), "entries")
		if version, isExact := stream.afterVersions[player]; isExact {
			isEarlier := func(entry *sunreachv1.LedgerEntry) bool { return entry.Version <= version }
			isLater := func(entry *sunreachv1.LedgerEntry) bool { return entry.Version > version }
			c.expect("G6 event streams start exactly at after_versions", !slices.ContainsFunc(skipped, isLater) && !slices.ContainsFunc(delivered, isEarlier) &&
				!slices.ContainsFunc(delivered, (*sunreachv1.LedgerEntry).GetMayPrecedeStart), player, version)
			continue
		}
		// The start is at or after minVersion. It precedes firstWriteVersion, that of a write which began after the opening.
		minVersion, firstWriteVersion := uint64(0), uint64(math.MaxUint64)
		for _, observed := range observations[player] {
			if observed.end < stream.requestedAt {
				minVersion = max(minVersion, observed.version)
			}
		}
		for _, decided := range c.decisions {
			if decided.request.Player == player && decided.result.Outcome == outcomeOK && decided.start > stream.openedAt && decided.result.Version > minVersion {
				firstWriteVersion = min(firstWriteVersion, decided.result.Version)
			}
		}
		c.expect("G6 event streams skip nothing after their opening", len(skipped) == 0 || skipped[len(skipped)-1].Version < firstWriteVersion, player, firstWriteVersion)
		c.expect("G6 event streams mark what precedes their opening", !slices.ContainsFunc(delivered, func(entry *sunreachv1.LedgerEntry) bool {
			return entry.Version <= minVersion && !entry.MayPrecedeStart
		}), player, minVersion)
	}
}

func isSameEvent(event, entry *sunreachv1.LedgerEntry) bool {
	event = proto.CloneOf(event)
	event.MayPrecedeStart = false
	return proto.Equal(event, entry)
}
