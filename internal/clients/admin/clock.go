package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxQuietLead is the lead of a timestamp that ordinary clock errors explain.
const maxQuietLead = time.Second

// AcceptClocks confirms the wall clock of every node of world that agrees with this machine's.
// A departing node's clock counts in its cell too, but that node may have been stopped.
func (c *Client) AcceptClocks(ctx context.Context, world *topology.World) error {
	nodes := world.ListPeers()
	_, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.AcceptClockResponse, error) {
			return service.AcceptClock(ctx, &sunreachv1.AcceptClockRequest{CurrentTime: time.Now().UnixMicro()})
		})
	for index, err := range errs {
		if isUnreachableError(err) && world.IsDeparting(nodes[index].ID) {
			errs[index] = nil
		} else if err != nil {
			errs[index] = fmt.Errorf("node %s: %w", nodes[index].Name, err)
		}
	}
	return errors.Join(errs...)
}

func describeClockTie(nodeName string, status *sunreachv1.NodeStatus) string {
	return fmt.Sprintf("node %s cannot lead: its clock and another of its cell are %.0f ms apart, and no other node shows which is right; "+
		"correct the wrong clock, or start another node of the cell", nodeName, math.Abs(status.ClockOffsetMs))
}

func describeInterval(status *sunreachv1.NodeStatus) string {
	if status.TimeIntervalWidthMs == 0 {
		return "it reports no upper bound, and a node without one refuses every request until it hears most of its cell's voters"
	}
	return fmt.Sprintf("its interval is %.0f ms wide", status.TimeIntervalWidthMs)
}

// ClockReport has the largest deviations of any node or shard.
type ClockReport struct {
	TimestampLead, ShardTimeLead, RetentionDelay time.Duration
}

// NeedsAcceptance reports whether AcceptClocks would change a shard's time.
func (r ClockReport) NeedsAcceptance() bool {
	return r.ShardTimeLead > hlc.MaxGap || r.RetentionDelay > 0
}

// GetClockReport summarizes the nodes that have answered. It ignores replicas
// that are not ready, whose nodes may not have heard their cell's clocks.
func (s *WorldStatus) GetClockReport() (report ClockReport) {
	toDuration := func(milliseconds float64) time.Duration { return time.Duration(milliseconds) * time.Millisecond }
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if replica.Ready {
				report.TimestampLead = max(report.TimestampLead, toDuration(node.Status.TimestampLeadMs))
				report.ShardTimeLead = max(report.ShardTimeLead, toDuration(replica.TimeLeadMs))
				report.RetentionDelay = max(report.RetentionDelay, toDuration(replica.RetentionDelayMs))
			}
		}
	}
	return report
}

func (s *WorldStatus) checkClocks() {
	report := s.GetClockReport()
	if report.ShardTimeLead > hlc.MaxGap {
		s.addProblem("a shard's time is %v ahead of its cell's, so its deadlines wait; if the clocks are right now, run `sunreach clock accept`", report.ShardTimeLead)
	}
	for _, node := range s.Nodes {
		if node.Status.GetTimeUncertain() {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s may refuse buy_drop, because it does not know its cell's time within 100 ms (%s); check the cell's clocks and links", node.Name, describeInterval(node.Status)))
		}
	}
	if report.TimestampLead > maxQuietLead {
		s.Notices = append(s.Notices, fmt.Sprintf("timestamps are up to %v ahead of a cell's time, because another cell's clocks are or were fast", report.TimestampLead))
	}
	if report.RetentionDelay > 0 {
		s.Notices = append(s.Notices, fmt.Sprintf("a shard's log has gaps of %v, from downtime or a wrong date, which delay key expiry and pruning; if the clocks are right, run `sunreach clock accept`", report.RetentionDelay))
	}
}
