package conformance

import (
	"context"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// isTimeout accepts both true descriptions of a call that no node has answered and that has no effect.
func isTimeout(result reply) bool {
	return result.outcome == outcomeUnknown && result.code == "unknown" || result.outcome == outcomeRefused && result.code == "unavailable"
}

// startUnansweredMint returns once the mint has taken effect. Its responses are lost until resetConnections.
func (h *harness) startUnansweredMint() (*sunreachv1.WriteRequest, call) {
	mint := newMint(h.allocatePlayer("europe"), "gold", 100)
	h.expectCommit(newMint(mint.Player, "gold", 1))
	h.network.dropResponses(true)
	started := h.startCall(newWrite(mint, time.Hour))
	h.waitUntil("the mint has taken effect", func() bool { return h.getGold(h, mint.Player) > 1 })
	return mint, started
}

func testEndedCallIsNotSent(h *harness) {
	mint := newMint(h.createPlayer("europe", 1), "gold", 100)
	for _, write := range []command{newWrite(mint, -time.Second), {method: "Write", request: mint, isCancelled: true}} {
		if result := h.runCall(write); !isTimeout(result) || result.key == "" {
			h.Errorf("result = %+v, expected a timeout with a key", result)
		}
	}
	h.expectCommit(newMint(mint.Player, "gold", 1))
	h.expectGold(mint.Player, 2)
}

func testLostResponses(h *harness) {
	const concurrentCount = 20
	mint, first := h.startUnansweredMint()
	calls := []call{first}
	for range concurrentCount {
		calls = append(calls, h.startCall(newWrite(mint, testTimeout)))
	}
	h.waitUntil("further writes have been sent", func() bool { return h.network.countRequests(mintReason) > 2 })
	h.network.resetConnections()
	for _, started := range calls {
		h.expectOutcome(started.waitForReply(), outcomeOK, "")
	}
	// This time no connection closes, so only a timeout reveals the loss.
	h.network.dropResponses(false)
	h.expectCommit(mint)
	h.expectGold(mint.Player, 1+100*(concurrentCount+2))
}

func testUnknownWriteKeepsItsKey(h *harness) {
	var mint *sunreachv1.WriteRequest
	h.repeatWithGrowingTimeout("the mint takes effect", func(timeout time.Duration) bool {
		mint = newMint(h.allocatePlayer("europe"), "gold", 100)
		h.expectCommit(newMint(mint.Player, "gold", 1))
		h.network.dropResponses(true)
		defer h.network.resetConnections()
		result := h.runCall(newWrite(mint, timeout))
		if h.getGold(h, mint.Player) == 1 {
			return false
		}
		mint.IdempotencyKey = h.expectOutcome(result, outcomeUnknown, "unknown").key
		return true
	})
	retry := newWrite(mint, testTimeout)
	retry.isCancelled = true
	mint.IdempotencyKey = h.runCall(retry).key
	h.expectCommit(mint)
	h.expectGold(mint.Player, 101)
}

func testCancelledWrite(h *harness) {
	mint, started := h.startUnansweredMint()
	started.cancelCall()
	mint.IdempotencyKey = h.expectOutcome(started.waitForReply(), outcomeUnknown, "unknown").key
	h.network.resetConnections()
	h.expectCommit(mint)
	h.expectGold(mint.Player, 101)
}

func testCancelledCallsLeaveASilentNode(h *harness) {
	// This is shorter than any client's attempt timeout.
	const callDuration = 100 * time.Millisecond
	mint := newMint(h.allocatePlayer("europe"), "gold", 1)
	h.repeatWithGrowingTimeout("one node answers a write", func(time.Duration) bool {
		mint.IdempotencyKey = client.NewKey()
		h.expectCommit(mint)
		return len(h.network.listReceivers(mint.IdempotencyKey)) == 1
	})
	silentNodeName := h.network.listReceivers(mint.IdempotencyKey)[0]
	h.network.silenceNode(silentNodeName)
	mint.IdempotencyKey = client.NewKey()
	h.waitUntil("a write goes to another node", func() bool {
		started := h.startCall(newWrite(mint, testTimeout))
		time.Sleep(callDuration)
		started.cancelCall()
		started.waitForReply()
		return slices.ContainsFunc(h.network.listReceivers(mint.IdempotencyKey), func(name string) bool { return name != silentNodeName })
	})
}

// waitForRefusal repeats a call that is unknown, as one is whose timeout interrupts an attempt.
func (h *harness) waitForRefusal(next command, code string) {
	h.Helper()
	var result reply
	h.waitUntil("the outcome is known", func() bool {
		result = h.runCall(next)
		return result.outcome != outcomeUnknown
	})
	h.expectOutcome(result, outcomeRefused, code)
}

func testNoReachableNode(h *harness) {
	player := h.allocatePlayer("europe")
	h.network.refuseConnections()
	h.waitForRefusal(newWrite(newMint(player, "gold", 1), failureTimeout/4), "unavailable")
	read := newPlayerRead(player)
	read.timeout = failureTimeout / 4
	h.waitForRefusal(read, "unavailable")
}

// prepareRefusedPurchase cuts off oceania, and returns a purchase there that europe refuses. The buyer has 100 gold.
func (h *harness) prepareRefusedPurchase() *sunreachv1.WriteRequest {
	listingID, buyer := h.expectCommit(h.prepareListing()).Id, h.createPlayer("europe", 100)
	h.cutOceania()
	h.waitUntil("the buyer's shard has detected the cut", func() bool {
		// If this is recorded, it holds only gems, and is rejected later.
		probe := newPurchase(buyer, listingID)
		probe.WaitMs, probe.GetBuy().Currency = new(uint32(0)), "gems"
		_, err := h.observer.Write(h.Context(), newMint(buyer, "gems", unitPrice))
		requireNoError(h, err)
		return h.probeOutcome(probe) == outcomeRefused
	})
	return newPurchase(buyer, listingID)
}

// expectOneCharge heals the cut, and completes a purchase by a player who had 100 gold.
func (h *harness) expectOneCharge(purchase *sunreachv1.WriteRequest) {
	h.Helper()
	h.injectFault(cluster.FaultHeal, "")
	expectEqual(h, "price", h.expectCommit(purchase).Price, unitPrice)
	h.expectGold(purchase.Player, 100-unitPrice)
}

func testRefusalDuringCut(h *harness) {
	purchase := h.prepareRefusedPurchase()
	result := h.runCall(newWrite(purchase, failureTimeout))
	// retry_after_ms is 100.
	if count := h.network.countRequests(purchase.IdempotencyKey); count > 1+int(failureTimeout/(100*time.Millisecond)) {
		h.Errorf("%d attempts in %s ignore retry_after_ms", count, failureTimeout)
	}
	if result.outcome != outcomeRefused || result.code != "region_unreachable" {
		// On a busy machine the timeout can expire before the first attempt is sent.
		if result.code == "unavailable" && h.network.countRequests(purchase.IdempotencyKey) == 0 {
			h.expectOutcome(result, outcomeRefused, "unavailable")
		} else {
			h.expectOutcome(result, outcomeUnknown, "unknown")
		}
		h.waitForRefusal(newWrite(purchase, failureTimeout), "region_unreachable")
	}
	h.expectGold(purchase.Player, 100)
	h.expectOneCharge(purchase)
}

func testRefusalAfterUnknown(h *harness) {
	purchase := h.prepareRefusedPurchase()
	countAttempts := func() int { return h.network.countRequests(purchase.IdempotencyKey) }
	h.repeatWithGrowingTimeout("the client retries after a lost response and a refusal", func(timeout time.Duration) bool {
		h.expectCommit(newMint(purchase.Player, "gems", 1))
		previousCount := countAttempts()
		h.network.dropResponses(true)
		started := h.startCall(newWrite(purchase, timeout))
		wasSent := started.waitUntilOrEnded("an attempt has been sent", func() bool { return countAttempts() > previousCount })
		h.network.resetConnections()
		lostCount, result := countAttempts(), started.waitForReply()
		if wasSent {
			h.expectOutcome(result, outcomeUnknown, "unknown")
		}
		return wasSent && countAttempts() >= lostCount+2
	})
	h.expectOneCharge(purchase)
}

func testRefusalAfterPending(h *harness) {
	listingID := h.expectCommit(h.prepareListing()).Id
	var purchase *sunreachv1.WriteRequest
	h.waitUntil("a purchase is recorded before europe detects the cut", func() bool {
		h.injectFault(cluster.FaultHeal, "")
		requireNoError(h, h.cluster.WaitUntilHealthy(h.Context()))
		purchase = newPurchase(h.createPlayer("europe", 100), listingID)
		purchase.WaitMs = new(uint32(0))
		h.cutOceania()
		return h.probeOutcome(purchase) == outcomePending
	})
	// With wait_ms=0 the call returns long before its timeout.
	h.expectOutcome(h.runCall(newWrite(purchase, time.Hour)), outcomePending, "")

	purchase.WaitMs = new(uint32(1))
	h.repeatWithGrowingTimeout("the client retries a pending attempt", func(timeout time.Duration) bool {
		retrying := newHarness(h.T, h.world, h.implementation, h.issueToken(h.T, gameServer))
		started := retrying.startCall(newWrite(purchase, 3*timeout))
		hasRetried := started.waitUntilOrEnded("a pending attempt has been retried", func() bool {
			return retrying.network.countRequests(purchase.IdempotencyKey) >= 5
		})
		retrying.network.refuseConnections()
		if result := started.waitForReply(); hasRetried {
			expectEqual(h, "key", h.expectOutcome(result, outcomePending, "").key, purchase.IdempotencyKey)
		}
		return hasRetried
	})
	newHarness(h.T, h.world, h.implementation, h.issueToken(h.T, gameServer)).expectOneCharge(purchase)
}

// probeOutcome returns the outcome that request has for the observer, without waiting for a refusal to end.
func (h *harness) probeOutcome(request *sunreachv1.WriteRequest) sunreachv1.Outcome {
	ctx, cancel := context.WithTimeout(h.Context(), failureTimeout/4)
	defer cancel()
	response, _ := h.observer.Write(ctx, request)
	return response.Outcome
}
