package catalog

import "math/bits"

const (
	maxGramLength = 3
	// A gramIndex has between half of rowsPerByte and that many rows for each byte of a mean section.
	rowsPerByte              = 32
	minRowCount, maxRowCount = 64, 1024
	// maxWordRowCount bounds the rows that one word intersects. Further ones would exclude few candidates.
	maxWordRowCount = 12
	// gramBlockWordCount words of each row are built together. They are one cache line.
	gramBlockWordCount = 8
)

// gramIndex finds the sections of a text that may contain a word. Each hash of up to maxGramLength
// consecutive bytes has a row: a bit set of the sections with such bytes. It is built in one pass.
type gramIndex struct {
	rows []uint64
	// rowLength is in words of bitsPerWord.
	rowLength int
	hashShift int
}

// findRows returns those of the grams that end with the lowest byte of window, by length.
func (g *gramIndex) findRows(window uint32) [maxGramLength]uint32 {
	const multiplier = checksumMultiplier >> 32
	return [...]uint32{
		(window&0xff | 1<<24) * multiplier >> g.hashShift, (window&0xffff | 2<<24) * multiplier >> g.hashShift, (window&0xffffff | 3<<24) * multiplier >> g.hashShift,
	}
}

func buildGramIndex(column *textColumn) gramIndex {
	const blockSectionCount = gramBlockWordCount * bitsPerWord
	sectionCount := len(column.endOffsets)
	rowBits := bits.Len(uint(min(max(rowsPerByte*len(column.text)/sectionCount, minRowCount), maxRowCount))) - 1
	grams := gramIndex{rowLength: (sectionCount + bitsPerWord - 1) / bitsPerWord, hashShift: 32 - rowBits}
	grams.rows = make([]uint64, grams.rowLength<<rowBits)
	block := make([][gramBlockWordCount]uint64, 1<<rowBits)
	for start := 0; start < sectionCount; start += blockSectionCount {
		for offset := range uint(min(blockSectionCount, sectionCount-start)) {
			window, wordIndex, bit := uint32(0), offset/bitsPerWord%gramBlockWordCount, uint64(1)<<(offset%bitsPerWord)
			for _, next := range column.getSection(start + int(offset)) {
				window = window<<8 | uint32(next)
				rows := grams.findRows(window)
				block[rows[0]][wordIndex] |= bit
				block[rows[1]][wordIndex] |= bit
				block[rows[2]][wordIndex] |= bit
			}
		}
		for row := range block {
			copy(grams.getRow(uint32(row))[start/bitsPerWord:], block[row][:])
		}
		clear(block)
	}
	return grams
}

func (g *gramIndex) getRow(row uint32) []uint64 { return g.rows[int(row)*g.rowLength:][:g.rowLength] }

// visitCandidates visits in ascending order each section that contains word, which is not empty, and a few others.
func (g *gramIndex) visitCandidates(word []byte, visit func(sectionIndex int)) {
	rows := make([][]uint64, 0, maxWordRowCount)
	// Longer grams exclude more sections.
	for length := min(maxGramLength, len(word)); length > 0; length-- {
		window := uint32(0)
		for index, next := range word {
			if window = window<<8 | uint32(next); index+1 >= length && len(rows) < maxWordRowCount {
				rows = append(rows, g.getRow(g.findRows(window)[length-1]))
			}
		}
	}
	for wordIndex, candidates := range rows[0] {
		for index := 1; index < len(rows) && candidates != 0; index++ {
			candidates &= rows[index][wordIndex]
		}
		for ; candidates != 0; candidates &= candidates - 1 {
			visit(wordIndex*bitsPerWord + bits.TrailingZeros64(candidates))
		}
	}
}
