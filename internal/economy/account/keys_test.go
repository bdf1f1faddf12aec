package account_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
)

const statusFormat = "get_request_status {player: %q idempotency_key: %q include_player_writes: %t}"

// moveHistory gives the same requests to a player who moves and to one who stays.
type moveHistory struct {
	w               *economytest.World
	random          *rand.Rand
	moving, staying string
	previousIDs     []string
	keys, texts     []string
}

func newMoveHistory(t *testing.T, seed uint64, version format.Version) *moveHistory {
	w := economytest.NewCheckedWorldAt(t, version)
	h := &moveHistory{w: w, random: rand.New(rand.NewPCG(seed, 1)), moving: w.AddPlayer(0, 100), staying: w.AddPlayer(0, 100)}
	// The result of the last key is permanent, because it is decided long after its date.
	spellings := [][]string{
		{"shared"}, {economytest.LowerCaseUUID, strings.ToUpper(economytest.LowerCaseUUID)}, {w.NewKey()}, {client.DeriveKey(w.Now.Time().Add(-time.Hour), "late")},
	}
	h.keys, h.texts = spellings[h.random.IntN(len(spellings))], []string{"abandon_key {}", "abandon_key {include_player_writes: true}"}
	recipient := w.AddPlayer(1, 0)
	for _, quantity := range []int{1, 2, 500} {
		h.texts = append(h.texts, fmt.Sprintf(economytest.TransferFormat, recipient, quantity))
	}
	return h
}

func (h *moveHistory) drawWrite(player string) economytest.KeyedWrite {
	return economytest.KeyedWrite{
		Player: player, Key: h.keys[h.random.IntN(len(h.keys))], Text: h.texts[h.random.IntN(len(h.texts))], IsByPlayer: h.random.IntN(2) == 0,
	}
}

func (h *moveHistory) movePlayer() {
	newID := fmt.Sprint([]string{"east:", "west:", "south:"}[h.random.IntN(3)], 100+len(h.previousIDs))
	h.w.RequireProbedWrite("ok", h.moving, h.w.NewKey(), moveFormat, newID)
	h.previousIDs, h.moving = append(h.previousIDs, h.moving), newID
}

// runDelayedWrite sends a write to an earlier ID. Only a service's abandon_key has an effect there, and only if its answer is final.
func (h *moveHistory) runDelayedWrite() {
	write := h.drawWrite(h.previousIDs[h.random.IntN(len(h.previousIDs))])
	code := h.w.RunRedirectedWrite(write).Code
	if write.IsByPlayer || !strings.HasPrefix(write.Text, "abandon_key") || code == command.CodeKeyExpired {
		return
	}
	if write.Player = h.staying; code == command.CodePlayerMoved {
		code = command.CodeKeyAbandoned
	}
	h.w.RequireRedirectedWrite(code.String(), write)
}

// describeWrite runs write, and returns its answer and the player's assets.
func (h *moveHistory) describeWrite(write economytest.KeyedWrite, player string, isExact bool) string {
	write.Player = player
	result := h.w.RunRedirectedWrite(write)
	if !isExact && strings.HasPrefix(write.Text, "abandon_key") && result.Code.Outcome() == command.OutcomeRejected {
		result = command.NewResult(command.CodeKeyAbandoned) // Of the player's rejection and the service's, either may be the answer.
	}
	return fmt.Sprint(result.Code, isExact && result.HasPlayerWrite(), h.w.GetPlayer(player).GetAvailable())
}

func (h *moveHistory) describeStatus(player string) (description string) {
	for _, includesPlayer := range []bool{false, true} {
		response := h.w.SendProbedQuery(statusFormat, player, h.keys[len(h.keys)-1], includesPlayer)
		status := response.GetRequestStatus()
		description += fmt.Sprintln(response.GetError().GetCode(), response.GetError().GetValue(), status.GetOutcome(), status.GetError().GetCode())
	}
	return description
}

func TestMovesChangeNoAnswerUnderAKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		h := newMoveHistory(t, seed, format.Latest)
		for step := range 8 {
			switch action := h.random.IntN(12); {
			case action < 4:
				h.movePlayer()
			case action == 4:
				h.w.AdvanceTime(25 * time.Hour)
				for _, shard := range h.w.Shards {
					h.w.CommitEntry(shard) // Keys expire with an entry, which an idle shard of this world lacks.
				}
			case action == 5:
				h.w.RequireReload()
			case action < 8 && len(h.previousIDs) > 0:
				h.runDelayedWrite()
			}
			write := h.drawWrite("")
			label := fmt.Sprintf("seed=%d step=%d write=%+v", seed, step, write)
			economytest.RequireEqual(t, label, h.describeWrite(write, h.moving, true), h.describeWrite(write, h.staying, true))
			economytest.RequireEqual(t, "status after "+label, h.describeStatus(h.moving), h.describeStatus(h.staying))
		}
	}
}

// format.Version4 records a service's write under the new ID's own key ID, although a player's record precedes it.
func TestMovesChangeNoEffectAcrossTheUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		h := newMoveHistory(t, seed, format.Version4)
		upgradeStep := h.random.IntN(8)
		for step := range 6 {
			if step == upgradeStep {
				h.w.FinalizeVersion(format.Latest)
			}
			if h.random.IntN(3) == 0 {
				h.movePlayer()
			}
			write := h.drawWrite("")
			economytest.RequireEqual(t, fmt.Sprintf("seed=%d step=%d", seed, step), h.describeWrite(write, h.moving, false), h.describeWrite(write, h.staying, false))
		}
	}
}

func TestPlayerMovedNamesTheNewIDAfterAnAbandonment(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		w := economytest.NewCheckedWorldAt(t, version)
		ana := w.AddPlayer(0, 1)
		w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "order", Text: "claim_deliveries {}", IsByPlayer: true})
		w.RequireWrite("ok", ana, moveFormat, "south:7")
		results := []command.Result{w.RequireProbedWrite("player_moved", ana, "order", "abandon_key {}")}
		if version == format.Version4 { // It has recorded the wrong region.
			results = nil
			w.FinalizeVersion(format.Latest)
		}
		for _, result := range append(results, w.RequireProbedWrite("player_moved", ana, "order", mintGems)) {
			named, _ := result.GetNamedPlayer()
			economytest.RequireEqual(t, "named player", w.Layout.FormatPlayer(named), "south:7")
		}
		economytest.RequireEqual(t, "player of the status", w.SendProbedQuery(statusFormat, ana, "order", false).GetRequestStatus().GetError().GetPlayer(), "south:7")
		economytest.RequireEqual(t, "player of an unused key", w.SendProbedQuery(statusFormat, ana, "unused", false).GetError().GetPlayer(), "south:7")
	}
}

func TestAbandonmentUnderAnEarlierIDIsFinal(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		w := economytest.NewCheckedWorldAt(t, version)
		ana := w.AddPlayer(0, 1)
		w.RequireWrite("ok", ana, moveFormat, "west:1")
		w.RequireProbedWrite("ok", "west:1", w.NewKey(), moveFormat, "south:1")
		expected := w.RequireProbedWrite("ok", "south:1", "executed", mintGems)
		economytest.RequireEqual(t, "result", w.RequireProbedWrite("ok", ana, "executed", "abandon_key {}"), expected)
		w.RequireProbedWrite("player_moved", ana, "unused", "abandon_key {}")
		w.RequireProbedWrite("key_abandoned", "south:1", "unused", mintGems)
		w.RequireProbedWrite("player_moved", ana, "unrecorded", mintGems)
		w.RequireProbedWrite("player_moved", ana, "retried", mintGems)
		retried := w.RequireProbedWrite("ok", "south:1", "retried", mintGems)
		direct := w.RequireProbedWrite("ok", "south:1", "direct", mintGems)
		w.RequireProbedWrite("ok", "south:1", w.NewKey(), erase)
		w.RequireProbedWrite("player_erased", ana, "unrecorded", "abandon_key {}")
		status := w.SendQuery("get_request_status {player: %q idempotency_key: 'absent'}", ana)
		economytest.RequireEqual(t, "code of a key that a later ID may have", status.GetError().GetCode(), "player_erased")
		if version == format.Version4 { // No read names the successor of an erased ID.
			w.RequireProbedWrite("player_erased", ana, "retried", "abandon_key {}")
			w.FinalizeVersion(format.Latest)
		}
		w.RequireProbedWrite("player_moved", ana, "unused", "abandon_key {}")
		economytest.RequireEqual(t, "result after the erasure", w.RequireProbedWrite("ok", ana, "retried", "abandon_key {}"), retried)
		economytest.RequireEqual(t, "result of a key that the old ID lacks", w.RequireProbedWrite("ok", ana, "direct", "abandon_key {}"), direct)
	}
}

func TestRetryUnderTheNewIDOfAPendingMoveIsRefused(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	const charge, newID = "sink {reason: 'shop' amounts {asset: 'gold' quantity: 3}}", "west:1"
	ana, results := w.AddPlayer(0, 10), map[string]command.Result{}
	texts := map[string]string{"mint": mintGems, "charge": charge, "early": charge}
	for key, text := range texts {
		results[key] = w.RequireProbedWrite("ok", ana, key, "%s", text)
	}
	w.RequireProbedWrite("player_not_found", newID, "early", charge) // Nothing relates the two IDs yet.

	w.IsolateRegion(1, false) // It holds back the reservation. The calls of the test world still pass.
	w.RequireProbedWrite("pending", ana, "move", moveFormat, newID)
	w.RequireReload()
	for key, text := range texts {
		w.RequireProbedWrite("player_moving", newID, key, "%s", text)
		w.RequireProbedWrite("player_moving", newID, key, "abandon_key {}")
		economytest.RequireEqual(t, "code of the status", w.SendProbedQuery(statusFormat, newID, key, false).GetError().GetCode(), "player_moving")
	}
	w.HealNetwork()
	w.RequireProbedWrite("ok", ana, "move", moveFormat, newID)
	for key, text := range texts {
		economytest.RequireEqual(t, "result of key "+key, w.RequireProbedWrite("ok", newID, key, "%s", text), results[key])
	}
	w.RequireAssets(newID, "gold=4 gems=100")
}

func TestPlayersRecordHidesNoWriteOfAnErasedLaterID(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 10)
	w.RequireRedirectedWrite("insufficient_funds", economytest.KeyedWrite{Player: ana, Key: "shared", Text: fmt.Sprintf(economytest.TransferFormat, w.AddPlayer(0, 1), 50), IsByPlayer: true})
	w.RequireWrite("ok", ana, moveFormat, "south:1")
	w.RequireProbedWrite("ok", "south:1", "shared", mintGems)
	w.RequireProbedWrite("ok", "south:1", "erasure", erase)
	status := w.SendQuery("get_request_status {player: %q idempotency_key: 'shared'}", ana)
	economytest.RequireEqual(t, "code", status.GetError().GetCode(), "player_erased")
}

func TestEarlierIDDoesNotAnswerWithAPlayersRejection(t *testing.T) {
	for _, isRetriedUnderOldID := range []bool{false, true} {
		w := economytest.NewCheckedWorld(t)
		ana := w.AddPlayer(0, 10)
		w.RequireRedirectedWrite("insufficient_funds", economytest.KeyedWrite{Player: ana, Key: "shared", Text: fmt.Sprintf(economytest.TransferFormat, w.AddPlayer(0, 1), 50), IsByPlayer: true})
		w.RequireWrite("ok", ana, moveFormat, "south:1")
		if isRetriedUnderOldID {
			w.RequireProbedWrite("player_moved", ana, "shared", mintGems)
		}
		w.RequireProbedWrite("ok", "south:1", "shared", mintGems)
		for _, expected := range []string{"player_moved", "player_erased"} {
			economytest.RequireEqual(t, "code of the status", w.SendProbedQuery(statusFormat, ana, "shared", true).GetError().GetCode(), expected)
			w.RequireRedirectedWrite(expected, economytest.KeyedWrite{Player: ana, Key: "shared", Text: "abandon_key {}", IsByPlayer: true})
			w.RequireProbedWrite("ok", "south:1", "erasure", erase)
		}
		w.RequireProbedWrite("ok", ana, "shared", "abandon_key {include_player_writes: true}")
		w.RequireProbedWrite("ok", ana, "shared", "abandon_key {}")
	}
}

func TestAnnouncementWithoutAMoveBlocksNothing(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 10)
	w.RequireProbedWrite("ok", ana, "mint", mintGems)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: "west:1", Key: "move", Text: fmt.Sprintf(moveFormat, ana), Modify: func(announcement *command.Command) {
		announcement.KeyProbe = command.MoveIsAnnouncement
	}})
	w.RequireProbedWrite("ok", "west:1", "mint", mintGems)
	w.RequireAssets("west:1", "gems=100")
}

// A node can pause between its lookup, which found no move, and the write.
func TestLookupFromBeforeTheArrivalIsRefused(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 10)
	w.RequireProbedWrite("ok", ana, "mint", mintGems)
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	w.RequireRedirectedWrite("player_moving", economytest.KeyedWrite{Player: "west:1", Key: "mint", Text: mintGems, Modify: func(mint *command.Command) {
		mint.Inheritance = (&inheritance.Inheritance{KeyID: mint.Key}).Append(nil)
	}})
}

func TestQuotaHidesNoResultOfAnEarlierID(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 10), w.AddPlayer(1, 0)
	buildWrite := func(player, key string) economytest.KeyedWrite {
		return economytest.KeyedWrite{Player: player, Key: key, Text: fmt.Sprintf("open_trade {counterparty: %q duration_ms: 60000}", kai), IsByPlayer: true}
	}
	expected := w.RequireRedirectedWrite("ok", buildWrite(ana, "first"))
	w.RequireWrite("ok", ana, "cancel_trade {trade_id: %d}", expected.Reference)
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	for w.RunRedirectedWrite(buildWrite("west:1", w.NewKey())).Code == command.CodeOK {
	}
	w.RequireRedirectedWrite("quota_exceeded", buildWrite("west:1", "second"))
	economytest.RequireEqual(t, "result", w.RequireRedirectedWrite("ok", buildWrite("west:1", "first")), expected)
}
