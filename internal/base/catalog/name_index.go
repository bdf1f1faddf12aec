package catalog

import (
	"index/suffixarray"
	"slices"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// cachedWordCount bounds the cache of frequent words to 25 MB in the largest catalog.
	cachedWordCount = 1024
	// rebuildDivisor sets the share of new and renamed assets from which a catalog indexes all of its names again.
	rebuildDivisor = 4
)

// textIndex is a suffix array of the folded names and display names of some assets. It is immutable.
type textIndex struct {
	assets []Asset
	// symbols numbers the weights in use, so that most take one byte of the text.
	// The text has them in UTF-8, in which a match cannot begin inside a symbol.
	symbols  map[uint32]rune
	suffixes *suffixarray.Index
	// endOffsets has the end of each asset's text, which is a space.
	endOffsets []int32
}

func buildTextIndex(assets []Asset) *textIndex {
	const surrogateStart, surrogateCount = 0xD800, 0x800
	folder := textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	texts := &textIndex{assets: assets, symbols: map[uint32]rune{}, endOffsets: make([]int32, len(assets))}
	var text []byte
	for index := range assets {
		for _, weight := range folder.listWeights(normalizeText(assets[index].Name + " " + assets[index].DisplayName + " ")) {
			symbol, exists := texts.symbols[weight]
			if !exists {
				if symbol = rune(len(texts.symbols)); symbol >= surrogateStart {
					symbol += surrogateCount
				}
				texts.symbols[weight] = symbol
			}
			text = utf8.AppendRune(text, symbol)
		}
		texts.endOffsets[index] = int32(len(text) - 1)
	}
	texts.suffixes = suffixarray.New(text)
	return texts
}

// findOffsets returns the offsets in the text of a word's occurrences.
func (t *textIndex) findOffsets(weights []uint32) []int {
	var word []byte
	for _, weight := range weights {
		symbol, exists := t.symbols[weight]
		if !exists {
			return nil
		}
		word = utf8.AppendRune(word, symbol)
	}
	return t.suffixes.Lookup(word, -1)
}

// namePart is a textIndex as one catalog uses it.
type namePart struct {
	*textIndex
	// assetIndexes has the catalog's index of each of the assets, or -1 if it has other names there.
	assetIndexes []int32
}

func (c *Catalog) newNamePart(texts *textIndex) namePart {
	part := namePart{texts, make([]int32, len(texts.assets))}
	for textNumber := range texts.assets {
		indexed := &texts.assets[textNumber]
		index := c.findIndex(indexed.ID)
		if index >= 0 && (c.assets[index].Name != indexed.Name || c.assets[index].DisplayName != indexed.DisplayName) {
			index = -1
		}
		part.assetIndexes[textNumber] = index
	}
	return part
}

// nameIndex has each asset of a catalog in one of its parts.
type nameIndex struct {
	parts []namePart
	// frequentWords has the matches of normalized words with more than maxListedAssetCount occurrences.
	frequentWords *lru.Cache[string, *Selection]
}

// InheritNameIndex lets c reuse the name index of previous, which may be nil. A
// search by name then waits only for the new and renamed assets to be indexed.
func (c *Catalog) InheritNameIndex(previous *Catalog) {
	if previous != nil {
		c.baseTexts.CompareAndSwap(nil, previous.baseTexts.Load())
	}
}

// PrepareNameSearch builds the index that the first SelectName would otherwise wait for.
func (c *Catalog) PrepareNameSearch() { c.getNameIndex() }

func (c *Catalog) getNameIndex() *nameIndex {
	c.namesOnce.Do(func() {
		c.names = &nameIndex{parts: c.buildNameParts()}
		c.names.frequentWords, _ = lru.New[string, *Selection](cachedWordCount) // It fails only for a size below 1.
		c.baseTexts.Store(c.names.parts[0].textIndex)
	})
	return c.names
}

func (c *Catalog) buildNameParts() []namePart {
	if texts := c.baseTexts.Load(); texts != nil {
		base, isIndexed := c.newNamePart(texts), make([]bool, len(c.assets))
		for _, index := range base.assetIndexes {
			if index >= 0 {
				isIndexed[index] = true
			}
		}
		var changed []Asset
		for index := range c.assets {
			if !isIndexed[index] {
				changed = append(changed, c.assets[index])
			}
		}
		if len(changed) <= len(c.assets)/rebuildDivisor {
			return []namePart{base, c.newNamePart(buildTextIndex(changed))}
		}
	}
	return []namePart{c.newNamePart(buildTextIndex(c.assets))}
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
		for _, offset := range part.findOffsets(weights) {
			if textNumber, _ := slices.BinarySearch(part.endOffsets, int32(offset)); part.assetIndexes[textNumber] >= 0 {
				slots = append(slots, c.findSlot(c.ids[part.assetIndexes[textNumber]]))
			}
		}
	}
	matches := c.newSelection(slots)
	if len(slots) > maxListedAssetCount {
		names.frequentWords.Add(word, matches)
	}
	return matches
}
