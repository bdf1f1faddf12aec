package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// loseEurope returns the spare machines and the archive's location, once that has all of the lost region's log.
func loseEurope(t *testing.T, sunreach *shell, running *cluster.Cluster) (spares, location string) {
	spares = loseCells(t, running, "europe")
	waitForText(t, "stored_count=0", func() string { return fmt.Sprint("stored_count=", countStandbysOf(t, running, 0)) })
	settings, err := archive.LoadSettings(filepath.Join(sunreach.directory, archiveSettingsPath))
	requireNoError(t, err)
	return spares, settings.Location
}

// damageLastObject truncates the last of the files that match pattern.
func damageLastObject(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("pattern=%q matches no file; error = %v", pattern, err)
	}
	requireNoError(t, os.Truncate(paths[len(paths)-1], 20))
}

func TestRestoresFollowAChangeOfTheLocationAndTheKey(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	spares, location := loseEurope(t, sunreach, running)
	requireNoError(t, os.Rename(filepath.Join(sunreach.directory, archiveSettingsPath), filepath.Join(sunreach.directory, "earlier.toml")))
	// The first command cannot retire the location.
	enable := "archive enable --standbys " + t.TempDir()
	requireNoError(t, os.Rename(location, location+".hidden"))
	sunreach.runCommand(enable)
	requireNoError(t, os.Rename(location+".hidden", location))
	sunreach.runCommand(enable)

	sunreach.expectFailure("restore earlier.toml --verify-only", "pass --time")
	if output := sunreach.runCommand("archive show earlier.toml"); !strings.Contains(output, "is retired") {
		t.Errorf("`archive show` printed %q, expected the retirement", output)
	}
	sunreach.runCommand("restore --region europe=" + spares)
	sunreach.runCommand("archive disable")
	sunreach.expectFailure("restore "+archiveSettingsPath+" --verify-only", "pass --time")
}

func TestDamagedLastObjectsDoNotBlockARestore(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	spares, location := loseEurope(t, sunreach, running)
	// The added objects follow the real ones, and nothing depends on them.
	segments, _ := filepath.Glob(filepath.Join(location, "*", "0.0", "log", "0*"))
	last := segments[len(segments)-1]
	var timestamp, index uint64
	_, err := fmt.Sscanf(filepath.Base(last), "%019d.%020d", &timestamp, &index)
	requireNoError(t, err, os.WriteFile(filepath.Join(filepath.Dir(last), fmt.Sprintf("%019d.%020d-%019d.%020d", timestamp+1000, index+1, timestamp, index)), nil, 0o600))
	if output := sunreach.runCommand("restore --region europe=" + spares); !strings.Contains(output, "up to 1ms of archived log") {
		t.Errorf("the restore printed %q, expected the length of the damaged segment", output)
	}
	// The restore has stored a second topology, which a leader would repair.
	for _, member := range running.GetWorld().FindCellByName("oceania-1").Nodes {
		requireNoError(t, running.Kill(member.ID))
	}
	damageLastObject(t, filepath.Join(location, "*", "topology", "0*"))
	sunreach.runCommand("restore " + archiveSettingsPath + " --verify-only")
}

func TestCatalogIsReadFromARestoredCellThatLacksItsHistory(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	spares, location := loseEurope(t, sunreach, running)
	sunreach.runCommand("restore --region europe=" + spares)
	requireNoError(t, os.Rename(location, location+".hidden"))
	requireNoError(t, running.EditTopology(t.Context(), func(*provision.Editor) error { return nil }))
	sunreach.waitForOutput("catalog export", "gold")
	sunreach.expectFailure("backup incomplete", "still copying its history")
}

func TestNewKeyKeepsTheSettingsAndRetiresTheLocationOfMovedNodes(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	path := filepath.Join(sunreach.directory, archiveSettingsPath)
	sunreach.runCommand("init --region europe=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020")
	sunreach.runCommand("archive enable --standbys --retention 720h " + location)
	expected, err := archive.LoadSettings(path)
	requireNoError(t, err, os.Remove(path), os.RemoveAll(filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes")))
	expected.Location = t.TempDir()
	sunreach.runCommand("archive enable " + expected.Location)
	actual, err := archive.LoadSettings(path)
	if actual.EncryptionKey == expected.EncryptionKey {
		t.Error("encryption_key is unchanged")
	}
	if expected.EncryptionKey = actual.EncryptionKey; err != nil || actual != expected {
		t.Errorf("settings=%+v and error=%v, expected %+v", actual, err, expected)
	}
	for _, pattern := range []string{location + "/*/retired/location-*", expected.Location + "/*/predecessors/*"} {
		if paths, _ := filepath.Glob(pattern); len(paths) != 1 {
			t.Errorf("pattern=%q matches %v, expected one object", pattern, paths)
		}
	}
}

func TestStaleCopyOfTheSettingsDoesNotHideThePreviousLocation(t *testing.T) {
	t.Parallel()
	sunreach, second, third := newShell(t), t.TempDir(), t.TempDir()
	path := filepath.Join(sunreach.directory, archiveSettingsPath)
	lastPath := filepath.Join(filepath.Dir(path), "archive.last.toml")
	sunreach.runCommand("init --region europe=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020")
	sunreach.runCommand("archive enable " + t.TempDir())
	stale, err := archive.LoadSettings(lastPath)
	requireNoError(t, err, os.Remove(path))
	sunreach.runCommand("archive enable " + second)
	requireNoError(t, stale.Save(lastPath), os.RemoveAll(filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes")))
	sunreach.runCommand("archive enable " + third)
	for pattern, expectedCount := range map[string]int{second + "/*/retired/location-*": 1, third + "/*/predecessors/*": 2} {
		if paths, _ := filepath.Glob(pattern); len(paths) != expectedCount {
			t.Errorf("pattern=%q matches %v, expected %d objects", pattern, paths, expectedCount)
		}
	}
}

func TestSecondCopyOfTheSettingsWithoutUploadsIsReported(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.runCommand("init --region europe=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020")
	sunreach.runCommand("archive enable " + t.TempDir())
	requireNoError(t, os.Remove(filepath.Join(sunreach.directory, archiveSettingsPath)), os.RemoveAll(filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes")))
	if _, diagnostics, err := sunreach.tryCommand("archive enable " + t.TempDir()); err != nil || !strings.Contains(diagnostics, "only archive.last.toml names") {
		t.Errorf("error=%v and diagnostics=%q, expected a warning about archive.last.toml", err, diagnostics)
	}
}

func TestRestoredCellGetsItsHistoryAfterAChangeOfTheLocation(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	spares, location := loseEurope(t, sunreach, running)
	sunreach.runCommand("restore --region europe=" + spares)
	sunreach.runCommand("archive enable " + t.TempDir())
	sunreach.waitForOutput("archive show", "previous location: "+location)
	requireNoError(t, os.Rename(location, location+".hidden"))
	requireNoError(t, running.EditTopology(t.Context(), func(*provision.Editor) error { return nil }))
	sunreach.runCommand("status --wait 2m") // No replica is ready without its history.
	sunreach.waitForOutput("status", location)
}
