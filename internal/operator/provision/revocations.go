package provision

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// A new cell can serve before it has heard any other node. So the authority keeps the
// revocations that its commands have made or seen, and each new node's directory starts with them.

const revocationsLockTimeout = 30 * time.Second

func (d Directory) getRevocationsPath() string {
	return filepath.Join(d.getAuthorityPath(), node.RevocationsFileName)
}

// mergeRevocations adds to the file at path, which may be absent, and returns its set.
func mergeRevocations(path string, added []auth.Revocation) (*auth.Revocations, error) {
	saved, err := auth.LoadRevocations(path)
	if err != nil {
		return nil, err
	}
	merged := saved.Merge(added)
	if merged == saved {
		return saved, nil
	}
	return merged, merged.Save(path)
}

// recordRevocations is mergeRevocations for the authority's file. That has a lock of its own, because a topology command holds the directory's for minutes.
func (d Directory) recordRevocations(ctx context.Context, added []auth.Revocation) (merged *auth.Revocations, err error) {
	ctx, cancel := context.WithTimeout(ctx, revocationsLockTimeout)
	defer cancel()
	var lock io.Closer
	var openErr *fs.PathError
	if err := admin.PollUntil(ctx, func() (err error) {
		if lock, err = vfs.Default.Lock(d.getRevocationsPath() + ".lock"); errors.As(err, &openErr) {
			return nil // Only contention is transient.
		}
		return err
	}); err != nil {
		return nil, err
	} else if openErr != nil {
		return nil, openErr
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	return mergeRevocations(d.getRevocationsPath(), added)
}

// RecordRevocation adds revocation to the authority's, if the directory has the authority of world.
func (d Directory) RecordRevocation(ctx context.Context, world *topology.World, revocation auth.Revocation) error {
	if isAbsent(d.getKeyRingPath()) {
		return nil
	}
	recorded, err := topology.LoadWorld(d.GetWorldPath())
	if err == nil && recorded.Epoch == world.Epoch {
		_, err = d.recordRevocations(ctx, []auth.Revocation{revocation})
	}
	return err
}

// copyRevocations gives the authority's revocations to a node that has not run.
func (d Directory) copyRevocations(member topology.Node) error {
	revocations, err := auth.LoadRevocations(d.getRevocationsPath())
	if err == nil {
		_, err = mergeRevocations(filepath.Join(d.GetNodePath(member.Name), node.RevocationsFileName), revocations.List())
	}
	return err
}

// CollectRevocations adds those of the nodes in reports to the authority's. It only reports a set that it cannot get, as that of a silent node is missing too.
func (e *Editor) CollectRevocations(ctx context.Context, reports []admin.NodeReport) error {
	collected, err := auth.LoadRevocations(e.directory.getRevocationsPath())
	if err != nil {
		return err
	}
	encodings, failure := e.client.FetchRevocations(ctx, reports, collected.GetDigest())
	for _, encoded := range encodings {
		added, err := auth.DecodeRevocations([]byte(encoded))
		if err == nil {
			collected, err = e.directory.recordRevocations(ctx, added)
		}
		if err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(reports, func(report admin.NodeReport) bool {
		return report.Status.GetRevocationDigest() == 0 && report.Status.GetRevocationCount() > uint64(collected.Len())
	}); index >= 0 {
		failure = errors.Join(failure, fmt.Errorf("the binary of node %s cannot send its revocations", reports[index].Name))
	}
	if failure != nil {
		e.reportProgress(fmt.Sprintf("%v; copy that node's %s into the directory of each new node before its start", failure, node.RevocationsFileName))
	}
	return nil
}
