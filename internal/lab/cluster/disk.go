package cluster

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const maxTornSizeBytes = 4096

// changeDisk kills a node if it runs, and leaves it stopped after the change.
func (c *Cluster) changeDisk(id topology.NodeID, change func(*member) error) error {
	return c.lockMember(id, func(target *member) error {
		target.process.kill()
		return change(target)
	})
}

func (m *member) getSavedDiskPath() string { return m.config.DataDirectory + ".saved" }

// getStoragePath excludes the corrupt data that the node has set aside.
func (m *member) getStoragePath() string { return filepath.Join(m.config.DataDirectory, "replicas") }

// Wipe kills a node and deletes its data directory. Restart starts it again.
func (c *Cluster) Wipe(id topology.NodeID) error {
	return c.changeDisk(id, func(target *member) error { return os.RemoveAll(target.config.DataDirectory) })
}

// SaveDisk kills a node and copies its data directory. Restart starts it again.
func (c *Cluster) SaveDisk(id topology.NodeID) error {
	return c.changeDisk(id, func(target *member) error {
		return replaceDirectory(target.getSavedDiskPath(), target.config.DataDirectory)
	})
}

// RestoreDisk kills a node and reverts its data directory to the copy from
// SaveDisk. Restart starts it again.
func (c *Cluster) RestoreDisk(id topology.NodeID) error {
	return c.changeDisk(id, func(target *member) error {
		return replaceDirectory(target.config.DataDirectory, target.getSavedDiskPath())
	})
}

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// FlipBit kills a node and inverts one random bit of a random file of its log or
// store, of any kind. Restart starts it again.
func (c *Cluster) FlipBit(id topology.NodeID) error {
	return c.changeDisk(id, func(target *member) error {
		paths, err := listFilesByAge(target.getStoragePath(), "")
		if err != nil {
			return err
		}
		target.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		return changeFirstWrittenFile(paths, func(written []byte) {
			written[target.random.IntN(len(written))] ^= 1 << target.random.IntN(8)
		})
	})
}

// TearTail kills a node and zeroes up to 4 KiB at the end of the written part
// of its newest log file. Restart starts it again.
func (c *Cluster) TearTail(id topology.NodeID) error {
	return c.changeDisk(id, func(target *member) error {
		paths, err := listFilesByAge(filepath.Join(target.getStoragePath(), "log"), ".log")
		if err != nil {
			return err
		}
		return changeFirstWrittenFile(paths, func(written []byte) {
			clear(written[len(written)-1-target.random.IntN(min(len(written), maxTornSizeBytes)):])
		})
	})
}

// listFilesByAge returns the files whose name ends with suffix, newest first.
func listFilesByAge(directory, suffix string) ([]string, error) {
	var paths []string
	modificationTimes := map[string]time.Time{}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, suffix) {
			return err
		}
		information, err := entry.Info()
		if err == nil {
			paths, modificationTimes[path] = append(paths, path), information.ModTime()
		}
		return err
	})
	slices.SortFunc(paths, func(a, b string) int { return modificationTimes[b].Compare(modificationTimes[a]) })
	return paths, err
}

// changeFirstWrittenFile passes change a file's content without its preallocated zeros.
func changeFirstWrittenFile(paths []string, change func(written []byte)) error {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if written := bytes.TrimRight(content, "\x00"); len(written) > 0 {
			change(written)
			return os.WriteFile(path, content, 0o600)
		}
	}
	return fmt.Errorf("none of the %d candidate files has content to corrupt", len(paths))
}
