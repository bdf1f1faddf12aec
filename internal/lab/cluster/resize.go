package cluster

import (
	"context"
	"errors"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func discardProgress(string) {}

// EditTopology calls edit with the editor that the `sunreach topology` commands
// use. It then starts the nodes that edit added and kills those that it removed.
func (c *Cluster) EditTopology(ctx context.Context, edit func(*provision.Editor) error) error {
	editor, err := c.directory.OpenEditor(ctx, provision.Options{ConfigureNode: c.configureNode}, discardProgress)
	if err != nil {
		return err
	}
	err = edit(editor)
	world := editor.GetWorld()
	c.setInitialConditions(world, len(c.GetWorld().Regions))
	c.mutex.Lock()
	c.world = world
	c.mutex.Unlock()
	for _, current := range c.listMembers() {
		if description, _ := world.FindNode(current.node.ID); description == nil {
			current.close()
		}
	}
	return errors.Join(err, c.startNewNodes(world), editor.Close())
}

// RestartAll does the rolling restart of `sunreach restart`, with SIGTERM.
func (c *Cluster) RestartAll(ctx context.Context) error {
	restart := admin.RollingRestart{
		ReportProgress: discardProgress,
		RestartNode: func(ctx context.Context, node topology.Node) error {
			if err := c.Terminate(ctx, node.ID); err != nil {
				return err
			}
			return c.Restart(node.ID)
		},
	}
	return restart.Run(ctx, c.admin, c.GetWorld())
}
