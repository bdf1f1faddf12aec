package holds

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// From format.Version5, commands that are certain to fail share a request that fetches their rejection. It has no amounts,
// and answers only commands that preceded it, so its decision is within each of their calls, like a read barrier.

const (
	// sharedRequestInterval is the time for which a command waits for the next shared request during a rush.
	sharedRequestInterval = 25 * time.Millisecond
	// maxSharingHoldCount bounds the holds of one target that await a shared request.
	maxSharingHoldCount = 32_768
	holdTagSharing      = 9
)

// sharing is the part that a hold has in a shared request.
type sharing uint8

const (
	sharingNone sharing = iota
	// sharingFollower takes the settlement of the next sharingSender of its target.
	sharingFollower
	// sharingSender has its ID in a shared request.
	sharingSender
)

// IsSharing reports whether the hold is from ShareRequest.
func (r *Record) IsSharing() bool { return r.sharing != sharingNone }

// ShareRequest makes the current command pending without holding its payment, or refuses it.
// The pending limit of CheckDecider does not count it, so it displaces no request that can succeed.
func (t *Table) ShareRequest(request *command.Command, owner *holdings.Player, decider topology.ShardID) command.Result {
	queue := t.sharingHoldIDs[request.Target]
	if result := t.CheckDeciderLoad(decider, 0); result.Code != 0 {
		return result
	}
	if len(queue) >= maxSharingHoldCount {
		return command.NewResult(command.CodeOverloaded)
	}
	request.Debits[0].Quantity = 0
	hold := t.insertHold(request, owner, request.Target, decider)
	hold.Value.sharing = sharingFollower
	t.indexHold(t.holdings.ChangePlayer(owner), hold)
	if len(queue) == 0 || getSharingInterval(t.rows.Find(queue[len(queue)-1])) != getSharingInterval(hold) {
		t.sendSharedRequest(hold)
	}
	return command.NewResult(command.CodePending)
}

func getSharingInterval(hold *Hold) int64 {
	return int64(hold.Value.CreatedAt) / sharedRequestInterval.Microseconds()
}

func (t *Table) sendSharedRequest(hold *Hold) {
	value := t.rows.Edit(hold)
	value.sharing = sharingSender
	t.messages.SendRequest(value.Decider, &message.Request{Operation: value.Operation, Player: t.context.GetPlayerID(value.Account), Target: value.Target, HoldID: hold.Key})
}

// indexSharingHold keeps the IDs in ascending order, in whatever order a checkpoint loads them.
func (t *Table) indexSharingHold(hold *Hold) {
	queue := t.sharingHoldIDs[hold.Value.Target]
	index, _ := slices.BinarySearch(queue, hold.Key)
	t.sharingHoldIDs[hold.Value.Target] = slices.Insert(queue, index, hold.Key)
}

// SettleSharedRequest calls settle for sender and the holds before it. Settlements of one target arrive in order, so those are its followers.
func (t *Table) SettleSharedRequest(sender *Hold, settle func(*Hold)) {
	target := sender.Value.Target
	queue := t.sharingHoldIDs[target]
	senderIndex, _ := slices.BinarySearch(queue, sender.Key)
	for _, id := range queue[:senderIndex+1] {
		settle(t.rows.Find(id))
	}
	if queue = queue[senderIndex+1:]; len(queue) == 0 {
		delete(t.sharingHoldIDs, target)
		return
	}
	t.sharingHoldIDs[target] = queue
	if !slices.ContainsFunc(queue, t.isSender) {
		t.sendSharedRequest(t.rows.Find(queue[len(queue)-1]))
	}
}

func (t *Table) isSender(id uint64) bool { return t.rows.Find(id).Value.sharing == sharingSender }
