package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// The old machines of a restored cell have a quorum among themselves, and the world would never have the writes that they acknowledged.
// So a node stops for good when a peer, a topology or the archive shows that its whole cell has been replaced.

// replacementCheckTimeout bounds how long an archive that does not answer delays a node's start.
const replacementCheckTimeout = 2 * time.Second

var errCellReplaced = errors.New("every node of this one's cell has been replaced, as by `sunreach restore --cell`, so its shards run elsewhere; do not start this node again")

// getReplacementMarkerPath names the node, because its successor's directory may be copied over this one's.
func (c *Config) getReplacementMarkerPath() string {
	return filepath.Join(c.DataDirectory, fmt.Sprintf("replaced-node-%d", c.NodeID))
}

// checkNotReplaced returns an error if an earlier run has learned of the replacement.
func (c *Config) checkNotReplaced() error {
	_, err := os.Stat(c.getReplacementMarkerPath())
	if err == nil {
		return fmt.Errorf("%s: %w", c.getReplacementMarkerPath(), errCellReplaced)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// stopIfReplaced takes the nodes of a later topology. A cell that keeps one of its nodes cannot fork, nor can one without shards.
func (n *Node) stopIfReplaced(remaining []topology.NodeID) {
	_, cell := n.GetWorld().FindNode(n.config.NodeID)
	if cell == nil || len(cell.Shards) == 0 || slices.ContainsFunc(cell.ListPeers(), func(member topology.Node) bool { return slices.Contains(remaining, member.ID) }) {
		return
	}
	n.replacementStop.Do(func() {
		n.stopRun(errors.Join(errCellReplaced, durable.WriteFile(n.config.getReplacementMarkerPath(), nil, 0o600)))
	})
}

// stopIfReplacedIn is stopIfReplaced for a topology of any version.
func (n *Node) stopIfReplacedIn(world *topology.World) {
	if self, _ := world.FindNode(n.config.NodeID); self != nil || world.Version <= n.GetWorld().Version {
		return
	}
	var remaining []topology.NodeID
	for _, member := range world.ListPeers() {
		remaining = append(remaining, member.ID)
	}
	n.stopIfReplaced(remaining)
}

// checkArchivedTopology precedes the first request. It covers the first round trips to the peers, and a cell that reaches none.
func (n *Node) checkArchivedTopology(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, replacementCheckTimeout)
	defer cancel()
	source, _ := n.config.openArchive(n.GetWorld(), true) // startArchiving reports an error.
	if source == nil {
		return
	}
	if world, err := source.LoadWorld(ctx); err == nil {
		n.stopIfReplacedIn(world)
	}
}
