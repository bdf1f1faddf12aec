package transport

import (
	"context"
	"sync"

	"github.com/sulvane/sunreach/internal/base/format"
)

// finalization tracks the connections that open between the two phases of an upgrade's
// finalization. Every binary is checked after the first phase, but an older one can
// start on an empty directory afterwards, and its hello looks like any other.
type finalization struct {
	// mutex also orders the changes of Transport.clusterVersion.
	mutex           sync.Mutex
	promisedVersion uint32
	unverified      map[*connection]bool
}

// SetPromisedVersion reports that this node has promised version. The connections that
// open from now on are closed when that is finalized, so their peers must show that they support it.
func (t *Transport) SetPromisedVersion(version format.Version) {
	t.finalization.mutex.Lock()
	defer t.finalization.mutex.Unlock()
	t.finalization.promisedVersion = max(t.finalization.promisedVersion, uint32(version))
}

// raiseClusterVersion returns the resulting version. opened is the connection whose hello has version, or nil.
func (t *Transport) raiseClusterVersion(version uint32, opened *connection) uint32 {
	state := &t.finalization
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if version > t.clusterVersion.Load() {
		t.clusterVersion.Store(version)
		for unverified := range state.unverified {
			unverified.abort()
		}
		state.unverified = map[*connection]bool{}
	}
	if opened != nil && version < state.promisedVersion {
		state.unverified[opened] = true
		context.AfterFunc(opened.context, func() {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			delete(state.unverified, opened)
		})
	}
	return t.clusterVersion.Load()
}
