package history

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/scheduler"
)

// switchedAdmitter refuses backfills, after a wait, until isOpen.
type switchedAdmitter struct {
	isOpen       atomic.Bool
	runningCount atomic.Int64
}

func (a *switchedAdmitter) Admit(class scheduler.Class, _ uint32, start func(scheduler.Release)) bool {
	if class == scheduler.ClassBackfill && !a.isOpen.Load() {
		time.AfterFunc(500*time.Millisecond, func() { start(nil) })
		return false
	}
	a.runningCount.Add(1)
	start(func(uint32) { a.runningCount.Add(-1) })
	return true
}

type admittedOutput struct {
	grpc.ServerStreamingServer[sunreachv1.LedgerBatch]
	admitter scheduler.Admitter
}

func (o admittedOutput) Context() context.Context {
	return scheduler.WithAdmitter(o.ServerStreamingServer.Context(), o.admitter)
}

func TestBackfillWaitsForItsCallersFlow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w, admitter := newFinalizedWorld(t), new(switchedAdmitter)
		w.mintAsset("oceania:1", "gold", 1)
		events := openStream(t, func(request *sunreachv1.StreamEventsRequest, output grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
			return w.service.StreamEvents(request, admittedOutput{output, admitter})
		}, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, AfterVersions: map[string]uint64{"oceania:1": 0}})
		if entries := events.receiveEntries(5 * time.Second); len(entries) > 0 || len(events.last.GetMissingRegions()) > 0 {
			t.Fatalf("entries=%v and missing_regions=%q before any read is admitted, expected none", entries, events.last.GetMissingRegions())
		}
		admitter.isOpen.Store(true)
		if checkQuantities(t, events.receiveEntries(3*time.Second), 1); admitter.runningCount.Load() != 0 {
			t.Errorf("%d admitted reads were not released", admitter.runningCount.Load())
		}
	})
}
