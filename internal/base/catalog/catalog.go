// Package catalog defines the assets of a world, which are its currencies and
// item types, and the rules that apply to all of them. Operators edit a TOML
// file; the replicated log carries a deterministic binary encoding.
package catalog

import (
	"cmp"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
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
	// DisplayNames and Properties are for searches, and change no rule.
	DisplayNames Translations
	Properties   Properties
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

// Catalog is an immutable, validated set of assets and rules. It is safe for
// concurrent use. Callers must not modify what its methods return.
type Catalog struct {
	rules    Rules
	revision uint64
	assetTable
	// categories, names and properties are built at their first use, so only a catalog that serves searches has them.
	categories                                map[string]*Selection
	names                                     atomic.Pointer[nameIndex]
	properties                                *propertyIndex
	categoriesOnce, namesOnce, propertiesOnce sync.Once
	// baseTexts and baseProperties are complete indexes of this catalog or an earlier one, or nil.
	baseTexts      atomic.Pointer[textIndex]
	baseProperties atomic.Pointer[propertyIndex]
	// sortedAssets is the result of ListAssets.
	sortedAssets     []Asset
	sortedAssetsOnce sync.Once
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
	if len(assets) > MaxAssetCount {
		return nil, fmt.Errorf("assets has %d entries; the limit is %d", len(assets), MaxAssetCount)
	}
	created := &Catalog{rules: rules}
	for index := range assets {
		asset := &assets[index]
		if err := cmp.Or(validateAsset(asset), created.checkUnused(asset)); err != nil {
			return nil, wrapAssetError(index, asset.Name, err)
		}
		created.addAsset(asset)
	}
	created.finishChanges()
	return created, nil
}

// GetRules returns the catalog's rules.
func (c *Catalog) GetRules() Rules { return c.rules }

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

// ListAssets returns all assets in ascending order of ID. The first call copies them, so a node uses ListIDs or ListChangedAssets.
func (c *Catalog) ListAssets() []Asset {
	c.sortedAssetsOnce.Do(func() { c.sortedAssets = copyAssets(c.ListChangedAssets(nil)) })
	return c.sortedAssets
}

func copyAssets(assets []*Asset) []Asset {
	copied := make([]Asset, len(assets))
	for index, asset := range assets {
		copied[index] = *asset
	}
	return copied
}

// CheckUpdate returns an error unless next can replace c. Stored balances,
// listings and ledger entries refer to assets by ID, so an update cannot
// remove an asset or change its name or kind. Everything else may change.
func (c *Catalog) CheckUpdate(next *Catalog) error {
	for _, asset := range c.ListChangedAssets(next) {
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
