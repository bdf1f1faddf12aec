package catalog

import (
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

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
	f.weights = f.weights[:0]
	// The collator swaps a leading vowel of Thai or Lao with the next consonant, which a substring may lack.
	start := 0
	for offset, character := range text {
		if unicode.Is(unicode.Logical_Order_Exception, character) {
			end := offset + utf8.RuneLen(character)
			f.appendWeights(text[start:end])
			start = end
		}
	}
	f.appendWeights(text[start:])
	return f.weights
}

func (f *textFolder) appendWeights(text string) {
	f.buffer.Reset()
	// A loose key has only primary weights: two bytes each, or three if the first bit is set.
	for key := f.collator.KeyFromString(&f.buffer, text); len(key) > 0; {
		weight, sizeBytes := uint32(key[0])<<8|uint32(key[1]), 2
		if key[0] >= 0x80 {
			weight, sizeBytes = weight<<8|uint32(key[2]), 3
		}
		f.weights, key = append(f.weights, weight), key[sizeBytes:]
	}
}

// splitWords splits normalized text at spaces, and at punctuation unless it has nothing else.
func splitWords(text string) []string {
	words := strings.FieldsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsPunct(character) })
	if len(words) == 0 {
		return strings.Fields(text)
	}
	return words
}
