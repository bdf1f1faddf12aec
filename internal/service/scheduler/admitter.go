package scheduler

import (
	"context"
	"slices"
)

// minExemptWaiterCount is the number of waiting requests from which their shared read costs less than they do.
const minExemptWaiterCount = 64

// Admitter schedules, in one caller's flow, the reads that a service makes for that caller. Admitters of one flow are equal.
type Admitter interface {
	// Admit calls start once, before it returns if that is possible, and then reports true. start must not block, and gets nil for a refusal.
	Admit(class Class, estimate uint32, start func(Release)) (isImmediate bool)
}

// Release ends admitted work. usedCost is zero if it was not measured.
type Release func(usedCost uint32)

func releaseNothing(uint32) {}

type admitterKey struct{}

// WithAdmitter returns a context in which WaitForAdmission uses admitter.
func WithAdmitter(ctx context.Context, admitter Admitter) context.Context {
	return context.WithValue(ctx, admitterKey{}, admitter)
}

// WaitForAdmission waits until work for the caller of ctx may start, for at most the wait of class. It returns nil for a refusal.
// Without an Admitter in ctx, the work is shared or has been admitted.
func WaitForAdmission(ctx context.Context, class Class, estimate uint32) Release {
	admitter, exists := ctx.Value(admitterKey{}).(Admitter)
	if !exists {
		return releaseNothing
	}
	releases := make(chan Release, 1)
	admitter.Admit(class, estimate, func(release Release) { releases <- release })
	return <-releases
}

// SharedRead is one read for several waiting requests. It starts as soon as the flow of any of them admits it,
// so that a heavy caller delays nobody who asks the same. Its owner serializes the calls of its methods.
type SharedRead struct {
	queues      []waiterQueue
	waiterCount int
	isExempt    bool
	// askedCount is the number of queues that have been asked.
	askedCount int
	isAdmitted bool
}

// waiterQueue identifies one queue of a waiter's flow.
type waiterQueue struct {
	admitter Admitter
	class    Class
}

// AddWaiter takes a nil admitter for a request that has been admitted itself. class is ClassRefresh or one of its variants.
func (r *SharedRead) AddWaiter(admitter Admitter, class Class) {
	r.waiterCount++
	added := waiterQueue{admitter, class}
	if r.isExempt = r.isExempt || admitter == nil || r.waiterCount >= minExemptWaiterCount; !r.isExempt && !slices.Contains(r.queues, added) {
		r.queues = append(r.queues, added)
	}
}

// NeedsRequest reports whether RequestStart would do anything.
func (r *SharedRead) NeedsRequest() bool {
	return !r.isAdmitted && (r.isExempt || r.askedCount < len(r.queues))
}

// RequestStart asks the flows of the waiters that have been added since its last call. start is called once for each
// queue that admits the read, on any goroutine, and must not block. Only the first call may run the read.
func (r *SharedRead) RequestStart(estimate uint32, start func(Release)) {
	if r.isExempt && !r.isAdmitted {
		r.isAdmitted = true
		start(releaseNothing)
	}
	for ; !r.isAdmitted && r.askedCount < len(r.queues); r.askedCount++ {
		asked := r.queues[r.askedCount]
		r.isAdmitted = asked.admitter.Admit(asked.class, estimate, start)
	}
}
