package admin

import (
	"context"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

type successorNode struct {
	sunreachv1.UnimplementedAdminServiceServer
}

func (successorNode) GetNodeStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return &sunreachv1.NodeStatus{NodeId: 4, Name: "a-1-n4"}, nil
}

func TestAnswerOfAnotherNodeIsNoReport(t *testing.T) {
	client := NewClient(&profile.Profile{})
	defer client.Close()
	report := client.collectReports(t.Context(), []topology.Node{{ID: 1, GRPCAddress: startAdminServer(t, successorNode{})}}, withoutTotals)[0]
	if expected := "node a-1-n4 answers at its address"; report.Status != nil || report.Error != expected {
		t.Errorf("status = {%v}, error = %q; expected only the error %q", report.Status, report.Error, expected)
	}
}
