package backup

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/durable/durabletest"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestBackupIsEitherDurableOrAbsent(t *testing.T) {
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 2}}})
	recorder, root := durabletest.Record(t), t.TempDir()
	directory := filepath.Join(root, "backups", "first")
	createBackup := func(ctx context.Context) (reportedCount int, err error) {
		_, err = Create(ctx, running.GetAdmin(), running.GetWorld(), directory, func(ShardFile) { reportedCount++ })
		return reportedCount, err
	}

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := createBackup(cancelled)
	if entries, _ := os.ReadDir(filepath.Dir(directory)); err == nil || len(entries) > 0 {
		t.Errorf("a cancelled backup has error=%v and left %v; expected an error and no file", err, entries)
	}

	reportedCount, err := createBackup(t.Context())
	requireNoError(t, err)
	recorder.CheckTree(t, root)
	opened, err := Open(directory)
	requireNoError(t, err)
	if report, err := opened.Audit(); err != nil || report.ViolationCount > 0 || reportedCount != 2 || opened.Cut.IsZero() {
		t.Errorf("report=%+v error=%v reported_count=%d cut=%v; expected a sound backup of 2 shards", report, err, reportedCount, opened.Cut)
	}
	for _, file := range opened.Shards {
		if information, err := os.Stat(getShardPath(directory, file.Shard)); err != nil || information.Size() != file.SizeBytes || file.RecordCount == 0 {
			t.Errorf("the manifest has %+v, but the file is %v with error=%v", file, information, err)
		}
	}

	if _, err := createBackup(t.Context()); err == nil || !strings.Contains(err.Error(), "a backup needs a new directory") {
		t.Errorf("a second backup has error=%v; expected a refusal", err)
	}
}
