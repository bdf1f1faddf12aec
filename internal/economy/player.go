package economy

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// player is keyed by account number. Its row is 64 bytes, one cache line.
type player struct {
	version    uint64
	leaseEpoch uint64
	// ledgerHead is the sequence number of the player's last ledger entry.
	ledgerHead uint64
	// stacks has the positive balances of currencies and stackable items.
	stacks flat.Vector
	// serials is in State.idSets. It is an index that Load rebuilds from the items.
	serials flat.Vector
	// extension is in State.extensions, or zero until the player needs one.
	extension flat.Handle
	isFrozen  bool
}

// playerExtension has the vectors that are empty for most players.
type playerExtension struct {
	// claimableStacks is in State.sums.
	claimableStacks flat.Vector
	// sales has the lifetime proceeds by currency, in State.stacks.
	sales flat.Vector
	// dropCounts is in State.counts; see changeDropCount.
	dropCounts flat.Vector

	// The remaining vectors are indexes that Load rebuilds from other tables.

	// held has the funds of the player's holds by currency, in State.sums.
	held flat.Vector
	// These are in State.idSets.
	claimableSerials, listingIDs flat.Vector
	// The holds are in two sets, so that reading the few pending ones does not
	// scan thousands of leading bids.
	pendingHoldIDs, leadingHoldIDs flat.Vector
}

// emptyExtension never changes.
var emptyExtension playerExtension

// getExtension returns the extension of owner, for reading only.
func (s *State) getExtension(owner *player) *playerExtension {
	if owner.extension == 0 {
		return &emptyExtension
	}
	return s.extensions.Get(owner.extension)
}

// editExtension returns the extension of owner, which it allocates on first use.
func (s *State) editExtension(owner *player) *playerExtension {
	if owner.extension == 0 {
		owner.extension, _ = s.extensions.Allocate()
	}
	return s.extensions.Get(owner.extension)
}

type playerRow = row[player]

// findPlayer returns nil if account does not exist. It is usually a player of
// the current step, whom the prefetch has already found.
func (s *State) findPlayer(account uint64) *playerRow {
	if owner := s.window.owner; owner != nil && owner.key == account {
		return owner
	}
	if partner := s.window.partner; partner != nil && partner.key == account {
		return partner
	}
	return s.players.find(account)
}

// beginPlayerChange must precede each change to a player's stored fields. It
// creates the player if owner is nil, and increments the version.
func (s *State) beginPlayerChange(owner *playerRow, account uint64) *playerRow {
	if owner == nil {
		owner = s.players.insert(account)
	}
	s.players.edit(owner).version++
	return owner
}

// changePlayer is beginPlayerChange for a player that exists.
func (s *State) changePlayer(owner *playerRow) *playerRow {
	return s.beginPlayerChange(owner, owner.key)
}

func (s *State) executeCreatePlayer(request *command.Command, owner *playerRow) command.Result {
	if owner != nil {
		return newResult(command.CodePlayerExists)
	}
	s.beginPlayerChange(nil, request.Player.Account)
	return succeeded
}

func (s *State) executeAcquireLease(owner *playerRow) command.Result {
	s.changePlayer(owner).value.leaseEpoch++
	return command.Result{Code: command.CodeOK, Reference: owner.value.leaseEpoch}
}

func (s *State) prefetchPlayerRecord(source *playerRow) {
	s.stacks.Prefetch(&s.prefetchQueue, source.value.stacks, 0)
	prefetch.AddLine(&s.prefetchQueue, s.getExtension(&source.value))
}

func (s *State) appendPlayer(buffer []byte, source *playerRow) []byte {
	value, extension := &source.value, s.getExtension(&source.value)
	buffer = wire.AppendBool(appendIntegers(buffer, value.version, value.leaseEpoch, value.ledgerHead), value.isFrozen)
	buffer = s.appendStacks(s.appendStacks(buffer, value.stacks), extension.sales)
	buffer = binary.AppendUvarint(buffer, uint64(extension.claimableStacks.Len()))
	for asset, sum := range s.sums.All(extension.claimableStacks) {
		buffer = sum.append(binary.AppendUvarint(buffer, uint64(asset)))
	}
	buffer = binary.AppendUvarint(buffer, uint64(extension.dropCounts.Len()))
	for id, count := range s.counts.All(extension.dropCounts) {
		buffer = appendIntegers(buffer, id, uint64(*count))
	}
	return buffer
}

func (s *State) loadPlayer(decoder *wire.Decoder, target *playerRow) {
	value := &target.value
	value.version, value.leaseEpoch, value.ledgerHead = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	value.isFrozen = decoder.ReadBool()
	value.stacks = s.loadStacks(decoder)
	for asset, balance := range s.stacks.All(value.stacks) {
		s.held.addQuantity(asset, s.quantities.unpack(balance))
	}
	if sales := s.loadStacks(decoder); sales.Len() > 0 {
		s.editExtension(value).sales = sales
	}
	for range decoder.ReadCount() {
		asset, sum := catalog.AssetID(decoder.ReadUvarint()), readSum(decoder)
		*s.sums.Put(&s.editExtension(value).claimableStacks, asset) = sum
		s.held.addSum(asset, sum)
	}
	for range decoder.ReadCount() {
		readInteger(decoder, s.counts.Put(&s.editExtension(value).dropCounts, decoder.ReadUvarint()))
	}
}

// appendStacks stores each asset ID as its difference from the previous one.
func (s *State) appendStacks(buffer []byte, stacks flat.Vector) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(stacks.Len()))
	var previous catalog.AssetID
	for asset, quantity := range s.stacks.All(stacks) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(asset-previous)), uint64(s.quantities.unpack(quantity)))
		previous = asset
	}
	return buffer
}

func (s *State) loadStacks(decoder *wire.Decoder) flat.Vector {
	var asset catalog.AssetID
	return s.stacks.Build(decoder.ReadCount(), func() (_ catalog.AssetID, quantity packedQuantity) {
		previous := asset
		if asset += catalog.AssetID(decoder.ReadUvarint()); asset <= previous {
			decoder.Fail()
		}
		s.quantities.pack(&quantity, int64(decoder.ReadUvarint()))
		return asset, quantity
	})
}

// findLoadedPlayer returns the player that another record refers to. If there
// is none, it fails decoder and returns a placeholder.
func (s *State) findLoadedPlayer(decoder *wire.Decoder, account uint64) *player {
	owner := s.players.find(account)
	if owner == nil && s.deferredPlayers != nil {
		owner = s.loadDeferredPlayer(account)
	}
	if owner == nil {
		decoder.Fail()
		return new(player)
	}
	return &owner.value
}

// addToSum changes one entry of a vector in State.sums, and deletes it at zero.
func (s *State) addToSum(sums *flat.Vector, asset catalog.AssetID, quantity int64) {
	sum := s.sums.Put(sums, asset)
	if sum.Add(quantity); *sum == (Sum{}) {
		s.sums.Delete(sums, asset)
	}
}
