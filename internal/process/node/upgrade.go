package node

import (
	"context"
	"fmt"
	"log/slog"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// openClusterVersion returns stored at format.OldestServing or later, and makes log promise that version.
//
// An older world needs no promises from its other nodes: the handshake separates this node from every
// binary that lacks the version, as if it were down. So an absent node delays nothing, and raises itself when it starts.
func openClusterVersion(stored *topology.World, log *wal.Log, worldFile string, logger *slog.Logger) (*topology.World, error) {
	world := stored.WithClusterVersion(format.OldestServing)
	if err := log.RaiseVersion(world.GetClusterVersion()); err != nil || world == stored {
		return world, err
	}
	logger.Warn("raised the cluster version, which cannot be rolled back; nodes whose binaries lack it are refused until they are upgraded",
		"previous_cluster_version", stored.GetClusterVersion(), "cluster_version", world.GetClusterVersion())
	if err := topology.SaveWorld(worldFile, world); err != nil {
		logger.Error("could not save the topology", "error", err) // The next start raises it again.
	}
	return world, nil
}

// PromiseClusterVersion makes every binary that lacks version refuse the data directory.
func (n *Node) PromiseClusterVersion(version format.Version) error {
	n.transport.SetPromisedVersion(version)
	return n.log.RaiseVersion(version)
}

// RaiseClusterVersion lets the world use version. The caller has the promises of all nodes.
func (n *Node) RaiseClusterVersion(version format.Version) error {
	if promised := n.log.GetVersion(); promised < version {
		return fmt.Errorf("this node has promised only cluster version %d", promised)
	}
	return n.loop.execute(context.Background(), func() { n.loop.engine.RaiseClusterVersion(version) })
}

func (n *Node) addVersionStatus(status *sunreachv1.NodeStatus) {
	status.MinClusterVersion, status.MaxClusterVersion = uint32(format.Oldest), uint32(format.Latest)
	status.PromisedClusterVersion = uint32(n.log.GetVersion())
}
