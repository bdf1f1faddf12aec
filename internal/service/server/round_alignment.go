package server

import (
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// journal/aligned-rounds.md has the measurements behind these constants.
const (
	// A stream's lead is how long before a round its client is asked to send. It has to cover the round trip,
	// the client's timer and the decoding. A batch that misses its round adds leadIncrease, and any other
	// takes leadDecrease off, so about one batch in fifty is late.
	initialLead  = 3 * time.Millisecond
	minLead      = time.Millisecond
	leadIncrease = 500 * time.Microsecond
	leadDecrease = 10 * time.Microsecond
	// maxClientError is how much earlier than asked a client may send.
	maxClientError = 1500 * time.Microsecond
)

// roundAlignment makes a stream's client send one message per commit round, just before it, and get one back.
type roundAlignment struct {
	// leadChange is a time.Duration, relative to initialLead. Only the reader changes it.
	leadChange atomic.Int64
	// awaitsRound is set from an aligned message until the first answer of its round, which then takes the message's other answers along.
	awaitsRound atomic.Bool
}

func (a *roundAlignment) getLead() time.Duration {
	return initialLead + time.Duration(a.leadChange.Load())
}

// observeArrival adapts the lead to an aligned message that is ready delay before the next round.
func (a *roundAlignment) observeArrival(delay, interval time.Duration) {
	lead := a.getLead()
	if delay > lead+maxClientError {
		lead += leadIncrease
	} else {
		lead -= leadDecrease
	}
	a.leadChange.Store(int64(max(min(lead, interval*2/3), minLead) - initialLead))
}

// describeRounds sets the fields of a response that is sent delay before the next round.
func (a *roundAlignment) describeRounds(response *sunreachv1.BatchResponse, delay, interval time.Duration) {
	if response.RoundIntervalUs, response.SendDelayUs = uint32(interval.Microseconds()), 0; interval != 0 {
		response.SendDelayUs = uint32(((delay + interval - a.getLead()%interval) % interval).Microseconds())
	}
}

// holdsAnswers reports whether the completed calls can wait for those of the round.
func (a *roundAlignment) holdsAnswers(calls []*rpc.Call) bool {
	if a.awaitsRound.Load() && slices.ContainsFunc(calls, func(call *rpc.Call) bool { return call.HasStages }) {
		a.awaitsRound.Store(false)
	}
	return a.awaitsRound.Load()
}

// alignRounds follows the decoding of a message, and precedes the start of its calls.
func (r *batchReader) alignRounds(control *sunreachv1.BatchRequest) {
	delay, interval := r.server.config.Rounds.GetDelay(time.Now())
	if r.alignment.awaitsRound.Swap(false) {
		notify(r.writerSignal) // The previous round is late, and the answers that it holds have waited long enough.
	}
	if interval == 0 || !control.GetAligned() {
		r.deferral.observeMessage(r.backendCalls, len(r.handlerCalls))
		return
	}
	r.deferral.end()
	r.alignment.observeArrival(delay, interval)
	r.alignment.awaitsRound.Store(len(r.handlerCalls) > 0 && slices.ContainsFunc(r.backendCalls, r.isAnsweredInOneRound))
}

func (r *batchReader) isAnsweredInOneRound(call *rpc.Call) bool {
	return (call.Query != nil || call.Header.Target == 0) && r.server.config.Backend.GetLeader(call.Shard) == r.server.config.Node
}
