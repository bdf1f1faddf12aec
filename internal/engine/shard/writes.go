package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// maxLookupCount bounds a shard's key lookups, queued and running.
	maxLookupCount = 1 << 16
	// maxOverLimitLookupCount is that bound for a hot key's excess, so that other keys do not wait behind it.
	maxOverLimitLookupCount = 1 << 10
	// lookupBatchSize is the number of lookups in one executor task.
	lookupBatchSize = 64
	// minRetryAge is the age of a UUIDv7 key from which its write may be a retry.
	minRetryAge = 30 * time.Millisecond
)

type acceptedWrite struct {
	call        *Call
	fairnessKey uint64
	cost        int
	// isOverLimit says that the write is shed, unless it is a duplicate.
	isOverLimit bool
}

// keyLookup is a write that needs its idempotency key read from disk.
type keyLookup struct {
	acceptedWrite
	run func(kv.Reader) ([]byte, error)
	err error
}

// acceptCall queues a call that has reached its shard's leader.
func (l *leader) acceptCall(call *Call) {
	switch {
	case l.replica.IsHalted():
		l.engine.failCall(call, command.CodeUnavailable)
		return
	case !l.replica.hasSeenService || !l.engine.time.CanDateEntries():
		// The first entry after a start of the cell follows the checks of receipts and date, and decides whether the shard halts.
		l.engine.deferCall(call)
		return
	case call.Command == nil:
		l.enqueueRead(call)
		return
	}
	header := command.Peek(call.Command)
	call.Key, call.KeyLookupResult = header.Key, nil
	l.hotKeys.Observe(trackedKey{header.FairnessKey, header.HasTargetKey()}, l.engine.now)
	if header.Operation.GetDescriptor().RateLimitKey == command.RateLimitRecipient {
		l.hotRecipients.Observe(header.Recipient, l.engine.now)
	}
	run := l.replica.PrepareLookup(header)
	if run == nil && l.isLikelyDuplicate(call) && l.answerDuplicate(call) {
		return
	}
	isAdmitted, hasHotKey := l.applyRateLimit(&header)
	call.HasHotKey = hasHotKey
	write := acceptedWrite{call: call, fairnessKey: header.FairnessKey, cost: 1 + len(call.Command)/costUnitSizeBytes, isOverLimit: !isAdmitted}
	if isAdmitted && header.Operation.ChangesSupply() {
		write.cost += l.replica.CountMintedItems(call.Command)
	}
	switch {
	case run == nil:
		l.enqueueWrite(write)
	case l.lookupCount >= maxLookupCount || write.isOverLimit && l.lookupCount >= maxOverLimitLookupCount:
		l.shedCall(call)
	default:
		l.lookupCount++
		l.unstartedLookups = append(l.unstartedLookups, keyLookup{acceptedWrite: write, run: run})
	}
}

func (l *leader) enqueueWrite(write acceptedWrite) {
	// The disk's reserve is for reads, for what is in transit, and for an operator who shortens a retention.
	lacksDiskSpace := l.engine.host.IsDiskNearlyFull() || l.replica.needsNearlyFullFollower
	if write.isOverLimit || lacksDiskSpace && !mayUseDiskReserve(command.Peek(write.call.Command)) {
		l.shedCall(write.call)
	} else if l.checkKeyTime(write.call) {
		l.queue.Enqueue(write.call, write.fairnessKey, write.cost, l.engine.now)
	}
}

// mayUseDiskReserve includes the abandon_key under account 0 with which the command line starts a switch.
func mayUseDiskReserve(header command.Header) bool {
	return header.Operation.IsOperator() || header.Operation == command.OperationAbandonKey && header.Player.Account == 0
}

// isLikelyDuplicate spares first attempts a lookup on the event loop. Clients
// send those to the leader, with a new key. Apply finds any other duplicate.
func (l *leader) isLikelyDuplicate(call *Call) bool {
	return call.Origin != 0 || !call.Key.IsTimed() || call.Key.GetTimestamp().Add(minRetryAge) < l.cellTime
}

// answerDuplicate takes a write whose key has a result, without a log entry. A
// final result never changes, but a later leader may have decided a key that is
// pending here, so that answer is a read.
func (l *leader) answerDuplicate(call *Call) (isRecorded bool) {
	result, isRecorded := l.replica.FindResult(call.Command, call.KeyLookupResult)
	if result.Code == command.CodePending {
		l.enqueueRead(call)
	} else if isRecorded {
		l.completeWrite(call, result)
	}
	return isRecorded
}

// shedCall refuses a write, unless its key already has a result.
func (l *leader) shedCall(call *Call) {
	if !l.answerDuplicate(call) && !l.redirectToCanonicalKey(call) {
		l.shedCount++
		l.completeWrite(call, l.buildShedResult(call))
	}
}

// redirectToCanonicalKey repeats a write whose key has no alias under the spelling that may have a result.
func (l *leader) redirectToCanonicalKey(call *Call) (isRedirected bool) {
	if call.Key.IsTimed() {
		return false // Every spelling of a UUIDv7 has the same ID.
	}
	redirect, isRedirected := l.replica.FindCanonicalRedirect(call.Command, call.KeyLookupResult)
	if isRedirected {
		l.completeWrite(call, redirect)
	}
	return isRedirected
}

func (l *leader) completeWrite(call *Call, result command.Result) {
	call.Result, call.Leader = result, l.engine.self
	l.engine.completeCall(call)
}

func (l *leader) startLookups() {
	reader := l.engine.host.GetReader(l.replica.shard)
	for len(l.unstartedLookups) > 0 {
		lookups := l.unstartedLookups[:min(lookupBatchSize, len(l.unstartedLookups))]
		l.unstartedLookups = l.unstartedLookups[len(lookups):]
		l.engine.executor.Run(executor.QueueLookup, func() {
			for index := range lookups {
				lookup := &lookups[index]
				lookup.call.KeyLookupResult, lookup.err = lookup.run(reader)
			}
		}, func() { l.finishLookups(lookups) })
	}
	l.unstartedLookups = nil
}

func (l *leader) finishLookups(lookups []keyLookup) {
	l.lookupCount -= len(lookups)
	for _, lookup := range lookups {
		switch {
		case l.replica.leader != l:
			// The store may have been replaced under the lookup.
			l.engine.routeCall(lookup.call)
		case lookup.err != nil:
			l.engine.logger.Error("idempotency key lookup failed", "shard", l.replica.shard, "error", lookup.err)
			l.engine.failCall(lookup.call, command.CodeUnavailable)
		case !l.answerDuplicate(lookup.call):
			l.enqueueWrite(lookup.acceptedWrite)
		}
	}
}
