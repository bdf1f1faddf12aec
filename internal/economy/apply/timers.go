package apply

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// A class of timers has its own rate, so that a mass expiry delays no timer of another class.
const (
	// classControl has the kinds that are few: those of drops, broadcasts and catalog updates.
	classControl = iota
	classListing
	classTrade
	classOrder
	classMail
	classQuota
	classAccount
	// TimerClassCount is the number of classes.
	TimerClassCount

	// The low classBits of a handle are the timer's class.
	classBits = 3
)

// TimerClassSet has a bit for each class.
type TimerClassSet uint8

// GetTimerClass returns the class of a kind of timer.
func GetTimerClass(kind uint8) int {
	switch kind {
	case TimerListing, TimerListingExpiry:
		return classListing
	case TimerTrade:
		return classTrade
	case TimerOrderExpiry:
		return classOrder
	case TimerMail:
		return classMail
	case TimerQuotaUsage:
		return classQuota
	case TimerAccountDrain:
		return classAccount
	}
	return classControl
}

// Timers is a flat.TimerHeap for each class. The zero value is empty.
type Timers struct {
	heaps       [TimerClassCount]flat.TimerHeap
	usedClasses TimerClassSet
}

// Add inserts timer and returns the handle that removes it.
func (t *Timers) Add(timer flat.Timer) flat.Handle {
	class := GetTimerClass(timer.Kind)
	t.usedClasses |= 1 << class
	return t.heaps[class].Add(timer)<<classBits | flat.Handle(class)
}

// Remove deletes the timer of handle. A zero handle is ignored.
func (t *Timers) Remove(handle flat.Handle) {
	t.heaps[handle&(1<<classBits-1)].Remove(handle >> classBits)
}

// Prefetch queues the memory that a Remove of handle starts at.
func (t *Timers) Prefetch(queue *prefetch.Queue, handle flat.Handle) {
	t.heaps[handle&(1<<classBits-1)].Prefetch(queue, handle>>classBits)
}

// FindEarliest returns the earliest timer outside excludedClasses, and whether there is one.
func (t *Timers) FindEarliest(excludedClasses TimerClassSet) (earliest flat.Timer, exists bool) {
	for classes := t.usedClasses &^ excludedClasses; classes != 0; classes &= classes - 1 {
		if timer, handle := t.heaps[bits.TrailingZeros8(uint8(classes))].Peek(); handle != 0 && (!exists || timer.IsBefore(earliest)) {
			earliest, exists = timer, true
		}
	}
	return earliest, exists
}
