package simulator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// drawNewID returns an ID that no request has named.
func (w *workload) drawNewID() string {
	w.newIDCount++
	return w.world.Regions.FormatPlayer(topology.PlayerID{Region: w.drawKnownRegion(), Account: unknownAccount + w.newIDCount})
}

// issueClosure moves or erases a player. Most players have obligations, so it often adds one who has had little time for any.
func (w *workload) issueClosure(actor *player) {
	if !w.isLatestVersionKnown() {
		return
	}
	if w.random.drawBool(0.5) {
		w.issueMove(actor)
		return
	}
	added := &player{id: w.drawNewID()}
	grant := []*sunreachv1.Amount{{Asset: "gold", Quantity: 500}, {Asset: "ore", Quantity: 20}, {Asset: "sword", Quantity: w.drawQuantity(3), Attributes: "heirloom"}}
	w.issueWrite(added, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "seed", Amounts: grant}}}, func(*sunreachv1.WriteResponse) {
		w.players = append(w.players, added)
		w.scheduleRequest(w.random.drawDuration(0, 500*time.Millisecond), func() {
			if w.random.drawBool(0.7) {
				if w.issueMove(added); w.random.drawBool(0.3) {
					w.scheduleRequest(w.random.drawDuration(0, 3*time.Second), func() { w.issueErasure(added) })
				}
				return
			}
			w.issueErasure(added)
		})
	})
}

func (w *workload) issueErasure(actor *player) {
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ErasePlayer{ErasePlayer: &sunreachv1.ErasePlayer{}}}, func(*sunreachv1.WriteResponse) {
		w.result.EventCounts["player_erased"]++
		w.scheduleAfter(time.Second, func() { w.players = slices.DeleteFunc(w.players, func(listed *player) bool { return listed == actor }) })
	})
}

// issueMove moves actor, sometimes to an ID that is taken. The workload keeps using the old ID for a while.
func (w *workload) issueMove(actor *player) {
	move := &sunreachv1.MovePlayer{NewPlayer: w.drawNewID()}
	if w.random.drawBool(0.1) {
		move.NewPlayer = w.drawPlayer().id
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_MovePlayer{MovePlayer: move}}, func(*sunreachv1.WriteResponse) {
		w.result.EventCounts["player_moved"]++
		w.scheduleAfter(w.network.drawLongDelay(), func() { actor.id = move.NewPlayer })
		for _, committed := range actor.committed[max(0, len(actor.committed)-5):] {
			w.repeatUnderNewID(committed, move.NewPlayer)
		}
	})
}

// committedWrite is a write with its ok response.
type committedWrite struct {
	request  *sunreachv1.WriteRequest
	response *sunreachv1.WriteResponse
}

// repeatUnderNewID requires a write from before a move to get its first result.
func (w *workload) repeatUnderNewID(committed committedWrite, newID string) {
	repeated := proto.CloneOf(committed.request)
	repeated.Player = newID
	w.startWrite(write{request: repeated, isUnrecorded: true, done: func(response *sunreachv1.WriteResponse) {
		if response.GetError().GetCode() == command.CodeKeyExpired.String() {
			return
		}
		if w.result.EventCounts["key_repeated_after_move"]++; response.Timestamp != committed.response.Timestamp || response.Version != committed.response.Version {
			w.failRun("G4: {%v} got {%v} after a move, expected {%v}", repeated, response, committed.response)
		}
	}})
}
