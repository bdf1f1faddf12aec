package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/platform/objectstore/objectstoretest"
	"github.com/sulvane/sunreach/internal/service/archive"
)

const archiveSettingsPath = defaultWorldDirectory + "/authority/archive.toml"

func (s *shell) enableArchive(config objectstore.Config, flags string) {
	s.t.Helper()
	if config.IsBucket() {
		flags += " --endpoint " + config.Endpoint
	}
	withKey := *s
	withKey.environment = []string{"AWS_ACCESS_KEY_ID=" + config.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + config.SecretAccessKey}
	withKey.runCommand("archive enable " + config.Location + " " + flags)
}

// waitForArchive waits until the line of `archive show` that starts with label has minimum or a later time, and returns that.
func (s *shell) waitForArchive(label string, minimum time.Time) (archived time.Time) {
	s.t.Helper()
	pattern := regexp.MustCompile(`(?m)^` + label + `:? +(\S+)`)
	waitForText(s.t, "is_reached=true", func() string {
		output, diagnostics, _ := s.tryCommand("archive show")
		if match := pattern.FindStringSubmatch(output); match != nil {
			archived, _ = time.Parse(time.RFC3339Nano, match[1])
		}
		return fmt.Sprintf("%s%sis_reached=%t", output, diagnostics, !archived.Before(minimum))
	})
	return archived
}

// startTransferLoad funds the players of the world in the default directory, and sends transfers until stop.
func startTransferLoad(sunreach *shell) (load *transferLoad, stop func()) {
	load = &transferLoad{t: sunreach.t, timestamps: map[*sunreachv1.WriteRequest]int64{}}
	load.connect(filepath.Join(sunreach.directory, defaultWorldDirectory, "client.toml"))
	for index := range backupPlayerCount {
		sunreach.runCommand(fmt.Sprintf("player grant %s gold=%d", formatBackupPlayer(index), backupInitialGold))
	}
	return load, load.start()
}

func (l *transferLoad) start() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var senders errgroup.Group
	for range 8 {
		senders.Go(func() error { return l.transferUntil(ctx) })
	}
	l.waitForMoreTransfers(200)
	return func() {
		cancel()
		if err := senders.Wait(); err != nil {
			l.t.Fatal(err)
		}
	}
}

func (l *transferLoad) getLastTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.UnixMicro(slices.Max(slices.Collect(maps.Values(l.timestamps))))
}

// checkRestoredTime checks that the connected world has exactly the transfers that were decided up to limit.
func (l *transferLoad) checkRestoredTime(limit time.Time) {
	l.t.Helper()
	var expected []int
	for index, request := range l.acknowledged {
		if l.timestamps[request] <= limit.UnixMicro() {
			expected = append(expected, index)
		}
	}
	if recorded := l.listRecorded(); !slices.Equal(recorded, expected) {
		l.t.Fatalf("the world has %d of %d transfers, expected the %d up to %v", len(recorded), len(l.acknowledged), len(expected), limit)
	}
	l.waitForBalances(expected)
}

func TestRestoreToTimestamp(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	config, setFault := objectstore.Config{Location: filepath.Join(t.TempDir(), "mount")}, func(objectstoretest.Fault) {}
	if objectstoretest.IsInstalled(t) {
		server := objectstoretest.Start(t)
		config, setFault = server.Config, server.SetFault
	} else if err := os.Mkdir(config.Location, 0o700); err != nil {
		t.Fatal(err)
	} else {
		t.Log("rclone is not on the PATH, so the archive is a directory without faults")
	}
	dev, _ := sunreach.startDev("--region europe --region oceania")
	load, stopLoad := startTransferLoad(sunreach)
	sunreach.enableArchive(config, "--checkpoint-interval 5s")
	sunreach.waitForArchive("latest", load.getLastTime())

	// Trade continues while the archive is slow, failing or gone, and while the leaders that hold its backlog restart.
	for _, fault := range []objectstoretest.Fault{{Delay: 1500 * time.Millisecond}, {FailurePeriod: 3}, {IsGone: true}} {
		setFault(fault)
		for start := load.getLastTime(); load.getLastTime().Sub(start) < 2*time.Second; {
			load.waitForMoreTransfers(100)
		}
	}
	duringOutage := load.getLastTime()
	if config.IsBucket() {
		sunreach.waitForOutput("status", "notice: the archive is")
	}
	for _, node := range []string{"europe-1-a", "europe-1-b", "europe-1-c"} {
		sunreach.runCommand("dev fault restart " + node)
		sunreach.runCommand("status --wait 2m")
	}
	load.waitForMoreTransfers(200)
	stopLoad()
	setFault(objectstoretest.Fault{})
	sunreach.waitForArchive("latest", load.getLastTime())

	// One cell keeps archiving while the other is down.
	for _, node := range []string{"oceania-1-a", "oceania-1-b", "oceania-1-c"} {
		sunreach.runCommand("dev fault wipe " + node)
	}
	afterLoss := sunreach.waitForArchive("europe-1", time.Now().Add(2*time.Second))
	if err := dev.stopWithSignal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	restore := "restore " + archiveSettingsPath
	sunreach.expectFailure(restore+" -d late --time "+afterLoss.Format(time.RFC3339Nano), "the last time before it that can be restored is")
	sunreach.expectFailure(restore+" -d early --time 2020-01-01T00:00:00Z", "at or before 2020-01-01T00:00:00Z")
	sunreach.expectFailure(restore, "is not empty")
	sunreach.runCommand(restore + " --verify-only")

	for directory, limit := range map[string]time.Time{"chosen": duringOutage, "latest": load.getLastTime()} {
		flags := " -d " + directory
		if directory == "chosen" {
			sunreach.runCommand(restore + flags + " --time " + limit.Format(time.RFC3339Nano))
		} else {
			sunreach.runCommand(restore + flags)
		}
		dev, _ = sunreach.startDev(flags)
		load.connect(filepath.Join(sunreach.directory, directory, "client.toml"))
		load.checkRestoredTime(limit)
		sunreach.runCommand("audit" + flags)
		if err := dev.stopWithSignal(syscall.SIGINT); err != nil {
			t.Fatal(err)
		}
	}
	if leftovers, _ := filepath.Glob(filepath.Join(sunreach.directory, "*.partial*")); len(leftovers) > 0 {
		t.Errorf("the restores left %v", leftovers)
	}
}

func TestArchiveSettings(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	sunreach.runCommand("init --region europe=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020")
	sunreach.environment = []string{"AWS_ACCESS_KEY_ID="}
	sunreach.expectFailure("archive disable", "the world has no archive")
	sunreach.expectFailure("archive enable relative", "absolute path")
	sunreach.expectFailure("archive enable s3://bucket", "AWS_ACCESS_KEY_ID")
	sunreach.expectFailure("archive enable "+location+"/absent", "no such file")
	sunreach.expectFailure("archive enable "+location+" --retention 1m", "retention_seconds=60")
	sunreach.runCommand("archive enable " + location)
	sunreach.expectFailure("archive show", "no state of shard europe/")
	// The key outlasts a disabled period, or the second command could not read the first one's object.
	sunreach.runCommand("archive disable")
	sunreach.runCommand("archive enable " + location)
	for expectedCount, next := range []string{location, t.TempDir()} {
		sunreach.runCommand("archive enable " + next)
		if markers, _ := filepath.Glob(filepath.Join(location, "*", "retired", "*")); len(markers) != expectedCount {
			t.Errorf("the first location has markers=%v, expected %d", markers, expectedCount)
		}
	}
	if err := os.Remove(filepath.Join(sunreach.directory, archiveSettingsPath)); err != nil {
		t.Fatal(err)
	}
	sunreach.expectFailure("archive enable "+location, "another encryption_key")
}

func TestArchiveEnableKeepsOmittedSettings(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	sunreach.runCommand("init --region europe=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020")
	for _, step := range []struct{ flags, expected string }{
		{"", "standbys=false retention=172800 interval=3600"},
		{"--standbys --retention 720h", "standbys=true retention=2592000 interval=900"},
		{"--checkpoint-interval 30m", "standbys=true retention=2592000 interval=1800"},
		{"--no-standbys", "standbys=false retention=2592000 interval=1800"},
	} {
		sunreach.runCommand("archive enable " + location + " " + step.flags)
		settings, err := archive.LoadSettings(filepath.Join(sunreach.directory, archiveSettingsPath))
		actual := fmt.Sprintf("standbys=%t retention=%d interval=%d", settings.HasStandbys, settings.RetentionSeconds, settings.CheckpointIntervalSeconds)
		if err != nil || actual != step.expected {
			t.Errorf("after flags=%q the settings have %s, expected %s; error = %v", step.flags, actual, step.expected, err)
		}
	}
}
