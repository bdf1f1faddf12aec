package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sulvane/sunreach/internal/base/durable"
)

func (d Directory) getPublishedVersionPath() string {
	return filepath.Join(string(d), "published-version")
}

// recordPublication records that a node has accepted version.
func (d Directory) recordPublication(version uint64) error {
	return durable.WriteFile(d.getPublishedVersionPath(), strconv.AppendUint(nil, version, 10), 0o600)
}

// isPublicationRecorded reports whether the last recordPublication was of version.
func (d Directory) isPublicationRecorded(version uint64) (bool, error) {
	content, err := os.ReadFile(d.getPublishedVersionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(content) == strconv.FormatUint(version, 10), err
}
