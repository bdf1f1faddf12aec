package main

import (
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/clients/profile"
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
	sunreach.runCommand("dev fault cut europe oceania")
	sunreach.waitForOutput("status", "region europe cannot reach region oceania")
	sunreach.waitForOutput("status", "region oceania cannot reach region europe")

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
