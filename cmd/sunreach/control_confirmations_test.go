package main

import (
	"fmt"
	"testing"
)

func TestRepetitionConfirmsRegionOfUnreachableCreator(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	created := connectFixtureClient(sunreach, defaultWorldDirectory).
		requireWrite("", "oceania:0", "create_drop {item: 'sunblade' currency: 'gold' price: 7 stock_count: 4}")
	sunreach.cutEuropeFromOceania()
	for _, action := range []string{"close", "cancel"} {
		output := sunreach.runCommand(fmt.Sprintf("drop %s %d", action, created.GetId()))
		requireText(t, output, `"oceania"`, false)
		requireText(t, output, `"drop_announced": true`, true)
	}
}

func TestRetryDoesNotUndoALaterSwitchWhileItsRegionIsDown(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	sunreach.expectFailure("switch trading off --key ticket-1", "--print-key")
	key := sunreach.runCommand("switch trading off --print-key")
	tokenFlag := "--token " + sunreach.runCommand("token issue game-server zone")
	waitForText(t, "europe=on oceania=on", func() string { return sunreach.getTradingStates(tokenFlag) })
	sunreach.expectFailure("switch trading on --key "+key, "--print-key")
	sunreach.runCommand("switch trading off --key " + key)
	waitForText(t, "europe=off oceania=off", func() string { return sunreach.getTradingStates("") })
	sunreach.runCommand("switch trading on")
	waitForText(t, "europe=on oceania=on", func() string { return sunreach.getTradingStates("") })
	for _, node := range sunreach.loadWorld().ListRegionNodes(0) {
		sunreach.runCommand("dev fault kill " + node.Name)
	}
	sunreach.waitForOutput("switch trading off --key "+key, "Warning: Superseded")
	waitForText(t, "oceania=on", func() string { return sunreach.getTradingStates("") })
}
