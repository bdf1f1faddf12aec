package main

import (
	"context"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

const (
	floodBatchSize = 1000
	// floodStreamCount is the number of nodes that get the flood, which is the first cell's or part of it.
	floodStreamCount = 3
)

// runFlood makes the busiest player a hot key until ctx ends, so that shards and nodes
// shed the workload's requests too. Its writes exceed every balance and change no inventory.
func (w *workload) runFlood(ctx context.Context, rate int) {
	var streams sync.WaitGroup
	defer streams.Wait()
	interval := floodStreamCount * floodBatchSize * time.Second / time.Duration(rate)
	for _, node := range w.nodes.byRegion[0][:floodStreamCount] {
		streams.Go(func() {
			for ctx.Err() == nil {
				w.floodNode(ctx, node, interval)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}

// floodNode sends a batch per interval until the stream fails. It records the first write of each batch.
func (w *workload) floodNode(ctx context.Context, node endpoint, interval time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := sunreachv1.NewEconomyServiceClient(node.connection).Batch(ctx)
	if err != nil {
		return
	}
	var outstanding sync.Map // From a write's ID to its *write.
	finishAttempt := func(id any, response *sunreachv1.WriteResponse) {
		if value, exists := outstanding.LoadAndDelete(id); exists {
			target := value.(*write)
			w.addAttempt(target, attempt{kind: attemptWrite, start: target.start, route: "flood/" + node.Name, response: response})
		}
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for firstID := uint64(1); ctx.Err() == nil; firstID += floodBatchSize {
			batch := w.newFloodBatch(firstID)
			outstanding.Store(firstID, w.addWrite(batch.Writes[0]))
			if stream.Send(batch) != nil {
				return
			}
			<-ticker.C
		}
	})
	for err == nil {
		var batch *sunreachv1.BatchResponse
		batch, err = stream.Recv()
		for index, id := range batch.GetWriteIds() {
			if id%floodBatchSize == 1 {
				finishAttempt(id, batch.Writes[index])
			}
		}
	}
	cancel()
	sender.Wait()
	for id := range outstanding.Range {
		finishAttempt(id, &sunreachv1.WriteResponse{Outcome: outcomeUnknown})
	}
}

func (w *workload) newFloodBatch(firstID uint64) *sunreachv1.BatchRequest {
	sink := &sunreachv1.WriteRequest_Sink{Sink: &sunreachv1.Sink{Reason: "vendor", Amounts: []*sunreachv1.Amount{newAmount("gold", 1e12)}}}
	batch := &sunreachv1.BatchRequest{}
	for index := range uint64(floodBatchSize) {
		batch.WriteIds = append(batch.WriteIds, firstID+index)
		batch.Writes = append(batch.Writes, &sunreachv1.WriteRequest{Player: w.players[0], IdempotencyKey: client.NewKey(), Operation: sink})
	}
	return batch
}
