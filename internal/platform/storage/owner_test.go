package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDirectoryThatWasCopiedOverAnotherIsRefused(t *testing.T) {
	directory := t.TempDir()
	// A directory whose store was emptied may get another owner.
	for _, owner := range []string{"first", "second", "second"} {
		disk, err := OpenWithSmallLog(directory)
		if err != nil {
			t.Fatal(err)
		}
		disk.RecordOwner(owner)
		if err := disk.Close(); err != nil {
			t.Fatal(err)
		}
	}
	writeErr := os.WriteFile(filepath.Join(directory, replicasName, ownerPrefix+"third"), nil, 0o600)
	if _, err := OpenWithSmallLog(directory); errors.Is(err, ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "owner-second and owner-third") {
		t.Errorf("error = %v, expected a refusal that names both owners", errors.Join(err, writeErr))
	}
}
