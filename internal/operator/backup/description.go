package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// formatChecksumLine returns the manifest's first line. It is a comment because the
// released binaries refuse an unknown key, and comes first so that a truncated file has it.
func formatChecksumLine(manifest, world []byte) string {
	return fmt.Sprintf("# sha256=%x %s_sha256=%x", sha256.Sum256(manifest), worldName, sha256.Sum256(world))
}

func saveDescription(directory string, manifest Manifest, world *topology.World) error {
	encodedManifest, manifestErr := toml.Marshal(manifest)
	encodedWorld, worldErr := topology.EncodeWorld(world)
	if err := errors.Join(manifestErr, worldErr); err != nil {
		return err
	}
	encodedManifest = append([]byte(formatChecksumLine(encodedManifest, encodedWorld)+"\n"), encodedManifest...)
	return errors.Join(
		durable.WriteFile(filepath.Join(directory, worldName), encodedWorld, 0o600),
		durable.WriteFile(filepath.Join(directory, manifestName), encodedManifest, 0o600))
}

// checkDescription compares the manifest and the topology with their checksums. A backup by a binary
// of cluster version 1 or 2 has none, so only Backup.readRecords checks its description.
func checkDescription(directory string) error {
	manifest, manifestErr := os.ReadFile(filepath.Join(directory, manifestName))
	world, worldErr := os.ReadFile(filepath.Join(directory, worldName))
	if err := errors.Join(manifestErr, worldErr); err != nil || !bytes.HasPrefix(manifest, []byte("#")) {
		return err
	}
	stored, rest, _ := bytes.Cut(manifest, []byte("\n"))
	if computed := formatChecksumLine(rest, world); computed != string(stored) {
		return fmt.Errorf("backup %q is damaged: %s and %s have the checksums %q, expected %.200q", directory, manifestName, worldName, computed, stored)
	}
	return nil
}
