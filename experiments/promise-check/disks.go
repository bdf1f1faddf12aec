package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
)

const (
	// diskSizeBytes is the size of a sparse file.
	diskSizeBytes = 16 << 30
	// shutdownRequest with shutdownWithoutFlush is EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest, shutdownWithoutFlush = 0x8004587d, 2
	canaryContent                         = "unsynced"
)

// powerFaults need a diskSet.
var powerFaults = map[string]nodeFault{
	"power-loss":      func(i *injector, nodes []topology.NodeID) error { return i.cutPower(nodes[0]) },
	"power-loss-cell": func(i *injector, nodes []topology.NodeID) error { return i.cutPower(nodes...) },
	// The restarted nodes read what their predecessors left unsynced, and must not acknowledge it before they sync it.
	"kill-and-power-loss-cell": func(i *injector, nodes []topology.NodeID) (err error) {
		for _, id := range nodes {
			err = errors.Join(err, i.Restart(id))
		}
		i.sleepBetween(100, 2000)
		return errors.Join(err, i.cutPower(nodes...))
	},
}

func (i *injector) waitUntilPaused(id topology.NodeID) error {
	for ; i.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if isPaused, err := i.IsPaused(id); isPaused || err != nil {
			return err
		}
	}
	return i.ctx.Err()
}

// cutPower pauses the nodes first, so that none exits by itself on an I/O error.
func (i *injector) cutPower(ids ...topology.NodeID) (err error) {
	for _, step := range []func(topology.NodeID) error{i.Pause, i.waitUntilPaused, i.disks.shutDown} {
		for _, id := range ids {
			err = errors.Join(err, step(id))
		}
	}
	err = errors.Join(err, i.stopNodes(i.Kill, ids...))
	for _, id := range ids {
		isLost, remountError := i.disks.remount(id)
		if err = errors.Join(err, remountError); isLost {
			i.episode.lostCanaryCount++
		}
	}
	return err
}

// diskSet gives each node an ext4 file system on a loop device. It needs Linux and root.
type diskSet struct {
	directory string
	mounted   map[topology.NodeID]bool
	// err has the failures of configureNode.
	err error
}

func (d *diskSet) getMountPath(id topology.NodeID) string {
	return filepath.Join(d.directory, fmt.Sprint("disk-", id))
}

func (d *diskSet) getImagePath(id topology.NodeID) string { return d.getMountPath(id) + ".img" }

func (d *diskSet) getCanaryPath(id topology.NodeID) string {
	return filepath.Join(d.getMountPath(id), "canary")
}

func (d *diskSet) configureNode(member topology.Node, config *node.Config) {
	config.DataDirectory = filepath.Join(d.getMountPath(member.ID), "data")
	if image := d.getImagePath(member.ID); !d.mounted[member.ID] {
		d.err = errors.Join(d.err, os.WriteFile(image, nil, 0o600), os.Truncate(image, diskSizeBytes), os.Mkdir(d.getMountPath(member.ID), 0o700))
		_, err := runCommand(context.Background(), "mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", image)
		d.err = errors.Join(d.err, err, d.mount(member.ID))
	}
}

func (d *diskSet) mount(id topology.NodeID) error {
	_, err := runCommand(context.Background(), "mount", "-o", "loop,noinit_itable", d.getImagePath(id), d.getMountPath(id))
	d.mounted[id] = err == nil
	return err
}

func (d *diskSet) unmount(id topology.NodeID) error {
	delete(d.mounted, id)
	_, err := runCommand(context.Background(), "umount", d.getMountPath(id))
	return err
}

// shutDown discards everything that the file system has not written to its device, such as a new canary file.
func (d *diskSet) shutDown(id topology.NodeID) error {
	root, err := os.Open(d.getMountPath(id))
	if err != nil {
		return err
	}
	defer root.Close()
	// If the image were not mounted, the request would shut down the machine's own file system.
	var status unix.Stat_t
	if err := unix.Fstat(int(root.Fd()), &status); err != nil {
		return err
	}
	device := uint64(status.Dev) //nolint:unconvert // The field's type depends on the platform.
	backingFile, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(device), unix.Minor(device)))
	if err != nil || strings.TrimSpace(string(backingFile)) != d.getImagePath(id) {
		return errors.Join(fmt.Errorf("%s is not a mount of %s", root.Name(), d.getImagePath(id)), err)
	}
	if err := os.WriteFile(d.getCanaryPath(id), []byte(canaryContent), 0o600); err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownWithoutFlush)
}

// remount recovers a file system after shutDown, and reports whether it has lost the canary.
func (d *diskSet) remount(id topology.NodeID) (isCanaryLost bool, err error) {
	if err := errors.Join(d.unmount(id), d.mount(id)); err != nil {
		return false, err
	}
	content, _ := os.ReadFile(d.getCanaryPath(id)) // The file may be missing.
	return string(content) != canaryContent, os.RemoveAll(d.getCanaryPath(id))
}

// sync makes the check's own changes to a disk durable. A nil diskSet loses nothing.
func (d *diskSet) sync(id topology.NodeID) error {
	if d == nil {
		return nil
	}
	_, err := runCommand(context.Background(), "sync", "--file-system", d.getMountPath(id))
	return err
}

func (d *diskSet) close() (err error) {
	for id, isMounted := range d.mounted {
		if isMounted {
			err = errors.Join(err, d.unmount(id))
		}
	}
	return err
}
