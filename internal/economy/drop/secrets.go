package drop

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A draw is sealed: its definition has the hash of a secret, which only the creator has, in a record of
// its own. Each shard says when it has closed its entries. Once all have done so in one round, the creator's leader
// logs entropy. The creator sends the shards the seed, the hash of both, and they report their tickets.
// So nothing that is stored before the last close determines a ticket.

// IsSecretKey reports whether key is the store key of a seed that no export may have. A restore replaces the seed.
func IsSecretKey(key []byte) bool {
	return len(key) > 1 && key[0] == kv.SpaceState && key[1] == recordSecretSeed
}

// hasSecretSeed reports whether the shard is the creator of a sealed draw, and still waits for its entries to close.
func (p *DrawProtocol) hasSecretSeed(target *Drop) bool { return p.secretSeeds.Find(target.ID) != nil }

// sealDraw makes definition, of a draw that this shard created, the first or next round with seed.
func (p *DrawProtocol) sealDraw(definition *Definition, seed command.DrawSeed) {
	definition.seed = draw.HashSecret(seed[:])
	definition.round++
	secret := p.secretSeeds.Find(definition.ID)
	if secret == nil {
		secret = p.secretSeeds.Insert(definition.ID)
	}
	*p.secretSeeds.Edit(secret) = seed
}

// startRound applies definition, which has the next round, and sends it to the other shards.
func (p *DrawProtocol) startRound(definition *Definition) {
	definition.Version += 2 // A reopening lowers the version that reads show by one.
	p.sendDefinition(definition)
	p.deadlines.learnDrop(definition)
}

// listUndrawn returns the draws of this shard whose winners do not follow from its state yet.
func (p *DrawProtocol) listUndrawn() []*Drop {
	return slices.DeleteFunc(p.ListCreated(), func(created *Drop) bool {
		return created.Draw == nil || created.Draw.Tally.hasOutcome || created.isSealed() && !p.hasSecretSeed(created)
	})
}

// renewRestoredDrops replaces the secrets and the auctions' serials that the world may have published after its backup.
func (p *DrawProtocol) renewRestoredDrops(transition Transition) {
	for _, target := range p.listUndrawn() {
		if definition := target.Definition; transition.IsRestore || p.isFromBackup(target) {
			p.sealDraw(&definition, sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(transition.Entropy), definition.ID)))
			p.startRound(&definition)
		}
	}
	for _, id := range p.ListIDs() {
		if target := p.Find(id); transition.IsRestore || p.isFromBackup(target) {
			target.visitAuctions(p.Shard, p.Layout, func(_ int, id uint64) { p.listings.RenewDropAuctionSerial(id) })
		}
	}
}

func appendSecretSeed(buffer []byte, source *records.Row[command.DrawSeed]) []byte {
	return append(buffer, source.Value[:]...)
}

func loadSecretSeed(decoder *wire.Decoder, target *records.Row[command.DrawSeed]) {
	copy(target.Value[:], decoder.ReadFixed(len(target.Value)))
}

// iterateAwaitingEntropy yields the IDs of the draws whose seed needs only the leader's entropy, in no order.
func (p *DrawProtocol) iterateAwaitingEntropy(yield func(id uint64) bool) {
	for secret := range p.secretSeeds.All {
		if p.Find(secret.Key).Draw.awaitsEntropy && !yield(secret.Key) {
			return
		}
	}
}

// NeedsEntropy reports whether the shard's next entry should have entropy.
func (p *DrawProtocol) NeedsEntropy() bool {
	for range p.iterateAwaitingEntropy {
		return true
	}
	return false
}
