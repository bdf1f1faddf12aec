package economytest

import (
	"regexp"
	"strings"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// SetVersionedTrading executes the trading switch under a new key on the shard of player.
func (w *World) SetVersionedTrading(player string, isEnabled bool, version hlc.Timestamp) command.Result {
	w.T.Helper()
	return w.RequireWrite("ok", player, "control_version: %d set_switch {feature: FEATURE_TRADING enabled: %t}", version, isEnabled)
}

// RequireTradingEverywhere checks the trading switch of every shard.
func (w *World) RequireTradingEverywhere(isEnabled bool) {
	w.T.Helper()
	for _, shard := range w.Shards {
		RequireEqual(w.T, "trading on shard "+shard.ID.String(), !shard.Leader.State.GetView().Settings.IsRequestBlocked(command.OperationBuy), isEnabled)
	}
}

// UpdateAsset replaces the optional keys of an asset of CatalogTOML.
func (w *World) UpdateAsset(asset, keys string) {
	w.T.Helper()
	w.RequireWrite("ok", Operator, "update_catalog {catalog_toml: %q}", FormatCatalogWithAsset(asset, keys))
}

// FormatCatalogWithAsset returns CatalogTOML with the optional keys of asset replaced by keys.
func FormatCatalogWithAsset(asset, keys string) string {
	return regexp.MustCompile(`("`+asset+`", kind = "\w+")[^}]*`).ReplaceAllString(CatalogTOML, "$1, "+keys+" ")
}

// UpdateCatalogFormat takes a catalog in TOML.
const UpdateCatalogFormat = "update_catalog {catalog_toml: %q}"

// FormatCatalogWith returns CatalogTOML with additional assets.
func FormatCatalogWith(assets string) string {
	return strings.Replace(CatalogTOML, "assets = [", "assets = ["+assets, 1)
}
