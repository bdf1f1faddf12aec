package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

func TestRestoreFromAnArchiveWithLostObjects(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	listObjects := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(location, "*", pattern, "[0-9]*"))
		return paths
	}
	waitForObjects := func(pattern string, minCount int) {
		waitForText(t, "is_reached=true", func() string { return fmt.Sprintf("is_reached=%t", len(listObjects(pattern)) >= minCount) })
	}
	dev, _ := sunreach.startDev("--region europe")
	sunreach.enableArchive(objectstore.Config{Location: location}, "--checkpoint-interval 2s")
	sunreach.runCommand("player grant europe:1 gold=77")
	sunreach.waitForArchive("latest", time.Now())
	waitForObjects("0.0/checkpoints", 2)
	sunreach.enableArchive(objectstore.Config{Location: location}, "--checkpoint-interval 30m")
	waitForObjects("0.0/log", len(listObjects("0.0/log"))+12)
	sunreach.waitForArchive("latest", time.Now())
	requireNoError(t, dev.stopWithSignal(syscall.SIGINT))
	restore := "restore " + archiveSettingsPath + " --verify-only"
	expected := sunreach.runCommand(restore)
	requireSameRestore := func() {
		t.Helper()
		if actual := sunreach.runCommand(restore); actual != expected {
			t.Errorf("the restore has printed\n%s\nexpected\n%s", actual, expected)
		}
	}

	// An earlier checkpoint replaces one with a damaged chunk or manifest.
	chunks, manifests := listObjects("0.0/chunks"), listObjects("0.0/checkpoints")
	lastManifest := manifests[len(manifests)-1]
	for _, chunk := range chunks {
		if strings.HasPrefix(filepath.Base(chunk), filepath.Base(lastManifest)) {
			requireNoError(t, os.Truncate(chunk, 20))
		}
	}
	requireSameRestore()
	requireNoError(t, os.Truncate(lastManifest, 20))
	requireSameRestore()
	sunreach.waitForOutput("archive show", "unreadable checkpoint: shard europe/0")

	segments := listObjects("0.0/log")
	lostSegments := segments[len(segments)-8:]
	requireNoError(t, os.Truncate(lostSegments[0], 20))
	sunreach.expectFailure(restore, "the last time before it to which the shard may be restorable is")
	requireNoError(t, os.Remove(lostSegments[0]))
	sunreach.expectFailure(restore, "the log of shard europe/0 ends or has a gap; the last time before it that can be restored is")
	sunreach.waitForOutput("archive show", "gap: shard europe/0, after")
	for _, segment := range lostSegments[1:] {
		requireNoError(t, os.Remove(segment))
	}
	if _, diagnostics, err := sunreach.tryCommand(restore); err != nil || !strings.Contains(diagnostics, "warning: the archive has shard europe/0 only through") {
		t.Errorf("diagnostics=%q and error=%v, expected a warning about the omitted writes", diagnostics, err)
	}
}
