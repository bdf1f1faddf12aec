package catalog

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

const (
	// DefaultBalanceLimit applies to an asset without a balance_limit.
	DefaultBalanceLimit int64 = 1_000_000_000_000_000

	fileFormatVersion = 1
)

//go:embed default.toml
var defaultFile string

var parseDefault = sync.OnceValue(func() *Catalog {
	catalog, err := Parse([]byte(defaultFile))
	if err != nil {
		panic(fmt.Sprintf("embedded default catalog is invalid: %v", err))
	}
	return catalog
})

// GetDefault returns the sample catalog that development worlds and benchmarks use.
func GetDefault() *Catalog { return parseDefault() }

// GetDefaultFile returns the TOML source of GetDefault.
func GetDefaultFile() []byte { return []byte(defaultFile) }

// fileContents is the TOML schema. Integers are int64 so that a range error
// can name its field and value.
type fileContents struct {
	FormatVersion int64       `toml:"format_version"`
	Assets        []fileAsset `toml:"assets"`
	Market        struct {
		ListingDeposit     int64  `toml:"listing_deposit_basis_points"`
		SaleFee            int64  `toml:"sale_fee_basis_points"`
		MaxListingDuration string `toml:"max_listing_duration"`
	} `toml:"market"`
	Inventory struct {
		CapacitySlots int `toml:"capacity_slots"`
	} `toml:"inventory"`
	Retention struct {
		Ledger              string `toml:"ledger"`
		LedgerBytesPerShard int64  `toml:"ledger_bytes_per_shard"`
		IdempotencyKeys     string `toml:"idempotency_keys"`
	} `toml:"retention"`
}

type fileAsset struct {
	ID           int64             `toml:"id"`
	Name         string            `toml:"name"`
	DisplayName  string            `toml:"display_name,omitempty"`
	Category     string            `toml:"category,omitempty"`
	Kind         string            `toml:"kind"`
	IsSoulbound  bool              `toml:"soulbound,omitempty"`
	BalanceLimit *int64            `toml:"balance_limit,omitempty"`
	DisplayNames map[string]string `toml:"display_names,omitempty"`
	Properties   map[string]int64  `toml:"properties,omitempty"`
}

// LoadFile parses the TOML catalog at path.
func LoadFile(path string) (*Catalog, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read catalog: %w", err)
	}
	catalog, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("catalog %s: %w", path, err)
	}
	return catalog, nil
}

// Parse parses and validates a TOML catalog. An unknown key is an error.
func Parse(data []byte) (*Catalog, error) { return requireCurrency(ParsePartial(data)) }

// ParsePartial is Parse for a partial catalog.
func ParsePartial(data []byte) (*Catalog, error) {
	file := fileContents{FormatVersion: fileFormatVersion}
	file.Market.MaxListingDuration = "48h"
	file.Inventory.CapacitySlots = 100_000
	file.Retention.Ledger = "168h"
	file.Retention.IdempotencyKeys = "24h"
	if err := tomlfile.Decode(data, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != fileFormatVersion {
		return nil, fmt.Errorf("format_version=%d is not supported; this release reads %d", file.FormatVersion, fileFormatVersion)
	}
	rules, err := file.convertRules()
	if err != nil {
		return nil, err
	}
	assets := make([]Asset, len(file.Assets))
	for index, entry := range file.Assets {
		if assets[index], err = entry.convertAsset(); err != nil {
			return nil, wrapAssetError(index, entry.Name, err)
		}
	}
	return newPartial(rules, assets)
}

func (f *fileContents) convertRules() (Rules, error) {
	errs := []error{
		checkRange("market.listing_deposit_basis_points", f.Market.ListingDeposit, 0, int64(MaxBasisPoints)),
		checkRange("market.sale_fee_basis_points", f.Market.SaleFee, 0, int64(MaxBasisPoints)),
	}
	parseDuration := func(field, text string) time.Duration {
		duration, err := time.ParseDuration(text)
		if err != nil {
			errs = append(errs, fmt.Errorf(`%s=%q must be a duration in hours, minutes or seconds, such as "48h"`, field, text))
		}
		return duration
	}
	rules := Rules{
		ListingDeposit:       BasisPoints(f.Market.ListingDeposit),
		SaleFee:              BasisPoints(f.Market.SaleFee),
		MaxListingDuration:   parseDuration("market.max_listing_duration", f.Market.MaxListingDuration),
		InventoryCapacity:    f.Inventory.CapacitySlots,
		LedgerRetention:      parseDuration("retention.ledger", f.Retention.Ledger),
		LedgerSizeLimitBytes: f.Retention.LedgerBytesPerShard,
		KeyRetention:         parseDuration("retention.idempotency_keys", f.Retention.IdempotencyKeys),
	}
	return rules, errors.Join(errs...)
}

func (f fileAsset) convertAsset() (Asset, error) {
	if err := checkRange("id", f.ID, 1, math.MaxUint32); err != nil {
		return Asset{}, err
	}
	kindIndex := slices.Index(kindNames[:], strings.ToLower(f.Kind))
	if kindIndex <= 0 {
		return Asset{}, fmt.Errorf(`kind=%q must be "currency", "stackable" or "unique"`, f.Kind)
	}
	asset := Asset{
		ID:           AssetID(f.ID),
		Name:         f.Name,
		DisplayName:  cmp.Or(f.DisplayName, deriveDisplayName(f.Name)),
		Category:     cmp.Or(f.Category, kindNames[kindIndex]),
		Kind:         Kind(kindIndex),
		IsSoulbound:  f.IsSoulbound,
		BalanceLimit: DefaultBalanceLimit,
	}
	if len(f.DisplayNames) > 0 {
		names := map[string]string{}
		for tag, name := range f.DisplayNames {
			locale, _ := NormalizeLocale(tag) // validateAsset checks it.
			if _, exists := names[locale]; exists {
				return Asset{}, fmt.Errorf("display_names has locale=%q twice", locale)
			}
			names[locale] = name
		}
		asset.DisplayNames = NewTranslations(names)
	}
	if asset.Properties = NewProperties(f.Properties); f.BalanceLimit != nil {
		asset.BalanceLimit = *f.BalanceLimit
	}
	return asset, nil
}

// deriveDisplayName converts "copper_ore" to "Copper Ore".
func deriveDisplayName(name string) string {
	words := strings.Fields(strings.ReplaceAll(name, "_", " "))
	for index, word := range words {
		words[index] = strings.ToUpper(word[:1]) + word[1:]
	}
	return strings.Join(words, " ")
}
