package server_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/service/tracing/tracingtest"
)

func TestSlowRequestIsLoggedInTheCallersTraceOnEveryInterface(t *testing.T) {
	const traceID, idempotencyKey = "0af7651916cd43dd8448eb211c80319c", "private-key-text"
	const traceParent = "00-" + traceID + "-b7ad6b7169203331-00"
	transfer := servertest.NewTransfer("europe:1", idempotencyKey)
	sendUnary := func(ctx context.Context, _ *testing.T, _ *servertest.World, client sunreachv1.EconomyServiceClient) {
		_, _ = client.Write(ctx, transfer) // The log shows whether it arrived.
	}
	sendBatch := func(ctx context.Context, t *testing.T, _ *servertest.World, client sunreachv1.EconomyServiceClient) {
		stream, err := client.Batch(ctx)
		if err == nil {
			err = stream.Send(&sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{transfer}})
		}
		if err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		operation   string
		isAbandoned bool
		send        func(context.Context, *testing.T, *servertest.World, sunreachv1.EconomyServiceClient)
	}{
		"unary": {"transfer", false, sendUnary}, "abandoned unary": {"transfer", true, sendUnary},
		"batch": {"transfer", false, sendBatch}, "abandoned batch": {"transfer", true, sendBatch},
		"HTTP write": {"transfer", false, func(_ context.Context, t *testing.T, world *servertest.World, _ sunreachv1.EconomyServiceClient) {
			sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", idempotencyKey, "Traceparent", traceParent)
		}},
		"abandoned unary read that a handler started": {"list_player_bids", true, func(ctx context.Context, _ *testing.T, _ *servertest.World, client sunreachv1.EconomyServiceClient) {
			_, _ = client.ListPlayerBids(ctx, &sunreachv1.ListPlayerBidsRequest{Player: "europe:1"})
		}},
		"HTTP read": {"get_player", false, func(_ context.Context, t *testing.T, world *servertest.World, _ sunreachv1.EconomyServiceClient) {
			sendHTTP(t, world, "/v1/players/europe:1", "", "Traceparent", traceParent)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var now atomic.Int64
			var log tracingtest.Log
			now.Store(int64(time.Hour))
			tracer, err := tracing.Start(tracing.Config{
				GetLayout: func() topology.Layout { return topology.Layout{{Name: "europe", ShardCount: 6}} }, Logger: slog.New(slog.NewJSONHandler(&log, nil)),
				GetTime: func() time.Duration { return time.Duration(now.Load()) },
			})
			if err != nil {
				t.Fatal(err)
			}
			defer tracer.Close(t.Context())
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			completions := make(chan func(), 1)
			world := servertest.Start(t, servertest.Options{
				NodeCount: 1, Configure: func(config *server.Config) { config.Tracer = tracer },
				Script: func(node topology.NodeID, call *rpc.Call) bool {
					now.Add(int64(time.Second))
					if servertest.AnswerOK(node, call); test.isAbandoned {
						cancel()
						completions <- func() { servertest.Complete(call) }
					}
					return !test.isAbandoned
				},
				Register: func(target *server.Server) {
					target.RegisterReadHandler((*sunreachv1.ReadRequest_ListPlayerBids)(nil), server.ReadHandler{
						Start: func(_ *sunreachv1.ReadRequest, _ scheduler.Admitter, isCancelled func() bool, answer func(*sunreachv1.ReadResponse)) {
							now.Add(int64(time.Second))
							cancel()
							completions <- func() {
								servertest.WaitUntil(t, "the node sees the cancellation", isCancelled)
								answer(&sunreachv1.ReadResponse{})
							}
						},
					})
				},
			})
			connection, err := grpc.NewClient(world.Nodes[0].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			test.send(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+world.Token, "traceparent", traceParent),
				t, world, sunreachv1.NewEconomyServiceClient(connection))
			if test.isAbandoned {
				complete := <-completions
				connection.Close()
				complete()
			}
			servertest.WaitUntil(t, "the request is logged", func() bool { return len(log.GetText()) > 0 })
			text := log.GetText()
			if line := tracingtest.ParseLog(text)[0]; line.TraceID != traceID || line.Caller != "tester" || line.Operation != test.operation ||
				line.Player != "europe:1" || line.Outcome != "ok" || line.Stages["handler"] != 1000 {
				t.Errorf("log = %s", text)
			}
			if strings.Contains(string(text), world.Token) || strings.Contains(string(text), idempotencyKey) {
				t.Errorf("the log has the token or the idempotency key: %s", text)
			}
		})
	}
}
