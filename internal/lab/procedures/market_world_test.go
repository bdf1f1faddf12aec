package procedures

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// marketWorld is a running world of europe and oceania, with a public client in each.
type marketWorld struct {
	t       *testing.T
	ctx     context.Context
	running *cluster.Cluster
	clients []*client.Client
}

func startMarketWorld(t *testing.T) *marketWorld { return startMarketWorldAt(t, format.Latest) }

func startMarketWorldAt(t *testing.T, version format.Version) *marketWorld {
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	t.Cleanup(cancel)
	regions := []cluster.Region{{Name: "europe", ShardCount: 2}, {Name: "oceania", ShardCount: 2}}
	w := &marketWorld{t: t, ctx: ctx, running: clustertest.Start(t, cluster.Config{Directory: t.TempDir(), Regions: regions, ClusterVersion: version})}
	for _, region := range regions {
		options := w.running.GetProfile().GetClientOptions()
		options.Region = region.Name
		connected, err := client.Connect(ctx, options)
		w.requireNoError(err)
		t.Cleanup(connected.Close)
		w.clients = append(w.clients, connected)
	}
	return w
}

func (w *marketWorld) requireNoError(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *marketWorld) requireEqual(name string, actual any, expected string) {
	w.t.Helper()
	if fmt.Sprint(actual) != expected {
		w.t.Fatalf("%s = %v, expected %s", name, actual, expected)
	}
}

func (w *marketWorld) getPlayerShard(player string) topology.ShardID {
	id, err := w.running.GetWorld().Regions.ParsePlayer(player)
	w.requireNoError(err)
	return w.running.GetWorld().GetShardMap().GetPlayerShard(id)
}

// buildWrite parses a request in the text format, and gives it a new key.
func (w *marketWorld) buildWrite(player, format string, arguments ...any) *sunreachv1.WriteRequest {
	request := &sunreachv1.WriteRequest{}
	w.requireNoError(prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
	request.Player, request.IdempotencyKey = player, client.NewKey()
	return request
}

// executeWrite repeats request until it is decided. It may run on any goroutine.
func (w *marketWorld) executeWrite(request *sunreachv1.WriteRequest) (response *sunreachv1.WriteResponse) {
	err := admin.PollUntil(w.ctx, func() (err error) {
		response, err = w.clients[w.getPlayerShard(request.Player).Region()].Write(w.ctx, request)
		if outcome := response.GetOutcome(); outcome == sunreachv1.Outcome_OUTCOME_OK || outcome == sunreachv1.Outcome_OUTCOME_REJECTED {
			return nil
		}
		return fmt.Errorf("request {%v} has the response {%v}: %w", request, response, err)
	})
	if err != nil {
		w.t.Error(err)
	}
	return response
}

// requireWrite takes an empty expectedCode for success.
func (w *marketWorld) requireWrite(expectedCode, player, format string, arguments ...any) *sunreachv1.WriteResponse {
	w.t.Helper()
	request := w.buildWrite(player, format, arguments...)
	response := w.executeWrite(request)
	w.requireEqual(fmt.Sprintf("the code of {%v}", request), response.GetError().GetCode(), expectedCode)
	return response
}

// waitForRead repeats a read in the text format, through the client of region, until describe returns expected.
func (w *marketWorld) waitForRead(region topology.RegionID, text string, describe func(*sunreachv1.ReadResponse) string, expected string) {
	w.t.Helper()
	request := &sunreachv1.ReadRequest{}
	w.requireNoError(prototext.Unmarshal([]byte(text), request))
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		response, err := w.clients[region].Read(w.ctx, request)
		if err == nil && describe(response) != expected {
			return fmt.Errorf("%s shows %s, expected %s", text, describe(response), expected)
		}
		return err
	}))
}

// waitForAssets waits until the available assets of player are expected, in the format of describeAmount.
func (w *marketWorld) waitForAssets(player, expected string) {
	w.t.Helper()
	w.waitForRead(w.getPlayerShard(player).Region(), fmt.Sprintf("get_player {player: %q}", player), func(response *sunreachv1.ReadResponse) string {
		var amounts []string
		for _, amount := range response.GetPlayer().GetAvailable() {
			amounts = append(amounts, describeAmount(amount))
		}
		return fmt.Sprint(amounts)
	}, "["+expected+"]")
}

func describeAmount(amount *sunreachv1.Amount) string {
	if amount.GetSerial() == 0 {
		return fmt.Sprintf("%s=%d", amount.GetAsset(), amount.GetQuantity())
	}
	return fmt.Sprintf("%s(%s %v soulbound=%t version=%d)", amount.GetAsset(), amount.GetAttributes(), amount.GetProperties(), amount.GetSoulbound(), amount.GetItemVersion())
}

func (w *marketWorld) setCut(isCut bool) {
	w.running.GetEmulator().SetRegionCut(0, 1, isCut)
	w.running.GetEmulator().SetRegionCut(1, 0, isCut)
}

// findLeader waits until shard has a leader.
func (w *marketWorld) findLeader(shard topology.ShardID) (leader topology.NodeID) {
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		status := w.running.GetAdmin().GetRegionStatus(w.ctx, w.running.GetWorld(), shard.Region())
		for _, node := range status.Nodes {
			if slices.ContainsFunc(status.Shards, func(report admin.ShardReport) bool { return report.ID == shard && report.Leader == node.Name }) {
				leader = node.ID
				return nil
			}
		}
		return fmt.Errorf("shard %s has no leader", shard)
	}))
	return leader
}
