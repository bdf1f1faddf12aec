package procedures

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestNodeWithoutItsCellsTimeDatesNoToken(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	defer cancel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := clustertest.Start(t, cluster.Config{Directory: t.TempDir(), Regions: []cluster.Region{{Name: "europe"}}})
	nodes, expiredProfile := running.GetWorld().Cells[0].Nodes, *running.GetProfile()
	token, err := running.GetDirectory().IssueToken(auth.Claims{Role: auth.RoleOperator, Subject: "tester"}, time.Second)
	requireNoError(err)
	expiredProfile.Token = token
	expiredClient := admin.NewClient(&expiredProfile)
	defer expiredClient.Close()
	// waitForCode issues player tokens until the node itself, not the transport, answers with expected.
	waitForCode := func(caller *admin.Client, expected codes.Code) {
		t.Helper()
		requireNoError(admin.PollUntil(ctx, func() error {
			connection, err := caller.GetConnection(nodes[0].GRPCAddress)
			requireNoError(err)
			_, err = sunreachv1.NewEconomyServiceClient(connection).IssuePlayerToken(ctx, &sunreachv1.IssuePlayerTokenRequest{Player: "europe:1"})
			if result := status.Convert(err); result.Code() != expected || err != nil && len(result.Details()) == 0 {
				return errors.Join(err, fmt.Errorf("code=%v, expected %v", result.Code(), expected))
			}
			return nil
		}))
	}
	waitForCode(expiredClient, codes.Unauthenticated)

	for _, node := range nodes {
		requireNoError(running.Kill(node.ID))
	}
	requireNoError(running.Restart(nodes[0].ID))
	waitForCode(expiredClient, codes.Unavailable)
	waitForCode(running.GetAdmin(), codes.Unavailable)
	service, err := running.GetAdmin().GetService(nodes[0].GRPCAddress)
	requireNoError(err)
	_, err = service.GetNodeStatus(ctx, &sunreachv1.GetNodeStatusRequest{})
	requireNoError(err)
	// The node's clock may be a day slow, so even a token that seems current may have expired.
	readerProfile := *running.GetProfile()
	readerProfile.Token, err = running.GetDirectory().IssueToken(auth.Claims{Role: auth.RoleReadOnly, Subject: "tester"}, time.Hour)
	requireNoError(err)
	reader := admin.NewClient(&readerProfile)
	defer reader.Close()
	service, err = reader.GetService(nodes[0].GRPCAddress)
	requireNoError(err)
	if _, err := service.GetWorld(ctx, &sunreachv1.GetWorldRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("GetWorld with a read-only token: error = %v, expected code=Unavailable", err)
	}

	requireNoError(running.Restart(nodes[1].ID))
	waitForCode(expiredClient, codes.Unauthenticated)
	waitForCode(running.GetAdmin(), codes.OK)
}

// A release's binary must get its bounds from a new one's frames, and the reverse.
func TestEveryNodeOfMixedCellMeasuresItsTime(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, func(t *testing.T, release clustertest.Release) {
		running := clustertest.Start(t, cluster.Config{Directory: t.TempDir(), ClusterVersion: release.Version, Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}})
		executable := release.BuildExecutable(t)
		ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
		defer cancel()
		for _, node := range running.GetWorld().Cells[0].Nodes[:2] {
			// Restarting every node discards the intervals that the new binaries have measured among themselves.
			if err := errors.Join(running.SetExecutable(node.ID, executable), running.RestartAll(ctx)); err != nil {
				t.Fatal(err)
			}
			err := admin.PollUntil(ctx, func() (err error) {
				for _, report := range running.GetAdmin().GetStatus(ctx, running.GetWorld()).Nodes {
					if report.Status == nil || report.Status.TimeUncertain {
						err = errors.Join(err, fmt.Errorf("node %s has no accurate time", report.Name))
					}
					t.Logf("node %s has time_interval_width_ms=%.1f", report.Name, report.Status.GetTimeIntervalWidthMs())
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
