package derived

import (
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// watchInterval is the time between two rounds of a watchHub. It bounds the
	// rate of a viewer's updates, and of a node's reads of one object's owner.
	watchInterval  = 200 * time.Millisecond
	maxViewerCount = 250_000
	// A read of the owner pauses for answerPause after each answerSliceSize of its viewers. The answers to other requests
	// would otherwise wait behind all of them, in the connections and in the clients.
	answerSliceSize = 1024
	answerPause     = 3 * time.Millisecond
	// These are the scheduler's estimates for a read of the owner. That of a drop is itself a shared read.
	listingReadCost, dropReadCost = 3, 10
)

// watchTarget is a listing or a drop.
type watchTarget struct {
	id     uint64
	isDrop bool
}

// viewer is one long poll. It has no goroutine or timer: tens of thousands of
// those, woken by one change, would delay the event loop.
type viewer struct {
	afterVersion uint64
	// required is the element of the viewer's token for the target's region.
	required hlc.Timestamp
	deadline time.Time
	admitter scheduler.Admitter
	// isRemoteListing says that the target is a listing of another region.
	isRemoteListing bool
	isCancelled     func() bool
	// answer is called once, with a shared response, or nil after a cancellation.
	answer func(*sunreachv1.ReadResponse)
}

// getReadClass keeps a first poll, which any read answers, out of the queue of the reads that repeat in every round.
func (v *viewer) getReadClass() scheduler.Class {
	switch isFirstPoll := v.afterVersion == 0; {
	case v.isRemoteListing && isFirstPoll:
		return scheduler.ClassRemoteRefresh
	case v.isRemoteListing:
		return scheduler.ClassRemotePoll
	case isFirstPoll:
		return scheduler.ClassRefresh
	}
	return scheduler.ClassPoll
}

// observation is a target's state, or an error, and how recent it is.
type observation struct {
	response  *sunreachv1.ReadResponse
	version   uint64
	watermark hlc.Timestamp
	// isFinal says that the state never changes again.
	isFinal bool
	// fallback, if set, replaces an error for the viewers for which it is recent enough.
	fallback *observation
}

// isRecentEnough reports whether o is at least as new as what v has seen.
func (o *observation) isRecentEnough(v *viewer) bool {
	return o != nil && (o.isFinal || o.version >= v.afterVersion && o.watermark >= v.required)
}

// tryAnswer answers v with o, which is recent enough, unless v should wait for a change.
func (o *observation) tryAnswer(v *viewer, now time.Time) bool {
	if o.fallback.isRecentEnough(v) {
		o = o.fallback
	}
	if o.response.GetError() == nil && v.afterVersion != 0 && o.version <= v.afterVersion && now.Before(v.deadline) {
		return false
	}
	v.answer(o.response)
	return true
}

type ownerRead struct {
	scheduler.SharedRead
	viewers []*viewer
}

type topic struct {
	viewers []*viewer
	// isReading is set while a read of the owner, which has taken its viewers, is waiting or running.
	isReading bool
	// waitingRead is that read until it starts, so that further viewers can join it.
	waitingRead *ownerRead
	// hasNewViewer keeps the topic for one more round, which bounds the rate of new topics.
	hasNewViewer bool
	final        *observation
}

// watchHub serves all of a node's viewers in rounds. In a round, each target
// costs one lookup in the index or, failing that, one read of its owner.
type watchHub struct {
	// readIndex returns nil if the index does not have the target.
	readIndex func(watchTarget) *observation
	// readOwner is linearizable, and blocks.
	readOwner func(watchTarget) *observation
	// isIsolated is Backend.IsIsolated.
	isIsolated func() bool

	mutex       sync.Mutex
	topics      map[watchTarget]*topic
	viewerCount int
}

// addViewer returns false if the hub is full. A first poll that the index can
// serve, or that is its target's only one, does not wait for a round.
func (h *watchHub) addViewer(target watchTarget, added *viewer, now time.Time) bool {
	if added.afterVersion == 0 {
		if current := observeIsolated(h.readIndex, target); current.isRecentEnough(added) {
			return current.tryAnswer(added, now)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.viewerCount >= maxViewerCount {
		return false
	}
	h.viewerCount++
	watched, exists := h.topics[target]
	if !exists {
		watched = &topic{}
		h.topics[target] = watched
	}
	if watched.hasNewViewer = true; !exists && added.afterVersion == 0 {
		h.startOwnerRead(target, watched, []*viewer{added})
	} else {
		watched.viewers = append(watched.viewers, added)
	}
	return true
}

// observeIsolated turns a panic of read into an error for the target's viewers.
func observeIsolated(read func(watchTarget) *observation, target watchTarget) (current *observation) {
	if panics.Catch(func() { current = read(target) }) != nil {
		return &observation{response: protocol.BuildReadError(command.CodeInternal, "the node has failed while it read the watched object; its log has the cause")}
	}
	return current
}

// startOwnerRead serves viewers, which all arrived before the read begins. The caller holds the mutex.
func (h *watchHub) startOwnerRead(target watchTarget, watched *topic, viewers []*viewer) {
	if watched.waitingRead == nil {
		watched.isReading, watched.waitingRead = true, new(ownerRead)
	}
	read, cost := watched.waitingRead, uint32(listingReadCost)
	if target.isDrop {
		cost = dropReadCost
	}
	read.viewers = append(read.viewers, viewers...)
	for _, v := range viewers {
		read.AddWaiter(v.admitter, v.getReadClass())
	}
	read.RequestStart(cost, func(release scheduler.Release) {
		go func() {
			defer release(0)
			h.runOwnerRead(target, watched, read)
		}()
	})
}

// runOwnerRead does nothing if another flow has admitted read earlier.
func (h *watchHub) runOwnerRead(target watchTarget, watched *topic, read *ownerRead) {
	h.mutex.Lock()
	if watched.waitingRead != read {
		h.mutex.Unlock()
		return
	}
	viewers := read.viewers
	watched.waitingRead, read.viewers = nil, nil
	h.mutex.Unlock()

	current := observeIsolated(h.readOwner, target)
	now, takenCount, answeredCount := time.Now(), len(viewers), 0
	viewers = slices.DeleteFunc(viewers, func(v *viewer) bool {
		if !current.tryAnswer(v, now) {
			return false
		}
		if answeredCount++; answeredCount%answerSliceSize == 0 {
			time.Sleep(answerPause)
		}
		return true
	})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.viewerCount -= takenCount - len(viewers)
	watched.viewers, watched.isReading = append(watched.viewers, viewers...), false
	if current.isFinal {
		watched.final = current
	}
}

// runRound answers the viewers whose target has changed or whose wait has ended.
func (h *watchHub) runRound(now time.Time) {
	h.mutex.Lock()
	targets := make([]watchTarget, 0, len(h.topics))
	for target, watched := range h.topics {
		if len(watched.viewers) > 0 {
			targets = append(targets, target)
		} else if !watched.isReading && !watched.hasNewViewer {
			delete(h.topics, target)
		}
		watched.hasNewViewer = false
	}
	h.mutex.Unlock()
	for _, target := range targets {
		h.serveTopic(target, now)
	}
}

func (h *watchHub) serveTopic(target watchTarget, now time.Time) {
	h.mutex.Lock()
	watched := h.topics[target]
	viewers, current := watched.viewers, watched.final
	watched.viewers = nil
	h.mutex.Unlock()

	if current == nil {
		current = observeIsolated(h.readIndex, target)
	}
	if current != nil && current.response.GetListing().GetUnreachable() && h.isIsolated() {
		// Other nodes may have a newer version. The read of the owner is refused, so the viewers retry there.
		current = nil
	}
	var unserved []*viewer
	takenCount := len(viewers)
	viewers = slices.DeleteFunc(viewers, func(v *viewer) bool {
		switch {
		case v.isCancelled():
			v.answer(nil)
		case !current.isRecentEnough(v):
			unserved = append(unserved, v)
		default:
			return current.tryAnswer(v, now)
		}
		return true
	})

	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.viewerCount -= takenCount - len(viewers) - len(unserved)
	if len(unserved) > 0 && (!watched.isReading || watched.waitingRead != nil) {
		h.startOwnerRead(target, watched, unserved)
		unserved = nil
	}
	watched.viewers = append(append(viewers, unserved...), watched.viewers...)
}
