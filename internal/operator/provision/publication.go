package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func (d Directory) getPublishedVersionPath() string {
	return filepath.Join(string(d), "published-version")
}

// recordPublication records that a node has accepted world, and updates the profile's addresses.
func (d Directory) recordPublication(world *topology.World) error {
	if err := d.updateWorld(world); err != nil {
		return err
	}
	return durable.WriteFile(d.getPublishedVersionPath(), strconv.AppendUint(nil, world.Version, 10), 0o600)
}

// isPublicationRecorded reports whether the last recordPublication was of version.
func (d Directory) isPublicationRecorded(version uint64) (bool, error) {
	content, err := os.ReadFile(d.getPublishedVersionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(content) == strconv.FormatUint(version, 10), err
}
