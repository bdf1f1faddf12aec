package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestCommandsConnectToOwnerRegionDuringCut(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	loaded, err := profile.Load(filepath.Join(sunreach.directory, defaultWorldDirectory, "client.toml"))
	if err != nil {
		t.Fatal(err)
	}
	// A profile with one address determines the node that answers first.
	europeAddress, oceaniaAddress := loaded.Addresses[0], loaded.Addresses[len(loaded.Addresses)-1]
	for name, address := range map[string]string{"europe.toml": europeAddress, "oceania.toml": oceaniaAddress} {
		loaded.Addresses = []string{address}
		if err := loaded.Save(filepath.Join(sunreach.directory, name)); err != nil {
			t.Fatal(err)
		}
	}
	sunreach.cutEuropeFromOceania()

	sunreach.runCommand("player grant oceania:7 gold=5 --profile europe.toml")
	if actual := formatAvailable(t, sunreach.runCommand("player show oceania:7 --profile europe.toml")); actual != "gold=5" {
		t.Errorf("the player has %s, expected gold=5", actual)
	}
	drop := sunreach.readField("drop create sunblade --stock 3 --price 10 --profile oceania.toml", "id")
	sunreach.runCommand("drop pause " + drop + " --profile oceania.toml")
	sunreach.runCommand("drop show " + drop + " --profile oceania.toml")
	sunreach.expectFailure("player grant mars:7 gold=5", "invalid_argument")
	sunreach.expectFailure("drop create sunblade --stock 3 --price 10 --address "+oceaniaAddress, "shows that region europe is reachable")
}

// A node forwards requests into a cut until it has detected the cut itself, which can be after status shows it.
func TestUncertainWriteNamesTheUnreachableRegion(t *testing.T) {
	t.Parallel()
	for name, codes := range map[string][]command.Code{
		"first attempt unknown": {command.CodeUnknown, command.CodeRegionUnreachable},
		"last attempt unknown":  {command.CodeRegionUnreachable, command.CodeUnknown},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var attemptCount atomic.Int64
		world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
			index := int(attemptCount.Add(1)) - 1
			if index >= len(codes) {
				cancel()
			}
			call.Result = command.Result{Code: codes[min(index, len(codes)-1)], Region: 1}
			return true
		}})
		flags := writeFlags{connectionFlags: connectionFlags{Profile: filepath.Join(t.TempDir(), "client.toml"), Addresses: []string{world.Nodes[0].GRPCAddress}}}
		requireNoError(t, (&profile.Profile{Addresses: flags.Addresses, Token: world.Token}).Save(flags.Profile))
		_, err := flags.executeWrite(ctx, &sunreachv1.WriteRequest{
			Player: "europe:1", Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "loot", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}}},
		})
		if cancel(); !errors.Is(err, errUncertainWrite) || !strings.Contains(err.Error(), "shows that region oceania is reachable") {
			t.Errorf("%s: error=%v, expected an uncertain write and the region to wait for", name, err)
		}
	}
}
