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
	"github.com/sulvane/sunreach/internal/economy/economytest"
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
			economytest.RequireNoError(t, decoded.Decode(encoded))
			return slices.Clone(encoded[len(encoded)-payloadSizeBytes:])
		}
		expected := encodePayload(&original)
		request.Operation, request.Debits[0].Quantity = operation, 64
		request.Credits = request.Debits // A mint has these instead.
		initialState := xxhPrime5 + payloadSizeBytes
		mixed := absorbLane(initialState, expected) ^ mixLane(binary.LittleEndian.Uint64(expected[8:])) ^ absorbLane(initialState, encodePayload(&forged))
		binary.LittleEndian.PutUint64(request.Reason, bits.RotateLeft64(mixed*invertOdd(xxhPrime1), -31)*invertOdd(xxhPrime2))
		encodePayload(&forged)
		economytest.RequireEqual(t, "forged fingerprint", forged.Fingerprint, original.Fingerprint)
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
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(testCase.version)
			ana := w.AddPlayer(0, 1000)
			w.RequireRedirectedWrite("ok", economytest.KeyedWrite{
				Player: ana, Key: "order-1002", Text: conditionalChargeText, IsByPlayer: true, Modify: forgeFingerprint(t, testCase.operation),
			})
			w.SetVersion(format.Latest)
			for range 3 {
				w.AdvanceTime(delay)
				w.MintAsset(ana, "gems", 1)
				w.RestartLeaders()
			}
			// The charge has been decided on its own, after the player's write has raised the version.
			w.RequireRedirectedWrite("version_mismatch", economytest.KeyedWrite{Player: ana, Key: "order-1002", Text: conditionalChargeText})
		}
	}
}

func TestServiceSharesAnHonestPlayerWriteFromVersion2(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	ana := w.AddPlayer(0, 1000)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "order-1002", Text: chargeText, IsByPlayer: true})
	w.SetVersion(format.Latest)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "order-1002", Text: chargeText})
	w.RequireAssets(ana, "gold=900")
}

func TestServiceDoesNotShareAForgedWriteOfItsOwnOperationFromVersion2(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	ana := w.AddPlayer(0, 1000)
	charge := economytest.KeyedWrite{Player: ana, Key: "order-1002", Text: conditionalChargeText}
	forged := charge
	forged.IsByPlayer, forged.Modify = true, forgeFingerprint(t, command.OperationSink)
	w.RequireRedirectedWrite("ok", forged)
	w.SetVersion(format.Version3)
	w.MintAsset(ana, "gems", 1)
	key := w.QueueWrite(charge.Player, charge.Key, "%s", charge.Text)
	w.RunUntilIdle()
	var failure error
	if w.Results[key].Code == command.CodeOK {
		failure = fmt.Errorf("the charge of 100 is ok, and gold=%d of 1000", w.ReadOwnership(ana, "gold").Total)
	}
	expectedfailure.Require(t, "guards-1", failure)
}

func TestExecutedRetryOfARejectedPlayerWriteIsTheStatusOfItsKey(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for _, key := range []string{"payment", w.NewKey()} {
		ana, shop := w.AddPlayer(0, 50), w.AddPlayer(1, 0)
		payment := economytest.KeyedWrite{Player: ana, Key: key, Text: fmt.Sprintf(economytest.TransferFormat, shop, 100), IsByPlayer: true}
		w.RequireRedirectedWrite("insufficient_funds", payment)
		w.MintAsset(ana, "gold", 50)
		executed := w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: payment.Text})
		for range 4 {
			economytest.RequireEqual(t, "status", getKeyStatus(w, ana, key, includePlayerWrites), "")
			economytest.RequireEqual(t, "result", w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: inclusiveAbandonText}), executed)
			w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: exclusiveAbandonText, IsByPlayer: true})
			w.RequireRedirectedWrite("insufficient_funds", payment)
			w.AdvanceTime(2 * time.Minute)
			w.MintAsset(shop, "gems", 1)
			w.RestartLeaders()
		}
	}
}

func TestRejectionFromAbandonKeyIsFinalForALateRetryOfTheService(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for _, key := range []string{"payment", w.NewKey()} {
		ana, shop := w.AddPlayer(0, 50), w.AddPlayer(1, 0)
		text := fmt.Sprintf(economytest.TransferFormat, shop, 100)
		rejection := w.RequireRedirectedWrite("insufficient_funds", economytest.KeyedWrite{Player: ana, Key: key, Text: text, IsByPlayer: true})
		w.MintAsset(ana, "gold", 50)
		for range 2 {
			economytest.RequireEqual(t, "result", w.RequireRedirectedWrite("insufficient_funds", economytest.KeyedWrite{Player: ana, Key: key, Text: inclusiveAbandonText}), rejection)
			w.RequireRedirectedWrite("key_abandoned", economytest.KeyedWrite{Player: ana, Key: key, Text: text})
			economytest.RequireEqual(t, "status", getKeyStatus(w, ana, key, includePlayerWrites), "insufficient_funds")
		}
		w.RequireAssets(ana, "gold=100")
	}
}

func TestAnswerThatIgnoresAPlayerWriteSaysThatThereIsOne(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "used", Text: "claim_deliveries {}", IsByPlayer: true})
	for key, expectedValue := range map[string]int64{"used": 1, "unused": 0} {
		failure := w.SendQuery("get_request_status {player: %q idempotency_key: %q}", ana, key).GetError()
		economytest.RequireEqual(t, "status of "+key, fmt.Sprint(failure.GetCode(), " ", failure.GetValue()), fmt.Sprint("key_not_found ", expectedValue))
		for range 2 {
			result := w.RequireRedirectedWrite("key_abandoned", economytest.KeyedWrite{Player: ana, Key: key, Text: exclusiveAbandonText})
			economytest.RequireEqual(t, "value for "+key, protocol.BuildResultError(&result, w.Layout, nil).GetValue(), expectedValue)
		}
	}
	economytest.RequireEqual(t, "status with players' writes", getKeyStatus(w, ana, "used", includePlayerWrites), "")
}

func TestResultOfServiceOutlastsTheRecordOfAPlayerWithItsKey(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, key, playerOnlyKey := w.AddPlayer(0, 1000), w.NewKey(), w.NewKey()
	claim := economytest.KeyedWrite{Player: ana, Text: "claim_deliveries {}", IsByPlayer: true}
	for _, claim.Key = range []string{playerOnlyKey, key} {
		w.RequireRedirectedWrite("ok", claim)
	}
	lateClaim := economytest.KeyedWrite{Player: ana, Key: w.NewKey(), Text: claim.Text, IsByPlayer: true}
	for _, delay := range []time.Duration{23 * time.Hour, 2 * time.Hour, time.Hour, 20 * time.Hour} {
		w.AdvanceTime(delay)
		w.MintAsset(ana, "gems", 1)
		w.RestartLeaders()
		w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: chargeText})
		w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: exclusiveAbandonText})
		economytest.RequireEqual(t, "status for the store", getKeyStatus(w, ana, key, ""), "")
		w.RequireRedirectedWrite("ok", lateClaim)
	}
	w.RequireRedirectedWrite("key_expired", economytest.KeyedWrite{Player: ana, Key: lateClaim.Key, Text: chargeText})
	economytest.RequireEqual(t, "status of a player's late write for the store", getKeyStatus(w, ana, lateClaim.Key, ""), "key_expired")
	w.RequireRedirectedWrite("key_expired", claim)
	w.RequireRedirectedWrite("key_expired", economytest.KeyedWrite{Player: ana, Key: playerOnlyKey, Text: chargeText})
	w.RequireAssets(ana, "gold=900 gems=4")
}

func TestStaleLeaseFencesAbandonKeyAndAcquireLease(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	for range 2 {
		w.RequireWrite("ok", ana, "acquire_lease {}")
	}
	w.RequireKeyedWrite("stale_lease", ana, "event", "lease_epoch: 1 abandon_key {}")
	w.RequireWrite("stale_lease", ana, "lease_epoch: 1 acquire_lease {}")
	w.RequireKeyedWrite("ok", ana, "event", "lease_epoch: 2 %s", chargeText)
	w.RequireWrite("ok", ana, "lease_epoch: 1 freeze_player {frozen: true}")
	w.RequireWrite("key_abandoned", ana, "lease_epoch: 2 abandon_key {}")
	w.RequireWrite("ok", ana, "acquire_lease {}")
}

// An execution adds a listing's deposit to the command's debits, and a unique item's attributes to its amount.
func TestRetryMatchesAPlayerWriteWhoseExecutionChangedItsAmounts(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(1, 0)
	w.MintAsset(ana, "ore", 10)
	serial := w.RequireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
	for _, text := range []string{
		fmt.Sprintf(economytest.ListOreFormat, "unit_price: 100"),
		fmt.Sprintf("transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}", kai, serial),
	} {
		write := economytest.KeyedWrite{Player: ana, Key: w.NewKey(), Text: text, IsByPlayer: true}
		original := w.RequireRedirectedWrite("ok", write)
		for _, write.IsByPlayer = range []bool{true, false} {
			economytest.RequireEqual(t, "result of the retry", w.RequireRedirectedWrite("ok", write), original)
		}
	}
}
