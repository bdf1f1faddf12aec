package client

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

// cursorRejections has the addresses of the nodes that have rejected a stream since its last batch.
// A node of version 3's binary answers invalid_argument to a valid cursor that includes after_versions.
type cursorRejections map[string]bool

// reviseCursorRejection returns detail, unless that is source's rejection of a cursor that another node of the region may accept.
func (c *Client) reviseCursorRejection(rejections cursorRejections, source *node, cursor string, detail *sunreachv1.Error) *sunreachv1.Error {
	if detail.GetCode() != codeInvalidArgument || cursor == "" || format.Version(c.clusterVersion.version.Load()) >= format.Version4 {
		return detail
	}
	rejections[source.address] = true
	if !slices.ContainsFunc(c.routes.Load().aggregators, func(other *node) bool { return !rejections[other.address] }) {
		return detail
	}
	return &sunreachv1.Error{
		Code: codeUnavailable, RetryAfterMs: uint32(minRetryDelay.Milliseconds()),
		Message: "the node at " + source.address + " may need its upgrade to resume the stream: " + detail.GetMessage(),
	}
}
