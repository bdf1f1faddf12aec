package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/wire"
)

const encodingVersion = 1

// Append appends the catalog's binary encoding to buffer. Catalogs with equal
// contents have equal encodings, whatever the order of their source files.
func (c *Catalog) Append(buffer []byte) []byte {
	buffer = append(buffer, encodingVersion)
	for _, value := range [...]int64{
		int64(c.rules.ListingDeposit), int64(c.rules.SaleFee), int64(c.rules.MaxListingDuration),
		int64(c.rules.InventoryCapacity), int64(c.rules.LedgerRetention), c.rules.LedgerSizeLimitBytes,
		int64(c.rules.KeyRetention), int64(len(c.assets)),
	} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	for _, asset := range c.assets {
		buffer = binary.AppendUvarint(buffer, uint64(asset.ID))
		buffer = wire.AppendBytes(buffer, asset.Name)
		buffer = wire.AppendBytes(buffer, asset.DisplayName)
		buffer = wire.AppendBytes(buffer, asset.Category)
		buffer = wire.AppendBool(append(buffer, byte(asset.Kind)), asset.IsSoulbound)
		buffer = binary.AppendUvarint(buffer, uint64(asset.BalanceLimit))
	}
	return buffer
}

// Decode parses and validates an encoding written by Append. The result does
// not alias data.
func Decode(data []byte) (*Catalog, error) {
	decoder := wire.NewDecoder(data)
	if version := decoder.ReadUint8(); decoder.Err() == nil && version != encodingVersion {
		return nil, fmt.Errorf("catalog encoding version=%d is not supported; this release reads %d", version, encodingVersion)
	}
	readBounded := func(maximum uint64) uint64 {
		value := decoder.ReadUvarint()
		if value > maximum {
			decoder.Fail()
			return 0
		}
		return value
	}
	rules := Rules{
		ListingDeposit:       BasisPoints(readBounded(math.MaxUint16)),
		SaleFee:              BasisPoints(readBounded(math.MaxUint16)),
		MaxListingDuration:   time.Duration(decoder.ReadUvarint()),
		InventoryCapacity:    int(readBounded(math.MaxInt32)),
		LedgerRetention:      time.Duration(decoder.ReadUvarint()),
		LedgerSizeLimitBytes: int64(decoder.ReadUvarint()),
		KeyRetention:         time.Duration(decoder.ReadUvarint()),
	}
	assets := make([]Asset, readBounded(uint64(min(MaxAssetCount, decoder.Len()))))
	for index := range assets {
		assets[index] = Asset{
			ID:           AssetID(readBounded(math.MaxUint32)),
			Name:         string(decoder.ReadBytes()),
			DisplayName:  string(decoder.ReadBytes()),
			Category:     string(decoder.ReadBytes()),
			Kind:         Kind(decoder.ReadUint8()),
			IsSoulbound:  decoder.ReadBool(),
			BalanceLimit: int64(decoder.ReadUvarint()),
		}
	}
	if decoder.Err() != nil || decoder.Len() != 0 {
		return nil, fmt.Errorf("decode catalog: %w", wire.ErrMalformed)
	}
	return New(rules, assets)
}
