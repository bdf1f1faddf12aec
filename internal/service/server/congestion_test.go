package server

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	linkBytesPerSecond = 10_000_000
	// normalReadCount responses of inventorySizeBytes in each requestInterval fill 60% of the link.
	normalReadCount, inventorySizeBytes, requestInterval = 6, 10_000, 10 * time.Millisecond
)

// inventoryBackend has an idle event loop, and answers each read with inventorySizeBytes.
type inventoryBackend struct {
	Backend
	world    topology.World
	response sunreachv1.ReadResponse
}

func (b *inventoryBackend) GetWorld() *topology.World  { return &b.world }
func (*inventoryBackend) GetCatalog() *catalog.Catalog { return catalog.GetDefault() }
func (*inventoryBackend) GetQueueDelay() time.Duration { return 0 }

func (b *inventoryBackend) Submit(calls []*rpc.Call) {
	for _, call := range calls {
		call.Response = &b.response
	}
	calls[0].Receiver.Complete(calls)
}

// limitedStream is a Batch RPC whose responses cross a link of linkBytesPerSecond, in simulated time.
type limitedStream struct {
	grpc.ServerStream
	ctx      context.Context
	requests chan []byte
	// reads is indexed by request ID. It is complete once finishReads has returned.
	reads     []timedRead
	nextID    uint64
	serveDone chan error
}

type timedRead struct {
	sentAt, answeredAt time.Time
	errorCode          string
}

func openLimitedStream(t *testing.T) *limitedStream {
	backend := &inventoryBackend{}
	s, stream := newLimitedStream(t, backend, backend)
	go func() { stream.serveDone <- s.serveBatchStream(stream) }()
	return stream
}

// newLimitedStream initializes inventory, which backend is or embeds, and returns a stream that is not being served yet.
func newLimitedStream(t *testing.T, backend Backend, inventory *inventoryBackend) (*Server, *limitedStream) {
	path, ring := t.TempDir()+"/keys.toml", auth.NewKeyRing()
	if err := ring.Save(path); err != nil {
		t.Fatal(err)
	}
	verifier, err := auth.NewVerifier(path)
	if err != nil {
		t.Fatal(err)
	}
	token, _ := ring.Issue(auth.Claims{Role: auth.RoleGameServer, Subject: "service"}, time.Hour)
	principal, err := verifier.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	inventory.world = topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "europe", ShardCount: 1}}}
	inventory.response.Result = &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{Player: strings.Repeat("x", inventorySizeBytes)}}
	const maxReadCount = 50_000
	ctx, _ := newOpenCall(auth.NewContext(t.Context(), principal), sunreachv1.EconomyService_Batch_FullMethodName)
	stream := &limitedStream{
		ctx: ctx, requests: make(chan []byte, maxReadCount),
		reads: make([]timedRead, maxReadCount), serveDone: make(chan error),
	}
	return New(Config{Backend: backend, Verifier: verifier, Logger: slog.New(slog.DiscardHandler)}), stream
}

func (s *limitedStream) Context() context.Context { return s.ctx }

func (s *limitedStream) RecvMsg(frame any) error {
	request, isOpen := <-s.requests
	if !isOpen {
		return io.EOF
	}
	frame.(*grpccodec.Frame).Data = request
	return nil
}

func (s *limitedStream) SendMsg(frame any) error {
	data := frame.(*grpccodec.Frame).Data
	time.Sleep(time.Duration(len(data)) * time.Second / linkBytesPerSecond)
	var response sunreachv1.BatchResponse
	err := response.UnmarshalVTUnsafe(data)
	for index, id := range response.GetReadIds() {
		s.reads[id].answeredAt, s.reads[id].errorCode = time.Now(), strings.Clone(response.GetReads()[index].GetError().GetCode())
	}
	return err
}

// sendReads sends readCount reads in each requestInterval of duration.
func (s *limitedStream) sendReads(readCount int, duration time.Duration) {
	read := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1"}}}
	for range duration / requestInterval {
		var batch sunreachv1.BatchRequest
		for range readCount {
			batch.ReadIds, batch.Reads = append(batch.ReadIds, s.nextID), append(batch.Reads, read)
			s.reads[s.nextID].sentAt = time.Now()
			s.nextID++
		}
		s.requests <- grpccodec.AppendMessage(nil, &batch)
		time.Sleep(requestInterval)
	}
}

// finishReads ends the stream, and returns every read once it has its answer.
func (s *limitedStream) finishReads(t *testing.T) []timedRead {
	close(s.requests)
	if err := <-s.serveDone; err != nil {
		t.Fatal(err)
	}
	for id, read := range s.reads[:s.nextID] {
		if read.answeredAt.IsZero() || read.errorCode != "" && read.errorCode != "overloaded" {
			t.Fatalf("read id=%d is %+v, expected a result or overloaded", id, read)
		}
	}
	return s.reads[:s.nextID]
}

func TestStreamRecoversFromASurgeThatSaturatesItsLink(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const maxSurgeLatency, maxRecoveryTime, maxNormalLatency = 1500 * time.Millisecond, 3 * time.Second, 150 * time.Millisecond
		stream := openLimitedStream(t)
		stream.sendReads(3*normalReadCount, 10*time.Second)
		surgeEndedAt := time.Now()
		stream.sendReads(normalReadCount, 15*time.Second)
		var worstLatency, recoveryTime time.Duration
		for _, read := range stream.finishReads(t) {
			latency := read.answeredAt.Sub(read.sentAt)
			if worstLatency = max(worstLatency, latency); latency > maxNormalLatency || read.errorCode != "" {
				recoveryTime = read.sentAt.Sub(surgeEndedAt)
			}
		}
		if worstLatency > maxSurgeLatency || recoveryTime > maxRecoveryTime {
			t.Errorf("worst_latency=%v and recovery_time=%v, expected at most %v and %v", worstLatency, recoveryTime, maxSurgeLatency, maxRecoveryTime)
		}
	})
}

func TestBurstOfLargeReadsOnAnIdleStreamIsServed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		stream := openLimitedStream(t)
		for range 2 {
			stream.sendReads(300, 10*requestInterval) // 30 MB, which take the link 3 s.
			time.Sleep(4 * time.Second)
		}
		for id, read := range stream.finishReads(t) {
			if read.errorCode != "" {
				t.Fatalf("read id=%d has error_code=%q, expected none", id, read.errorCode)
			}
		}
	})
}

func TestReadsThatACongestedStreamRefusesAreCounted(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		backend := &inventoryBackend{}
		s, stream := newLimitedStream(t, backend, backend)
		go func() { stream.serveDone <- s.serveBatchStream(stream) }()
		stream.sendReads(3*normalReadCount, 3*time.Second)
		var refusedCount uint64
		for _, read := range stream.finishReads(t) {
			if read.errorCode != "" {
				refusedCount++
			}
		}
		if refusedCount == 0 || s.GetShedCount() != refusedCount {
			t.Errorf("shed_count=%d after %d refusals, expected the same positive number", s.GetShedCount(), refusedCount)
		}
	})
}
