package catalog

import (
	"bytes"
	"index/suffixarray"
	"slices"
	"unicode/utf8"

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
	assets []*Asset
	// symbols numbers the weights in use, so that most take one byte of the text.
	// The text has them in UTF-8, in which a match cannot begin inside a symbol.
	symbols map[uint32]rune
	text    []byte
	// endOffsets has the end of each asset's text, which is a space.
	endOffsets []int32
	// suffixes takes much longer to build than the rest. Without it, a search scans text.
	suffixes *suffixarray.Index
}

func buildTextIndex(source *Catalog, assets []*Asset) *textIndex {
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	texts := &textIndex{source: source, assets: assets, symbols: map[uint32]rune{}, endOffsets: make([]int32, len(assets))}
	var asciiSymbols [utf8.RuneSelf][]byte
	for character := range asciiSymbols {
		asciiSymbols[character] = texts.appendSymbols(nil, folder.listWeights(normalizeText(string(rune(character)))))
	}
	for index, asset := range assets {
		for _, name := range [...]string{asset.Name, " ", asset.DisplayName, " "} {
			if utf8.RuneCountInString(name) != len(name) {
				texts.text = texts.appendSymbols(texts.text, folder.listWeights(normalizeText(name)))
				continue
			}
			for _, character := range []byte(name) {
				texts.text = append(texts.text, asciiSymbols[character]...)
			}
		}
		texts.endOffsets[index] = int32(len(texts.text) - 1)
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

// findAssets returns the assets whose text has a word, possibly with repetitions.
func (t *textIndex) findAssets(weights []uint32) (found []*Asset) {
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
				found = append(found, t.assets[index])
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
		found = append(found, t.assets[index])
	}
}

// nameIndex has the current names of each asset of a catalog in one of its parts.
type nameIndex struct {
	parts []*textIndex
	// frequentWords has the matches of normalized words with more than maxListedAssetCount occurrences.
	frequentWords *lru.Cache[string, *Selection]
}

func newNameIndex(parts ...*textIndex) *nameIndex {
	frequentWords, _ := lru.New[string, *Selection](cachedWordCount) // It fails only for a size below 1.
	return &nameIndex{parts, frequentWords}
}

// hasSameNames reports whether c has asset with the texts that a search matches.
func (c *Catalog) hasSameNames(asset *Asset) bool {
	current := c.GetAsset(asset.ID)
	return current == asset || current != nil && current.Name == asset.Name && current.DisplayName == asset.DisplayName
}

// InheritNameIndex lets c reuse the name index of previous, which may be nil. A
// search by name then waits only for the new and renamed assets to be folded.
func (c *Catalog) InheritNameIndex(previous *Catalog) {
	if previous != nil {
		c.baseTexts.CompareAndSwap(nil, previous.baseTexts.Load())
	}
}

// PrepareNameSearch builds a suffix array if SelectName would otherwise scan many names. Searches do not wait for it.
func (c *Catalog) PrepareNameSearch() {
	parts := c.getNameIndex().parts
	if scanned := parts[len(parts)-1]; scanned.suffixes == nil && len(scanned.assets) > c.CountAssets()/rebuildDivisor {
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

// SelectName returns the assets in whose name or display name every word of text
// occurs, in any order, and also as a part of a longer word. It ignores letter
// case, accents, width, apostrophes and Unicode normalization.
func (c *Catalog) SelectName(text string) *Selection {
	var matches *Selection
	for _, word := range splitWords(normalizeText(text)) {
		if selected := c.selectWord(word); selected != nil {
			matches = matches.Intersect(selected)
		}
	}
	if matches == nil {
		return c.newSelection(nil)
	}
	return matches
}

// selectWord returns nil if all characters of the normalized word are ignored.
func (c *Catalog) selectWord(word string) *Selection {
	names := c.getNameIndex()
	if cached, exists := names.frequentWords.Get(word); exists {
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
		for _, asset := range part.findAssets(weights) {
			if part.source == c || c.hasSameNames(asset) {
				slots = append(slots, c.findSlot(asset.ID))
			}
		}
	}
	matches := c.newSelection(slots)
	if len(slots) > maxListedAssetCount {
		names.frequentWords.Add(word, matches)
	}
	return matches
}
