package checker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/wire"
)

// keyCalls has all calls of a key that was used more than once.
// They stay encoded, because a retry storm has millions and decoded ones take
// several times the memory.
type keyCalls struct{ encoded []byte }

func (k *keyCalls) add(write history.Write) {
	// Neither message has a field that can fail to encode.
	request, _ := write.Request.MarshalVT()
	response, _ := write.Response.MarshalVT()
	record := binary.AppendVarint(binary.AppendVarint(nil, int64(write.Invoked)), int64(write.Completed))
	k.encoded = append(k.encoded, wire.AppendBytes(wire.AppendBytes(record, request), response)...)
}

// decode returns the calls in the order of their completion.
func (k *keyCalls) decode() []history.Write {
	var calls []history.Write
	for decoder := wire.NewDecoder(k.encoded); decoder.Len() > 0; {
		write := history.Write{Request: new(sunreachv1.WriteRequest), Response: new(sunreachv1.WriteResponse)}
		write.Invoked, write.Completed = hlc.Timestamp(decoder.ReadVarint()), hlc.Timestamp(decoder.ReadVarint())
		if err := errors.Join(write.Request.UnmarshalVT(decoder.ReadBytes()), write.Response.UnmarshalVT(decoder.ReadBytes())); err != nil {
			panic(err)
		}
		calls = append(calls, write)
	}
	slices.SortFunc(calls, func(a, b history.Write) int { return int(a.Completed - b.Completed) })
	return calls
}

func formatKey(player, key string) string { return player + " " + key }

func isFinal(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK || response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REJECTED
}

func hasCode(failure *sunreachv1.Error, code command.Code) bool {
	return failure.GetCode() == code.String()
}

func describeWrite(write *history.Write) string {
	return fmt.Sprintf("request={%v} response={%v} invoked=%d completed=%d", write.Request, write.Response, write.Invoked, write.Completed)
}

// scanWrites reduces the calls of each key to one operation and applies it.
func (c *checker) scanWrites() error {
	err := c.history.ScanWrites(true, c.workerCount, func(_ int, write history.Write) {
		atomic.AddInt64(&c.coverage.RepeatCount, 1)
		c.addRepeatedCall(write)
	})
	if err != nil {
		return err
	}
	err = c.history.ScanWrites(false, c.workerCount, func(_ int, write history.Write) {
		// update only changes an existing value here, so find needs no lock.
		if c.coverage.RepeatCount > 0 && c.repeatedKeys.find(formatKey(write.Request.Player, write.Request.IdempotencyKey)) != nil {
			c.addRepeatedCall(write)
		} else {
			c.applyOperation(&write)
		}
	})
	c.repeatedKeys.visitAll(c.workerCount, func(_ string, key *keyCalls) { c.applyOperation(c.mergeCalls(key.decode())) })
	return err
}

func (c *checker) addRepeatedCall(write history.Write) {
	c.repeatedKeys.update(formatKey(write.Request.Player, write.Request.IdempotencyKey), func(key *keyCalls) { key.add(write) })
}

// hashPayload hashes the fields of a request that key_conflict compares.
func hashPayload(request *sunreachv1.WriteRequest) uint64 {
	encoded, _ := (&sunreachv1.WriteRequest{ExpectedVersion: request.ExpectedVersion, Operation: request.Operation}).MarshalVT()
	return maphash.Bytes(stripeSeed, encoded)
}

// rankOutcome orders the outcomes by how much they say about a key.
func rankOutcome(response *sunreachv1.WriteResponse) int {
	switch response.GetOutcome() {
	case sunreachv1.Outcome_OUTCOME_OK:
		return 6
	case sunreachv1.Outcome_OUTCOME_REJECTED:
		return 5
	case sunreachv1.Outcome_OUTCOME_PENDING:
		return 4
	case sunreachv1.Outcome_OUTCOME_UNKNOWN:
		return 2
	case sunreachv1.Outcome_OUTCOME_REFUSED:
		return 1
	}
	// The key was not recorded, and a delayed attempt has the same stale epoch.
	if hasCode(response.GetError(), command.CodeStaleLease) {
		return 3
	}
	return 0
}

// mergeCalls checks that the calls of one key agree. It returns the operation
// that they amount to, from the first invocation to the first final result.
func (c *checker) mergeCalls(calls []history.Write) *history.Write {
	decisive := &calls[0]
	for index := range calls {
		if rankOutcome(calls[index].Response) > rankOutcome(decisive.Response) {
			decisive = &calls[index]
		}
	}
	operation, payload := *decisive, hashPayload(decisive.Request)
	hasOtherPayload := slices.ContainsFunc(calls, func(call history.Write) bool { return hashPayload(call.Request) != payload })
	for index := range calls {
		call := &calls[index]
		operation.Invoked = min(operation.Invoked, call.Invoked)
		isRecorded := isFinal(call.Response) || call.Response.Outcome == sunreachv1.Outcome_OUTCOME_PENDING
		switch {
		case hasOtherPayload && hashPayload(call.Request) != payload:
			if isRecorded {
				c.addViolation(Idempotency, "one key was accepted with two payloads: %s and %s", describeWrite(decisive), describeWrite(call))
			}
		case hasCode(call.Response.Error, command.CodeKeyConflict) && (isFinal(decisive.Response) || !hasOtherPayload):
			c.addViolation(Idempotency, "key_conflict for the recorded payload: %s", describeWrite(call))
		case isFinal(decisive.Response):
			c.checkRepeatedResult(decisive, call)
		}
	}
	return &operation
}

// checkRepeatedResult compares a call with the first final result of its key.
func (c *checker) checkRepeatedResult(decisive, call *history.Write) {
	isLater := c.isBefore(decisive.Call, call.Call)
	switch response := call.Response; {
	case isFinal(response) && !areResultsEqual(decisive.Response, response):
		c.addViolation(Idempotency, "one key has two results: %s and %s", describeWrite(decisive), describeWrite(call))
	case isLater && response.Outcome == sunreachv1.Outcome_OUTCOME_PENDING:
		c.addViolation(Idempotency, "a decided key is pending again: %s, then %s", describeWrite(decisive), describeWrite(call))
	case isLater && hasCode(response.Error, command.CodeRegionUnreachable):
		// The node that received the call may be unable to reach the key's own shard.
		if player := c.parsePlayer(call.Request.Player); response.Error.Region != c.layout[player.Region].Name {
			c.addViolation(Idempotency, "a decided key was refused by its shard: %s, then %s", describeWrite(decisive), describeWrite(call))
		}
	}
}

func areResultsEqual(a, b *sunreachv1.WriteResponse) bool {
	return a.Outcome == b.Outcome && a.GetError().GetCode() == b.GetError().GetCode() && a.Version == b.Version && a.Timestamp == b.Timestamp &&
		a.Id == b.Id && a.Serial == b.Serial && a.Price == b.Price && a.LeaseEpoch == b.LeaseEpoch && a.OfferVersion == b.OfferVersion &&
		a.Deposit == b.Deposit
}

// checkRequestStatus treats the read of a repeated key as one more call of it.
func (c *checker) checkRequestStatus(query *sunreachv1.GetRequestStatusRequest, read history.Read) {
	key := c.repeatedKeys.find(formatKey(query.GetPlayer(), query.GetIdempotencyKey()))
	if key == nil {
		return
	}
	calls := key.decode()
	index := slices.IndexFunc(calls, func(call history.Write) bool { return isFinal(call.Response) })
	if index < 0 {
		return
	}
	decisive, status := &calls[index], read.Response.GetRequestStatus()
	if hasCode(read.Response.Error, command.CodeKeyNotFound) && c.isBefore(decisive.Call, read.Call) {
		c.addViolation(Durability, "get_request_status invoked=%d did not find a decided key: %s", read.Invoked, describeWrite(decisive))
	} else if status != nil {
		c.checkRepeatedResult(decisive, &history.Write{Call: read.Call, Request: decisive.Request, Response: status})
	}
}
