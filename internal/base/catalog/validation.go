package catalog

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// The limits of a catalog.
const (
	MaxAssetCount        = 200_000
	MaxInventoryCapacity = 10_000_000
	// MinKeyRetention is the retention that the idempotency guarantee promises.
	MinKeyRetention = 24 * time.Hour

	maxNameSizeBytes        = 64
	maxDisplayNameSizeBytes = 128
	maxDuration             = 100 * 365 * 24 * time.Hour
)

func checkRange[T ~int | ~int64 | ~uint16](field string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s=%v must be between %v and %v", field, value, minimum, maximum)
	}
	return nil
}

func isAlphanumeric(character byte) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9'
}

func isValidName(name string) bool {
	for index, character := range []byte(name) {
		if !isAlphanumeric(character) && (index == 0 || character != '_' && character != '.' && character != '-') {
			return false
		}
	}
	return len(name) > 0 && len(name) <= maxNameSizeBytes
}

func checkName(field, value string) error {
	if !isValidName(value) {
		return fmt.Errorf("%s=%q must be 1 to 64 ASCII letters, digits, '_', '.' or '-', starting with a letter or digit",
			field, value)
	}
	return nil
}

func validateRules(rules Rules) error {
	return errors.Join(
		checkRange("market.listing_deposit_basis_points", rules.ListingDeposit, 0, MaxBasisPoints),
		checkRange("market.sale_fee_basis_points", rules.SaleFee, 0, MaxBasisPoints),
		checkRange("market.max_listing_duration", rules.MaxListingDuration, time.Second, maxDuration),
		checkRange("inventory.capacity_slots", rules.InventoryCapacity, 1, MaxInventoryCapacity),
		checkRange("retention.ledger", rules.LedgerRetention, time.Second, maxDuration),
		checkRange("retention.ledger_bytes_per_shard", rules.LedgerSizeLimitBytes, 0, 1<<60),
		checkRange("retention.idempotency_keys", rules.KeyRetention, MinKeyRetention, maxDuration),
	)
}

// checkUnused also refuses a name that differs from another only in letter case, because they would be mistaken for each other.
func (t *assetTable) checkUnused(asset *Asset) error {
	if other := t.GetAsset(asset.ID); other != nil {
		return fmt.Errorf("id=%d is already used by %q", asset.ID, other.Name)
	}
	if other := t.findFoldedName(asset.Name); other != nil {
		return fmt.Errorf("name is already used by id=%d (%q)", other.ID, other.Name)
	}
	return nil
}

// requireCurrency passes on the result of a constructor, unless that is a catalog without a currency.
func requireCurrency(created *Catalog, err error) (*Catalog, error) {
	if err == nil && created.CountCurrencies() == 0 {
		return nil, errors.New(`assets must include at least one entry with kind="currency"`)
	}
	return created, err
}

func wrapAssetError(index int, name string, err error) error {
	return fmt.Errorf("assets[%d] (name=%q): %w", index, name, err)
}

func validateAsset(asset *Asset) error {
	switch {
	case asset.ID == 0:
		return errors.New("id=0 must be positive")
	case !asset.Kind.isValid():
		return fmt.Errorf("kind=%d is not a known kind", asset.Kind)
	case asset.BalanceLimit <= 0:
		return fmt.Errorf("balance_limit=%d must be positive", asset.BalanceLimit)
	}
	if err := errors.Join(checkName("name", asset.Name), checkName("category", asset.Category)); err != nil {
		return err
	}
	if err := checkDisplayName("display_name", asset.DisplayName); err != nil || !asset.hasAttributes() {
		return err
	}
	return validateAttributes(asset)
}

func checkDisplayName(field, value string) error {
	if value == "" || len(value) > maxDisplayNameSizeBytes || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("%s=%q must be 1 to %d bytes of UTF-8 without control characters", field, value, maxDisplayNameSizeBytes)
	}
	return nil
}
