package catalog

import (
	"bytes"
	"index/suffixarray"
	"slices"
	"strings"
	"unicode/utf8"
	"unique"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// cachedWordCount bounds the cache of frequent words to 25 MB in the largest catalog.
	cachedWordCount = 1024
	// rebuildDivisor sets the share of new and renamed assets from which PrepareNameSearch indexes all names again.
	rebuildDivisor = 16
	// maxLookupCount is the number of occurrences from which a scan of the text is faster than the random accesses of a suffix array.
	maxLookupCount = 16_384
)

// textIndex has the folded names and display names of some assets of source. It is immutable.
type textIndex struct {
	source *Catalog
	// The text has a section for the name and the display name of each asset, and one for each translation. assets and locales have
	// an element for each section. The locale of the first kind is empty. assetCount is the number of that kind.
	assets     []*Asset
	locales    []string
	assetCount int
	// symbols numbers the weights in use, so that most take one byte of the text.
	// The text has them in UTF-8, in which a match cannot begin inside a symbol.
	symbols map[uint32]rune
	text    []byte
	// endOffsets has the end of each section, which is a space.
	endOffsets []int32
	// suffixes takes much longer to build than the rest. Without it, a search scans text.
	suffixes *suffixarray.Index
}

func buildTextIndex(source *Catalog, assets []*Asset) *textIndex {
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	texts := &textIndex{source: source, assetCount: len(assets), symbols: map[uint32]rune{}}
	var asciiSymbols [utf8.RuneSelf][]byte
	for character := range asciiSymbols {
		asciiSymbols[character] = texts.appendSymbols(nil, folder.listWeights(normalizeText(string(rune(character)))))
	}
	appendSection := func(asset *Asset, locale string, names ...string) {
		for _, name := range names {
			if utf8.RuneCountInString(name) != len(name) {
				texts.text = texts.appendSymbols(texts.text, folder.listWeights(normalizeText(name)))
				continue
			}
			for _, character := range []byte(name) {
				texts.text = append(texts.text, asciiSymbols[character]...)
			}
		}
		texts.assets, texts.locales, texts.endOffsets = append(texts.assets, asset), append(texts.locales, locale), append(texts.endOffsets, int32(len(texts.text)-1))
	}
	for _, asset := range assets {
		appendSection(asset, "", asset.Name, " ", asset.DisplayName, " ")
		for locale, name := range asset.DisplayNames.All() {
			appendSection(asset, unique.Make(locale).Value(), name, " ")
		}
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

// findAssets returns the assets whose names for locale have a word, possibly with repetitions.
func (t *textIndex) findAssets(weights []uint32, locale string) (found []*Asset) {
	addSection := func(index int) {
		if suffix, hasPrefix := strings.CutPrefix(locale, t.locales[index]); t.locales[index] == "" || hasPrefix && (suffix == "" || suffix[0] == '-') {
			found = append(found, t.assets[index])
		}
	}
	var word []byte
	for _, weight := range weights {
		symbol, exists := t.symbols[weight]
		if !exists {
			return nil
		}
		word = utf8.AppendRune(word, symbol)
	}
	if t.suffixes != nil {
		if offsets := t.suffixes.Lookup(word, maxLookupCount); len(offsets) < maxLookupCount {
			for _, offset := range offsets {
				index, _ := slices.BinarySearch(t.endOffsets, int32(offset))
				addSection(index)
			}
			return found
		}
	}
	for start, index := 0, 0; ; start = int(t.endOffsets[index]) + 1 {
		offset := bytes.Index(t.text[start:], word)
		if offset < 0 {
			return found
		}
		for int(t.endOffsets[index]) < start+offset {
			index++
		}
		addSection(index)
	}
}

// nameIndex has the current names of each asset of a catalog in one of its parts.
type nameIndex struct {
	parts []*textIndex
	// frequentWords has the matches of normalized words with more than maxListedAssetCount occurrences.
	frequentWords *lru.Cache[localizedWord, *Selection]
}

type localizedWord struct{ word, locale string }

func newNameIndex(parts ...*textIndex) *nameIndex {
	frequentWords, _ := lru.New[localizedWord, *Selection](cachedWordCount) // It fails only for a size below 1.
	return &nameIndex{parts, frequentWords}
}

// hasSameNames reports whether c has asset with the texts that a search matches.
func (c *Catalog) hasSameNames(asset *Asset) bool {
	current := c.GetAsset(asset.ID)
	return current == asset || current != nil && current.Name == asset.Name && current.DisplayName == asset.DisplayName && current.DisplayNames == asset.DisplayNames
}

// InheritNameIndex lets c reuse the name index of previous, which may be nil. A
// search by name then waits only for the new and renamed assets to be folded.
func (c *Catalog) InheritNameIndex(previous *Catalog) {
	if previous != nil {
		c.baseTexts.CompareAndSwap(nil, previous.baseTexts.Load())
	}
}

// PrepareNameSearch builds a suffix array if SelectName would otherwise scan many names. Searches do not wait for it.
// It also builds the index of SelectPropertyRange.
func (c *Catalog) PrepareNameSearch() {
	c.getPropertyIndex()
	parts := c.getNameIndex().parts
	if scanned := parts[len(parts)-1]; scanned.suffixes == nil && scanned.assetCount > c.CountAssets()/rebuildDivisor {
		texts := buildTextIndex(c, c.ListChangedAssets(nil))
		texts.suffixes = suffixarray.New(texts.text)
		c.baseTexts.Store(texts)
		c.names.Store(newNameIndex(texts))
	}
}

func (c *Catalog) getNameIndex() *nameIndex {
	c.namesOnce.Do(func() { c.names.Store(newNameIndex(c.buildNameParts()...)) })
	return c.names.Load()
}

func (c *Catalog) buildNameParts() []*textIndex {
	base := c.baseTexts.Load()
	if base == nil {
		return []*textIndex{buildTextIndex(c, c.ListChangedAssets(nil))}
	}
	return []*textIndex{base, buildTextIndex(c, slices.DeleteFunc(c.ListChangedAssets(base.source), base.source.hasSameNames))}
}

// SelectName returns the assets in whose names every word of text occurs, in any order, and also as a part of a longer
// word. It ignores letter case, accents, width, apostrophes and Unicode normalization. The names are an asset's name, its display name,
// and its translations for a normalized locale and for that one's prefixes: "de" for "de-at". locale may be empty.
func (c *Catalog) SelectName(text, locale string) *Selection {
	var matches *Selection
	for _, word := range splitWords(normalizeText(text)) {
		if selected := c.selectWord(word, locale); selected != nil {
			matches = matches.Intersect(selected)
		}
	}
	if matches == nil {
		return c.newSelection(nil)
	}
	return matches
}

// selectWord returns nil if all characters of the normalized word are ignored.
func (c *Catalog) selectWord(word, locale string) *Selection {
	names := c.getNameIndex()
	if cached, exists := names.frequentWords.Get(localizedWord{word, locale}); exists {
		return cached
	}
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	weights := folder.listWeights(word)
	if len(weights) == 0 {
		return nil
	}
	var slots []int32
	for _, part := range names.parts {
		for _, asset := range part.findAssets(weights, locale) {
			if part.source == c || c.hasSameNames(asset) {
				slots = append(slots, c.findSlot(asset.ID))
			}
		}
	}
	matches := c.newSelection(slots)
	if len(slots) > maxListedAssetCount {
		names.frequentWords.Add(localizedWord{word, strings.Clone(locale)}, matches)
	}
	return matches
}
