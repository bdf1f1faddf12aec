// Package apiversion keeps a write from a node that would execute it without some of its fields.
//
// Over gRPC a node ignores the fields that its binary does not know. The cluster version
// only rises, and no node that lacks it can commit, so a sender compares it with the write's.
package apiversion

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

// GetMinVersion returns the first cluster version from format.OldestServing on whose binaries all know the fields that request sets.
// It ignores the operation itself, because a node executes nothing of one that it does not know.
func GetMinVersion(request *sunreachv1.WriteRequest) format.Version {
	if request.GetControlVersion() != 0 {
		return format.Version4
	}
	return format.OldestServing
}

// BuildRefusal returns the response to a write that is not sent, because the world lacks minVersion.
func BuildRefusal(minVersion format.Version) *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{
		Code: "upgrade_not_finalized", Value: int64(minVersion),
		Message: fmt.Sprintf("a field of the request needs cluster_version=%d; an operator must run `sunreach upgrade finalize`", minVersion),
	}}
}
