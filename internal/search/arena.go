package search

const (
	sizeClassStepBytes  = 16
	arenaChunkSlotCount = 1024
)

// location addresses a byte string in an arena.
type location struct {
	slot      uint32
	sizeBytes uint16
}

// arena stores short byte strings in size classes, without a pointer per string.
type arena struct {
	classes [maxListingSizeBytes/sizeClassStepBytes + 1]sizeClass
}

type sizeClass struct {
	chunks    [][]byte
	freeSlots []uint32
	slotCount uint32
}

// getClass returns the class for sizeBytes and the size of its slots.
func (a *arena) getClass(sizeBytes uint16) (*sizeClass, int) {
	index := (int(sizeBytes) + sizeClassStepBytes - 1) / sizeClassStepBytes
	return &a.classes[index], index * sizeClassStepBytes
}

// store copies data, which has at most maxListingSizeBytes.
func (a *arena) store(data []byte) location {
	stored := location{sizeBytes: uint16(len(data))}
	class, slotSizeBytes := a.getClass(stored.sizeBytes)
	if freeCount := len(class.freeSlots); freeCount > 0 {
		stored.slot, class.freeSlots = class.freeSlots[freeCount-1], class.freeSlots[:freeCount-1]
	} else {
		if class.slotCount%arenaChunkSlotCount == 0 {
			class.chunks = append(class.chunks, make([]byte, arenaChunkSlotCount*slotSizeBytes))
		}
		stored.slot = class.slotCount
		class.slotCount++
	}
	copy(a.get(stored), data)
	return stored
}

// get returns the string at stored, which is valid until it is freed.
func (a *arena) get(stored location) []byte {
	class, slotSizeBytes := a.getClass(stored.sizeBytes)
	return class.chunks[stored.slot/arenaChunkSlotCount][int(stored.slot%arenaChunkSlotCount)*slotSizeBytes:][:stored.sizeBytes]
}

func (a *arena) free(stored location) {
	class, _ := a.getClass(stored.sizeBytes)
	class.freeSlots = append(class.freeSlots, stored.slot)
}
