package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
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
		_, err = Create(ctx, running.GetAdmin(), running.GetWorld(), directory, nil, func(ShardFile) { reportedCount++ })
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

func TestShardFileIsDurableAndDescribed(t *testing.T) {
	recorder := durabletest.Record(t)
	directory := writeSampleBackup(t)
	recorder.CheckTree(t, directory)
	opened, err := Open(directory)
	requireNoError(t, err)
	information, err := os.Stat(getShardPath(directory, 0))
	if requireNoError(t, err); opened.GetSizeBytes() != information.Size() || opened.Shards[0].RecordCount != sampleRecordCount {
		t.Errorf("the manifest has %+v; expected size_bytes=%d and record_count=%d", opened.Shards[0], information.Size(), sampleRecordCount)
	}
}

func TestBackupWithoutItsManifestIsIncomplete(t *testing.T) {
	directory := writeSampleBackup(t)
	requireNoError(t, os.Remove(filepath.Join(directory, manifestName)))
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "is not a complete backup") {
		t.Errorf("Open returned %v; expected an incomplete backup", err)
	}
}

func TestDamagedLengthIsRefusedBeforeItIsAllocated(t *testing.T) {
	_, err := readField(bufio.NewReader(bytes.NewReader(binary.AppendUvarint(nil, maxFieldSizeBytes+1))))
	if err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
		t.Errorf("readField returned %v; expected the limit", err)
	}
}
