package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// AssetTotals sums the entries of one asset, modulo 2^64.
type AssetTotals struct {
	Asset        uint32
	Minted, Sunk uint64
	// Available and Claimable are the net changes of those holdings over all players.
	Available, Claimable uint64
	// Debt is what the players owe after the last entry. It is no sum, so that it also covers the entries of earlier releases.
	// Only a closed segment and the pruned totals have it, from format.Version5.
	Debt uint64
}

// Totals sums entries by asset. The zero value is empty.
type Totals struct {
	// positions has one more than each asset's index in assets, or zero.
	positions flat.SparseArray[uint32]
	assets    []AssetTotals
}

func (t *Totals) getOrCreateAsset(asset uint32) *AssetTotals {
	position := t.positions.Put(asset)
	if *position == 0 {
		t.assets = append(t.assets, AssetTotals{Asset: asset})
		*position = uint32(len(t.assets))
	}
	return &t.assets[*position-1]
}

// AddEntry adds one entry.
func (t *Totals) AddEntry(entry *Entry) {
	totals, amount := t.getOrCreateAsset(entry.Asset), uint64(entry.Amount)
	switch entry.Kind {
	case KindMint:
		totals.Minted += amount
	case KindSink:
		totals.Sunk -= amount
	}
	switch entry.Holding {
	case HoldingAvailable:
		totals.Available += amount
	case HoldingClaimable:
		totals.Claimable += amount
	}
}

// AddTotals adds the sums of other entries.
func (t *Totals) AddTotals(assets []AssetTotals) {
	for _, source := range assets {
		totals := t.getOrCreateAsset(source.Asset)
		totals.Minted += source.Minted
		totals.Sunk += source.Sunk
		totals.Available += source.Available
		totals.Claimable += source.Claimable
	}
}

// replaceDebts sets the debts to those of later, which follows the summed entries.
func (t *Totals) replaceDebts(later []AssetTotals) {
	for index := range t.assets {
		t.assets[index].Debt = 0
	}
	for _, source := range later {
		t.getOrCreateAsset(source.Asset).Debt = source.Debt
	}
}

// ListAssets returns a copy of the sums, in the order of each asset's first use.
func (t *Totals) ListAssets() []AssetTotals { return slices.Clone(t.assets) }

// hasDebtFlag in an encoded asset's ID says that a debt follows it.
const hasDebtFlag = 1 << 32

func appendTotals(buffer []byte, assets []AssetTotals) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(assets)))
	for _, totals := range assets {
		if totals.Debt == 0 {
			buffer = binary.AppendUvarint(buffer, uint64(totals.Asset))
		} else {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(totals.Asset)|hasDebtFlag), totals.Debt)
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, totals.Minted), totals.Sunk)
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, int64(totals.Available)), int64(totals.Claimable))
	}
	return buffer
}

func decodeTotals(decoder *wire.Decoder) []AssetTotals {
	assets := make([]AssetTotals, decoder.ReadCount())
	for index := range assets {
		asset, debt := decoder.ReadUvarint(), uint64(0)
		if asset&hasDebtFlag != 0 {
			debt = decoder.ReadUvarint()
		}
		assets[index] = AssetTotals{
			Asset: uint32(asset), Debt: debt, Minted: decoder.ReadUvarint(), Sunk: decoder.ReadUvarint(),
			Available: uint64(decoder.ReadVarint()), Claimable: uint64(decoder.ReadVarint()),
		}
	}
	return assets
}

// EncodePrunedTotals returns the encoding of GetPrunedTotals, or nil if no entry is pruned.
func (l *Ledger) EncodePrunedTotals() []byte {
	if l.firstSequence == 1 {
		return nil
	}
	return appendTotals(nil, l.prunedTotals.assets)
}

// DecodeTotals decodes a result of EncodePrunedTotals.
func DecodeTotals(encoded []byte) ([]AssetTotals, error) {
	decoder := wire.NewDecoder(encoded)
	assets := decodeTotals(&decoder)
	return assets, decoder.Err()
}
