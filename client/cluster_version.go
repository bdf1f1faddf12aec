package client

import (
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
)

// clusterVersion is what the client knows of the world's version. One goroutine at a time updates it.
type clusterVersion struct {
	version atomic.Uint32
	// requestedAt is the time, on the client's clock, of the last request that a node answered with its version.
	requestedAt atomic.Int64
}

func (v *clusterVersion) observeRoutes(routes *sunreachv1.Routes, requestedAt time.Duration) {
	v.version.Store(max(v.version.Load(), routes.GetClusterVersion()))
	v.requestedAt.Store(int64(requestedAt))
}

// checkClusterVersion reports whether every node knows the fields of call. Otherwise it has
// queued call until the routes are refreshed, or has completed it.
func (c *Client) checkClusterVersion(call *Call, now time.Duration) bool {
	if call.minVersion <= format.OldestServing {
		return true
	}
	isCurrent := time.Duration(c.clusterVersion.requestedAt.Load()) > call.submittedAt
	switch {
	case format.Version(c.clusterVersion.version.Load()) >= call.minVersion:
		return true
	case isCurrent:
		refusal := apiversion.BuildRefusal(call.minVersion)
		call.setError(refusal.GetOutcome(), refusal.GetError())
		c.completeCall(call)
	case now+minRetryDelay >= call.deadline || c.isAbandoned(call):
		c.failUnsentCall(call)
	default:
		c.requestRefresh()
		c.queueForStream(call)
	}
	return false
}
