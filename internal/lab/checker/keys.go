package checker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// keyCalls has all calls of a key that was used more than once.
// They stay encoded, because a retry storm has millions and decoded ones take
// several times the memory. A request that equals the first is left out.
type keyCalls struct{ encoded []byte }

func (k *keyCalls) add(write history.EncodedWrite) {
	decoder := wire.NewDecoder(k.encoded)
	isSameRequest := len(k.encoded) > 0 && bytes.Equal(decoder.ReadBytes(), write.Request)
	var buffer [256]byte
	record := buffer[:0]
	if len(k.encoded) == 0 {
		record, isSameRequest = wire.AppendBytes(record, write.Request), true
	}
	if record = wire.AppendBool(record, isSameRequest); !isSameRequest {
		record = wire.AppendBytes(record, write.Request)
	}
	record = binary.AppendVarint(binary.AppendVarint(record, int64(write.Invoked)), int64(write.Completed-write.Invoked))
	k.encoded = append(k.encoded, wire.AppendBytes(record, write.Response)...)
}

// decode returns the calls in the order of their completion. Equal requests may be one message.
func (k *keyCalls) decode() (calls []history.Write, err error) {
	decoder, first := wire.NewDecoder(k.encoded), new(sunreachv1.WriteRequest)
	for err = first.UnmarshalVT(decoder.ReadBytes()); err == nil && decoder.Len() > 0; {
		write := history.Write{Request: first, Response: new(sunreachv1.WriteResponse)}
		if isSameRequest := decoder.ReadBool(); !isSameRequest {
			write.Request = new(sunreachv1.WriteRequest)
			err = write.Request.UnmarshalVT(decoder.ReadBytes())
		}
		write.Invoked = hlc.Timestamp(decoder.ReadVarint())
		write.Completed = write.Invoked + hlc.Timestamp(decoder.ReadVarint())
		calls, err = append(calls, write), errors.Join(err, write.Response.UnmarshalVT(decoder.ReadBytes()))
	}
	slices.SortFunc(calls, func(a, b history.Write) int { return int(a.Completed - b.Completed) })
	return calls, err
}

// keyID is a 128-bit hash of a player and an idempotency key.
type keyID [2]uint64

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func newKeyID(player, key []byte) (id keyID) {
	var buffer [128]byte
	joined := append(wire.AppendBytes(buffer[:0], player), key...)
	return keyID{maphash.Bytes(keySeeds[0], joined), maphash.Bytes(keySeeds[1], joined)}
}

// findKeyID reads the player and the key of an encoded WriteRequest.
func findKeyID(request []byte) keyID {
	const playerField, keyField = 1, 2
	var texts [keyField + 1][]byte
	for len(request) > 0 {
		number, kind, tagLength := protowire.ConsumeTag(request)
		valueLength := protowire.ConsumeFieldValue(number, kind, request[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			break // Decoding the request reports the error.
		}
		if number <= keyField && kind == protowire.BytesType {
			texts[number], _ = protowire.ConsumeBytes(request[tagLength:])
		}
		request = request[tagLength+valueLength:]
	}
	return newKeyID(texts[playerField], texts[keyField])
}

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
	err := c.history.ScanWrites(true, c.workerCount, func(write history.EncodedWrite) error {
		atomic.AddInt64(&c.coverage.RepeatCount, 1)
		c.addRepeatedCall(write)
		return nil
	})
	if err != nil {
		return err
	}
	hasRepeats := c.coverage.RepeatCount > 0
	err = c.history.ScanWrites(false, c.workerCount, func(encoded history.EncodedWrite) error {
		// update only changes an existing value here, so find needs no lock.
		if hasRepeats && c.repeatedKeys.find(findKeyID(encoded.Request)) != nil {
			c.addRepeatedCall(encoded)
			return nil
		}
		write, err := encoded.Decode()
		if err == nil {
			c.applyOperation(&write)
		}
		return err
	})
	var decodeError atomic.Pointer[error]
	c.repeatedKeys.visitAll(c.workerCount, func(_ keyID, key *keyCalls) {
		if calls, err := key.decode(); err == nil {
			c.applyOperation(c.mergeCalls(calls))
		} else {
			decodeError.Store(new(fmt.Errorf("decode a repeated call: %w", err)))
		}
	})
	if failure := decodeError.Load(); failure != nil {
		return errors.Join(err, *failure)
	}
	return err
}

func (c *checker) addRepeatedCall(write history.EncodedWrite) {
	c.repeatedKeys.update(findKeyID(write.Request), func(key *keyCalls) { key.add(write) })
}

func hasSamePayload(a, b *sunreachv1.WriteRequest) bool {
	return a == b || hashPayload(a) == hashPayload(b)
}

// hashPayload hashes the fields of a request that key_conflict compares.
func hashPayload(request *sunreachv1.WriteRequest) uint64 {
	encoded, _ := (&sunreachv1.WriteRequest{ExpectedVersion: request.ExpectedVersion, ExternalReference: request.ExternalReference, Operation: request.Operation}).MarshalVT()
	return maphash.Bytes(stripeSeed, encoded)
}

// unrecordedRank is the rank of an error that shows a key to be unused.
const unrecordedRank = 3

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
	if hasCode(response.GetError(), command.CodeStaleLease) || isBlockedReceipt(response) {
		return unrecordedRank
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
	operation := *decisive
	hasOtherPayload := slices.ContainsFunc(calls, func(call history.Write) bool { return !hasSamePayload(call.Request, decisive.Request) })
	for index := range calls {
		call := &calls[index]
		operation.Invoked = min(operation.Invoked, call.Invoked)
		isRecorded := isFinal(call.Response) || call.Response.Outcome == sunreachv1.Outcome_OUTCOME_PENDING
		switch {
		case hasOtherPayload && !hasSamePayload(call.Request, decisive.Request):
			if isRecorded {
				c.addViolation(Idempotency, "one key was accepted with two payloads: %s and %s", describeWrite(decisive), describeWrite(call))
			}
		case hasCode(call.Response.Error, command.CodeKeyConflict) && (isFinal(decisive.Response) || !hasOtherPayload):
			c.addViolation(Idempotency, "key_conflict for the recorded payload: %s", describeWrite(call))
		case isFinal(decisive.Response):
			c.checkRepeatedResult(decisive, call)
		}
	}
	if rankOutcome(decisive.Response) == unrecordedRank {
		c.addPossibleReceipt(calls)
	}
	return &operation
}

// checkRepeatedResult compares a call with the first final result of its key.
func (c *checker) checkRepeatedResult(decisive, call *history.Write) {
	isLater := c.isBefore(decisive.Call, call.Call)
	switch response := call.Response; {
	case isFinal(response) && !areResultsEqual(decisive.Response, response):
		c.addViolation(Idempotency, "one key has two results: %s and %s", describeWrite(decisive), describeWrite(call))
	case isLater && isBlockedReceipt(response):
		c.addViolation(Idempotency, "a decided key was executed again: %s, then %s", describeWrite(decisive), describeWrite(call))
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
		a.Deposit == b.Deposit && a.ItemVersion == b.ItemVersion && a.FilledQuantity == b.FilledQuantity && a.Resting == b.Resting && a.Shortfall == b.Shortfall && a.Unredeemed == b.Unredeemed
}

// checkRequestStatus treats the read of a repeated key as one more call of it.
func (c *checker) checkRequestStatus(query *sunreachv1.GetRequestStatusRequest, read history.Read) {
	key := c.repeatedKeys.find(newKeyID([]byte(query.GetPlayer()), []byte(query.GetIdempotencyKey())))
	if key == nil {
		return
	}
	calls, _ := key.decode() // scanWrites has decoded them before.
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
