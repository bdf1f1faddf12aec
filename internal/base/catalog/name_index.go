package catalog

import (
	"index/suffixarray"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// cachedWordCount bounds the cache of frequent words to 25 MB in the largest catalog.
const cachedWordCount = 1024

// textFolder converts text to its primary weights in the Unicode Collation
// Algorithm. They are equal for texts that differ only in letter case, accents,
// width, ligatures, kana type or normalization. It is not safe for concurrent use.
type textFolder struct {
	collator *collate.Collator
	buffer   collate.Buffer
	weights  []uint32
}

var textFolders = sync.Pool{New: func() any { return &textFolder{collator: collate.New(language.Und, collate.Loose)} }}

// normalizeText removes apostrophes, which players omit or type in several forms.
// Upper case makes the Turkish dotless i, which has a weight of its own, an I.
func normalizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if strings.ContainsRune("'’‘ʼ`", character) {
			return -1
		}
		return unicode.ToUpper(character)
	}, norm.NFKC.String(text))
}

// listWeights returns the weights of normalized text, which are valid until the next call.
func (f *textFolder) listWeights(text string) []uint32 {
	// No ASCII character combines with another, and a table is ten times faster than the collator.
	table := getASCIIWeights()
	f.weights = f.weights[:0]
	for _, character := range []byte(text) {
		if character >= utf8.RuneSelf {
			return f.collateText(text)
		}
		f.weights = append(f.weights, table[character]...)
	}
	return f.weights
}

var getASCIIWeights = sync.OnceValue(func() *[utf8.RuneSelf][]uint32 {
	var table [utf8.RuneSelf][]uint32
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	for character := range table {
		table[character] = slices.Clone(folder.collateText(string(rune(character))))
	}
	return &table
})

func (f *textFolder) collateText(text string) []uint32 {
	f.buffer.Reset()
	f.weights = f.weights[:0]
	// A loose key has only primary weights: two bytes each, or three if the first bit is set.
	for key := f.collator.KeyFromString(&f.buffer, text); len(key) > 0; {
		weight, sizeBytes := uint32(key[0])<<8|uint32(key[1]), 2
		if key[0] >= 0x80 {
			weight, sizeBytes = weight<<8|uint32(key[2]), 3
		}
		f.weights, key = append(f.weights, weight), key[sizeBytes:]
	}
	return f.weights
}

// splitWords splits normalized text at spaces, and at punctuation unless it has nothing else.
func splitWords(text string) []string {
	words := strings.FieldsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsPunct(character) })
	if len(words) == 0 {
		return strings.Fields(text)
	}
	return words
}

// nameIndex is a suffix array of the folded names and display names of all assets.
type nameIndex struct {
	// symbols numbers the weights in use, so that most take one byte of the text.
	// The text has them in UTF-8, in which a match cannot begin inside a symbol.
	symbols  map[uint32]rune
	suffixes *suffixarray.Index
	// endOffsets has the end of each asset's text, which is a space.
	endOffsets []int32
	// frequentWords has the matches of words with more than maxListedAssetCount occurrences.
	frequentWords *lru.Cache[string, *Selection]
}

func (c *Catalog) getNameIndex() *nameIndex {
	c.namesOnce.Do(func() { c.names = c.buildNameIndex() })
	return c.names
}

func (c *Catalog) buildNameIndex() *nameIndex {
	const surrogateStart, surrogateCount = 0xD800, 0x800
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	names := &nameIndex{symbols: map[uint32]rune{}, endOffsets: make([]int32, len(c.assets))}
	var text []byte
	for index := range c.assets {
		for _, weight := range folder.listWeights(normalizeText(c.assets[index].Name + " " + c.assets[index].DisplayName + " ")) {
			symbol, exists := names.symbols[weight]
			if !exists {
				if symbol = rune(len(names.symbols)); symbol >= surrogateStart {
					symbol += surrogateCount
				}
				names.symbols[weight] = symbol
			}
			text = utf8.AppendRune(text, symbol)
		}
		names.endOffsets[index] = int32(len(text) - 1)
	}
	names.suffixes = suffixarray.New(text)
	names.frequentWords, _ = lru.New[string, *Selection](cachedWordCount) // It fails only for a size below 1.
	return names
}

// PrepareNameSearch builds the index that the first SelectName would otherwise
// wait for. That takes about 5 µs per asset.
func (c *Catalog) PrepareNameSearch() { c.getNameIndex() }

// SelectName returns the assets in whose name or display name every word of text
// occurs, in any order, and also as a part of a longer word. It ignores letter
// case, accents, width, apostrophes and Unicode normalization.
func (c *Catalog) SelectName(text string) *Selection {
	names, folder := c.getNameIndex(), textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	var matches *Selection
	for _, word := range splitWords(normalizeText(text)) {
		if weights := folder.listWeights(word); len(weights) > 0 {
			matches = matches.Intersect(c.selectWord(names, weights))
		}
	}
	if matches == nil {
		return c.newSelection(nil)
	}
	return matches
}

func (c *Catalog) selectWord(names *nameIndex, weights []uint32) *Selection {
	var word []byte
	for _, weight := range weights {
		symbol, exists := names.symbols[weight]
		if !exists {
			return c.newSelection(nil)
		}
		word = utf8.AppendRune(word, symbol)
	}
	if cached, exists := names.frequentWords.Get(string(word)); exists {
		return cached
	}
	offsets := names.suffixes.Lookup(word, -1)
	indexes := make([]int32, len(offsets))
	for matchIndex, offset := range offsets {
		index, _ := slices.BinarySearch(names.endOffsets, int32(offset))
		indexes[matchIndex] = int32(index)
	}
	matches := c.newSelection(indexes)
	if len(offsets) > maxListedAssetCount {
		names.frequentWords.Add(string(word), matches)
	}
	return matches
}
