package procedures

import (
	"context"
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/audit"
)

// auditAllReplicas also compares the replicas of each shard.
func auditAllReplicas(ctx context.Context, t *testing.T, running *cluster.Cluster) error {
	report, err := new(audit.Auditor).AuditWorld(ctx, running.GetAdmin(), running.GetWorld(), admin.ExportOptions{AllReplicas: true})
	if err != nil {
		return err
	}
	t.Logf("the cut had %d amounts in transit", len(report.InTransit))
	if report.ViolationCount > 0 || report.PlayerCount == 0 {
		return fmt.Errorf("the audit of %d players has violations %q", report.PlayerCount, report.Violations)
	}
	return nil
}

func TestAuditUnderLoad(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		for range 3 {
			if err := auditAllReplicas(ctx, t, running); err != nil {
				return err
			}
		}
		return nil
	})
}
