package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
)

// cursorSaveInterval keeps the syncs from limiting an export's rate.
const cursorSaveInterval = 250 * time.Millisecond

// selectionSuffix names the file in which earlier releases kept the selection of a cursor file with one line.
const selectionSuffix = ".selection"

// cursorFile has a stream's cursor on its first line, and on its second
// the selection that the cursor is for. A cursor without one fits any selection.
type cursorFile struct {
	// path is empty if the cursor is not stored.
	path, selection string
	// output has the entries before cursor.
	output              *os.File
	cursor, savedCursor string
	savedAt             time.Time
}

func loadCursorFile(path, selection string, output *os.File) (*cursorFile, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	cursor, savedSelection, _ := strings.Cut(strings.TrimSpace(string(content)), "\n")
	if cursor != "" && savedSelection == "" {
		if content, err = os.ReadFile(path + selectionSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		savedSelection = strings.TrimSpace(string(content))
	}
	if savedSelection != "" && savedSelection != selection {
		return nil, fmt.Errorf("--cursor-file=%q belongs to %q, not to %q; repeat those arguments, or use another file", path, savedSelection, selection)
	}
	cursor = strings.TrimSpace(cursor)
	return &cursorFile{path: path, selection: selection, output: output, cursor: cursor, savedCursor: cursor}, nil
}

// advanceCursor takes the cursor of a batch that has been written to output.
func (c *cursorFile) advanceCursor(cursor string) error {
	if c.cursor = cursor; time.Since(c.savedAt) < cursorSaveInterval {
		return nil
	}
	return c.saveCursor()
}

// saveCursor syncs the output first, so that a power loss can repeat entries but not skip them.
func (c *cursorFile) saveCursor() error {
	if c.path == "" || c.cursor == c.savedCursor {
		return nil
	}
	// A sync that is repeated after a failure can succeed without having written the data.
	c.savedCursor, c.savedAt = c.cursor, time.Now()
	if err := durable.SyncOutput(c.output); err != nil {
		return err
	}
	return durable.WriteFile(c.path, []byte(c.cursor+"\n"+c.selection+"\n"), 0o600)
}
