package control

import (
	"context"
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// testWorld has two regions. On an overloaded machine one can miss an action's probes, so its methods repeat an action until it is confirmed.
type testWorld struct {
	*cluster.Cluster
	t          *testing.T
	connection *Connection
	executor   *Executor
}

func startTestWorld(t *testing.T, version format.Version) *testWorld {
	running := clustertest.Start(t, cluster.Config{ClusterVersion: version, Regions: []cluster.Region{{Name: "europe", ShardCount: 2}, {Name: "oceania", ShardCount: 2}}})
	connection := &Connection{Admin: running.GetAdmin(), Profile: running.GetProfile(), World: running.GetWorld()}
	return &testWorld{Cluster: running, t: t, connection: connection, executor: NewExecutor(connection)}
}

func (w *testWorld) waitUntil(check func() error) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Minute)
	defer cancel()
	if err := admin.PollUntil(ctx, check); err != nil {
		w.t.Fatal(err)
	}
}

func (w *testWorld) completeAction(request *sunreachv1.WriteRequest, earlierKeys ...string) {
	w.t.Helper()
	w.waitUntil(func() error {
		key, result := executeAction(w.t, w.executor, request, earlierKeys...)
		if earlierKeys = append(earlierKeys, key); !isSuccess(result.Response) || result.Warning != "" || len(result.UndecidedRegions)+len(result.UndecidedEarlierKeys) > 0 {
			return fmt.Errorf("result=%+v", result)
		}
		return nil
	})
}

func (w *testWorld) waitForTrading(expected string) {
	w.t.Helper()
	w.waitUntil(func() error {
		switches, err := w.connection.ReadSwitches(w.t.Context())
		var states []string
		for _, region := range switches.GetRegions() {
			if !region.GetUnreachable() {
				states = append(states, region.GetSwitches()[0].GetState())
			}
		}
		if actual := fmt.Sprint(states); actual != expected {
			return fmt.Errorf("states=%s error=%w, expected %s", actual, err, expected)
		}
		return nil
	})
}

func TestSwitchReachesBothSidesOfACutAndOutlastsADelayedOne(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version3, format.Latest} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			world := startTestWorld(t, version)
			delayed := Write{Request: newSwitch(true), Key: world.executor.ChooseKey(t.Context(), newSwitch(true), nil)}
			if err := world.InjectFault(t.Context(), cluster.Fault{Kind: cluster.FaultCut, Target: "europe", Peer: "oceania"}); err != nil {
				t.Fatal(err)
			}
			world.completeAction(newSwitch(false), delayed.Key)
			world.waitForTrading("[off off]")
			world.waitUntil(func() error {
				result, err := world.executor.Execute(t.Context(), delayed)
				if err == nil && result.Response.GetSupersededBy() == 0 && result.Response.GetError().GetCode() != "key_abandoned" {
					return fmt.Errorf("the delayed switch got {%v}", result.Response)
				}
				return err
			})
			world.waitForTrading("[off off]")
		})
	}
}

func TestNewActionPrevailsOverThatOfAFastClock(t *testing.T) {
	t.Parallel()
	world := startTestWorld(t, format.Latest)
	var dropID uint64
	world.waitUntil(func() error {
		response := world.connection.send(t.Context(), &sunreachv1.WriteRequest{IdempotencyKey: "drop", Operation: &sunreachv1.WriteRequest_CreateDrop{
			CreateDrop: &sunreachv1.CreateDrop{Item: "sunblade", Currency: "gold", Price: 1, StockCount: 2},
		}})
		if dropID = response.GetId(); dropID == 0 {
			return fmt.Errorf("response={%v}", response)
		}
		return nil
	})
	newReasonSwitch := func(isEnabled bool) *sunreachv1.WriteRequest {
		request := newSwitch(isEnabled)
		request.GetSetSwitch().Feature, request.GetSetSwitch().Reason = sunreachv1.Feature_FEATURE_MINT_REASON, "loot"
		return request
	}
	resumption, later := newDropControl(resume), newDropControl(pause)
	resumption.GetControlDrop().DropId, later.GetControlDrop().DropId = dropID, dropID
	for earlier, later := range map[*sunreachv1.WriteRequest]*sunreachv1.WriteRequest{newSwitch(true): newSwitch(false), newReasonSwitch(true): newReasonSwitch(false), resumption: later} {
		fastVersion := time.Now().Add(4 * time.Minute).UnixMicro()
		world.completeAction(earlier, formatKey(earlier, fastVersion))
		world.waitUntil(func() error {
			if version := parseVersion(world.executor.ChooseKey(t.Context(), later, nil)); version <= fastVersion {
				return fmt.Errorf("{%v} gets control_version=%d, expected more than %d", later, version, fastVersion)
			}
			return nil
		})
		world.completeAction(later)
	}
}
