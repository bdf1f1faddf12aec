package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/backup"
)

func TestRestoreIgnoresNoMachineFlag(t *testing.T) {
	path := filepath.Join(t.TempDir(), "machines.toml")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	for expected, flags := range map[string]machineFlags{"has no regions": {Machines: path}, "--replica-count=5 needs": {ReplicaCount: 5}} {
		command := restoreCommand{machineFlags: flags}
		if _, err := command.selectWorld(&backup.Backup{World: &topology.World{}}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("flags=%+v: error = %v, expected %q", flags, err, expected)
		}
	}
}
