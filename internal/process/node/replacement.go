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
	"github.com/sulvane/sunreach/internal/service/archive"
)

// The old machines of a restored cell have a quorum among themselves, and the world would never have the writes that they acknowledged.
// So a node stops for good when a peer, a topology or the archive shows that its whole cell has been replaced.

// replacementCheckTimeout bounds how long an archive that does not answer delays a node's start.
const replacementCheckTimeout = 2 * time.Second

// A running node reads the archive's topology again after replacementCheckInterval, or after a failure replacementRetryInterval.
const replacementCheckInterval, replacementRetryInterval = 30 * time.Second, time.Second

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

// isVoter runs on the event loop. The topology names a moving shard's destination, while its source's nodes still vote.
func (n *Node) isVoter() bool {
	return slices.ContainsFunc(n.GetWorld().Regions.ListShards(), func(shard topology.ShardID) bool {
		incoming, outgoing := n.loop.engine.Host().ListVoterNodes(shard)
		return slices.Contains(incoming, n.config.NodeID) || slices.Contains(outgoing, n.config.NodeID)
	})
}

// handleRemoval is stopIfReplaced for another goroutine than the event loop's. The peer repeats its answer if this times out.
func (n *Node) handleRemoval(remaining []topology.NodeID) {
	ctx, cancel := context.WithTimeout(context.Background(), replacementCheckTimeout)
	defer cancel()
	_ = n.loop.execute(ctx, func() { n.stopIfReplaced(remaining) })
}

// stopIfReplaced runs on the event loop, and takes the nodes of a later topology. A cell that keeps one of its nodes cannot fork, nor can one without shards.
func (n *Node) stopIfReplaced(remaining []topology.NodeID) {
	_, cell := n.GetWorld().FindNode(n.config.NodeID)
	if cell == nil || len(cell.Shards) == 0 && !n.isVoter() || slices.ContainsFunc(cell.ListPeers(), func(member topology.Node) bool { return slices.Contains(remaining, member.ID) }) {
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

// openReplacementArchive reuses its previous result, whose bound on the threads that a hung directory blocks then holds for all checks.
func (n *Node) openReplacementArchive() (*archive.Archive, error) {
	if previous := n.replacementArchive.Load(); previous != nil {
		if settings, err := archive.LoadSettings(n.config.GetArchiveSettingsPath()); err == nil && settings == previous.GetSettings() {
			return previous, nil
		}
	}
	opened, err := n.config.openArchive(n.GetWorld(), true)
	n.replacementArchive.Store(opened)
	return opened, err
}

// checkArchivedTopology precedes the first request. It covers the first round trips to the peers, and a cell that reaches none.
// It reports false if the archive has not answered within timeout.
func (n *Node) checkArchivedTopology(ctx context.Context, timeout time.Duration) bool {
	readContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	source, err := n.openReplacementArchive() // startArchiving reports an error.
	if source == nil {
		return err == nil
	}
	world, err := source.LoadWorld(readContext)
	return err == nil && n.loop.execute(ctx, func() { n.stopIfReplacedIn(world) }) == nil
}

// startReplacementPolling repeats checkArchivedTopology, for an archive that answers later than the node starts or is replaced.
// Its timeout is long, because each read that a hung directory outlasts blocks a thread.
func (n *Node) startReplacementPolling() (stop func()) {
	var checkedAt time.Time
	return startPolling(replacementRetryInterval, func(ctx context.Context) {
		if time.Since(checkedAt) < replacementCheckInterval {
			return
		} else if checkedAt = (time.Time{}); n.checkArchivedTopology(ctx, replacementCheckInterval) {
			checkedAt = time.Now()
		}
	})
}
