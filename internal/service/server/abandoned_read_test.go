package server_test

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestNodeServesAfterACallerAbandonsAUnarySharedRead(t *testing.T) {
	// Each read cancels its own caller, and is never answered.
	cancellations := make(chan context.CancelFunc, 1)
	startRead := func(*sunreachv1.ReadRequest, scheduler.Admitter, func() bool, func(*sunreachv1.ReadResponse)) {
		(<-cancellations)()
	}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerOK, Register: func(target *server.Server) {
		target.RegisterReadHandler((*sunreachv1.ReadRequest_GetDrop)(nil), server.ReadHandler{Start: startRead})
	}})
	service := sunreachv1.NewEconomyServiceClient(dial(t, world))
	for range 10 {
		ctx, cancel := context.WithCancel(withToken(t, world.Token))
		cancellations <- cancel
		if _, err := service.GetDrop(ctx, &sunreachv1.GetDropRequest{DropId: topology.NewObjectID(0, 1)}); status.Code(err) != codes.Canceled {
			t.Fatalf("GetDrop: err=%v, expected code=Canceled", err)
		}
	}
	if _, err := service.GetPlayer(withToken(t, world.Token), &sunreachv1.GetPlayerRequest{Player: "europe:1"}); err != nil {
		t.Errorf("GetPlayer after the abandoned reads: %v", err)
	}
}
