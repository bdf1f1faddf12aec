package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	columnPlayer = iota
	columnAsset
	columnQuantity
	columnAttributes // Optional.
	columnCount
)

const readBufferSizeBytes = 64 << 10

var columnNames = [columnCount]string{"player", "asset", "quantity", "attributes"}

// row is one valid line of the file.
type row struct {
	line       int
	player     topology.PlayerID
	asset      *catalog.Asset
	quantity   int64
	attributes string
}

type rowReader struct {
	records *csv.Reader
	layout  topology.Layout
	assets  *catalog.Catalog
	// columns maps a field's index to its column, or to -1 if its heading is empty.
	columns []int
	// The previous row's player is usually the next one's too.
	playerText string
	player     topology.PlayerID
}

func (i *Importer) newRowReader(source io.Reader) (*rowReader, error) {
	text := bufio.NewReaderSize(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), readBufferSizeBytes)
	records := csv.NewReader(text)
	records.FieldsPerRecord, records.ReuseRecord = -1, true
	// No heading contains a separator, so the first one in the file is the file's.
	prefix, _ := text.Peek(readBufferSizeBytes)
	if index := bytes.IndexAny(prefix, ",;\t"); index >= 0 {
		records.Comma = rune(prefix[index])
	}
	reader := &rowReader{records: records, layout: i.Layout, assets: i.Catalog}
	header, line, err := reader.readRecord()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty; expected the header player,asset,quantity")
	}
	if err != nil {
		return nil, err
	}
	for _, heading := range header {
		column := slices.Index(columnNames[:], strings.ToLower(strings.TrimSpace(heading)))
		if column < 0 && !isBlank(heading) || column >= 0 && slices.Contains(reader.columns, column) {
			return nil, fmt.Errorf("line %d: heading %.80q is unknown or repeated; expected %s",
				line, heading, strings.Join(columnNames[:], ", "))
		}
		reader.columns = append(reader.columns, column)
	}
	for column, name := range columnNames[:columnAttributes] {
		if !slices.Contains(reader.columns, column) {
			return nil, fmt.Errorf("line %d: the header has no column %q", line, name)
		}
	}
	return reader, nil
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

// readRecord skips records whose fields are all blank.
func (r *rowReader) readRecord() (record []string, line int, err error) {
	for {
		if record, err = r.records.Read(); err != nil {
			return nil, 0, err
		}
		if slices.ContainsFunc(record, func(field string) bool { return !isBlank(field) }) {
			line, _ = r.records.FieldPos(0)
			return record, line, nil
		}
	}
}

// readRow returns io.EOF after the last row.
func (r *rowReader) readRow() (row, error) {
	record, line, err := r.readRecord()
	if err != nil {
		return row{}, err
	}
	parsed, err := r.parseRecord(record)
	if parsed.line = line; err != nil {
		return row{}, fmt.Errorf("line %d: %w", line, err)
	}
	return parsed, nil
}

func (r *rowReader) parseRecord(record []string) (parsed row, err error) {
	var fields [columnCount]string
	for index, field := range record {
		if index < len(r.columns) && r.columns[index] >= 0 {
			fields[r.columns[index]] = strings.TrimSpace(field)
		} else if !isBlank(field) {
			return row{}, fmt.Errorf("field %d has the value %.80q but no heading", index+1, field)
		}
	}
	if text := fields[columnPlayer]; text != r.playerText || text == "" {
		if r.player, err = r.layout.ParsePlayer(strings.ToLower(text)); err != nil {
			return row{}, fmt.Errorf("player %w", err)
		}
		r.playerText = text
	}
	parsed.player = r.player
	if parsed.asset = r.assets.FindAsset(strings.ToLower(fields[columnAsset])); parsed.asset == nil {
		return row{}, fmt.Errorf("asset %.80q is not in the catalog", fields[columnAsset])
	}
	maxQuantity := parsed.asset.BalanceLimit
	if parsed.asset.Kind == catalog.KindUnique {
		maxQuantity = min(maxQuantity, command.MaxUniqueMintCount)
	}
	quantity, err := strconv.ParseInt(fields[columnQuantity], 10, 64)
	if err != nil || quantity < 0 || quantity > maxQuantity {
		return row{}, fmt.Errorf("quantity %.80q must be an integer from 0 to %d, without separators or decimals",
			fields[columnQuantity], maxQuantity)
	}
	attributes := fields[columnAttributes]
	if attributes != "" && parsed.asset.Kind != catalog.KindUnique {
		return row{}, fmt.Errorf("asset %q is not a unique item, so it cannot have attributes %.80q", parsed.asset.Name, attributes)
	}
	if len(attributes) > command.MaxAttributesSizeBytes || !utf8.ValidString(attributes) {
		return row{}, fmt.Errorf("attributes %.80q must be UTF-8 text of at most %d bytes", attributes, command.MaxAttributesSizeBytes)
	}
	parsed.quantity, parsed.attributes = quantity, attributes
	return parsed, nil
}
