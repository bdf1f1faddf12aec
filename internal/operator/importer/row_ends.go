package importer

import (
	"bytes"
	"errors"
	"fmt"
)

// hasCarriageReturnLineEnds reports whether the first line of a file that starts with prefix ends with CR alone.
func hasCarriageReturnLineEnds(prefix []byte) bool {
	index := bytes.IndexAny(prefix, "\r\n")
	return index >= 0 && !bytes.HasPrefix(bytes.TrimLeft(prefix[index:], "\r"), []byte{'\n'})
}

// replaceCarriageReturns changes each CR of text to LF.
func replaceCarriageReturns(text []byte) {
	for index, character := range text {
		if character == '\r' {
			text[index] = '\n'
		}
	}
}

// findLastRowEnd returns the offset after the last line end outside quotes, or
// zero. In valid CSV, those are the line ends after an even number of quotes.
func findLastRowEnd(text []byte) int {
	quoteCount := bytes.Count(text, []byte{'"'})
	for {
		index := bytes.LastIndexByte(text, '\n')
		if quoteCount -= bytes.Count(text[index+1:], []byte{'"'}); quoteCount%2 == 0 {
			return index + 1
		}
		text = text[:index]
	}
}

var errUnclosedQuote = errors.New("a field starts with a quote but does not end with one; enclose the whole field in quotes, and double those inside")

// scanTabSeparatedRows returns the end of the whole rows that text starts with, and the problem of the row after them, if it has one.
// Databases write tab-separated fields without quoting, so a quote is special only at the start of a field.
// If isLast, text ends the file.
func scanTabSeparatedRows(text []byte, isLast bool) (end int, err error) {
	for offset := 0; offset < len(text); offset++ {
		switch character := text[offset]; {
		case character == '\n':
			end = offset + 1
		case character == '\\' && offset+1 < len(text) && bytes.IndexByte([]byte(`\bfnrtv`), text[offset+1]) >= 0:
			return end, fmt.Errorf("%s may be a database's escape sequence or the text itself; export the file as CSV, or enclose the field in quotes", text[offset:offset+2])
		case character == '"' && (offset == 0 || text[offset-1] == '\t' || text[offset-1] == '\n'):
			length := measureQuotedField(text[offset:])
			if length == 0 && !isLast {
				return end, nil
			}
			if offset += length; length == 0 || offset < len(text) && bytes.IndexByte([]byte("\t\r\n"), text[offset]) < 0 {
				return end, errUnclosedQuote
			}
			offset--
		}
	}
	if isLast {
		return len(text), nil
	}
	return end, nil
}

// measureQuotedField returns the length up to and including the closing quote of the field that text starts with, or zero if it has none.
func measureQuotedField(text []byte) int {
	for offset := 1; offset < len(text); offset++ {
		if text[offset] == '"' {
			if offset++; offset == len(text) || text[offset] != '"' {
				return offset
			}
		}
	}
	return 0
}
