package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// chunkSizeBytes is the unit of parallel parsing, and so the limit of one row.
const chunkSizeBytes = 256 << 10

// chunk is a sequence of whole rows, which one goroutine parses.
type chunk struct {
	text      []byte
	firstLine int
	// endErr says why no chunk follows, although the file continues.
	endErr error

	// parsed is closed once the following fields are set.
	parsed chan struct{}
	// inventories are unfinished at both ends, where they may continue in another chunk.
	inventories []inventory
	problems    []*lineError
	// err follows the rows of inventories in the file.
	err error
}

// chunkReader divides a file into chunks and parses several at a time.
type chunkReader struct {
	text     *bufio.Reader
	format   *fileFormat
	finish   func(*inventory) *lineError
	nextLine int
	isAtEnd  bool
	// hasCarriageReturnLineEnds makes peekText replace them.
	hasCarriageReturnLineEnds bool
	// started has the chunks that were read but not yet returned, in file order.
	started []*chunk
}

// readInventories calls visit for each run of adjacent rows of one player, in
// file order. finish is called for each before that, on any goroutine. Reading
// continues after a problem unless report returns an error.
func (i *Importer) readInventories(source io.Reader, finish func(*inventory) *lineError, visit func(*inventory) error, report func(*lineError) error) error {
	decoded := transform.NewReader(bufio.NewReaderSize(source, chunkSizeBytes), unicode.BOMOverride(transform.Nop))
	reader := chunkReader{text: bufio.NewReaderSize(decoded, chunkSizeBytes), finish: finish, nextLine: 1}
	prefix, _, err := reader.peekText()
	if err != nil {
		return err
	}
	if reader.hasCarriageReturnLineEnds = hasCarriageReturnLineEnds(prefix); reader.hasCarriageReturnLineEnds {
		replaceCarriageReturns(prefix)
	}
	var headerSizeBytes int
	if reader.format, headerSizeBytes, err = i.parseHeader(prefix); err != nil {
		return err
	}
	reader.discardText(prefix[:headerSizeBytes])
	if err := reader.visitInventories(visit, report); err != nil {
		return err
	}
	if problem := reader.format.checkSplitQuantities(); problem != nil {
		return report(problem)
	}
	return nil
}

func (r *chunkReader) visitInventories(visit func(*inventory) error, report func(*lineError) error) error {
	// current is the last inventory so far, to which the next chunk may add rows.
	var current *inventory
	visitCurrent := func() error {
		if current == nil {
			return nil
		}
		if !current.isFinished {
			if problem := r.finish(current); problem != nil {
				return report(problem)
			}
		}
		return visit(current)
	}
	for {
		next, err := r.readChunk()
		if errors.Is(err, io.EOF) {
			return visitCurrent()
		} else if err != nil {
			return err
		}
		for _, problem := range next.problems {
			if err := report(problem); err != nil {
				return err
			}
		}
		for index := range next.inventories {
			added := &next.inventories[index]
			if current != nil && current.player == added.player {
				current.rows, current.rowCount = append(current.rows, added.rows...), current.rowCount+added.rowCount
				continue
			}
			if err := visitCurrent(); err != nil {
				return err
			}
			current = added
		}
		if next.err != nil {
			return next.err
		}
	}
}

// readChunk returns the next parsed chunk, or io.EOF.
func (r *chunkReader) readChunk() (*chunk, error) {
	for !r.isAtEnd && len(r.started) < 2*runtime.GOMAXPROCS(0) {
		text, isLast, err := r.peekText()
		if err != nil {
			return nil, err
		}
		added := &chunk{firstLine: r.nextLine, parsed: make(chan struct{})}
		text, added.endErr = r.selectRows(text, isLast)
		added.text = bytes.Clone(text)
		r.discardText(text)
		r.started, r.isAtEnd = append(r.started, added), isLast || added.endErr != nil
		go added.parse(r.format, r.finish)
	}
	if len(r.started) == 0 {
		return nil, io.EOF
	}
	next := r.started[0]
	r.started[0], r.started = nil, r.started[1:]
	<-next.parsed
	return next, nil
}

func (r *chunkReader) peekText() (text []byte, isLast bool, err error) {
	if text, err = r.text.Peek(chunkSizeBytes); r.hasCarriageReturnLineEnds {
		replaceCarriageReturns(text)
	}
	if errors.Is(err, io.EOF) {
		return text, true, nil
	}
	return text, false, err
}

// discardText consumes a prefix of what peekText returned.
func (r *chunkReader) discardText(prefix []byte) {
	r.nextLine += bytes.Count(prefix, []byte{'\n'})
	_, _ = r.text.Discard(len(prefix)) // Discarding buffered bytes cannot fail.
}

// selectRows returns the whole rows that text starts with. If a row cannot follow them, it also returns why.
func (r *chunkReader) selectRows(text []byte, isLast bool) (rows []byte, err error) {
	end := len(text)
	if r.format.separator == '\t' {
		end, err = scanTabSeparatedRows(text, isLast)
	} else if !isLast {
		end = findLastRowEnd(text)
	}
	if err == nil && end == 0 && !isLast {
		// The parser may find a misplaced quote in the start of the row, which is the better message.
		return text, &lineError{r.nextLine, fmt.Errorf("the row exceeds the limit of %d bytes", chunkSizeBytes)}
	}
	if err != nil {
		return text[:end], &lineError{r.nextLine + bytes.Count(text[:end], []byte{'\n'}), err}
	}
	return text[:end], nil
}

func (c *chunk) parse(format *fileFormat, finish func(*inventory) *lineError) {
	defer close(c.parsed)
	c.inventories, c.problems, c.err = format.parseRows(c.text, c.firstLine)
	c.err = cmp.Or(c.err, c.endErr)
	for index := 1; index < len(c.inventories)-1; index++ {
		if problem := finish(&c.inventories[index]); problem != nil {
			c.problems = append(c.problems, problem)
		}
		c.inventories[index].isFinished = true
	}
}
