package importer

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

// separatorLine is the first line with which Excel names a file's separator.
var separatorLine = regexp.MustCompile(`^(?i)"?sep=([,;\t|])"?\r?\n`)

// firstSeparator matches up to the first separator outside quotes.
var firstSeparator = regexp.MustCompile(`^(?:"[^"]*"|[^",;\t|])*([,;\t|])`)

// parseHeader takes the start of a file, and returns the offset of its first row.
func (i *Importer) parseHeader(prefix []byte) (format *fileFormat, sizeBytes int, err error) {
	format = &fileFormat{layout: i.Layout, assets: map[string]*catalog.Asset{}, separator: ',', hasOnlyPlayers: i.HasOnlyPlayers}
	for _, asset := range i.Catalog.ListAssets() {
		format.assets[strings.ToLower(asset.Name)] = i.Catalog.GetAsset(asset.ID)
	}
	firstLine := 1
	if match := separatorLine.FindSubmatch(prefix); match != nil {
		format.separator, sizeBytes, firstLine = match[1][0], len(match[0]), 2
	} else if match := firstSeparator.FindSubmatch(prefix); match != nil {
		format.separator = match[1][0]
	}
	reader := format.newRowReader(prefix[sizeBytes:], firstLine)
	header, line, err := reader.readRecord()
	if errors.Is(err, io.EOF) {
		return nil, 0, fmt.Errorf("the file is empty; expected the header %s", strings.Join(i.listRequiredColumns(), ","))
	}
	if err != nil {
		return nil, 0, err
	}
	if _, err := i.Layout.ParsePlayer(strings.ToLower(strings.TrimSpace(header[0]))); err == nil && i.HasOnlyPlayers {
		format.columns = []int{columnPlayer} // A plain list needs no header.
		return format, sizeBytes, nil
	}
	if format.columns, err = i.mapColumns(header); err != nil {
		return nil, 0, fmt.Errorf("line %d: %w", line, err)
	}
	return format, sizeBytes + int(reader.records.InputOffset()), nil
}

// listColumns returns the names of the columns that the file may have, by column.
func (i *Importer) listColumns() []string {
	if i.HasOnlyPlayers {
		return columnNames[:columnPlayer+1]
	}
	return columnNames[:]
}

func (i *Importer) listRequiredColumns() []string {
	return i.listColumns()[:min(len(i.listColumns()), columnAttributes)]
}

// mapColumns returns the column of each heading. It never guesses that an unknown one is a comment,
// because a misspelled "attributes" would then lose every item's attributes.
func (i *Importer) mapColumns(headings []string) (columns []int, err error) {
	var unknownHeading string
	for index, heading := range headings {
		heading = strings.TrimSpace(heading)
		isHeading := func(name string) bool { return strings.EqualFold(name, heading) }
		column := slices.IndexFunc(i.listColumns(), isHeading)
		switch {
		case slices.ContainsFunc(i.IgnoredColumns, isHeading), index == 0 && heading == "": // Data frames write their row index there.
			column = columnIgnored
		case column >= 0 && slices.Contains(columns, column):
			return nil, fmt.Errorf("heading %.80q is repeated", heading)
		case column < 0 && unknownHeading == "":
			unknownHeading = heading
		}
		columns = append(columns, column)
	}
	for column, name := range i.listRequiredColumns() {
		if !slices.Contains(columns, column) {
			return nil, fmt.Errorf("the header %.200q has no column %q; the first row that is not blank must name the columns %s",
				headings, name, strings.Join(i.listColumns(), ", "))
		}
	}
	if unknownHeading != "" {
		return nil, fmt.Errorf("heading %.80q is not one of %s; correct it, or skip its column with --ignore-column=%.80q",
			unknownHeading, strings.Join(i.listColumns(), ", "), unknownHeading)
	}
	return columns, nil
}
