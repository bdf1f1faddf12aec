package bench

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/sulvane/sunreach/internal/lab/history"
)

// maxQueuedBlockCount is enough blocks for a disk stall of several seconds at full scale.
const maxQueuedBlockCount = 4096

// historyFile writes blocks from a goroutine of its own. The nodes' fsyncs
// share the disk, and a write that waited for them would delay the load.
type historyFile struct {
	file        *os.File
	isTemporary bool
	// previous is the setup of the earlier runs in the file, if there are any.
	previous history.Setup
	// An empty block is a request to report the first error on flushed.
	blocks  chan []byte
	flushed chan error
}

// openHistoryFile creates the file at path, or a temporary one, unless isAppending.
func openHistoryFile(path string, isAppending bool) (h *historyFile, err error) {
	h = &historyFile{isTemporary: path == "", blocks: make(chan []byte, maxQueuedBlockCount), flushed: make(chan error)}
	switch {
	case h.isTemporary:
		h.file, err = os.CreateTemp("", "sunreach-history-")
	case isAppending:
		h.file, err = os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	default:
		h.file, err = os.Create(path)
	}
	if err != nil {
		return nil, err
	}
	go h.writeBlocks()
	if isAppending {
		if err := h.readPrevious(); err != nil {
			return nil, errors.Join(fmt.Errorf("append to history %s: %w", path, err), h.close())
		}
	}
	return h, nil
}

func (h *historyFile) readPrevious() error {
	reader, err := h.newReader()
	if err != nil {
		return err
	}
	recorded, err := history.Open(reader, reader.Size())
	if err != nil {
		return err
	}
	if slices.ContainsFunc(recorded.Dumps, func(dump history.Dump) bool { return dump.Phase == history.PhaseFinal }) {
		return errors.New("it has a final state already; only a run that deferred its check can be continued")
	}
	h.previous = recorded.Setup
	return nil
}

func (h *historyFile) writeBlocks() {
	var firstError error
	for block := range h.blocks {
		if len(block) == 0 {
			h.flushed <- firstError
			continue
		}
		_, err := h.file.Write(block)
		firstError = cmp.Or(firstError, err)
	}
}

// Write queues block. flush reports any error.
func (h *historyFile) Write(block []byte) (int, error) {
	if len(block) > 0 {
		h.blocks <- bytes.Clone(block)
	}
	return len(block), nil
}

func (h *historyFile) flush() error {
	h.blocks <- nil
	return <-h.flushed
}

// newReader returns the blocks written so far.
func (h *historyFile) newReader() (*io.SectionReader, error) {
	if err := h.flush(); err != nil {
		return nil, err
	}
	information, err := h.file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(h.file, 0, information.Size()), nil
}

func (h *historyFile) close() error {
	err := h.flush()
	close(h.blocks)
	err = errors.Join(err, h.file.Close())
	if h.isTemporary {
		err = errors.Join(err, os.Remove(h.file.Name()))
	}
	return err
}
