package admin

import (
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestStatusNamesTheNodeOrLinkAtFault(t *testing.T) {
	for expected, change := range map[string]func([]NodeReport){
		"node east-1-b cannot reach region west, although node east-1-a can": func(n []NodeReport) {
			n[1].Status.Condition, n[1].Status.Links[0].DetourNodeId = "disconnected", uint32(n[0].ID)
		},
		"node east-1-a cannot reach node west-1-a": func(n []NodeReport) { n[0].Status.LostRouteNodeIds = []uint32{uint32(n[3].ID)} },
		"node east-1-b answers later":              func(n []NodeReport) { n[1].Status.Condition = "slow" },
		"node east-1-b pauses or loses packets": func(n []NodeReport) {
			n[1].Status.Condition, n[0].Status.Paths[0].StallMs = "stalling", 900
		},
		"the link between nodes east-1-a and east-1-b stalls": func(n []NodeReport) { n[0].Status.Paths[0].StallMs = 900 },
		"node east-1-a hears nothing from node east-1-b":      func(n []NodeReport) { n[0].Status.Paths[0].RoundTripMs = 0 },
		"tcp_bbr": func(n []NodeReport) { n[3].Status.UsesHostCongestionControl, n[3].Status.StripeCount = true, 24 },
	} {
		world, reports := createHealthyReports(t)
		for _, report := range reports {
			report.Status.Condition = "healthy"
		}
		reports[0].Status.Paths = []*sunreachv1.PathStatus{{NodeId: uint32(reports[1].ID), RoundTripMs: 1}}
		change(reports)
		status := SummarizeStatus(world, reports)
		if lines := slices.Concat(status.Problems, status.Notices); len(lines) != 1 || !strings.Contains(lines[0], expected) {
			t.Errorf("problems and notices are %q; expected only one with %q", lines, expected)
		}
	}
}
