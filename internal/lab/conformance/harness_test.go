package conformance

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	outcomeOK       = sunreachv1.Outcome_OUTCOME_OK
	outcomeRejected = sunreachv1.Outcome_OUTCOME_REJECTED
	outcomeRefused  = sunreachv1.Outcome_OUTCOME_REFUSED
	outcomePending  = sunreachv1.Outcome_OUTCOME_PENDING
	outcomeUnknown  = sunreachv1.Outcome_OUTCOME_UNKNOWN
	outcomeError    = sunreachv1.Outcome_OUTCOME_ERROR

	// testTimeout bounds everything that is expected to succeed.
	testTimeout = time.Minute
	// failureTimeout is the timeout of a call that a fault keeps from succeeding.
	failureTimeout = time.Second
	unitPrice      = 25
)

var gameServer = auth.Claims{Role: auth.RoleGameServer, Subject: "zone-1"}

// world is the cluster that all cases share. Each case has players of its own.
type world struct {
	cluster *cluster.Cluster
	// observer is outside the faulty network. It prepares cases and checks their effects.
	observer    *client.Client
	playerCount int
}

func startWorld(t *testing.T) *world {
	assets, err := catalog.Parse([]byte(`format_version = 1
		assets = [
			{ id = 1, name = "gold", kind = "currency", balance_limit = 100_000_000_000_000_000 },
			{ id = 2, name = "gems", kind = "currency" },
			{ id = 3, name = "copper_ore", category = "ore", kind = "stackable" },
			{ id = 4, name = "sunblade", category = "weapon", kind = "unique" },
		` + formatRuneAssets() + `]`))
	requireNoError(t, err)
	running := clustertest.Start(t, cluster.Config{Catalog: assets, Regions: []cluster.Region{{Name: "europe", ShardCount: 3}, {Name: "oceania", ShardCount: 1}}})
	options := running.GetProfile().GetClientOptions()
	options.Region, options.Timeout = "europe", testTimeout
	observer, err := client.Connect(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(observer.Close)
	return &world{cluster: running, observer: observer}
}

func (w *world) issueToken(t *testing.T, claims auth.Claims) string {
	token, err := w.cluster.GetDirectory().IssueToken(claims, time.Hour)
	requireNoError(t, err)
	return token
}

// harness is one case's view of one new client, which is connected to europe.
type harness struct {
	*testing.T
	*world
	implementation implementation
	network        *faultyNetwork

	mutex       sync.Mutex
	sendCommand func(command)
	callCount   int
	// replies has the channel of each call, by ID.
	replies sync.Map
}

func newHarness(t *testing.T, shared *world, tested implementation, token string) *harness {
	h := &harness{T: t, world: shared, implementation: tested, network: startNetwork(t, shared.cluster.GetWorld().ListRegionNodes(0))}
	h.sendCommand = tested.driver(t, h.network, token, func(id int, result reply) {
		replies, _ := h.replies.Load(id)
		select {
		case replies.(chan reply) <- result:
		case <-t.Context().Done():
		}
	})
	return h
}

// call is a command that has started.
type call struct {
	harness *harness
	id      int
	replies chan reply
}

func (h *harness) startCall(next command) call {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.callCount++
	next.id, next.timeout = h.callCount, cmp.Or(next.timeout, testTimeout)
	capacity := 1
	if next.method == "StreamEvents" {
		capacity = 1 << 16 // Unread batches must not block the replies to other calls.
	}
	started := call{h, next.id, make(chan reply, capacity)}
	h.replies.Store(next.id, started.replies)
	h.sendCommand(next)
	return started
}

func (c call) cancelCall() {
	c.harness.mutex.Lock()
	defer c.harness.mutex.Unlock()
	c.harness.sendCommand(command{id: c.id, method: "Cancel", isCancelled: true})
}

func (c call) waitForReply() reply {
	select {
	case result := <-c.replies:
		return result
	case <-time.After(2 * testTimeout):
		c.harness.Errorf("call %d has no reply after %s", c.id, 2*testTimeout)
		return reply{outcome: outcomeError}
	}
}

func (h *harness) runCall(next command) reply { return h.startCall(next).waitForReply() }

func (h *harness) expectOutcome(result reply, outcome sunreachv1.Outcome, code string) reply {
	h.Helper()
	if result.outcome != outcome || result.code != code {
		h.Fatalf("outcome=%s code=%q, expected outcome=%s code=%q: %s", result.outcome, result.code, outcome, code, result.payload)
	}
	return result
}

// expectResponse runs a call that must succeed, and decodes its response into response.
func expectResponse[Response proto.Message](h *harness, next command, response Response) Response {
	h.Helper()
	requireNoError(h.T, protojson.Unmarshal([]byte(h.expectOutcome(h.runCall(next), outcomeOK, "").payload), response))
	return response
}

func (h *harness) expectCommit(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	h.Helper()
	return expectResponse(h, newWrite(request, testTimeout), &sunreachv1.WriteResponse{})
}

func expectEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatalf("timed out waiting until %s", description)
		}
	}
}

// waitUntilOrEnded returns whether condition has held before the call ended.
func (c call) waitUntilOrEnded(description string, condition func() bool) (hasHeld bool) {
	c.harness.Helper()
	c.harness.waitUntil(description, func() bool {
		hasHeld = condition()
		return hasHeld || len(c.replies) > 0
	})
	return hasHeld
}

// repeatWithGrowingTimeout repeats attempt until a call has had the time to do what the case is about, however busy the machine is.
func (h *harness) repeatWithGrowingTimeout(description string, attempt func(timeout time.Duration) bool) {
	h.Helper()
	for timeout := failureTimeout; !attempt(timeout); timeout *= 2 {
		if timeout > testTimeout {
			h.Fatalf("even with timeout=%s it is not true that %s", timeout, description)
		}
	}
}

func (h *harness) injectFault(kind cluster.FaultKind, target string) {
	h.Helper()
	requireNoError(h, h.cluster.InjectFault(h.Context(), cluster.Fault{Kind: kind, Target: target}))
}

func (h *harness) cutOceania() {
	h.injectFault(cluster.FaultCut, "oceania")
	h.Cleanup(h.cluster.GetEmulator().HealAll)
}

func (w *world) allocatePlayer(region string) string {
	w.playerCount++
	return fmt.Sprintf("%s:%d", region, w.playerCount)
}

func (h *harness) createPlayer(region string, gold int64) string {
	player := h.allocatePlayer(region)
	_, err := h.observer.Write(h.Context(), newMint(player, "gold", gold))
	requireNoError(h, err)
	return player
}

// prepareListing returns the write with which a new player of oceania lists 1,000 units.
func (h *harness) prepareListing() *sunreachv1.WriteRequest {
	seller, lot := h.createPlayer("oceania", 100_000), &sunreachv1.Amount{Asset: "copper_ore", Quantity: 1000}
	_, err := h.observer.Write(h.Context(), newMint(seller, lot.Asset, lot.Quantity))
	requireNoError(h, err)
	return &sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{
		CreateListing: &sunreachv1.CreateListing{Item: lot, Currency: "gold", UnitPrice: unitPrice, DurationMs: 3_600_000},
	}}
}

func (w *world) getGold(t testing.TB, player string) (gold int64) {
	t.Helper()
	response, err := w.observer.Read(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, Assets: []string{"gold"}},
	}})
	requireNoError(t, err)
	for _, amount := range response.GetPlayer().GetAvailable() {
		gold += amount.Quantity
	}
	return gold
}

func (h *harness) expectGold(player string, expected int64) {
	h.Helper()
	expectEqual(h, "gold of "+player, h.getGold(h, player), expected)
}

// mintReason identifies a mint on the network, also if the client generates its key.
const mintReason = "conformance_mint"

func newMint(player, asset string, quantity int64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{
		Mint: &sunreachv1.Mint{Reason: mintReason, Amounts: []*sunreachv1.Amount{{Asset: asset, Quantity: quantity}}},
	}}
}

func newPurchase(player string, listingID uint64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: player, IdempotencyKey: client.NewKey(), Operation: &sunreachv1.WriteRequest_Buy{
		Buy: &sunreachv1.Buy{ListingId: listingID, Quantity: 1, Currency: "gold", MaxUnitPrice: unitPrice},
	}}
}

func newWrite(request *sunreachv1.WriteRequest, timeout time.Duration) command {
	return command{method: "Write", request: proto.Clone(request), timeout: timeout}
}
