package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	columnPlayer = iota
	columnAsset
	columnQuantity
	columnAttributes // This and the following are optional.
	columnProperties
	columnSoulbound
	columnCount
	// columnIgnored is that of a heading in Importer.IgnoredColumns.
	columnIgnored = -2
)

var columnNames = [columnCount]string{"player", "asset", "quantity", "attributes", "properties", "soulbound"}

// row is one valid line of the file, without its player.
type row struct {
	asset    *catalog.Asset
	quantity int64
	// state is an encoded command.ItemState.
	state string
}

// fileFormat is what the header says about the rows. Goroutines share it.
type fileFormat struct {
	layout topology.Layout
	// assets is keyed by the name in lower case.
	assets         map[string]*catalog.Asset
	separator      byte
	hasOnlyPlayers bool
	// columns maps a field's index to its column, to columnIgnored, or to -1 if its heading is empty.
	columns []int
	// splitQuantityLine is that of a row whose quantity and next field look like one number, or zero.
	splitQuantityLine atomic.Int64
	hasShortRow       atomic.Bool
}

type rowReader struct {
	*fileFormat
	records *csv.Reader
	text    []byte
	// recordText is that of the last record, after any empty lines.
	recordText []byte
	// lineOffset is the number of lines in the file before those of records.
	lineOffset int
	// player is that of the last parsed row, and usually of the next one too.
	player     topology.PlayerID
	playerText string
}

func (f *fileFormat) newRowReader(text []byte, firstLine int) *rowReader {
	records := csv.NewReader(bytes.NewReader(text))
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = rune(f.separator), -1, true
	records.LazyQuotes = f.separator == '\t' // scanTabSeparatedRows checks the quoted fields.
	return &rowReader{fileFormat: f, records: records, text: text, lineOffset: firstLine - 1}
}

// parseRows groups the valid rows of text by player, up to the first error of CSV syntax.
func (f *fileFormat) parseRows(text []byte, firstLine int) (inventories []inventory, problems []*lineError, err error) {
	reader := f.newRowReader(text, firstLine)
	// The inventories share one array, which has an element for each line.
	unusedRows := make([]row, bytes.Count(text, []byte{'\n'})+1)
	for {
		record, line, err := reader.readRecord()
		if errors.Is(err, io.EOF) {
			return inventories, problems, nil
		} else if err != nil {
			return inventories, problems, err
		}
		f.noteFieldCount(record, line)
		next, err := reader.parseRecord(record)
		if err != nil {
			problems = append(problems, &lineError{line, err})
			continue
		}
		if len(inventories) == 0 || inventories[len(inventories)-1].player != reader.player {
			inventories = append(inventories, inventory{player: reader.player, firstLine: line, rows: unusedRows[:0]})
		}
		current := &inventories[len(inventories)-1]
		if current.rowCount++; next.quantity > 0 {
			current.rows, unusedRows = append(current.rows, next), unusedRows[1:]
		}
	}
}

// trimZeroFraction removes the decimals of a whole number. Three zeros, or four after a comma, stay, since they may be a group of digits.
func trimZeroFraction(number string) string {
	if index := strings.IndexAny(number, ".,"); index >= 0 && len(number[index+1:]) != 3 && number[index:] != ",0000" && strings.Trim(number[index+1:], "0") == "" {
		return number[:index]
	}
	return number
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

// readRecord skips records whose fields are all blank.
func (r *rowReader) readRecord() (record []string, line int, err error) {
	for {
		offset := r.records.InputOffset()
		if record, err = r.records.Read(); err != nil {
			if syntaxError, found := errors.AsType[*csv.ParseError](err); found {
				syntaxError.StartLine += r.lineOffset
				syntaxError.Line += r.lineOffset
			}
			return nil, 0, err
		}
		if slices.ContainsFunc(record, func(field string) bool { return !isBlank(field) }) {
			line, _ = r.records.FieldPos(0)
			r.recordText = r.text[offset:r.records.InputOffset()]
			return record, r.lineOffset + line, nil
		}
	}
}

// isRow reports whether line, read without quotes, has a valid player in that column or, as after a quoted separator, in a later one.
func (f *fileFormat) isRow(line []byte) bool {
	fields := strings.Split(string(line), string(f.separator))
	return slices.ContainsFunc(fields[min(slices.Index(f.columns, columnPlayer), len(fields)):], func(field string) bool {
		_, err := f.layout.ParsePlayer(strings.ToLower(strings.Trim(field, " \t\r\"")))
		return err == nil
	})
}

// thousandsPattern matches the start of a number with commas between its groups of digits.
var thousandsPattern = regexp.MustCompile(`^ *[1-9]\d{0,3},\d{2,4}(\.\d*)? *$`)

// noteFieldCount records what checkSplitQuantities needs.
func (f *fileFormat) noteFieldCount(record []string, line int) {
	next := slices.Index(f.columns, columnQuantity) + 1
	switch {
	case f.separator != ',' || next == 0 || next == len(f.columns) || f.columns[next] != columnIgnored:
	case len(record) < len(f.columns):
		f.hasShortRow.Store(true)
	case f.splitQuantityLine.Load() == 0 && thousandsPattern.MatchString(record[next-1]+","+record[next]):
		f.splitQuantityLine.Store(int64(line))
	}
}

// checkSplitQuantities follows the last row. If some rows omit fields, the count of fields does not tell 1,500 from 1 and an ignored 500.
func (f *fileFormat) checkSplitQuantities() *lineError {
	if line := f.splitQuantityLine.Load(); line != 0 && f.hasShortRow.Load() {
		return &lineError{int(line), errors.New("the quantity may have a thousands separator, because other rows have fewer fields than the header; remove it, or give every row all fields")}
	}
	return nil
}

// checkJoinedRows fails if two stray quotes may have made one field of several rows.
func (r *rowReader) checkJoinedRows() error {
	text := bytes.Trim(r.recordText, "\r\n")
	if index := bytes.LastIndexByte(text, '\n'); index >= 0 && r.isRow(text[index+1:]) && r.isRow(text[:bytes.IndexByte(text, '\n')]) {
		return fmt.Errorf("a quoted field spans %d lines, which look like rows; enclose a field with a quote in quotes and double those inside, or remove the field's line ends",
			bytes.Count(text, []byte{'\n'})+1)
	}
	return nil
}

func (r *rowReader) parseRecord(record []string) (parsed row, err error) {
	if err := r.checkJoinedRows(); err != nil {
		return row{}, err
	}
	var fields [columnCount]string
	for index, field := range record {
		// Surplus blank fields are harmless unless a column that takes any text may have the end of the previous field.
		if len(record) > len(r.columns) && index < len(r.columns) && !isBlank(field) && (r.columns[index] == columnIgnored || r.columns[index] == columnAttributes) {
			return row{}, fmt.Errorf("the row has %d fields, but the header has %d; remove thousands separators, and enclose a field with %q in quotes", len(record), len(r.columns), r.separator)
		}
		if index < len(r.columns) && r.columns[index] >= 0 {
			fields[r.columns[index]] = strings.TrimSpace(field)
		} else if !isBlank(field) && (index >= len(r.columns) || r.columns[index] != columnIgnored) {
			return row{}, fmt.Errorf("field %d has the value %.80q but no heading", index+1, field)
		}
	}
	if text := fields[columnPlayer]; text != r.playerText || text == "" {
		if r.player, err = r.layout.ParsePlayer(strings.ToLower(text)); err != nil {
			r.playerText = ""
			return row{}, fmt.Errorf("player %w", err)
		}
		r.playerText = text
	}
	if r.hasOnlyPlayers {
		return row{}, nil
	}
	if parsed.asset = r.assets[strings.ToLower(fields[columnAsset])]; parsed.asset == nil {
		return row{}, fmt.Errorf("asset %.80q is not in the catalog", fields[columnAsset])
	}
	maxQuantity := parsed.asset.BalanceLimit
	if parsed.asset.Kind == catalog.KindUnique {
		maxQuantity = min(maxQuantity, command.MaxUniqueMintCount)
	}
	quantity, err := strconv.ParseInt(trimZeroFraction(fields[columnQuantity]), 10, 64)
	if err != nil || quantity < 0 || quantity > maxQuantity {
		return row{}, fmt.Errorf("quantity %.80q must be an integer from 0 to %d, without separators or decimals",
			fields[columnQuantity], maxQuantity)
	}
	parsed.quantity = quantity
	parsed.state, err = parseItemState(&fields, parsed.asset)
	return parsed, err
}
