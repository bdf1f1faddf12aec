package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

func TestAddRegionCommandAndRestoresAroundIt(t *testing.T) {
	t.Parallel()
	sunreach, machines := newShell(t), reserveMachines(t, 6)
	europe, asia := "europe="+strings.Join(machines[:3], ","), "asia="+strings.Join(machines[3:6], ",")
	deployRegion := func(name string) {
		for _, suffix := range []string{"a", "b", "c"} {
			sunreach.deployNode(name + "-1-" + suffix)
		}
		sunreach.runCommand("status --wait 2m")
	}
	sunreach.runCommand("init --shard-count 2 --region " + europe)
	sunreach.runCommand("archive enable " + t.TempDir())
	deployRegion("europe")
	sunreach.runCommand("player grant europe:7 gold=5")
	beforeAddition := sunreach.waitForArchive("latest", time.Now())

	addAsia := "topology add-region asia --shard-count 1 " + strings.Join(machines[3:6], " ")
	sunreach.expectFailure("topology add-region europe "+strings.Join(machines[3:6], " "), "exists already")
	sunreach.expectFailure("topology add-region asia "+strings.Join(machines[2:5], " "), "is used twice")
	sunreach.runCommand(addAsia)
	sunreach.expectFailure("topology add-region africa a b c", "the previous region must have joined")
	expectedfailure.Require(t, "U76", sunreach.checkRestoreBeforeRegionStarts())
	deployRegion("asia")
	sunreach.runCommand(addAsia)
	sunreach.expectFailure(strings.Replace(addAsia, "count 1", "count 2", 1), "exists already, with shard_count=1")
	sunreach.runCommand("player grant asia:7 gold=5")
	sunreach.runCommand("audit")
	sunreach.waitForArchive("latest", time.Now())

	restore := "restore " + archiveSettingsPath
	sunreach.runCommand(restore + " -d earlier --time " + beforeAddition.Format(time.RFC3339Nano) + " --region " + europe)
	sunreach.runCommand(restore + " -d later --region " + europe + " --region " + asia)
}

// checkRestoreBeforeRegionStarts verifies a restore of the present, once the archive has it.
func (s *shell) checkRestoreBeforeRegionStarts() (failure error) {
	restore := "restore --verify-only " + archiveSettingsPath + " --time " + time.Now().Format(time.RFC3339Nano)
	waitForText(s.t, "is_decided=true", func() string {
		_, diagnostics, err := s.tryCommand(restore)
		if strings.Contains(diagnostics, "had not started") {
			failure = errors.New(diagnostics)
		}
		return fmt.Sprintf("%sis_decided=%t", diagnostics, err == nil || failure != nil)
	})
	return failure
}
