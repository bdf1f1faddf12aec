package server_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestWatchNodeReturnsOnAVerdictOrAfterItsWait(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	connection, err := client.Dial(world.Nodes[0].GRPCAddress, client.Options{Token: world.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	go world.Nodes[0].Server.AnnounceStalledNodes([]topology.NodeID{2})
	for _, testCase := range []struct {
		nodeID, waitMs uint32
		isStalled      bool
		code           codes.Code
	}{{2, 30_000, true, codes.OK}, {3, 1, false, codes.OK}, {2, 30_001, false, codes.InvalidArgument}} {
		liveness, err := sunreachv1.NewEconomyServiceClient(connection).WatchNode(t.Context(), &sunreachv1.WatchNodeRequest{NodeId: testCase.nodeID, WaitMs: testCase.waitMs})
		if liveness.GetStalled() != testCase.isStalled || status.Code(err) != testCase.code {
			t.Errorf("got {%v} and error %v; expected %+v", liveness, err, testCase)
		}
	}
}
