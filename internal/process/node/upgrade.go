package node

import (
	"context"
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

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
