package command

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// An encoded command is the key, optionally canonicalKeyMarker and the canonical key, optionally noVariantMarker or
// variantKeyMarker and the variant key, optionally operatorMarker and an operator's fields, the player, the lease epoch, the caller, and
// then the fingerprinted part: the operation and its fields. The log entry or
// frame that contains it carries the format version.

// The markers are no region's ID, so they differ from the first byte of a player.
const (
	canonicalKeyMarker = 0xff
	operatorMarker     = 0xfe
	variantKeyMarker   = 0xfd
	noVariantMarker    = 0xfc
)

// tagDebits precedes fieldOptionalDebits.
const tagDebits = 100

// tagControlVersion precedes the ControlVersion of a fieldControl.
const tagControlVersion = 101

// tagExternalReference precedes the last field of the fingerprinted part. Every operation can have it.
const tagExternalReference = 103

// tagShortfall precedes fieldShortfall.
const tagShortfall = 104

// tagAdditional ends a compensation that has IsAdditional.
const tagAdditional = 1

func readKeys(decoder *wire.Decoder) (key, canonicalKey KeyID) {
	if key = ReadKeyID(decoder); decoder.SkipTag(canonicalKeyMarker) {
		canonicalKey = ReadKeyID(decoder)
	}
	return key, canonicalKey
}

func readVariantKey(decoder *wire.Decoder) (variantKey KeyID, isKnown bool) {
	if decoder.SkipTag(variantKeyMarker) {
		return ReadKeyID(decoder), true
	}
	return KeyID{}, decoder.SkipTag(noVariantMarker)
}

func appendVariantKey(buffer []byte, variantKey KeyID, isKnown bool) []byte {
	switch {
	case !isKnown:
		return buffer
	case variantKey == KeyID{}:
		return append(buffer, noVariantMarker)
	}
	return AppendKeyID(append(buffer, variantKeyMarker), variantKey)
}

// readOperatorFields reads what follows operatorMarker.
func readOperatorFields(decoder *wire.Decoder) (request, catalogOmissions []byte, isPruningConfirmed bool) {
	return decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadBool()
}

// ReplaceKey returns a copy of the encoded command that has been redirected to key.
// Only the canonical key can still lead to the variant.
func ReplaceKey(encoded []byte, key KeyID) []byte {
	decoder := wire.NewDecoder(encoded)
	_, canonicalKey := readKeys(&decoder)
	variantKey, isVariantKnown := readVariantKey(&decoder)
	if key != canonicalKey {
		variantKey = KeyID{}
	}
	return append(appendVariantKey(AppendKeyID(nil, key), variantKey, isVariantKnown), encoded[len(encoded)-decoder.Len():]...)
}

// The tags of the optional fields that follow the fingerprinted part.
const (
	tagRunID            = 37
	tagDefaultKey       = 39
	tagDiskReserve      = 42
	tagInheritance      = 43
	tagKeyProbe         = 44
	tagPartialCatalog   = 45
	tagNotAfter         = 46
	tagDrawSeed         = 47
	tagReceivedAt       = 48
	tagDatedByOtherCell = 49
)

func (c *Command) hasDrawSeed() bool {
	return c.Operation == OperationCreateDrop && c.DropOptions.IsDraw()
}

// Header is what routing and admission need to know about a command.
type Header struct {
	Key       KeyID
	Player    topology.PlayerID
	Operation Operation
	// Target is the listing, drop or trade, or zero.
	Target uint64
	// FairnessKey is Target for buys and bids, and otherwise the player's account.
	FairnessKey uint64
	// Recipient is set for a transfer.
	Recipient topology.PlayerID
	// VariantKey is Command.VariantKey.
	VariantKey KeyID
	// AttemptKey is zero unless the command is an operator's action; see KeyID.GetAttemptID.
	AttemptKey KeyID
}

// HasTargetKey reports whether FairnessKey is a listing or drop.
func (h Header) HasTargetKey() bool {
	key := h.Operation.GetDescriptor().RateLimitKey
	return key == RateLimitListing || key == RateLimitDrop
}

// decodePrefix reads the fields from the key through the operation.
func (h *Header) decodePrefix(decoder *wire.Decoder) (isOperatorAction bool) {
	h.Key, _ = readKeys(decoder)
	h.VariantKey, _ = readVariantKey(decoder)
	if isOperatorAction = decoder.SkipTag(operatorMarker); isOperatorAction {
		readOperatorFields(decoder)
	}
	h.Player = ReadPlayer(decoder)
	decoder.ReadUvarint()
	decoder.ReadBytes()
	h.Operation = Operation(decoder.ReadUint8())
	return isOperatorAction
}

// computeAttemptKey returns Header.AttemptKey, or zero if encoded is malformed.
func computeAttemptKey(encoded []byte) KeyID {
	var action Command
	if action.Decode(encoded) != nil {
		return KeyID{}
	}
	return action.Key.GetAttemptID(new(Fingerprinter).ComputeCanonical(&action))
}

// Peek decodes only the header. Operation is zero if encoded is malformed.
func Peek(encoded []byte) Header {
	decoder := wire.NewDecoder(encoded)
	var header Header
	if isOperatorAction := header.decodePrefix(&decoder); isOperatorAction {
		header.AttemptKey = computeAttemptKey(encoded)
	}
	descriptor := header.Operation.GetDescriptor()
	if !header.Operation.IsKnown() {
		return Header{}
	}
	if descriptor.Target != TargetNone {
		header.Target = decoder.ReadUvarint()
	}
	if descriptor.RateLimitKey == RateLimitRecipient {
		if hasExpectedVersion := decoder.ReadBool(); hasExpectedVersion {
			decoder.ReadUvarint()
		}
		header.Recipient = ReadPlayer(&decoder)
	}
	header.FairnessKey = header.Player.Account
	if header.HasTargetKey() {
		header.FairnessKey = header.Target
	}
	return header
}

// Append appends the command's encoding to buffer.
func (c *Command) Append(buffer []byte) []byte {
	if buffer = AppendKeyID(buffer, c.Key); c.HasCanonicalKey() {
		buffer = AppendKeyID(append(buffer, canonicalKeyMarker), c.CanonicalKey)
	}
	buffer = appendVariantKey(buffer, c.VariantKey, c.IsVariantKnown)
	if len(c.OperatorRequest) > 0 {
		buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, operatorMarker), c.OperatorRequest), []byte(c.CatalogOmissions))
		buffer = wire.AppendBool(buffer, c.IsPruningConfirmed)
	}
	buffer = c.appendPayload(wire.AppendBytes(binary.AppendUvarint(AppendPlayer(buffer, c.Player), c.LeaseEpoch), c.Caller), c.Debits, c.Credits)
	if c.hasDrawSeed() {
		buffer = append(append(buffer, tagDrawSeed), c.DrawSeed[:]...)
	}
	if len(c.PartialCatalog) > 0 {
		buffer = wire.AppendBytes(append(buffer, tagPartialCatalog), c.PartialCatalog)
	}
	if c.HasDefaultKey() {
		buffer = AppendKeyID(append(buffer, tagDefaultKey), c.DefaultKey)
	}
	if c.MayUseDiskReserve {
		buffer = append(buffer, tagDiskReserve)
	}
	buffer = wire.AppendOptional(buffer, tagRunID, uint64(c.RunID))
	buffer = wire.AppendOptionalBytes(buffer, tagInheritance, c.Inheritance)
	buffer = wire.AppendOptional(buffer, tagKeyProbe, uint64(c.KeyProbe))
	buffer = wire.AppendOptional(buffer, tagNotAfter, uint64(c.NotAfter))
	if buffer = wire.AppendOptional(buffer, tagReceivedAt, uint64(c.ReceivedAt)); c.IsDatedByOtherCell {
		buffer = append(buffer, tagDatedByOtherCell)
	}
	return buffer
}

// appendPayload appends the fingerprinted part, with the given amounts.
func (c *Command) appendPayload(buffer []byte, debits, credits []Amount) []byte {
	buffer = append(buffer, byte(c.Operation))
	descriptor := c.Operation.GetDescriptor()
	fields := descriptor.fields
	if descriptor.Target != TargetNone {
		buffer = binary.AppendUvarint(buffer, c.Target)
	}
	if buffer = wire.AppendBool(buffer, c.HasExpectedVersion); c.HasExpectedVersion {
		buffer = binary.AppendUvarint(buffer, c.ExpectedVersion)
	}
	if fields.contains(fieldCounterparty) {
		buffer = AppendPlayer(buffer, c.Counterparty)
	}
	if fields.contains(fieldDebits) {
		buffer = AppendAmounts(buffer, debits)
	}
	if fields.contains(fieldCredits) {
		buffer = AppendAmounts(buffer, credits)
	}
	if fields.contains(fieldReason) {
		buffer = wire.AppendBytes(buffer, c.Reason)
	}
	if fields.contains(fieldPrice) {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(c.Currency)), c.Price)
	}
	if fields.contains(fieldQuantity) {
		buffer = binary.AppendVarint(buffer, c.Quantity)
	}
	if fields.contains(fieldAuction) {
		buffer = c.Auction.Append(buffer)
	}
	if fields.contains(fieldDuration) {
		buffer = binary.AppendUvarint(buffer, c.DurationMilliseconds)
	}
	if fields.contains(fieldOfferVersion) {
		buffer = binary.AppendUvarint(buffer, c.OfferVersion)
	}
	if fields.contains(fieldDrop) {
		buffer = c.Drop.Append(buffer)
	}
	if fields.contains(fieldControl) {
		buffer = wire.AppendBool(append(buffer, byte(c.DropAction), byte(c.Feature)), c.IsEnabled)
		buffer = wire.AppendOptional(buffer, tagControlVersion, uint64(c.ControlVersion))
	}
	if fields.contains(fieldAdditional) && c.IsAdditional {
		buffer = append(buffer, tagAdditional)
	}
	if fields.contains(fieldOptionalDebits) && len(debits) > 0 {
		buffer = AppendAmounts(append(buffer, tagDebits), debits)
	}
	if fields.contains(fieldText) {
		buffer = wire.AppendBytes(buffer, c.Text)
	}
	if fields.contains(fieldSerial) {
		buffer = binary.AppendUvarint(buffer, c.Serial)
	}
	if fields.contains(fieldDropOptions) {
		buffer = c.DropOptions.Append(buffer)
	}
	if fields.contains(fieldOrder) {
		buffer = c.Order.append(buffer)
	}
	if fields.contains(fieldUpdates) {
		buffer = appendUpdates(buffer, c.Updates)
	}
	if fields.contains(fieldReceipt) {
		buffer = append(buffer, c.Receipt[:]...)
	}
	if fields.contains(fieldShortfall) {
		buffer = wire.AppendOptional(buffer, tagShortfall, uint64(c.Shortfall))
	}
	return wire.AppendOptionalBytes(buffer, tagExternalReference, c.ExternalReference)
}

// Decode overwrites the command with encoded. Byte slices alias encoded.
func (c *Command) Decode(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	c.Key, c.CanonicalKey = readKeys(&decoder)
	c.VariantKey, c.IsVariantKnown = readVariantKey(&decoder)
	if c.OperatorRequest, c.CatalogOmissions, c.IsPruningConfirmed = nil, nil, false; decoder.SkipTag(operatorMarker) {
		c.OperatorRequest, c.CatalogOmissions, c.IsPruningConfirmed = readOperatorFields(&decoder)
	}
	c.Player = ReadPlayer(&decoder)
	c.LeaseEpoch, c.Caller = decoder.ReadUvarint(), decoder.ReadBytes()
	payload := encoded[len(encoded)-decoder.Len():]
	c.Operation = Operation(decoder.ReadUint8())
	if !c.Operation.IsKnown() {
		c.Operation = 0
		return wire.ErrMalformed
	}
	descriptor := c.Operation.GetDescriptor()
	fields := descriptor.fields
	c.Target, c.Debits, c.Credits, c.Reason, c.Text = 0, c.Debits[:0], c.Credits[:0], nil, nil
	if descriptor.Target != TargetNone {
		c.Target = decoder.ReadUvarint()
	}
	if c.HasExpectedVersion = decoder.ReadBool(); c.HasExpectedVersion {
		c.ExpectedVersion = decoder.ReadUvarint()
	}
	if fields.contains(fieldCounterparty) {
		c.Counterparty = ReadPlayer(&decoder)
	}
	if fields.contains(fieldDebits) {
		c.Debits = ReadAmounts(&decoder, c.Debits)
	}
	if fields.contains(fieldCredits) {
		c.Credits = ReadAmounts(&decoder, c.Credits)
	}
	if fields.contains(fieldReason) {
		c.Reason = decoder.ReadBytes()
	}
	if fields.contains(fieldPrice) {
		c.Currency, c.Price = catalog.AssetID(decoder.ReadUvarint()), decoder.ReadVarint()
	}
	if fields.contains(fieldQuantity) {
		c.Quantity = decoder.ReadVarint()
	}
	if fields.contains(fieldAuction) {
		c.Auction.Decode(&decoder)
	}
	if fields.contains(fieldDuration) {
		c.DurationMilliseconds = decoder.ReadUvarint()
	}
	if fields.contains(fieldOfferVersion) {
		c.OfferVersion = decoder.ReadUvarint()
	}
	if fields.contains(fieldDrop) {
		c.Drop.Decode(&decoder)
	}
	if c.ControlVersion = 0; fields.contains(fieldControl) {
		c.DropAction, c.Feature, c.IsEnabled = DropAction(decoder.ReadUint8()), Feature(decoder.ReadUint8()), decoder.ReadBool()
		c.ControlVersion = hlc.Timestamp(decoder.ReadOptional(tagControlVersion))
	}
	c.IsAdditional = fields.contains(fieldAdditional) && decoder.SkipTag(tagAdditional)
	if fields.contains(fieldOptionalDebits) && decoder.SkipTag(tagDebits) {
		if c.Debits = ReadAmounts(&decoder, c.Debits); len(c.Debits) == 0 {
			decoder.Fail()
		}
	}
	if fields.contains(fieldText) {
		c.Text = decoder.ReadBytes()
	}
	if fields.contains(fieldSerial) {
		c.Serial = decoder.ReadUvarint()
	}
	if fields.contains(fieldDropOptions) {
		c.DropOptions.Decode(&decoder)
	}
	if fields.contains(fieldOrder) {
		c.Order.decode(&decoder)
	}
	if c.Updates = c.Updates[:0]; fields.contains(fieldUpdates) {
		c.Updates = readUpdates(&decoder, c.Updates)
	}
	if fields.contains(fieldReceipt) {
		copy(c.Receipt[:], decoder.ReadFixed(len(c.Receipt)))
	}
	if c.Shortfall = ShortfallRejects; fields.contains(fieldShortfall) {
		c.Shortfall = ShortfallPolicy(decoder.ReadOptional(tagShortfall))
	}
	c.ExternalReference = decoder.ReadOptionalBytes(tagExternalReference)
	c.Fingerprint = xxhash.Sum64(payload[:len(payload)-decoder.Len()])
	if c.hasDrawSeed() {
		if !decoder.SkipTag(tagDrawSeed) {
			decoder.Fail()
		}
		copy(c.DrawSeed[:], decoder.ReadFixed(len(c.DrawSeed)))
	}
	if c.PartialCatalog = nil; c.Operation == OperationUpdateCatalog && decoder.SkipTag(tagPartialCatalog) {
		if c.PartialCatalog = decoder.ReadBytes(); len(c.PartialCatalog) == 0 {
			decoder.Fail()
		}
	}
	if c.DefaultKey = (KeyID{}); decoder.SkipTag(tagDefaultKey) {
		if c.DefaultKey = ReadKeyID(&decoder); !c.HasDefaultKey() {
			decoder.Fail()
		}
	}
	c.MayUseDiskReserve = decoder.SkipTag(tagDiskReserve)
	c.RunID = uint32(decoder.ReadOptional(tagRunID))
	c.Inheritance = decoder.ReadOptionalBytes(tagInheritance)
	c.KeyProbe = KeyProbe(decoder.ReadOptional(tagKeyProbe))
	c.NotAfter = hlc.Timestamp(decoder.ReadOptional(tagNotAfter))
	c.ReceivedAt = hlc.Timestamp(decoder.ReadOptional(tagReceivedAt))
	if c.IsDatedByOtherCell = c.ReceivedAt != 0 && decoder.SkipTag(tagDatedByOtherCell); decoder.Len() != 0 {
		decoder.Fail()
	}
	return decoder.Err()
}

// AppendKeyID appends key as 16 bytes.
func AppendKeyID(buffer []byte, key KeyID) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, key.High), key.Low)
}

// ReadKeyID reads a value written by AppendKeyID.
func ReadKeyID(decoder *wire.Decoder) KeyID {
	return KeyID{High: decoder.ReadUint64(), Low: decoder.ReadUint64()}
}

// AppendPlayer appends player's region and account.
func AppendPlayer(buffer []byte, player topology.PlayerID) []byte {
	return binary.AppendUvarint(append(buffer, byte(player.Region)), player.Account)
}

// ReadPlayer reads a value written by AppendPlayer.
func ReadPlayer(decoder *wire.Decoder) topology.PlayerID {
	return topology.PlayerID{Region: topology.RegionID(decoder.ReadUint8()), Account: decoder.ReadUvarint()}
}

// AppendPlayers appends a count and the players.
func AppendPlayers(buffer []byte, players []topology.PlayerID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(players)))
	for _, player := range players {
		buffer = AppendPlayer(buffer, player)
	}
	return buffer
}

// ReadPlayers reads a value written by AppendPlayers.
func ReadPlayers(decoder *wire.Decoder) (players []topology.PlayerID) {
	for range decoder.ReadCount() {
		players = append(players, ReadPlayer(decoder))
	}
	return players
}

// AppendAmounts appends a count and the amounts. The low bit of each asset
// field says whether a serial and attributes follow.
func AppendAmounts(buffer []byte, amounts []Amount) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(amounts)))
	for index := range amounts {
		amount := &amounts[index]
		if amount.Serial == 0 && len(amount.Attributes) == 0 {
			buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(amount.Asset)<<1), amount.Quantity)
			continue
		}
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(amount.Asset)<<1|1), amount.Quantity)
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, amount.Serial), amount.Attributes)
	}
	return buffer
}

// ReadAmounts appends the values written by AppendAmounts to amounts.
func ReadAmounts(decoder *wire.Decoder, amounts []Amount) []Amount {
	for range decoder.ReadCount() {
		assetField := decoder.ReadUvarint()
		// Copying a finished Amount would wait for all earlier stores, because its loads span several.
		amounts = append(amounts, Amount{})
		amount := &amounts[len(amounts)-1]
		if amount.Asset, amount.Quantity = catalog.AssetID(assetField>>1), decoder.ReadVarint(); assetField&1 != 0 {
			amount.Serial, amount.Attributes = decoder.ReadUvarint(), decoder.ReadBytes()
		}
	}
	return amounts
}

// Append appends the terms' encoding to buffer.
func (a *AuctionTerms) Append(buffer []byte) []byte {
	if buffer = binary.AppendVarint(buffer, a.StartingBid); a.StartingBid == 0 {
		return buffer
	}
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, a.MinIncrement), a.BuyoutPrice)
	buffer = binary.AppendUvarint(binary.AppendVarint(buffer, a.ReservePrice), a.ExtensionMilliseconds)
	return binary.AppendUvarint(buffer, a.MaxExtensionMilliseconds)
}

// Decode reads a value written by Append.
func (a *AuctionTerms) Decode(decoder *wire.Decoder) {
	if *a = (AuctionTerms{StartingBid: decoder.ReadVarint()}); a.StartingBid != 0 {
		a.MinIncrement, a.BuyoutPrice, a.ReservePrice = decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
		a.ExtensionMilliseconds, a.MaxExtensionMilliseconds = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
}

func (d *DropTerms) listCounts() [4]*uint32 {
	return [...]*uint32{&d.StockCount, &d.AuctionCount, &d.PlayerLimit, &d.BucketsPerRegion}
}

// Append appends the terms' encoding to buffer.
func (d *DropTerms) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(d.Item)), int64(d.OpensAt))
	for _, count := range d.listCounts() {
		buffer = binary.AppendUvarint(buffer, uint64(*count))
	}
	for _, weight := range d.RegionWeights {
		buffer = binary.AppendUvarint(buffer, uint64(weight))
	}
	return buffer
}

// Decode reads a value written by Append.
func (d *DropTerms) Decode(decoder *wire.Decoder) {
	d.Item, d.OpensAt = catalog.AssetID(decoder.ReadUvarint()), hlc.Timestamp(decoder.ReadVarint())
	for _, count := range d.listCounts() {
		*count = uint32(decoder.ReadUvarint())
	}
	for index := range d.RegionWeights {
		d.RegionWeights[index] = uint32(decoder.ReadUvarint())
	}
}
