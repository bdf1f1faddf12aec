package catalog

import (
	"bytes"
	"iter"
	"strings"
	"unicode/utf8"
)

// textIndex has the folded names and display names of some assets of source. It is immutable.
type textIndex struct {
	source *Catalog
	// numbers has those of the assets in source.
	numbers []uint32
	// symbols numbers the weights in use, so that most take one byte of a text.
	// A text has them in UTF-8, in which a match cannot begin inside a symbol.
	symbols map[uint32]rune
	// columns has the translations of each locale. That of the empty locale has the name and the display name of each asset.
	columns map[string]*textColumn
}

// textColumn is a text with one section for each of some assets.
type textColumn struct {
	text []byte
	// endOffsets has the end of each section, which is a space, and assetIndexes the index of its asset in textIndex.numbers.
	endOffsets, assetIndexes []int32
	grams                    gramIndex
}

func buildTextIndex(source *Catalog, numbers []uint32) *textIndex {
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	texts := &textIndex{source: source, numbers: numbers, symbols: map[uint32]rune{}, columns: map[string]*textColumn{}}
	var asciiSymbols [utf8.RuneSelf][]byte
	for character := range asciiSymbols {
		asciiSymbols[character] = texts.appendSymbols(nil, folder.listWeights(normalizeText(string(rune(character)))))
	}
	appendSection := func(assetIndex int, locale string, names ...string) {
		column := texts.columns[locale]
		if column == nil {
			column = &textColumn{}
			texts.columns[locale] = column
		}
		for _, name := range names {
			if utf8.RuneCountInString(name) != len(name) {
				column.text = texts.appendSymbols(column.text, folder.listWeights(normalizeText(name)))
				continue
			}
			for _, character := range []byte(name) {
				column.text = append(column.text, asciiSymbols[character]...)
			}
		}
		column.endOffsets, column.assetIndexes = append(column.endOffsets, int32(len(column.text)-1)), append(column.assetIndexes, int32(assetIndex))
	}
	for index, number := range numbers {
		asset := source.getByNumber(number)
		appendSection(index, "", asset.Name, " ", asset.DisplayName, " ")
		for locale, name := range asset.DisplayNames.All() {
			appendSection(index, locale, name, " ")
		}
	}
	for _, column := range texts.columns {
		column.grams = buildGramIndex(column)
	}
	return texts
}

func (t *textIndex) appendSymbols(text []byte, weights []uint32) []byte {
	const surrogateStart, surrogateCount = 0xD800, 0x800
	for _, weight := range weights {
		symbol, exists := t.symbols[weight]
		if !exists {
			if symbol = rune(len(t.symbols)); symbol >= surrogateStart {
				symbol += surrogateCount
			}
			t.symbols[weight] = symbol
		}
		text = utf8.AppendRune(text, symbol)
	}
	return text
}

// encodeWord returns nil if no text has one of weights.
func (t *textIndex) encodeWord(weights []uint32) (word []byte) {
	for _, weight := range weights {
		symbol, exists := t.symbols[weight]
		if !exists {
			return nil
		}
		word = utf8.AppendRune(word, symbol)
	}
	return word
}

// getParentLocale returns "de" for "de-at", and "" for "de".
func getParentLocale(locale string) string {
	return locale[:max(0, strings.LastIndexByte(locale, '-'))]
}

// iterateColumns iterates over the columns that a search in locale matches.
func (t *textIndex) iterateColumns(locale string) iter.Seq[*textColumn] {
	return func(yield func(*textColumn) bool) {
		for prefix := locale; ; prefix = getParentLocale(prefix) {
			if column := t.columns[prefix]; column != nil && !yield(column) || prefix == "" {
				return
			}
		}
	}
}

func (c *textColumn) getSection(index int) []byte {
	if index == 0 {
		return c.text[:c.endOffsets[0]]
	}
	return c.text[c.endOffsets[index-1]+1 : c.endOffsets[index]]
}

// appendMatches appends the assetIndexes of the sections that have word.
func (c *textColumn) appendMatches(found []int32, word []byte) []int32 {
	c.grams.visitCandidates(word, func(index int) {
		if bytes.Contains(c.getSection(index), word) {
			found = append(found, c.assetIndexes[index])
		}
	})
	return found
}
