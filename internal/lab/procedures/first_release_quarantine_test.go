package procedures

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// The silent node may be a paused leader that counts on what an old disk has forgotten;
// TestWeakerRulesAreUnsafe in package recoverymodel has the schedule.
func TestFirstReleaseAwaitsEveryMemberOfACellOfFive(t *testing.T) {
	t.Parallel()
	release := clustertest.Releases[0]
	running := clustertest.Start(t, cluster.Config{
		Executable: release.BuildExecutable(t), ClusterVersion: release.Version, Regions: []cluster.Region{{Name: "europe", ReplicaCount: 5, ShardCount: 1}},
	})
	if err := errors.Join(running.Kill(1), running.Restart(2)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var failure error
	_ = admin.PollUntil(ctx, func() error {
		replicas := running.GetAdmin().GetBriefStatus(ctx, running.GetWorld()).Nodes[1].Status.GetReplicas()
		if len(replicas) == 0 || !replicas[0].Ready {
			return errors.New("the restarted replica is not ready")
		}
		failure = errors.New("the restarted replica votes without the report of node 1")
		return nil
	})
	expectedfailure.Allow(t, "K3", failure)
}
