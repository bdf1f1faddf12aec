package durable_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/durable/durabletest"
)

func TestEachOperationIsDurable(t *testing.T) {
	recorder, root := durabletest.Record(t), t.TempDir()
	directory := filepath.Join(root, "first", "second")
	path := filepath.Join(directory, "file")
	for _, operation := range []func() error{
		func() error {
			return errors.Join(durable.CreateDirectory(directory+"/"), durable.WriteFile(path, []byte("old"), 0o600))
		},
		func() error { return durable.WriteFile(path, []byte("new"), 0o600) },
		func() error { return durable.Rename(directory, directory+".renamed") },
	} {
		if err := operation(); err != nil {
			t.Fatal(err)
		}
		recorder.CheckTree(t, root)
	}
	if err := os.WriteFile(filepath.Join(root, "unsynced"), nil, 0o600); err != nil || recorder.IsDurable(filepath.Join(root, "unsynced")) {
		t.Errorf("error=%v; expected an unsynced file that is not durable", err)
	}
	if durable.CreateDirectory(filepath.Join(root, "unsynced")) == nil {
		t.Error("CreateDirectory accepted the path of a file")
	}
}

func TestURLIsNotALocalPath(t *testing.T) {
	for path, isURL := range map[string]bool{
		"s3://bucket/name": true, "GS://bucket": true, "file:///backups": true, "git+ssh://host/path": true,
		"": false, "backups/12:30": false, "./s3://bucket": false, "/s3://bucket": false, "C://backups": false,
	} {
		if err := durable.CheckLocalPath("output", path); (err != nil) != isURL {
			t.Errorf("path=%q has error=%v; expected is_url=%t", path, err, isURL)
		}
	}
}
