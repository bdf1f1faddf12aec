package main

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAddRegionCommandAndRestoresAroundIt(t *testing.T) {
	t.Parallel()
	sunreach, machines := newShell(t), reserveMachines(t, 12)
	europe, asia := "europe="+strings.Join(machines[:3], ","), "asia="+strings.Join(machines[3:6], ",")
	deployRegions := func(world *shell, names ...string) {
		for _, name := range names {
			for _, suffix := range []string{"a", "b", "c"} {
				world.deployNode(name + "-1-" + suffix)
			}
		}
		world.runCommand("status --wait 2m")
	}
	sunreach.runCommand("init --shard-count 2 --region " + europe)
	sunreach.runCommand("archive enable " + t.TempDir())
	deployRegions(sunreach, "europe")
	sunreach.runCommand("player grant europe:7 gold=5")
	beforeAddition := sunreach.waitForArchive("latest", time.Now())

	addAsia := "topology add-region asia --shard-count 1 " + strings.Join(machines[3:6], " ")
	sunreach.expectFailure("topology add-region europe "+strings.Join(machines[3:6], " "), "exists already")
	sunreach.expectFailure("topology add-region asia "+strings.Join(machines[2:5], " "), "is used twice")
	sunreach.runCommand(addAsia)
	sunreach.expectFailure("topology add-region africa a b c", "the previous region must have joined")
	sunreach.runCommand("player grant europe:8 gold=6")
	beforeStart := sunreach.waitForArchive("latest", time.Now())
	deployRegions(sunreach, "asia")
	sunreach.runCommand(addAsia)
	sunreach.expectFailure(strings.Replace(addAsia, "count 1", "count 2", 1), "exists already, with shard_count=1")
	sunreach.runCommand("player grant asia:7 gold=5")
	sunreach.runCommand("audit")
	sunreach.waitForArchive("latest", time.Now())

	restore := "restore " + archiveSettingsPath
	sunreach.runCommand(restore + " -d earlier --time " + beforeAddition.Format(time.RFC3339Nano) + " --region " + europe)
	sunreach.runCommand(restore + " -d later --region " + europe + " --region " + asia)

	restored := newShell(t)
	restored.runCommand("restore " + filepath.Join(sunreach.directory, archiveSettingsPath) + " --time " + beforeStart.Format(time.RFC3339Nano) +
		" --region europe=" + strings.Join(machines[6:9], ",") + " --region asia=" + strings.Join(machines[9:], ","))
	deployRegions(restored, "europe", "asia")
	restored.runCommand("player grant asia:9 gold=7")
	if output := restored.runCommand("audit"); !regexp.MustCompile(`(?m)^ *gold +18 `).MatchString(output) {
		t.Errorf("expected 5 + 6 + 7 minted gold:\n%s", output)
	}
}
