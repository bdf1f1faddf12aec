package server_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func TestPlayerTokenReadsNoPendingRequestOfAnOperator(t *testing.T) {
	response := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{
		PendingRequests: []*sunreachv1.PendingRequest{{Operation: "create_drop", TargetId: 771}, {Operation: "bid", TargetId: 555}, {Operation: "control_drop", TargetId: 772}},
	}}}
	for _, isEncoded := range []bool{false, true} {
		world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
			if isEncoded {
				call.EncodedResponse = grpccodec.AppendMessage(nil, response)
			} else {
				call.Response = response
			}
			return true
		}})
		token := world.IssueToken(t, auth.RolePlayer, namedPlayer)
		if body := sendHTTP(t, world, "/v1/players/"+namedPlayer, "", "Authorization", "Bearer "+token).body; strings.Contains(body, "77") || !strings.Contains(body, "555") {
			t.Errorf("isEncoded=%v: the player reads %s, expected only the bid", isEncoded, body)
		}
		if body := sendHTTP(t, world, "/v1/players/"+namedPlayer, "").body; !strings.Contains(body, "771") {
			t.Errorf("isEncoded=%v: the operator reads %s, expected every request", isEncoded, body)
		}
	}
}

func TestLedgerOfAPlayerTokenAsksTheTrailOnceForEachSubject(t *testing.T) {
	var trailReadCount atomic.Int64
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if call.Query.GetListOperatorActions() != nil {
			trailReadCount.Add(1)
		}
		return servertest.AnswerOK(node, call)
	}, Register: func(s *server.Server) { sunreachv1.RegisterHistoryServiceServer(s, rewardHistory{}) }})
	ctx := withToken(t, world.IssueToken(t, auth.RolePlayer, namedPlayer))
	for range 2 {
		stream, err := sunreachv1.NewHistoryServiceClient(dial(t, world)).StreamEvents(ctx, &sunreachv1.StreamEventsRequest{Players: []string{namedPlayer}})
		requireSuccess(t, err)
		batch, err := stream.Recv()
		if requireSuccess(t, err); batch.GetEntries()[7].GetReason() != "match_7" || trailReadCount.Load() != 1 {
			t.Errorf("reason=%q after %d reads of the trail, expected match_7 after one", batch.GetEntries()[7].GetReason(), trailReadCount.Load())
		}
	}
}

// rewardHistory streams a game server's mints, each with its own reason.
type rewardHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
}

func (rewardHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, stream sunreachv1.HistoryService_StreamEventsServer) error {
	batch := &sunreachv1.LedgerBatch{}
	for index := range 10 {
		batch.Entries = append(batch.Entries, &sunreachv1.LedgerEntry{Player: namedPlayer, Kind: "mint", Service: "zone-1", Reason: "match_" + strconv.Itoa(index)})
	}
	// A deposit's sink is in no trail, even if an operator has caused it, so it must not decide for its subject.
	batch.Entries = append(batch.Entries, &sunreachv1.LedgerEntry{Player: namedPlayer, Kind: "sink", Service: "ana", Reason: "listing_deposit", ReferenceId: 7})
	// Nor may a discard, which the trail of cluster version 2 lacks.
	batch.Entries = append(batch.Entries, &sunreachv1.LedgerEntry{Player: namedPlayer, Kind: "sink", Service: "ana", Reason: "discarded"})
	return stream.Send(batch)
}

// counterpartyHistory streams one entry with each counterparty.
type counterpartyHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
}

func (counterpartyHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, stream sunreachv1.HistoryService_StreamEventsServer) error {
	return stream.Send(&sunreachv1.LedgerBatch{Entries: []*sunreachv1.LedgerEntry{{Counterparty: "europe:2"}, {Counterparty: "europe:3"}, {Counterparty: "europe:5"}, {Counterparty: "oceania:4"}}})
}

func TestEventsOfAPlayerTokenNameOnlyPlayersWhoAreNotErased(t *testing.T) {
	var callerRegion atomic.Uint32
	world := servertest.Start(t, servertest.Options{
		NodeCount: 1, Register: func(s *server.Server) { sunreachv1.RegisterHistoryServiceServer(s, counterpartyHistory{}) },
		Script: func(node topology.NodeID, call *rpc.Call) bool {
			switch call.Query.GetListPlayerBids().GetPlayer() {
			case "europe:3":
				return servertest.AnswerCode(command.CodePlayerErased)(node, call)
			case "europe:5":
				return false
			case "oceania:4":
				if region := topology.RegionID(callerRegion.Load()); call.Shard.Region() != region {
					t.Errorf("the lookup of a counterparty went to shard %s, outside the caller's region=%d", call.Shard, region)
				}
				return servertest.AnswerCode(command.CodeInvalidArgument)(node, call)
			}
			return servertest.AnswerOK(node, call)
		},
	})
	for player, expected := range map[string]string{namedPlayer: "europe:2 hidden hidden oceania:4 ", "oceania:9": "europe:2 hidden hidden oceania:4 ", "europe:3": "player_erased"} {
		if callerRegion.Store(0); strings.HasPrefix(player, "oceania") {
			callerRegion.Store(1)
		}
		ctx := withToken(t, world.IssueToken(t, auth.RolePlayer, player))
		stream, err := sunreachv1.NewHistoryServiceClient(dial(t, world)).StreamEvents(ctx, &sunreachv1.StreamEventsRequest{Players: []string{player}})
		requireSuccess(t, err)
		batch, err := stream.Recv()
		actual := ""
		for _, entry := range batch.GetEntries() {
			actual += entry.GetCounterparty() + " "
		}
		if actual != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("%s reads %q with error=%v, expected %q", player, actual, err, expected)
		}
	}
}

func TestRefusedLookupHidesNoCounterparty(t *testing.T) {
	world := servertest.Start(t, servertest.Options{
		NodeCount: 1, Register: func(s *server.Server) { sunreachv1.RegisterHistoryServiceServer(s, counterpartyHistory{}) },
		Script: servertest.AnswerCode(command.CodeOverloaded),
	})
	ctx := withToken(t, world.IssueToken(t, auth.RolePlayer, namedPlayer))
	history := sunreachv1.NewHistoryServiceClient(dial(t, world))
	var page *sunreachv1.LedgerEntryPage
	var err error
	// On a stalled machine, the lookup's timeout can precede its refusal.
	for attemptCount := 0; err == nil && attemptCount < 20; attemptCount++ {
		page, err = history.ListLedgerEntries(ctx, &sunreachv1.ListLedgerEntriesRequest{Player: namedPlayer})
	}
	if err == nil || !strings.Contains(err.Error(), "overloaded") {
		t.Errorf("page=%v and error=%v, expected overloaded", page, err)
	}
}

func (counterpartyHistory) ListLedgerEntries(context.Context, *sunreachv1.ListLedgerEntriesRequest) (*sunreachv1.LedgerEntryPage, error) {
	return &sunreachv1.LedgerEntryPage{Entries: []*sunreachv1.LedgerEntry{{Counterparty: "europe:2"}}}, nil
}
