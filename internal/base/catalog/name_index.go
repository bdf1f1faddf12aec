package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// cachedWordCount bounds the cache of frequent words to 25 MB in the largest catalog.
	cachedWordCount = 1024
	// rebuildDivisor sets the share of new and renamed assets from which PrepareNameSearch indexes all names again.
	rebuildDivisor = 16
	// A search looks up maxFrequentLookupCount frequent words that the cache lacks. It compares further words with
	// the names that are left, once those are at most one in candidateDivisor. A repeated search so fills the cache.
	maxFrequentLookupCount, candidateDivisor = 2, 4
)

// nameIndex has the current names of each asset of a catalog in one of its parts.
type nameIndex struct {
	parts []namePart
	// frequentWords has the matches of words with more than maxListedAssetCount occurrences.
	// A key has a word's weights and a result of resolveLocale, so all requests with the same matches share it.
	frequentWords *lru.Cache[string, *Selection]
}

// namePart is a textIndex, which may be of an earlier catalog.
type namePart struct {
	*textIndex
	// slots has the result of findSlot for each of numbers, or -1 if the catalog has other names for it.
	slots []int32
}

func (c *Catalog) newNameIndex(texts ...*textIndex) *nameIndex {
	names := &nameIndex{}
	names.frequentWords, _ = lru.New[string, *Selection](cachedWordCount) // It fails only for a size below 1.
	for _, source := range texts {
		part := namePart{source, make([]int32, len(source.numbers))}
		for index, number := range source.numbers {
			part.slots[index] = c.findSlotWithSameNames(source.source, number)
		}
		names.parts = append(names.parts, part)
	}
	return names
}

// resolveLocale returns the longest prefix of locale that has translations.
func (n *nameIndex) resolveLocale(locale string) string {
	for locale != "" && !slices.ContainsFunc(n.parts, func(part namePart) bool { return part.columns[locale] != nil }) {
		locale = getParentLocale(locale)
	}
	return locale
}

// findSlotWithSameNames returns the slot of the asset with number in source, or -1 unless c has it with the texts that a search matches.
func (c *Catalog) findSlotWithSameNames(source *Catalog, number uint32) int32 {
	asset := source.getByNumber(number)
	number = c.findNumberWithHint(asset.ID, number)
	current := c.getByNumber(number)
	if current != asset && (current == nil || current.Name != asset.Name || current.DisplayName != asset.DisplayName || current.DisplayNames != asset.DisplayNames) {
		return -1
	}
	return c.getSlot(asset.ID, number)
}

// indexNames indexes the assets whose names base, which may be nil, lacks.
func (c *Catalog) indexNames(base *textIndex) *textIndex {
	var numbers []uint32
	for number := uint32(1); number <= c.count; number++ {
		if base == nil || base.source.findSlotWithSameNames(c, number) < 0 {
			numbers = append(numbers, number)
		}
	}
	return buildTextIndex(c, numbers)
}

// InheritNameIndex lets c reuse the indexes of names and properties of previous, which may be nil. A
// search then waits only for the changed assets to be folded or sorted.
func (c *Catalog) InheritNameIndex(previous *Catalog) {
	if previous != nil {
		c.baseTexts.CompareAndSwap(nil, previous.baseTexts.Load())
		c.baseProperties.CompareAndSwap(nil, previous.baseProperties.Load())
	}
}

// PrepareNameSearch builds the index of SelectName, and merges its parts if the next update would otherwise repeat much work. Searches do not wait for that.
// It also builds the index of SelectPropertyRange.
func (c *Catalog) PrepareNameSearch() {
	c.getPropertyIndex()
	if parts := c.getNameIndex().parts; len(parts) == 1 {
		c.baseTexts.Store(parts[0].textIndex)
	} else if len(parts[1].numbers) > c.CountAssets()/rebuildDivisor {
		texts := c.indexNames(nil)
		c.baseTexts.Store(texts)
		c.names.Store(c.newNameIndex(texts))
	}
}

func (c *Catalog) getNameIndex() *nameIndex {
	c.namesOnce.Do(func() { c.names.Store(c.newNameIndex(c.buildNameParts()...)) })
	return c.names.Load()
}

func (c *Catalog) buildNameParts() []*textIndex {
	if base := c.baseTexts.Load(); base != nil {
		return []*textIndex{base, c.indexNames(base)}
	}
	return []*textIndex{c.indexNames(nil)}
}

// SelectName returns the assets in whose names every word of text occurs, in any order, and also as a part of a longer
// word. It ignores letter case, accents, width, apostrophes and Unicode normalization. The names are an asset's name, its display name,
// and its translations for a normalized locale and for that one's prefixes: "de" for "de-at". locale may be empty.
func (c *Catalog) SelectName(text, locale string) *Selection {
	names, folder := c.getNameIndex(), textFolders.Get().(*textFolder)
	defer textFolders.Put(folder)
	search := nameSearch{nameIndex: names, catalog: c, locale: names.resolveLocale(locale)}
	for _, word := range splitWords(normalizeText(text)) {
		if weights := folder.listWeights(word); len(weights) > 0 && (search.matches == nil || search.matches.Len() > 0) {
			search.addWord(weights)
		}
	}
	if search.matches == nil {
		return c.newSelection(nil)
	}
	return search.matches
}

// CountNameWords returns the number of words that SelectName finds in text.
func CountNameWords(text string) int { return len(splitWords(normalizeText(text))) }

// nameSearch is the state of one SelectName.
type nameSearch struct {
	*nameIndex
	catalog *Catalog
	locale  string
	// matches is nil before the first word.
	matches             *Selection
	frequentLookupCount int
	// candidates has the names of matches from the first compareWord on.
	candidates []candidateName
}

type candidateName struct {
	text            []byte
	partIndex, slot int32
}

// addWord removes from matches the assets whose names lack a word.
func (s *nameSearch) addWord(weights []uint32) {
	key := append(append(make([]byte, 0, 64), s.locale...), ' ')
	for _, weight := range weights {
		key = binary.AppendUvarint(key, uint64(weight))
	}
	cacheKey := string(key)
	selected, isCached := s.frequentWords.Get(cacheKey)
	switch {
	case isCached:
	case s.frequentLookupCount >= maxFrequentLookupCount && s.matches.Len() <= s.catalog.CountAssets()/candidateDivisor:
		selected = s.catalog.newSelection(s.compareWord(weights))
	default:
		slots := s.lookUpWord(weights)
		if selected = s.catalog.newSelection(slots); len(slots) > maxListedAssetCount {
			s.frequentWords.Add(cacheKey, selected)
			s.frequentLookupCount++
		}
	}
	s.matches = s.matches.Intersect(selected)
}

// lookUpWord returns the slots of all assets whose names have a word, possibly with repetitions.
func (s *nameSearch) lookUpWord(weights []uint32) (slots []int32) {
	for _, part := range s.parts {
		word, start := part.encodeWord(weights), len(slots)
		if word == nil {
			continue
		}
		for column := range part.iterateColumns(s.locale) {
			slots = column.appendMatches(slots, word)
		}
		for index, assetIndex := range slots[start:] {
			slots[start+index] = part.slots[assetIndex]
		}
	}
	return slices.DeleteFunc(slots, func(slot int32) bool { return slot < 0 })
}

// compareWord is lookUpWord for the assets in matches.
func (s *nameSearch) compareWord(weights []uint32) (slots []int32) {
	if s.candidates == nil {
		s.collectCandidates()
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(name candidateName) bool { return !s.matches.hasSlot(name.slot) })
	words := make([][]byte, len(s.parts))
	for index, part := range s.parts {
		words[index] = part.encodeWord(weights)
	}
	for _, name := range s.candidates {
		if word := words[name.partIndex]; word != nil && bytes.Contains(name.text, word) {
			slots = append(slots, name.slot)
		}
	}
	return slots
}

func (s *nameSearch) collectCandidates() {
	s.candidates = make([]candidateName, 0, s.matches.Len())
	for partIndex, part := range s.parts {
		for column := range part.iterateColumns(s.locale) {
			for index, assetIndex := range column.assetIndexes {
				if slot := part.slots[assetIndex]; slot >= 0 && s.matches.hasSlot(slot) {
					s.candidates = append(s.candidates, candidateName{column.getSection(index), int32(partIndex), slot})
				}
			}
		}
	}
}
