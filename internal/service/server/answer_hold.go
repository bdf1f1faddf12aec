package server

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// maxAwaitedCount is the most calls whose answers wait for each other. A larger message is worth several responses.
const maxAwaitedCount = 128

// awaitedMessage is an aligned message, some of whose calls its round has yet to answer. Times count from the server's start.
type awaitedMessage struct {
	// number is in the Call.MessageNumber of those calls. It is not zero.
	number         uint8
	remainingCount int
	// The calls start at startsAt, and are late at expiresAt.
	startsAt, expiresAt time.Duration
}

// answerHold joins the answers of one round, which come from several cycles and nodes, in one response
// message. A round's answers can follow the next round's requests. The stream's mutex guards it.
type answerHold struct {
	messages   []awaitedMessage
	lastNumber uint8
}

// awaitCalls holds the stream's answers until calls have theirs.
func (h *answerHold) awaitCalls(calls []*rpc.Call, startsAt, expiresAt time.Duration) {
	h.lastNumber = h.lastNumber%255 + 1
	message := awaitedMessage{h.lastNumber, len(calls), startsAt, expiresAt}
	if len(calls) > maxAwaitedCount {
		message.remainingCount = 1
	}
	for _, call := range calls {
		call.MessageNumber = message.number
	}
	h.messages = append(h.messages, message)
}

// holdsAnswers reports whether calls, which have completed at now, and the earlier answers wait for further ones.
func (h *answerHold) holdsAnswers(calls []*rpc.Call, now time.Duration) bool {
	if len(h.messages) == 0 {
		return false
	}
	isHeld, hasRoundStarted := true, now >= h.messages[0].startsAt
	for _, call := range calls {
		index := slices.IndexFunc(h.messages, func(message awaitedMessage) bool { return message.number == call.MessageNumber })
		if index < 0 {
			// A search waits for the next round, but a shard's answer only for the rest of its own.
			isHeld = isHeld && call.MessageNumber == 0 && (hasRoundStarted || !call.HasStages)
		} else if h.messages[index].remainingCount--; h.messages[index].remainingCount == 0 {
			h.messages, isHeld = slices.Delete(h.messages, index, index+1), false
		}
	}
	return isHeld
}

// removeLateMessages reports whether it has removed any.
func (h *answerHold) removeLateMessages(now time.Duration) bool {
	previousCount := len(h.messages)
	h.messages = slices.DeleteFunc(h.messages, func(message awaitedMessage) bool { return message.expiresAt <= now })
	return len(h.messages) < previousCount
}

// heldStream has a message that is late at expiresAt.
type heldStream struct {
	*batchStream
	expiresAt time.Duration
}

// releaseLateStreams sends the answers that wait for a late one, and schedules the other streams again.
func (s *Server) releaseLateStreams(streams []heldStream) {
	// The messages of one round expire within microseconds of each other.
	now := time.Since(s.startedAt) + time.Millisecond
	for _, stream := range streams {
		if stream.expiresAt > now {
			s.heldStreams.add(stream.expiresAt-now, stream)
			continue
		}
		stream.mutex.Lock()
		isDue := stream.hold.removeLateMessages(now) && len(stream.completed) > 0
		stream.mutex.Unlock()
		if isDue {
			notify(stream.writerSignal)
		}
	}
}
