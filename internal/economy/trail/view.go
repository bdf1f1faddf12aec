package trail

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// cachedAction points to an action, which is replaced once if it is pending. Views read only the pointer.
type cachedAction struct {
	atomic.Pointer[Action]
	// checkpointNumber is that of the checkpoint that stores the decided action, counted from 1. It is zero while the action is pending.
	checkpointNumber uint64
}

// compareAge orders the older of two positions first.
func compareAge(cached *cachedAction, position Position) int {
	return bytes.Compare(position[:], cached.Load().Position[:])
}

// actionCache has the actions that the store may lack.
type actionCache struct {
	// actions has the oldest first, unless isUnsorted. Views share it, so no element is ever overwritten.
	actions         []*cachedAction
	isUnsorted      bool
	checkpointCount uint64
}

func (c *actionCache) addAction(action *Action) *cachedAction {
	added := &cachedAction{}
	added.Store(action)
	c.isUnsorted = c.isUnsorted || len(c.actions) > 0 && compareAge(c.actions[len(c.actions)-1], action.Position) > 0
	c.actions = append(c.actions, added)
	return added
}

func (c *actionCache) setDecided(cached *cachedAction, decided *Action) {
	cached.Store(decided)
	cached.checkpointNumber = c.checkpointCount + 1
}

// beginCheckpoint evicts the actions of the previous checkpoint, which has finished.
func (c *actionCache) beginCheckpoint() {
	var retained []*cachedAction
	c.checkpointCount++
	for _, cached := range c.actions {
		if cached.checkpointNumber == 0 || cached.checkpointNumber == c.checkpointCount {
			retained = append(retained, cached)
		}
	}
	c.actions = retained
}

// View is the actions that the store may lack. It may be used on any goroutine.
// Like the store, it can show the result of an action that was pending when the view was taken.
type View struct{ actions []*cachedAction }

// GetView returns a view of the current actions, in constant time except for the first one after a load.
func (t *Trail) GetView() View {
	cache := &t.cache
	if cache.isUnsorted {
		cache.actions, cache.isUnsorted = slices.Clone(cache.actions), false
		slices.SortFunc(cache.actions, func(a, b *cachedAction) int { return compareAge(a, b.Load().Position) })
	}
	return View{cache.actions}
}

// Scan visits the actions from first on, in order of position, until visit returns false.
func (v View) Scan(reader kv.Reader, first Position, visit func(*Action) bool) error {
	index, isFound := slices.BinarySearchFunc(v.actions, first, compareAge)
	if !isFound {
		index--
	}
	continues := true
	var decoder wire.Decoder
	err := reader.Scan(slices.Concat(storedPrefix, first[:]), kv.GetPrefixEnd(storedPrefix), func(_, value []byte) bool {
		decoder = wire.NewDecoder(value)
		stored := readAction(&decoder)
		for ; continues && index >= 0 && compareAge(v.actions[index], stored.Position) >= 0; index-- {
			inMemory := v.actions[index].Load()
			continues = inMemory.Position == stored.Position || visit(inMemory)
		}
		continues = continues && decoder.Err() == nil && visit(&stored)
		return continues
	})
	if err != nil {
		return err
	}
	for ; continues && index >= 0; index-- {
		continues = visit(v.actions[index].Load())
	}
	return decoder.Err()
}
