package provision

import (
	"errors"
	"path/filepath"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// savedFile is the content of a file that the authority and every node have.
type savedFile interface{ Save(path string) error }

// changeSharedFile writes the result of build under name to every node's directory, and then to the authority's.
func (d Directory) changeSharedFile(name string, build func(*topology.World) (forAuthority, forNodes savedFile, err error)) (err error) {
	world, err := topology.LoadWorld(d.GetWorldPath())
	if err != nil {
		return err
	}
	lock, err := d.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	forAuthority, forNodes, err := build(world)
	if err != nil {
		return err
	}
	for _, member := range world.ListPeers() {
		// The operator may have moved the node's directory to its machine.
		if err := durable.CreateDirectory(d.GetNodePath(member.Name)); err != nil {
			return err
		}
		if err := forNodes.Save(filepath.Join(d.GetNodePath(member.Name), name)); err != nil {
			return err
		}
	}
	return forAuthority.Save(filepath.Join(d.getAuthorityPath(), name))
}
