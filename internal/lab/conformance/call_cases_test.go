package conformance

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func newTransfer(sender, recipient string, gold int64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: gold}}},
	}}
}

func newPlayerRead(player string) command {
	return command{method: "GetPlayer", request: &sunreachv1.GetPlayerRequest{Player: player}}
}

func testFinalOutcomes(h *harness) {
	player := h.allocatePlayer("europe")
	h.expectOutcome(h.runCall(newPlayerRead(player)), outcomeError, "player_not_found")
	mint := newMint(player, "gold", 100)
	mint.IdempotencyKey = "welcome"
	expectEqual(h, "the retry has the first response", proto.Equal(h.expectCommit(mint), h.expectCommit(mint)), true)
	mint.GetMint().Amounts[0].Quantity++
	h.expectOutcome(h.runCall(newWrite(mint, testTimeout)), outcomeError, "key_conflict")

	transfer := newTransfer(player, h.createPlayer("europe", 1), 150)
	transfer.IdempotencyKey = h.expectOutcome(h.runCall(newWrite(transfer, testTimeout)), outcomeRejected, "insufficient_funds").key
	h.expectCommit(newMint(player, "gold", 100))
	h.expectOutcome(h.runCall(newWrite(transfer, testTimeout)), outcomeRejected, "insufficient_funds")
	h.expectGold(player, 200)
}

func testValuesAreExact(h *harness) {
	const gold, attributes = 1<<53 + 1, "{\"name\": \"é\\\U0001F5E1\uFFFF<&>\"}"
	player := h.allocatePlayer("europe")
	mint := newMint(player, "gold", gold)
	mint.IdempotencyKey = "receipt/1 100%2F?é#+"
	mint.GetMint().Amounts = append(mint.GetMint().Amounts, &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Attributes: attributes})
	minted := h.expectCommit(mint)
	h.expectGold(player, gold)
	available := expectResponse(h, newPlayerRead(player), &sunreachv1.Player{}).Available
	expectEqual(h, "quantity", available[0].Quantity, gold)
	expectEqual(h, "attributes", available[1].Attributes, attributes)
	status := &sunreachv1.GetRequestStatusRequest{Player: player, IdempotencyKey: mint.IdempotencyKey, IncludePlayerWrites: true}
	expectEqual(h, "serial", expectResponse(h, command{method: "GetRequestStatus", request: status}, &sunreachv1.WriteResponse{}).Serial, minted.Serial)
	// An optional field that is zero is still present.
	mint.IdempotencyKey, mint.ExpectedVersion = "", new(uint64(0))
	h.expectOutcome(h.runCall(newWrite(mint, testTimeout)), outcomeRejected, "version_mismatch")
}

// A generated key would abandon nothing, and the answer would say that the caller's write has no effect.
func testAbandonKeyNeedsAKey(h *harness) {
	request := &sunreachv1.WriteRequest{Player: h.createPlayer("europe", 1), Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}}
	h.expectOutcome(h.runCall(newWrite(request, testTimeout)), outcomeError, "invalid_argument")
	request.IdempotencyKey = "lost"
	h.expectOutcome(h.runCall(newWrite(request, testTimeout)), outcomeRejected, "key_abandoned")
}

func testConcurrentCalls(h *harness) {
	const playerCount = 300 // More than one HTTP batch holds.
	var players []string
	var writes, reads []call
	isInvalid := func(index int) bool { return index%50 == 7 }
	for index := range playerCount {
		players = append(players, h.allocatePlayer("europe"))
		mint := newMint(players[index], "gold", int64(index+1))
		if isInvalid(index) {
			mint.GetMint().Amounts[0].Asset = "no_such_asset"
		}
		writes = append(writes, h.startCall(newWrite(mint, testTimeout)))
	}
	for index, write := range writes {
		if isInvalid(index) {
			h.expectOutcome(write.waitForReply(), outcomeError, "unknown_asset")
		} else {
			h.expectOutcome(write.waitForReply(), outcomeOK, "")
		}
	}
	for _, player := range players {
		reads = append(reads, h.startCall(newPlayerRead(player)))
	}
	for index, read := range reads {
		if isInvalid(index) {
			h.expectOutcome(read.waitForReply(), outcomeError, "player_not_found")
			continue
		}
		var player sunreachv1.Player
		requireNoError(h, protojson.Unmarshal([]byte(h.expectOutcome(read.waitForReply(), outcomeOK, "").payload), &player))
		expectEqual(h, "player", player.Player, players[index])
		expectEqual(h, "gold", player.Available[0].Quantity, int64(index+1))
	}
}

func testPlayerToken(server *harness) {
	if server.implementation.needsServiceToken {
		server.Skip("the client is for services only")
	}
	player, other := server.createPlayer("europe", 10), server.createPlayer("europe", 1)
	issue := command{method: "IssuePlayerToken", request: &sunreachv1.IssuePlayerTokenRequest{Player: player}}
	h := newHarness(server.T, server.world, server.implementation, expectResponse(server, issue, &sunreachv1.PlayerToken{}).Token)
	expectations := []struct {
		call    call
		outcome sunreachv1.Outcome
		code    string
	}{
		{h.startCall(newWrite(newTransfer(player, other, 3), testTimeout)), outcomeOK, ""},
		{h.startCall(newWrite(newTransfer(player, other, 11), testTimeout)), outcomeRejected, "insufficient_funds"},
		{h.startCall(newWrite(newMint(player, "gold", 1), testTimeout)), outcomeError, "permission_denied"},
		{h.startCall(newPlayerRead(other)), outcomeError, "permission_denied"},
		{h.startCall(newPlayerRead(player)), outcomeOK, ""},
		{h.startCall(newPlayerRead(player)), outcomeOK, ""},
	}
	for _, expected := range expectations {
		h.expectOutcome(expected.call.waitForReply(), expected.outcome, expected.code)
	}
	h.expectGold(player, 7)
}
