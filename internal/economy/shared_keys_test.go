package economy_test

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	includePlayerWrites   = "include_player_writes: true"
	inclusiveAbandonText  = "abandon_key {" + includePlayerWrites + "}"
	exclusiveAbandonText  = "abandon_key {}"
	conditionalChargeText = "expected_version: 1 sink {reason: 'premium-store' amounts {asset: 'gold' quantity: 100}}"
)

// absorbLane is the step of XXH64 for 8 bytes of an input of under 32 bytes.
func absorbLane(state uint64, lane []byte) uint64 {
	return bits.RotateLeft64(state^mixLane(binary.LittleEndian.Uint64(lane)), 27)*xxhPrime1 + xxhPrime4
}

const (
	xxhPrime1 uint64 = 0x9E3779B185EBCA87
	xxhPrime2 uint64 = 0xC2B2AE3D27D4EB4F
	xxhPrime4 uint64 = 0x85EBCA77C2B2AE63
	xxhPrime5 uint64 = 0x27D4EB2F165667C5
)

func mixLane(lane uint64) uint64 { return bits.RotateLeft64(lane*xxhPrime2, 31) * xxhPrime1 }

// invertOdd returns the inverse of an odd value modulo 2^64, by Newton's method.
func invertOdd(value uint64) uint64 {
	inverse := value
	for range 5 {
		inverse *= 2 - value*inverse
	}
	return inverse
}

// forgeFingerprint gives a conditionalChargeText another operation and quantity, and the reason that keeps its fingerprint.
func forgeFingerprint(t *testing.T, operation command.Operation) func(*command.Command) {
	const payloadSizeBytes = 21 // The second lane is Reason[:8].
	return func(request *command.Command) {
		var original, forged command.Command
		encodePayload := func(decoded *command.Command) []byte {
			encoded := request.Append(nil)
			requireNoError(t, decoded.Decode(encoded))
			return slices.Clone(encoded[len(encoded)-payloadSizeBytes:])
		}
		expected := encodePayload(&original)
		request.Operation, request.Debits[0].Quantity = operation, 64
		request.Credits = request.Debits // A mint has these instead.
		initialState := xxhPrime5 + payloadSizeBytes
		mixed := absorbLane(initialState, expected) ^ mixLane(binary.LittleEndian.Uint64(expected[8:])) ^ absorbLane(initialState, encodePayload(&forged))
		binary.LittleEndian.PutUint64(request.Reason, bits.RotateLeft64(mixed*invertOdd(xxhPrime1), -31)*invertOdd(xxhPrime2))
		encodePayload(&forged)
		requireEqual(t, "forged fingerprint", forged.Fingerprint, original.Fingerprint)
	}
}

// The state machine leaves roles to the server, so a sink stands for any write whose parameters a player chooses.
func TestServiceDoesNotShareAPlayerWriteWithAForgedFingerprint(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		version   format.Version
		operation command.Operation
	}{{format.Latest, command.OperationSink}, {format.Version3, command.OperationSink}, {format.Version3, command.OperationMint}, {format.Version2, command.OperationMint}} {
		for _, delay := range []time.Duration{0, 2 * time.Minute} {
			w := newCheckedWorld(t)
			w.setVersion(testCase.version)
			ana := w.addPlayer(0, 1000)
			w.requireRedirectedWrite("ok", keyedWrite{
				player: ana, key: "order-1002", text: conditionalChargeText, isByPlayer: true, modify: forgeFingerprint(t, testCase.operation),
			})
			w.setVersion(format.Latest)
			for range 3 {
				w.advanceTime(delay)
				w.mintAsset(ana, "gems", 1)
				w.restartLeaders()
			}
			// The charge has been decided on its own, after the player's write has raised the version.
			w.requireRedirectedWrite("version_mismatch", keyedWrite{player: ana, key: "order-1002", text: conditionalChargeText})
		}
	}
}

func TestServiceSharesAnHonestPlayerWriteFromVersion2(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	ana := w.addPlayer(0, 1000)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "order-1002", text: chargeText, isByPlayer: true})
	w.setVersion(format.Latest)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "order-1002", text: chargeText})
	w.requireAssets(ana, "gold=900")
}

func TestServiceDoesNotShareAForgedWriteOfItsOwnOperationFromVersion2(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	ana := w.addPlayer(0, 1000)
	charge := keyedWrite{player: ana, key: "order-1002", text: conditionalChargeText}
	forged := charge
	forged.isByPlayer, forged.modify = true, forgeFingerprint(t, command.OperationSink)
	w.requireRedirectedWrite("ok", forged)
	w.setVersion(format.Version3)
	w.mintAsset(ana, "gems", 1)
	key := w.queueWrite(charge.player, charge.key, "%s", charge.text)
	w.runUntilIdle()
	var failure error
	if w.results[key].Code == command.CodeOK {
		failure = fmt.Errorf("the charge of 100 is ok, and gold=%d of 1000", w.readOwnership(ana, "gold").total)
	}
	expectedfailure.Require(t, "guards-1", failure)
}

func TestExecutedRetryOfARejectedPlayerWriteIsTheStatusOfItsKey(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	for _, key := range []string{"payment", w.newKey()} {
		ana, shop := w.addPlayer(0, 50), w.addPlayer(1, 0)
		payment := keyedWrite{player: ana, key: key, text: fmt.Sprintf(transferFormat, shop, 100), isByPlayer: true}
		w.requireRedirectedWrite("insufficient_funds", payment)
		w.mintAsset(ana, "gold", 50)
		executed := w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: payment.text})
		for range 4 {
			requireEqual(t, "status", w.getKeyStatus(ana, key, includePlayerWrites), "")
			requireEqual(t, "result", w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: inclusiveAbandonText}), executed)
			w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: exclusiveAbandonText, isByPlayer: true})
			w.requireRedirectedWrite("insufficient_funds", payment)
			w.advanceTime(2 * time.Minute)
			w.mintAsset(shop, "gems", 1)
			w.restartLeaders()
		}
	}
}

func TestRejectionFromAbandonKeyIsFinalForALateRetryOfTheService(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	for _, key := range []string{"payment", w.newKey()} {
		ana, shop := w.addPlayer(0, 50), w.addPlayer(1, 0)
		text := fmt.Sprintf(transferFormat, shop, 100)
		rejection := w.requireRedirectedWrite("insufficient_funds", keyedWrite{player: ana, key: key, text: text, isByPlayer: true})
		w.mintAsset(ana, "gold", 50)
		for range 2 {
			requireEqual(t, "result", w.requireRedirectedWrite("insufficient_funds", keyedWrite{player: ana, key: key, text: inclusiveAbandonText}), rejection)
			w.requireRedirectedWrite("key_abandoned", keyedWrite{player: ana, key: key, text: text})
			requireEqual(t, "status", w.getKeyStatus(ana, key, includePlayerWrites), "insufficient_funds")
		}
		w.requireAssets(ana, "gold=100")
	}
}

func TestAnswerThatIgnoresAPlayerWriteSaysThatThereIsOne(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 1000)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "used", text: "claim_deliveries {}", isByPlayer: true})
	for key, expectedValue := range map[string]int64{"used": 1, "unused": 0} {
		failure := w.sendQuery("get_request_status {player: %q idempotency_key: %q}", ana, key).GetError()
		requireEqual(t, "status of "+key, fmt.Sprint(failure.GetCode(), " ", failure.GetValue()), fmt.Sprint("key_not_found ", expectedValue))
		for range 2 {
			result := w.requireRedirectedWrite("key_abandoned", keyedWrite{player: ana, key: key, text: exclusiveAbandonText})
			requireEqual(t, "value for "+key, protocol.BuildResultError(&result, w.layout, nil).GetValue(), expectedValue)
		}
	}
	requireEqual(t, "status with players' writes", w.getKeyStatus(ana, "used", includePlayerWrites), "")
}

func TestResultOfServiceOutlastsTheRecordOfAPlayerWithItsKey(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, key, playerOnlyKey := w.addPlayer(0, 1000), w.newKey(), w.newKey()
	claim := keyedWrite{player: ana, text: "claim_deliveries {}", isByPlayer: true}
	for _, claim.key = range []string{playerOnlyKey, key} {
		w.requireRedirectedWrite("ok", claim)
	}
	lateClaim := keyedWrite{player: ana, key: w.newKey(), text: claim.text, isByPlayer: true}
	for _, delay := range []time.Duration{23 * time.Hour, 2 * time.Hour, time.Hour, 20 * time.Hour} {
		w.advanceTime(delay)
		w.mintAsset(ana, "gems", 1)
		w.restartLeaders()
		w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: chargeText})
		w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: exclusiveAbandonText})
		requireEqual(t, "status for the store", w.getKeyStatus(ana, key, ""), "")
		w.requireRedirectedWrite("ok", lateClaim)
	}
	w.requireRedirectedWrite("key_expired", keyedWrite{player: ana, key: lateClaim.key, text: chargeText})
	requireEqual(t, "status of a player's late write for the store", w.getKeyStatus(ana, lateClaim.key, ""), "key_expired")
	w.requireRedirectedWrite("key_expired", claim)
	w.requireRedirectedWrite("key_expired", keyedWrite{player: ana, key: playerOnlyKey, text: chargeText})
	w.requireAssets(ana, "gold=900 gems=4")
}

func TestStaleLeaseFencesAbandonKeyAndAcquireLease(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 1000)
	for range 2 {
		w.requireWrite("ok", ana, "acquire_lease {}")
	}
	w.requireKeyedWrite("stale_lease", ana, "event", "lease_epoch: 1 abandon_key {}")
	w.requireWrite("stale_lease", ana, "lease_epoch: 1 acquire_lease {}")
	w.requireKeyedWrite("ok", ana, "event", "lease_epoch: 2 %s", chargeText)
	w.requireWrite("ok", ana, "lease_epoch: 1 freeze_player {frozen: true}")
	w.requireWrite("key_abandoned", ana, "lease_epoch: 2 abandon_key {}")
	w.requireWrite("ok", ana, "acquire_lease {}")
}

// An execution adds a listing's deposit to the command's debits, and a unique item's attributes to its amount.
func TestRetryMatchesAPlayerWriteWhoseExecutionChangedItsAmounts(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 1000), w.addPlayer(1, 0)
	w.mintAsset(ana, "ore", 10)
	serial := w.requireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
	for _, text := range []string{
		fmt.Sprintf(listOreFormat, "unit_price: 100"),
		fmt.Sprintf("transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}", kai, serial),
	} {
		write := keyedWrite{player: ana, key: w.newKey(), text: text, isByPlayer: true}
		original := w.requireRedirectedWrite("ok", write)
		for _, write.isByPlayer = range []bool{true, false} {
			requireEqual(t, "result of the retry", w.requireRedirectedWrite("ok", write), original)
		}
	}
}
