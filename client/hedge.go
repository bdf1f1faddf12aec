package client

import (
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// hedge lets the late response to a timed-out attempt complete its call. It has
// no pointer to the Call, which its owner may reuse while such attempts are
// outstanding. The goroutine that removes the latest attempt from its stream
// has exclusive access to the Call.
type hedge struct {
	// mutex is locked before that of a stream.
	mutex sync.Mutex
	// stream and attemptID identify the latest attempt. stream is nil until the first retry.
	stream    *stream
	attemptID uint64
	// response is the encoded final response to a superseded attempt, or nil.
	response []byte
	// searchStream, if set, has the first attempt of a search, from searchStart. Its late response shows how slow the node is.
	searchStream *stream
	searchStart  time.Duration
}

// supersede keeps the slot's attempt outstanding while its call is retried.
func (slot *attemptSlot) supersede() {
	call := slot.call
	if call.hedge == nil {
		call.hedge = new(hedge)
	}
	slot.recipient, slot.deadline = recipient{hedge: call.hedge}, call.deadline
}

// enqueue is stream.enqueue for a call with superseded attempts. If one of them
// has a final response, it completes call instead.
func (h *hedge) enqueue(target *stream, call *Call, now time.Duration) bool {
	h.mutex.Lock()
	if response := h.response; response != nil {
		h.mutex.Unlock()
		call.decodeResponse(response)
		call.recordOutcome()
		target.client.completeCall(call)
		return true
	}
	defer h.mutex.Unlock()
	id, isEnqueued := target.enqueue(call, now)
	if isEnqueued {
		h.stream, h.attemptID = target, id
	}
	return isEnqueued
}

// receiveResponse handles the response to a superseded attempt. Only a final
// result matters: any other outcome says nothing about the latest attempt.
func (h *hedge) receiveResponse(kind grpccodec.Kind, response []byte, now time.Duration) {
	decoded := Call{callState: callState{kind: kind}}
	decoded.decodeResponse(response)
	if outcome, _ := decoded.getOutcome(); outcome != sunreachv1.Outcome_OUTCOME_OK && outcome != sunreachv1.Outcome_OUTCOME_REJECTED {
		return
	}
	h.mutex.Lock()
	h.response = slices.Clone(response)
	latest, id := h.stream, h.attemptID
	h.mutex.Unlock()
	if latest == nil {
		return
	}
	latest.mutex.Lock()
	call := latest.attempts.remove(id).call
	latest.mutex.Unlock()
	if call != nil {
		call.decodeResponse(response)
		latest.client.finishAttempt(call, latest, now)
	}
}
