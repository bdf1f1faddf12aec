package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	encodingVersion = 1
	// tagRevision is that of the optional field that ends the encoding.
	tagRevision = 1
	// attributesFlag, beside IsSoulbound in its byte, says that an asset's translations and properties follow.
	attributesFlag = 2
	// typicalAssetSizeBytes sizes a buffer, whose growth by append would copy a large catalog five times.
	typicalAssetSizeBytes = 72
)

// contents is what the encoding of a catalog or a patch has.
type contents struct {
	rules Rules
	// assets is sorted by ID.
	assets   []Asset
	revision uint64
}

// Append appends the catalog's binary encoding to buffer. Catalogs with equal
// contents and revisions have equal encodings, whatever the order of their source files.
func (c *Catalog) Append(buffer []byte) []byte {
	return c.newEncoder(buffer).EncodeAssets(c.CountAssets())
}

// Encoder is Append in steps.
type Encoder struct {
	source       *Catalog
	remainingIDs []AssetID
	buffer       []byte
}

// NewEncoder returns an Encoder that has encoded no asset.
func (c *Catalog) NewEncoder() *Encoder { return c.newEncoder(nil) }

func (c *Catalog) newEncoder(buffer []byte) *Encoder {
	return &Encoder{c, c.ListIDs(), slices.Grow(appendHeader(buffer, c.rules, c.CountAssets()), c.CountAssets()*typicalAssetSizeBytes)}
}

// EncodeAssets encodes at most maxCount further assets. It returns the encoding if that is complete, and otherwise nil.
func (e *Encoder) EncodeAssets(maxCount int) []byte {
	count := min(maxCount, len(e.remainingIDs))
	for _, id := range e.remainingIDs[:count] {
		e.buffer = appendAsset(e.buffer, e.source.GetAsset(id))
	}
	if e.remainingIDs = e.remainingIDs[count:]; len(e.remainingIDs) > 0 {
		return nil
	}
	return wire.AppendOptional(e.buffer, tagRevision, e.source.revision)
}

// appendEncoding takes assets in ascending order of ID.
func appendEncoding(buffer []byte, rules Rules, assets []*Asset, revision uint64) []byte {
	buffer = slices.Grow(appendHeader(buffer, rules, len(assets)), len(assets)*typicalAssetSizeBytes)
	for _, asset := range assets {
		buffer = appendAsset(buffer, asset)
	}
	return wire.AppendOptional(buffer, tagRevision, revision)
}

func appendHeader(buffer []byte, rules Rules, assetCount int) []byte {
	buffer = append(buffer, encodingVersion)
	for _, value := range [...]int64{
		int64(rules.ListingDeposit), int64(rules.SaleFee), int64(rules.MaxListingDuration),
		int64(rules.InventoryCapacity), int64(rules.LedgerRetention), rules.LedgerSizeLimitBytes,
		int64(rules.KeyRetention), int64(assetCount),
	} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func appendAsset(buffer []byte, asset *Asset) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(asset.ID))
	buffer = wire.AppendBytes(buffer, asset.Name)
	buffer = wire.AppendBytes(buffer, asset.DisplayName)
	buffer = wire.AppendBytes(buffer, asset.Category)
	if buffer = wire.AppendBool(append(buffer, byte(asset.Kind)), asset.IsSoulbound); asset.hasAttributes() {
		buffer[len(buffer)-1] |= attributesFlag
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, string(asset.DisplayNames)), string(asset.Properties))
	}
	return binary.AppendUvarint(buffer, uint64(asset.BalanceLimit))
}

// latestDecoded lets a node's shards share one Catalog. A copy for each would take as
// much of every garbage collection as the rest of their state.
var latestDecoded struct {
	sync.Mutex
	digest  [sha256.Size]byte
	catalog weak.Pointer[Catalog]
}

// Decode parses and validates an encoding written by Append. The result does
// not alias data, and may be that of an earlier call with the same encoding.
func Decode(data []byte) (*Catalog, error) {
	digest := sha256.Sum256(data)
	latestDecoded.Lock()
	defer latestDecoded.Unlock()
	if known := latestDecoded.catalog.Value(); known != nil && latestDecoded.digest == digest {
		return known, nil
	}
	decoded, err := requireCurrency(DecodePartial(data))
	if err == nil {
		latestDecoded.digest, latestDecoded.catalog = digest, weak.Make(decoded)
	}
	return decoded, err
}

// DecodePartial is Decode for a partial catalog.
func DecodePartial(data []byte) (*Catalog, error) {
	decoded, err := decodeContents(data)
	if err != nil {
		return nil, err
	}
	created, err := newPartial(decoded.rules, decoded.assets)
	if err == nil {
		created.revision = decoded.revision
	}
	return created, err
}

func decodeContents(data []byte) (*contents, error) {
	// All names are parts of text, which is one object for the collector.
	decoder, text := wire.NewDecoder(data), string(data)
	readText := func() string {
		length := len(decoder.ReadBytes())
		end := len(text) - decoder.Len()
		return text[end-length : end]
	}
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
		asset := &assets[index]
		*asset = Asset{ID: AssetID(readBounded(math.MaxUint32)), Name: readText(), DisplayName: readText(), Category: readText(), Kind: Kind(decoder.ReadUint8())}
		flags := decoder.ReadUint8()
		if asset.IsSoulbound = flags&^attributesFlag != 0; flags&attributesFlag != 0 {
			if asset.DisplayNames, asset.Properties = Translations(readText()), Properties(readText()); !asset.hasAttributes() {
				decoder.Fail()
			}
		}
		asset.BalanceLimit = int64(decoder.ReadUvarint())
	}
	revision := decoder.ReadOptional(tagRevision)
	if decoder.Err() != nil || decoder.Len() != 0 {
		return nil, fmt.Errorf("decode catalog: %w", wire.ErrMalformed)
	}
	return &contents{rules, assets, revision}, nil
}
