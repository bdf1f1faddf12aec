package search

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unsafe"
)

// checkLeafBlocks checks that the pool's used blocks are exactly those of the leaves, and that no two leaves share one.
func checkLeafBlocks(t *testing.T, index *Index) {
	t.Helper()
	isUsed, leafCounts := map[leafBlock]bool{}, map[*leafSlab]int{}
	var visitNode func(*node)
	visitNode = func(visited *node) {
		if visited.inner != nil {
			for childIndex := range visited.inner.children {
				visitNode(&visited.inner.children[childIndex].node)
			}
		} else if visited.capacity > 0 {
			slab := index.leaves.slabs[*visited.block.getSlabNumber(visited.capacity)]
			offset := int(visited.block-leafBlock(unsafe.Pointer(&slab.memory[0]))) / entrySizeBytes
			if isUsed[visited.block] || offset < 0 || offset >= len(slab.memory) || slices.Contains(slab.freeOffsets, uint16(offset)) {
				t.Fatalf("the block at offset=%d of slab=%d is shared, free or outside the slab", offset, slab.number)
			}
			isUsed[visited.block], leafCounts[slab] = true, leafCounts[slab]+1
		}
	}
	for _, extent := range slices.Concat(index.scopes[:]...) {
		for _, current := range index.listBooks(extent) {
			for _, root := range current.roots {
				visitNode(&root)
			}
		}
	}
	for _, slab := range index.leaves.slabs {
		if slab != nil && slab.usedCount != leafCounts[slab] {
			t.Fatalf("slab=%d has usedCount=%d, expected its %d leaves", slab.number, slab.usedCount, leafCounts[slab])
		}
	}
}

func TestLeavesThatGrowTogetherReleaseTheirOldSlabs(t *testing.T) {
	t.Parallel()
	const leafCount, entryCount = 4000, 100
	pool, leaves, random := newLeafPool(), make([]node, leafCount), rand.New(rand.NewPCG(1, 2))
	for range entryCount {
		for _, index := range random.Perm(leafCount) {
			leaves[index].appendEntry(pool, &entry{listingID: uint64(index)})
		}
	}
	runtime.GC() // Only the pool refers to the blocks.
	slabCount := 0
	for _, slab := range pool.slabs {
		if slab != nil {
			slabCount++
		}
	}
	if maxCount := leafCount * entryCount * 3 / 2 / slabEntryCount; slabCount > maxCount {
		t.Errorf("slabCount=%d, expected at most %d", slabCount, maxCount)
	}
	for index := range leaves {
		if !slices.Equal(leaves[index].getEntries(), slices.Repeat([]entry{{listingID: uint64(index)}}, entryCount)) {
			t.Fatalf("leaf=%d has other entries than its own", index)
		}
	}
	runtime.KeepAlive(pool)
}
