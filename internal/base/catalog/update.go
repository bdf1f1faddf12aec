package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

// maxListedChanges bounds the length of an error.
const maxListedChanges = 10

// Change is one difference between a catalog and a file that would replace it.
type Change struct {
	// Key is that of the file, such as "market.sale_fee_basis_points" or "assets.gold.soulbound".
	Key string
	// Old is empty for a new asset.
	Old, New string
	// IsOmitted means that the file lacks Key, so that New is only the default.
	IsOmitted bool
	// IsPruning means that history is deleted earlier, and so possibly at once.
	IsPruning bool
}

func (c Change) String() string {
	if c.Old == "" {
		return fmt.Sprintf("%s: new, %s", c.Key, c.New)
	}
	return fmt.Sprintf("%s: %s -> %s", c.Key, c.Old, c.New)
}

// setting is a key of the file with its value in TOML syntax.
type setting struct{ key, value string }

func formatDuration(duration time.Duration) string {
	text := duration.String()
	for _, zeroSuffix := range [...]string{"m0s", "h0m"} {
		if strings.HasSuffix(text, zeroSuffix) {
			text = text[:len(text)-2]
		}
	}
	return strconv.Quote(text)
}

const (
	keyLedgerRetention = "retention.ledger"
	keyLedgerSizeLimit = "retention.ledger_bytes_per_shard"
	keyKeyRetention    = "retention.idempotency_keys"
)

func (r Rules) listSettings() []setting {
	return []setting{
		{"market.listing_deposit_basis_points", fmt.Sprint(r.ListingDeposit)},
		{"market.sale_fee_basis_points", fmt.Sprint(r.SaleFee)},
		{"market.max_listing_duration", formatDuration(r.MaxListingDuration)},
		{"inventory.capacity_slots", fmt.Sprint(r.InventoryCapacity)},
		{keyLedgerRetention, formatDuration(r.LedgerRetention)},
		{keyLedgerSizeLimit, fmt.Sprint(r.LedgerSizeLimitBytes)},
		{keyKeyRetention, formatDuration(r.KeyRetention)},
	}
}

// listSettings returns the keys that an update may change.
func (a Asset) listSettings() []setting {
	return []setting{
		{"display_name", strconv.Quote(a.DisplayName)}, {"category", strconv.Quote(a.Category)},
		{"soulbound", fmt.Sprint(a.IsSoulbound)}, {"balance_limit", fmt.Sprint(a.BalanceLimit)},
		{"display_names", a.DisplayNames.String()}, {"properties", a.Properties.String()},
	}
}

// findChangedSettings returns a bit for each element of listSettings that differs in next.
func (a *Asset) findChangedSettings(next *Asset) (mask byte) {
	for index, isChanged := range [...]bool{
		a.DisplayName != next.DisplayName, a.Category != next.Category, a.IsSoulbound != next.IsSoulbound, a.BalanceLimit != next.BalanceLimit,
		a.DisplayNames != next.DisplayNames, a.Properties != next.Properties,
	} {
		if isChanged {
			mask |= 1 << index
		}
	}
	return mask
}

// isPruning reports whether the value of key in next keeps less history than that in r.
func (r Rules) isPruning(key string, next Rules) bool {
	switch key {
	case keyLedgerRetention:
		return next.LedgerRetention < r.LedgerRetention
	case keyLedgerSizeLimit:
		return next.LedgerSizeLimitBytes != 0 && (r.LedgerSizeLimitBytes == 0 || next.LedgerSizeLimitBytes < r.LedgerSizeLimitBytes)
	case keyKeyRetention:
		return next.KeyRetention < r.KeyRetention
	}
	return false
}

// Omissions says which keys a catalog's file lacks. It has one byte for the rules, and then
// one for each asset in the order of ListAssets. Bit i stands for element i of listSettings.
type Omissions []byte

// invertedAssetBits are those of display_names and properties. They are set if the file has the key,
// so that a file without either has the same Omissions as in the binaries that do not know them.
const invertedAssetBits = 0b110000

// getAssetBits returns a bit for each key that the asset at an index of ListAssets omits.
func (o Omissions) getAssetBits(assetIndex int) byte {
	if 1+assetIndex >= len(o) {
		return 0
	}
	return o[1+assetIndex] ^ invertedAssetBits
}

func (o Omissions) containsRule(settingIndex int) bool {
	return len(o) > 0 && o[0]>>settingIndex&1 != 0
}

// FindOmissions returns the omissions of file, for which Parse has returned parsed.
func FindOmissions(parsed *Catalog, file []byte) (Omissions, error) {
	tables, err := tomlfile.DecodeTable[fileContents](file)
	if err != nil {
		return nil, err
	}
	omissions := make(Omissions, 1+parsed.CountAssets())
	for index, rule := range parsed.rules.listSettings() {
		tableName, key, _ := strings.Cut(rule.key, ".")
		if table, _ := tables[tableName].(map[string]any); table[key] == nil {
			omissions[0] |= 1 << index
		}
	}
	tablesByID := map[AssetID]map[string]any{}
	assetTables, _ := tables["assets"].([]any)
	for _, element := range assetTables {
		table, _ := element.(map[string]any)
		id, _ := table["id"].(int64)
		tablesByID[AssetID(id)] = table
	}
	assetSettings := Asset{}.listSettings()
	for assetIndex, asset := range parsed.ListAssets() {
		omissions[1+assetIndex] = invertedAssetBits
		for index, value := range assetSettings {
			if tablesByID[asset.ID][value.key] == nil {
				omissions[1+assetIndex] ^= 1 << index
			}
		}
	}
	return omissions, nil
}

// ListChanges compares c with next, whose file has omissions, under the rules of version.
func (c *Catalog) ListChanges(next *Catalog, omissions Omissions) (changes []Change) {
	currentSettings := c.rules.listSettings()
	for index, updated := range next.rules.listSettings() {
		if current := currentSettings[index]; current != updated {
			changes = append(changes, Change{updated.key, current.value, updated.value, omissions.containsRule(index), c.rules.isPruning(updated.key, next.rules)})
		}
	}
	for assetIndex, updated := range next.ListAssets() {
		switch current := c.GetAsset(updated.ID); {
		case current == nil:
			changes = append(changes, Change{Key: "assets." + updated.Name, New: fmt.Sprintf("id=%d kind=%s", updated.ID, updated.Kind)})
		case current.Name != updated.Name || current.Kind != updated.Kind:
			// CheckUpdate refuses it.
		case *current != updated:
			currentSettings = current.listSettings()
			for index, value := range updated.listSettings() {
				if old := currentSettings[index]; old != value {
					changes = append(changes, Change{"assets." + updated.Name + "." + value.key, old.value, value.value, omissions.getAssetBits(assetIndex)>>index&1 != 0, false})
				}
			}
		}
	}
	return changes
}

// CheckChanges refuses a reset by omission, and pruning unless it is confirmed.
// confirmationName is the option or field with which the caller can confirm it.
func CheckChanges(changes []Change, isPruningConfirmed bool, confirmationName string) error {
	var omitted, pruning []string
	for _, change := range changes {
		if change.IsOmitted {
			omitted = append(omitted, change.String())
		} else if change.IsPruning && !isPruningConfirmed {
			pruning = append(pruning, change.String())
		}
	}
	var errs []error
	if len(omitted) > maxListedChanges {
		omitted = append(omitted[:maxListedChanges], fmt.Sprintf("and %d more", len(omitted)-maxListedChanges))
	}
	if len(omitted) > 0 {
		errs = append(errs, errors.New(formatOmissions(omitted)))
	}
	if len(pruning) > 0 {
		errs = append(errs, errors.New(formatPruning(pruning, confirmationName)))
	}
	return errors.Join(errs...)
}

// FormatFile returns a file that Parse turns into an equal catalog. It states
// every rule, and each key of an asset that differs from its default.
func (c *Catalog) FormatFile() ([]byte, error) {
	file := bytes.NewBufferString(fmt.Sprintf("format_version = %d\n\n", fileFormatVersion))
	var list struct {
		Assets []fileAsset `toml:"assets,inline,multiline"`
	}
	for _, asset := range c.ListAssets() {
		entry := fileAsset{ID: int64(asset.ID), Name: asset.Name, Kind: asset.Kind.String(), IsSoulbound: asset.IsSoulbound}
		if asset.DisplayName != deriveDisplayName(asset.Name) {
			entry.DisplayName = asset.DisplayName
		}
		if asset.Category != entry.Kind {
			entry.Category = asset.Category
		}
		if asset.BalanceLimit != DefaultBalanceLimit {
			entry.BalanceLimit = &asset.BalanceLimit
		}
		entry.DisplayNames, entry.Properties = asset.DisplayNames.BuildMap(), asset.Properties.BuildMap()
		list.Assets = append(list.Assets, entry)
	}
	if err := toml.NewEncoder(file).Encode(list); err != nil {
		return nil, err
	}
	lastTableName := ""
	for _, rule := range c.rules.listSettings() {
		tableName, key, _ := strings.Cut(rule.key, ".")
		if tableName != lastTableName {
			fmt.Fprintf(file, "\n[%s]\n", tableName)
		}
		fmt.Fprintf(file, "%s = %s\n", key, rule.value)
		lastTableName = tableName
	}
	return file.Bytes(), nil
}
