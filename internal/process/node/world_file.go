package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const worldSaveRetryInterval = time.Second

// worldSaver has the state of the writes of Config.WorldFile.
type worldSaver struct {
	mutex sync.Mutex
	// failure is the error of the last write, or nil.
	failure atomic.Pointer[error]
}

// getError returns nil unless the last write has failed.
func (s *worldSaver) getError() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// saveWorld writes the current topology to Config.WorldFile.
func (n *Node) saveWorld() {
	n.worldSaver.mutex.Lock()
	defer n.worldSaver.mutex.Unlock()
	world, hasFailed := n.GetWorld(), n.worldSaver.getError() != nil
	// An old or empty disk has not made the promise of a version that is finalized.
	err := errors.Join(n.log.RaiseVersion(world.GetClusterVersion()), topology.SaveWorld(n.config.WorldFile, world))
	n.worldSaver.failure.Store(&err)
	if err != nil && !hasFailed {
		n.logger.Error("could not save the topology; retrying", "topology_version", world.Version, "error", err)
	} else if err == nil && hasFailed {
		n.logger.Info("saved the topology", "topology_version", world.Version)
	}
}

// startWorldSaveRetries repeats a failed saveWorld until it succeeds.
func (n *Node) startWorldSaveRetries() (stop func()) {
	return startPolling(worldSaveRetryInterval, func(context.Context) {
		if n.worldSaver.getError() != nil {
			n.saveWorld()
		}
	})
}
