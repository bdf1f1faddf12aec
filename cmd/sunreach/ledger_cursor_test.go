package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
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

func TestResumedExportStartsOnANewLine(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	sunreach.runCommand("player grant europe:7 gold=1")
	for _, earlier := range []string{"{\"id\":", "{}\n"} {
		path := filepath.Join(sunreach.directory, "entries.jsonl")
		sunreach.writeFile(filepath.Base(path), earlier)
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		requireNoError(t, err)
		export := sunreach.createCommand(t.Context(), "ledger", "export")
		export.Stdout = output
		requireNoError(t, export.Run(), output.Close())
		content, err := os.ReadFile(path)
		if lines := strings.Split(string(content), "\n"); err != nil || len(lines) < 3 || lines[0] != strings.TrimSpace(earlier) || !json.Valid([]byte(lines[1])) {
			t.Errorf("after %q the file has %.200q with error=%v, expected an entry on the second line", earlier, content, err)
		}
	}
}
