// Package apiversion keeps a write from a node that would execute it without some of its fields.
//
// Over gRPC a node ignores the fields that its binary does not know. The cluster version
// only rises, and no node that lacks it can commit, so a sender compares it with the write's.
package apiversion

import (
	"context"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

// GetMinVersion returns the first cluster version whose binaries all know the fields that request sets.
// It ignores the operation itself, because a node executes nothing of one that it does not know.
func GetMinVersion(request *sunreachv1.WriteRequest) format.Version {
	if request.GetControlVersion() != 0 {
		return format.Version4
	}
	if request.GetNotAfter() != 0 || request.GetUpdateCatalog().GetMergedSha256() != "" {
		return format.Version3
	}
	drop := request.GetCreateDrop()
	if drop.GetAnnouncesAt() != 0 || drop.GetMode() > sunreachv1.DropMode_DROP_MODE_FIRST_COME || drop.GetEntryDurationMs() != 0 ||
		drop.GetEligibilityAsset() != "" || len(drop.GetRegions()) > 0 || drop.GetLimitGroup() != "" ||
		len(request.GetClaimDeliveries().GetAmounts()) > 0 || request.GetCompensate().GetAdditional() {
		return format.Version2
	}
	return format.Version1
}

// FetchRoutes is GetRoutes, and finds the cluster version of a node that omits it. That stays zero if the node does not tell.
func FetchRoutes(ctx context.Context, service sunreachv1.EconomyServiceClient) (*sunreachv1.Routes, error) {
	routes, err := service.GetRoutes(ctx, &sunreachv1.GetRoutesRequest{})
	if err != nil || routes.GetClusterVersion() != 0 {
		return routes, err
	}
	// Such a binary checks the cluster version before the page size, if it has the method.
	switch _, err := service.ListDrops(ctx, &sunreachv1.ListDropsRequest{PageSize: math.MaxUint32}); status.Code(err) {
	case codes.InvalidArgument:
		routes.ClusterVersion = uint32(format.Version2)
	case codes.Unimplemented, codes.FailedPrecondition:
		routes.ClusterVersion = uint32(format.Version1)
	}
	return routes, nil
}

// BuildRefusal returns the response to a write that is not sent, because the world lacks minVersion.
func BuildRefusal(minVersion format.Version) *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{
		Code: "upgrade_not_finalized", Value: int64(minVersion),
		Message: fmt.Sprintf("a field of the request needs cluster_version=%d; an operator must run `sunreach upgrade finalize`", minVersion),
	}}
}
