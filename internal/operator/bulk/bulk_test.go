package bulk

import (
	"cmp"
	"context"
	"reflect"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/importer"
)

// movedPlayerClient answers for a world whose only player has moved from europe:1 over europe:2 to oceania:3.
type movedPlayerClient struct{ writtenPlayers []string }

func (*movedPlayerClient) Read(_ context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	switch player := request.GetGetPlayer().GetPlayer(); player {
	case "":
		return nil, &client.Error{Code: "key_not_found"}
	case "europe:1", "europe:2":
		return nil, &client.Error{Code: "player_moved", Player: map[string]string{"europe:1": "europe:2", "europe:2": "oceania:3"}[player]}
	case "oceania:3":
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{PreviousPlayers: []string{"europe:2", "europe:1"}}}}, nil
	}
	return nil, &client.Error{Code: "player_not_found"}
}

func (c *movedPlayerClient) Write(_ context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	c.writtenPlayers = append(c.writtenPlayers, request.GetPlayer())
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK, UnconfirmedRegions: []string{"europe"}}, nil
}

func TestClawBackFailsASecondRowOfOnePlayer(t *testing.T) {
	job := Job{
		Action: ActionClawBack, WindowSize: 1, GetClient: func(topology.RegionID) (Client, error) { return &movedPlayerClient{}, nil },
		File: &importer.Importer{Layout: topology.Layout{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}}, Catalog: catalog.GetDefault()},
	}
	var outcomes []string
	err := job.Run(t.Context(), strings.NewReader("player,asset,quantity\neurope:1,gold,5\noceania:3,gold,5\n"), func(result Result) error {
		outcomes = append(outcomes, string(result.Status)+" "+result.Code)
		return nil
	})
	if expected := []string{"done ", "failed duplicate_player"}; err != nil || !reflect.DeepEqual(outcomes, expected) {
		t.Errorf("outcomes=%q and err=%v, expected %q", outcomes, err, expected)
	}
}

func TestJobFollowsMovesAndReportsUnconfirmedRegions(t *testing.T) {
	world := &movedPlayerClient{}
	job := Job{
		Action: ActionFreeze, WindowSize: 1, GetClient: func(topology.RegionID) (Client, error) { return world, nil },
		File: &importer.Importer{Layout: topology.Layout{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}}, Catalog: catalog.GetDefault(), HasOnlyPlayers: true},
	}
	var results []Result
	err := job.Run(t.Context(), strings.NewReader("europe:1\noceania:3\neurope:9\n"), func(result Result) error {
		results = append(results, result)
		return nil
	})
	expected := []Result{
		{Line: 1, Player: "europe:1", Status: StatusDone, NewPlayer: "oceania:3", UnconfirmedRegions: []string{"europe"}},
		{Line: 2, Player: "oceania:3", Status: StatusDoneEarlier, UnconfirmedRegions: []string{"europe"}},
		{Line: 3, Player: "europe:9", Status: StatusSkipped, Code: "player_not_found"},
	}
	if err != nil || !reflect.DeepEqual(results, expected) || !reflect.DeepEqual(world.writtenPlayers, []string{"oceania:3", "oceania:3"}) {
		t.Errorf("results=%+v, writes to %v and err=%v, expected %+v", results, world.writtenPlayers, err, expected)
	}
}

// overlappingRunClient hides a key's result from reads, as if every run had read it before the first write.
type overlappingRunClient struct {
	movedPlayerClient
	firstRunID uint32
}

func (c *overlappingRunClient) Write(_ context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	c.firstRunID = cmp.Or(c.firstRunID, request.GetMint().GetRunId(), request.GetClawBack().GetRunId(), request.GetFreezePlayer().GetRunId())
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK, RunId: c.firstRunID}, nil
}

// runOverlappingJobs returns the statuses that two overlapping runs report for one player.
func runOverlappingJobs(t *testing.T, action Action) (statuses []Status) {
	world := &overlappingRunClient{}
	job := Job{
		Action: action, WindowSize: 1, GetClient: func(topology.RegionID) (Client, error) { return world, nil },
		File: &importer.Importer{Layout: topology.Layout{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}}, Catalog: catalog.GetDefault()},
	}
	for range 2 {
		err := job.Run(t.Context(), strings.NewReader("player,asset,quantity\noceania:3,gold,5\n"), func(result Result) error {
			statuses = append(statuses, result.Status)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return statuses
}

func TestOnlyOneOfOverlappingRunsReportsDone(t *testing.T) {
	for _, action := range []Action{ActionGrant, ActionClawBack, ActionFreeze, ActionUnfreeze} {
		if statuses, expected := runOverlappingJobs(t, action), []Status{StatusDone, StatusDoneEarlier}; !reflect.DeepEqual(statuses, expected) {
			t.Errorf("action=%s: statuses=%q, expected %q", action, statuses, expected)
		}
	}
}
