package bench

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
)

// maxQueuedBlockCount is enough blocks for a disk stall of several seconds at full scale.
const maxQueuedBlockCount = 4096

// historyFile writes blocks from a goroutine of its own. The nodes' fsyncs
// share the disk, and a write that waited for them would delay the load.
type historyFile struct {
	file        *os.File
	isTemporary bool
	// An empty block is a request to report the first error on flushed.
	blocks  chan []byte
	flushed chan error
}

func createHistoryFile(path string) (history *historyFile, err error) {
	history = &historyFile{isTemporary: path == "", blocks: make(chan []byte, maxQueuedBlockCount), flushed: make(chan error)}
	if history.isTemporary {
		history.file, err = os.CreateTemp("", "sunreach-history-")
	} else {
		history.file, err = os.Create(path)
	}
	if err != nil {
		return nil, err
	}
	go history.writeBlocks()
	return history, nil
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
