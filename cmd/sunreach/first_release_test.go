package main

import (
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// startFirstRelease returns shells of the first release and of the current binary, in a world that the former runs.
func startFirstRelease(t *testing.T) (released, current *shell) {
	current = newShell(t)
	released = &shell{t: t, executable: clustertest.Releases[0].BuildExecutable(t), directory: current.directory}
	released.startDev("--region europe")
	return released, current
}

func TestCursorFileOfVersion1WorksWithBothBinaries(t *testing.T) {
	t.Parallel()
	released, current := startFirstRelease(t)
	const export = "ledger export --cursor-file cursor"
	for _, sunreach := range []*shell{current, released, current} {
		released.runCommand("player grant europe:7 gold=1 --reason quest")
		if output := sunreach.runCommand(export); strings.Count(output, "quest") != 1 {
			t.Errorf("%s printed %q, expected one entry", sunreach.executable, output)
		}
	}
	current.expectFailure(export+" --region europe", `belongs to "ledger export"`)
}

func TestCatalogUpdateWithAKeyIsCheckedUnlessItIsARetry(t *testing.T) {
	t.Parallel()
	_, sunreach := startFirstRelease(t)
	original := sunreach.runCommand("catalog export")
	sunreach.writeFile("shorter.toml", strings.Replace(original, `ledger = "168h"`, `ledger = "1h"`, 1))
	sunreach.expectFailure("catalog update shorter.toml --key shorter", "confirm with --confirm-pruning")

	for _, name := range []string{"200h", "300h", "200h"} {
		sunreach.writeFile(name, strings.Replace(original, `"168h"`, `"`+name+`"`, 1))
		sunreach.runCommand("catalog update " + name + " --key " + name)
	}
	requireText(t, sunreach.runCommand("catalog export"), `ledger = "300h"`, true)
}
