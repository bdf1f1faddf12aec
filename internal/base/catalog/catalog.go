// Package catalog defines the assets of a world, which are its currencies and
// item types, and the rules that apply to all of them. Operators edit a TOML
// file; the replicated log carries a deterministic binary encoding.
package catalog

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// AssetID identifies a currency or an item type. Zero means no asset.
type AssetID uint32

// Kind is how a player holds an asset.
type Kind uint8

// The values are part of the stored format.
const (
	// KindCurrency is a balance that can pay for listings and uses no inventory slot.
	KindCurrency Kind = iota + 1
	// KindStackable is a quantity of identical items in one inventory slot.
	KindStackable
	// KindUnique is an item with a serial number. Each copy uses one inventory slot.
	KindUnique
)

var kindNames = [...]string{KindCurrency: "currency", KindStackable: "stackable", KindUnique: "unique"}

func (k Kind) isValid() bool { return k >= KindCurrency && k <= KindUnique }

// String returns the kind's name in the catalog file.
func (k Kind) String() string {
	if !k.isValid() {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Asset is a currency or an item type.
type Asset struct {
	ID AssetID
	// Name identifies the asset in the API.
	Name        string
	DisplayName string
	Category    string
	Kind        Kind
	// IsSoulbound forbids transferring, listing and trading the asset.
	IsSoulbound bool
	// BalanceLimit is the greatest quantity that one player can hold. It is
	// positive. An update may lower it below an existing balance.
	BalanceLimit int64
}

// BasisPoints is a fraction in units of 0.01%, at most MaxBasisPoints.
type BasisPoints uint16

// MaxBasisPoints is 100%.
const MaxBasisPoints BasisPoints = 10_000

// ApplyTo returns the fraction of amount, rounded down. It cannot overflow.
// amount must not be negative.
func (b BasisPoints) ApplyTo(amount int64) int64 {
	high, low := bits.Mul64(uint64(amount), uint64(b))
	quotient, _ := bits.Div64(high, low, uint64(MaxBasisPoints))
	return int64(quotient)
}

// ApplyRoundedUp is ApplyTo, rounded up.
func (b BasisPoints) ApplyRoundedUp(amount int64) int64 {
	return amount - (MaxBasisPoints - b).ApplyTo(amount)
}

// Rules are the settings that do not belong to one asset.
type Rules struct {
	// ListingDeposit is the fraction of the asking price that a seller deposits.
	ListingDeposit BasisPoints
	// SaleFee is the fraction of a sale's proceeds that is sunk.
	SaleFee            BasisPoints
	MaxListingDuration time.Duration
	// InventoryCapacity is the number of slots per player.
	InventoryCapacity int
	// LedgerRetention is the age after which ledger entries are pruned.
	LedgerRetention time.Duration
	// LedgerSizeLimitBytes is the size per shard above which the oldest ledger
	// entries are pruned before LedgerRetention. Zero means no limit.
	LedgerSizeLimitBytes int64
	// KeyRetention is the age up to which a UUIDv7 idempotency key returns its result.
	KeyRetention time.Duration
}

// denseIDCount bounds the table that resolves small IDs without hashing.
const denseIDCount = 1 << 18

// checksumMultiplier is odd, so that multiplying by it loses no bit.
const checksumMultiplier = 0x9e3779b97f4a7c15

// contents is what the encoding of a catalog or a patch has.
type contents struct {
	rules Rules
	// assets is sorted by ID.
	assets   []Asset
	revision uint64
}

// idIndex depends only on the IDs, names and kinds of a catalog's assets.
type idIndex struct {
	// ids and currencies have the order of assets.
	ids, currencies []AssetID
	// byDenseID and bySparseID have indexes of assets plus one, so that zero means none.
	byDenseID    []int32
	bySparseID   map[AssetID]int32
	nameChecksum uint64
}

// Catalog is an immutable, validated set of assets and rules. It is safe for
// concurrent use. Callers must not modify what its methods return.
type Catalog struct {
	contents
	idIndex
	// idsByFoldedName has the names in lower case.
	idsByFoldedName map[string]AssetID
	// assetHashSum is the sum of hashAsset over assets.
	assetHashSum uint64
	// categories and names are built at their first use, so only a catalog that serves searches has them.
	categories                map[string]*Selection
	names                     *nameIndex
	categoriesOnce, namesOnce sync.Once
	// baseTexts is the first part of names, or that of an earlier catalog, or nil.
	baseTexts atomic.Pointer[textIndex]
}

// New validates rules and a copy of assets and returns their Catalog.
func New(rules Rules, assets []Asset) (*Catalog, error) {
	return requireCurrency(newPartial(rules, assets))
}

// newPartial is New for a partial catalog.
func newPartial(rules Rules, assets []Asset) (*Catalog, error) {
	if err := validateRules(rules); err != nil {
		return nil, err
	}
	if err := validateAssets(assets); err != nil {
		return nil, err
	}
	catalog := &Catalog{
		contents:        contents{rules: rules, assets: slices.SortedFunc(slices.Values(assets), func(a, b Asset) int { return int(int64(a.ID) - int64(b.ID)) })},
		idsByFoldedName: make(map[string]AssetID, len(assets)),
	}
	catalog.idIndex = buildIDIndex(catalog.assets)
	for _, asset := range catalog.assets {
		catalog.idsByFoldedName[strings.ToLower(asset.Name)] = asset.ID
		catalog.assetHashSum += hashAsset(asset)
	}
	return catalog, nil
}

// buildIDIndex takes assets in ascending order of ID.
func buildIDIndex(assets []Asset) idIndex {
	denseCount := sort.Search(len(assets), func(index int) bool { return assets[index].ID >= denseIDCount })
	built := idIndex{ids: make([]AssetID, len(assets)), bySparseID: make(map[AssetID]int32, len(assets)-denseCount)}
	if len(assets) > 0 {
		built.byDenseID = make([]int32, min(assets[len(assets)-1].ID, denseIDCount-1)+1)
	}
	for index := range assets {
		asset := &assets[index]
		built.ids[index] = asset.ID
		built.nameChecksum = (built.nameChecksum^uint64(asset.ID))*checksumMultiplier + xxhash.Sum64String(asset.Name)
		if asset.Kind == KindCurrency {
			built.currencies = append(built.currencies, asset.ID)
		}
		if asset.ID < denseIDCount {
			built.byDenseID[asset.ID] = int32(index + 1)
		} else {
			built.bySparseID[asset.ID] = int32(index + 1)
		}
	}
	return built
}

// GetRules returns the catalog's rules.
func (c *Catalog) GetRules() Rules { return c.rules }

// GetAsset returns the asset with the given ID, or nil.
func (c *Catalog) GetAsset(id AssetID) *Asset {
	if index := c.findIndex(id); index >= 0 {
		return &c.assets[index]
	}
	return nil
}

// findIndex returns the index in assets of the asset with the given ID, or -1.
func (c *Catalog) findIndex(id AssetID) int32 {
	if id < AssetID(len(c.byDenseID)) {
		return c.byDenseID[id] - 1
	}
	return c.bySparseID[id] - 1
}

// FindAsset returns the asset with the given name, or nil.
func (c *Catalog) FindAsset(name string) *Asset {
	// Unlike strings.ToLower, this does not allocate for a valid name.
	folded := append(make([]byte, 0, 64), name...)
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	if asset := c.GetAsset(c.idsByFoldedName[string(folded)]); asset != nil && asset.Name == name {
		return asset
	}
	return nil
}

// GetAssetName returns the name of the asset with the given ID: "" for zero,
// and "#ID" for an asset that only a later catalog defines.
func (c *Catalog) GetAssetName(id AssetID) string {
	if asset := c.GetAsset(id); asset != nil {
		return asset.Name
	}
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("#%d", id)
}

// ListAssets returns all assets in ascending order of ID.
func (c *Catalog) ListAssets() []Asset { return c.assets }

// ListIDs returns the IDs of all assets in ascending order.
func (c *Catalog) ListIDs() []AssetID { return c.ids }

// GetNameChecksum identifies the IDs and names of all assets. It is the same in every process.
func (c *Catalog) GetNameChecksum() uint64 { return c.nameChecksum }

// CountCurrencies returns the number of assets of KindCurrency.
func (c *Catalog) CountCurrencies() int { return len(c.currencies) }

// ListCurrencies returns the IDs of the assets of KindCurrency in ascending order.
func (c *Catalog) ListCurrencies() []AssetID { return c.currencies }

// CheckUpdate returns an error unless next can replace c. Stored balances,
// listings and ledger entries refer to assets by ID, so an update cannot
// remove an asset or change its name or kind. Everything else may change.
func (c *Catalog) CheckUpdate(next *Catalog) error {
	for _, asset := range c.assets {
		switch updated := next.GetAsset(asset.ID); {
		case updated == nil:
			return fmt.Errorf("asset id=%d (%q) is missing; an update cannot remove an asset", asset.ID, asset.Name)
		case updated.Name != asset.Name:
			return fmt.Errorf("asset id=%d has name=%q, but must keep name=%q; change display_name instead",
				asset.ID, updated.Name, asset.Name)
		case updated.Kind != asset.Kind:
			return fmt.Errorf("asset %q has kind=%q, but must keep kind=%q", asset.Name, updated.Kind, asset.Kind)
		}
	}
	return nil
}
