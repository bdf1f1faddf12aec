package checker

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const stripeCount = 256

// table is a map that several goroutines can update.
type table[Key comparable, Value any] struct {
	stripes [stripeCount]struct {
		mutex  sync.Mutex
		values map[Key]*Value
	}
}

var stripeSeed = maphash.MakeSeed()

// update calls change with the value of key, which starts as the zero value.
// change must not use the table.
func (t *table[Key, Value]) update(key Key, change func(*Value)) {
	stripe := &t.stripes[maphash.Comparable(stripeSeed, key)%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	value := stripe.values[key]
	if value == nil {
		if stripe.values == nil {
			stripe.values = map[Key]*Value{}
		}
		value = new(Value)
		stripe.values[key] = value
	}
	change(value)
}

// find returns the value of key, or nil. No key may be added concurrently.
func (t *table[Key, Value]) find(key Key) *Value {
	return t.stripes[maphash.Comparable(stripeSeed, key)%stripeCount].values[key]
}

// visitAll visits every value from workerCount goroutines. No key may be added concurrently.
func (t *table[Key, Value]) visitAll(workerCount int, visit func(Key, *Value)) {
	var nextStripe atomic.Int32
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := nextStripe.Add(1) - 1; index < stripeCount; index = nextStripe.Add(1) - 1 {
				for key, value := range t.stripes[index].values {
					visit(key, value)
				}
			}
		})
	}
	workers.Wait()
}
