package load

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// resolveDelay is the pause before a key with an uncertain outcome is sent again.
	resolveDelay = 500 * time.Millisecond
	// maxResolvingCount bounds a worker's calls for such keys. They are for the
	// checker, and must not add an overload of their own to the scenario's.
	maxResolvingCount = 512
	// maxFreeCallCount releases the calls of a burst to the collector.
	maxFreeCallCount = 4096
)

// class decides how a request is retried and in which series it is timed.
type class uint8

const (
	// classBystander is timed as a bystander, or by its excess if it is remote.
	classBystander class = iota
	// classSearch is a bystander that has a series of its own too.
	classSearch
	classHotShardProbe
	classDrop
	classHot
	// classLoad is counted, but is no bystander: a backlog's transfer or a replayed event.
	classLoad
	// classViewer is a viewer's read of a drop, and classWatch its long poll, which is not timed.
	classViewer
	classWatch
	// classPoll is a poll, which its onRead times or counts.
	classPoll
	// classSetup is sent until it has a final result, and is not measured.
	classSetup
	// classPopulation is classSetup without a record: history.Population describes it.
	classPopulation
)

// request is one read, or one idempotency key with all of its calls.
type request struct {
	// operation names the request in the report.
	operation string
	class     class
	scheduled time.Duration
	// hotKeyIndex is the series of classHotShardProbe and classHot.
	hotKeyIndex int
	// player acts in a write. target is the listing or trade that decides it, if any.
	player          topology.PlayerID
	target          uint64
	write           *sunreachv1.WriteRequest
	read            *sunreachv1.ReadRequest
	maxAttemptCount int
	// isRequired repeats a write until it has a final result, even after a refusal.
	isRequired bool
	// isReplayed marks a key that an earlier request has used.
	isReplayed bool
	// onDecided gets the first final result of a write, and onRead any result of a read.
	// Neither may retain its argument.
	onDecided func(response *sunreachv1.WriteResponse)
	onRead    func(response *sunreachv1.ReadResponse)
	// onEncodedRead replaces onRead for a request that needs only a part of a large response.
	onEncodedRead func(failure *sunreachv1.Error, response []byte)

	cursor                          *cursor
	route                           measure.Route
	isTimed, isDecided, isResolving bool
}

// callRole is why a call was made.
type callRole uint8

const (
	// roleFirst is the scheduled call.
	roleFirst callRole = iota
	// roleRetry follows a lost response, and continues the first call's latency.
	roleRetry
	// roleDuplicate repeats the key whatever its state.
	roleDuplicate
	// roleResolve repeats the key until it has a final result.
	roleResolve
)

// call is one use of the client, which may make several attempts. A worker reuses it.
type call struct {
	client.Call
	request            *request
	role               callRole
	invoked, completed time.Duration
	isWatch            bool
	// isRecorded is true for a read in the history's sample.
	isRecorded bool
	// sessionToken is at most the token that the client adds to a search.
	sessionToken string
}

// sendWrite sends r.write for r.player, and the duplicates that the scenario asks for.
func (w *worker) sendWrite(r *request) {
	settings := &w.scenario.Client
	if r.player != defaultOperator {
		r.write.Player = w.layout.FormatPlayer(r.player)
	}
	if r.write.IdempotencyKey == "" {
		r.write.IdempotencyKey = client.NewKey()
		if r.class < classSetup && w.drawChance(settings.OpaqueKeyShare) {
			r.write.IdempotencyKey = "receipt-" + r.write.IdempotencyKey
		}
	}
	w.sendFirstCall(r)
	if r.class >= classSetup {
		return
	}
	if w.drawChance(settings.FanOutShare) {
		for range settings.FanOutCount {
			w.sendCall(r, roleDuplicate).Node = w.drawNode()
		}
	}
	if w.drawChance(settings.LateDuplicateShare) {
		delay := time.Duration(w.random.Float64() * float64(settings.LateDuplicateDelay.Duration))
		if at := r.scheduled + delay; at < w.scheduleEnd {
			w.addTimer(at, func() { w.sendCall(r, roleDuplicate).Node = w.drawNode() })
		}
	}
}

func (w *worker) drawNode() uint32 { return uint32(w.nodes[w.random.IntN(len(w.nodes))]) }

// sendFirstCall sends a read, or a write whose player and key are set.
func (w *worker) sendFirstCall(r *request) {
	r.route.HomeShard = w.layout.GetShardMap().GetPlayerShard(r.player)
	r.route.OwnerShard = r.route.HomeShard
	if r.target != 0 {
		r.route.OwnerShard = w.layout.GetShardMap().GetObjectShard(r.target)
		if r.read != nil {
			r.route.HomeShard = r.route.OwnerShard
		}
	}
	if r.cursor = w.emittingCursor; r.cursor != nil {
		r.cursor.outstandingCount++
	}
	w.trackRemotePurchase(w.sendCall(r, roleFirst))
}

func (w *worker) sendCall(r *request, role callRole) *call {
	next := w.takeCall()
	next.request, next.role, next.isWatch = r, role, r.class == classWatch
	next.Write, next.Read, next.isRecorded = r.write, r.read, r.read != nil && w.history.SampleRead(r.read)
	next.KeepsResultEncoded, next.DiscardsResult = true, !next.isRecorded && r.onRead == nil && r.onEncodedRead == nil
	next.AttemptTimeout, next.Timeout, next.MaxAttemptCount, next.Node = 0, 0, 0, 0
	if next.Session, next.sessionToken = w.getSession(r), ""; next.isRecorded && next.Session != nil && r.read.GetSearchListings() != nil {
		next.sessionToken = next.Session.GetToken()
	}
	if r.class < classSetup && role != roleResolve {
		next.AttemptTimeout = w.scenario.Client.AttemptTimeout.Duration
		next.Timeout = w.scenario.Client.Timeout.Duration
		next.MaxAttemptCount = cmp.Or(r.maxAttemptCount, w.scenario.Client.MaxAttemptCount)
	}
	w.callCount++
	w.outgoing = append(w.outgoing, next)
	return next
}

// resolveNext repeats the oldest key without a final result, and reports whether it did.
func (w *worker) resolveNext() bool {
	if w.unresolved.Len() == 0 || w.resolvingCount >= maxResolvingCount {
		return false
	}
	w.resolvingCount++
	// A call with retries would occupy its slot through a whole partition.
	w.sendCall(w.unresolved.PopFront(), roleResolve).MaxAttemptCount = 1
	return true
}

func (w *worker) takeCall() *call {
	if lastIndex := len(w.freeCalls) - 1; lastIndex >= 0 {
		free := w.freeCalls[lastIndex]
		w.freeCalls = w.freeCalls[:lastIndex]
		return free
	}
	created := &call{}
	created.Done = func(*client.Call) { w.queueCompletion(created) }
	return created
}

func (w *worker) releaseCall(c *call) {
	if c.request, c.Write, c.Read, c.ReadResponse = nil, nil, nil, nil; len(w.freeCalls) < maxFreeCallCount {
		w.freeCalls = append(w.freeCalls, c)
	}
}

// completeCall records a call's result, and sends what follows from it.
func (w *worker) completeCall(c *call) {
	r, now := c.request, c.completed
	w.lastCompleted = now
	w.callCount--
	if c.role == roleResolve {
		w.resolvingCount--
	}
	if c.role == roleFirst {
		r.route.Node = topology.NodeID(c.FirstNode)
		if w.isRemotePurchase(r) {
			w.remotePurchases.Delete(&c.Call)
		}
		if r.class < classWatch {
			w.measurements.RecordLatency(measure.SendLag, int(w.region), r.scheduled, c.invoked-r.scheduled)
		}
	}
	if r.read != nil {
		w.completeRead(c, now)
	} else {
		w.completeWrite(c, now)
	}
	w.releaseCall(c)
}

func (w *worker) completeRead(c *call, now time.Duration) {
	r, response := c.request, c.ReadResponse
	if c.sessionToken != "" {
		// The checker holds the answer to the session's token.
		r.read.GetSearchListings().ConsistencyToken = c.sessionToken
	}
	if c.isRecorded {
		w.history.RecordEncodedRead(r.read, c.EncodedReadResponse, w.clock.GetTimestamp(c.invoked), w.clock.GetTimestamp(now))
	}
	// An error without retry_after_ms, such as a listing that is gone, is an answer too.
	failure := response.GetError()
	isAnswered := failure.GetRetryAfterMs() == 0 && failure.GetCode() != "unknown"
	if r.class != classPoll {
		w.timeRequest(r, cmp.Or(failure.GetCode(), "ok"), isAnswered, now)
		if failure == nil {
			w.measurements.AddCount(measure.AnsweredReads, 0, now, 1)
		}
	}
	switch {
	case r.onEncodedRead != nil:
		r.onEncodedRead(failure, c.EncodedReadResponse)
	case r.class == classWatch:
		r.onRead(w.decodeWatched(c.EncodedReadResponse))
	case r.onRead != nil:
		response = new(sunreachv1.ReadResponse)
		w.decodeMessage(response, c.EncodedReadResponse)
		r.onRead(response)
	}
}

// decodeMessage fails the run if encoded, a part of a response, is malformed.
func (w *worker) decodeMessage(message interface{ UnmarshalVT([]byte) error }, encoded []byte) {
	if err := message.UnmarshalVT(encoded); err != nil {
		w.err = fmt.Errorf("decode the %T of a response: %w", message, err)
	}
}

func (w *worker) completeWrite(c *call, now time.Duration) {
	r, response := c.request, &c.WriteResponse
	w.recordWrite(c, now)
	outcome := response.GetOutcome()
	// Lease epochs only rise, so no attempt of a fenced write can take effect any more.
	// A receipt that a restriction has stopped is given up.
	// After an unknown attempt the outcome stays unknown, and a repetition resolves it.
	isFinal := outcome == sunreachv1.Outcome_OUTCOME_OK || outcome == sunreachv1.Outcome_OUTCOME_REJECTED ||
		outcome == sunreachv1.Outcome_OUTCOME_ERROR && isExpectedError(response.GetError())
	canLoseResponse := isFinal && c.role == roleFirst && r.class < classSetup && !w.isCrashing
	if canLoseResponse && w.drawChance(w.scenario.Client.LostResponseShare) {
		w.addTimer(c.invoked+c.AttemptTimeout, func() { w.sendCall(r, roleRetry) })
		return
	}
	if !r.isTimed && (isFinal || c.role <= roleRetry) {
		w.timeRequest(r, getResultCode(response), isFinal, now)
	}
	switch {
	case r.isDecided:
	case isFinal:
		w.decideWrite(r, response, now)
	case outcome == sunreachv1.Outcome_OUTCOME_ERROR:
		w.err = fmt.Errorf("request %v got error %v", r.write, response.GetError())
	default:
		w.lastFailure = getResultCode(response) + " for " + r.operation
		needsResult := outcome != sunreachv1.Outcome_OUTCOME_REFUSED || r.class >= classSetup || r.isRequired
		if c.role == roleResolve || needsResult && !r.isResolving {
			r.isResolving = true
			w.addTimer(now+resolveDelay, func() { w.unresolved.PushBack(r) })
		}
	}
}

func (w *worker) recordWrite(c *call, now time.Duration) {
	r := c.request
	if r.class == classPopulation {
		return
	}
	isRepeat := c.role != roleFirst || r.isReplayed
	w.history.RecordWrite(r.write, &c.WriteResponse, history.Call{
		Invoked: w.clock.GetTimestamp(c.invoked), Completed: w.clock.GetTimestamp(now), IsRepeat: isRepeat,
	})
	duplicateCount := c.AttemptCount
	if !isRepeat {
		duplicateCount--
	}
	if duplicateCount > 0 && r.class < classSetup {
		w.measurements.AddCount(measure.DuplicateAttempts, 0, now, duplicateCount)
	}
}

func (w *worker) decideWrite(r *request, response *sunreachv1.WriteResponse, now time.Duration) {
	r.isDecided, w.lastProgress = true, now
	if r.class < classSetup && !r.isReplayed {
		w.measurements.MarkActivity(r.route.HomeShard, now)
		if isOK(response) {
			w.measurements.AddCount(measure.CommittedWrites, 0, now, 1)
		}
	}
	if r.onDecided != nil {
		r.onDecided(response)
	}
}

func isOK(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK
}

// getResultCode returns the outcome if it is ok or uncertain, and otherwise the error code.
func getResultCode(response *sunreachv1.WriteResponse) string {
	switch outcome := response.GetOutcome(); outcome {
	case sunreachv1.Outcome_OUTCOME_OK:
		return "ok"
	case sunreachv1.Outcome_OUTCOME_PENDING:
		return "pending"
	case sunreachv1.Outcome_OUTCOME_UNKNOWN:
		return "unknown"
	default:
		if code := response.GetError().GetCode(); code != "" {
			return code
		}
		return "outcome_" + strconv.Itoa(int(outcome))
	}
}

// isExpectedError reports whether other traffic can cause failure, which ends a
// write without consuming its key: a new lease, or a restriction of a receipt.
func isExpectedError(failure *sunreachv1.Error) bool {
	code := protocol.FindCode(failure.GetCode())
	return code == command.CodeStaleLease || code.IsTemporary()
}
