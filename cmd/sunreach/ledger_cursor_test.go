package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/durable/durabletest"
)

func TestOutputIsDurableBeforeItsCursorIsWritten(t *testing.T) {
	recorder, cursorPath := durabletest.Record(t), filepath.Join(t.TempDir(), "cursor")
	output, err := os.Create(filepath.Join(t.TempDir(), "entries.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	recordSync := *durable.SyncObserver.Load()
	durable.SyncObserver.Store(new(func(file *os.File) {
		if _, err := os.Stat(cursorPath); err == nil && !recorder.IsDurable(output.Name()) {
			t.Error("the cursor was written before the output was durable")
		}
		recordSync(file)
	}))
	cursor, loadError := loadCursorFile(cursorPath, "ledger export", output)
	_, err = output.WriteString("{}\n")
	if err := errors.Join(loadError, err, cursor.advanceCursor("first")); err != nil || !recorder.IsDurable(cursorPath) {
		t.Errorf("error=%v; expected a durable cursor", err)
	}
}

func TestCursorFileWithoutASelectionIsResumed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	writeError := os.WriteFile(path, []byte("first\n"), 0o600)
	if loaded, err := loadCursorFile(path, "ledger export", nil); errors.Join(writeError, err) != nil || loaded.cursor != "first" {
		t.Errorf("loaded %+v with error=%v; expected cursor=first", loaded, errors.Join(writeError, err))
	}
}
