package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/admission"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	// maxCommitLatency is the mean time from proposal to apply above which a shard is congested.
	maxCommitLatency = 5 * time.Millisecond
	// congestionReportLifetime spans two acknowledgements of a busy channel.
	congestionReportLifetime = 2 * reportInterval
)

// keyRole is the part that a key has in a write.
type keyRole uint8

const (
	// roleLocal is the acting player, or a drop, whose losers their own shards reject.
	roleLocal keyRole = iota
	// roleRecipient and roleListing get a message for each write, from any shard.
	roleRecipient
	roleListing
)

// rateKey is a key whose writes are limited together, before they debit anything.
type rateKey struct {
	// id is an account or an object ID.
	id     uint64
	region topology.RegionID
	role   keyRole
}

// isWithinRateLimit counts a write, and reports whether its hot key, if it has one, admits it.
func (l *leader) isWithinRateLimit(header *command.Header) bool {
	actor := rateKey{id: header.Player.Account}
	switch {
	case header.Operation == command.OperationTransfer:
		return l.limiter.Admit(l.engine.now, actor, rateKey{header.Recipient.Account, header.Recipient.Region, roleRecipient})
	case header.Operation == command.OperationBuyDrop || economy.IsDropAuctionID(header.Target):
		return l.limiter.Admit(l.engine.now, actor, rateKey{id: header.Target})
	case header.HasTargetKey():
		return l.limiter.Admit(l.engine.now, actor, rateKey{id: header.Target, role: roleListing})
	}
	return l.limiter.Admit(l.engine.now, actor)
}

func (l *leader) getKeyStatus(key rateKey) admission.KeyStatus {
	owner, layout := l.replica.shard, l.engine.world.Regions
	switch {
	case key.role == roleListing:
		owner = topology.GetObjectShard(key.id)
	case key.role == roleRecipient && int(key.region) < len(layout):
		owner = layout.GetPlayerShard(topology.PlayerID{Region: key.region, Account: key.id})
	}
	return admission.KeyStatus{IsShared: key.role != roleLocal, IsCongested: l.isCongested() || l.engine.now < l.congestedUntil[owner]}
}

func (l *leader) isCongested() bool { return l.commitLatency > maxCommitLatency }

func (l *leader) observeCommitLatency(latency time.Duration) {
	l.commitLatency += (latency - l.commitLatency) / 4
	l.receiver.SetCongested(l.isCongested())
}

// observeCongestion records that destination has reported congestion.
func (l *leader) observeCongestion(destination topology.ShardID) {
	l.congestedUntil[destination] = l.engine.now + congestionReportLifetime
}
