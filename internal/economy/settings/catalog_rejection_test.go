package settings_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestRejectedCatalogUpdateKeepsItsResponseAndItsPayload(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	encodeUpdate := func(key, file string, isConfirmed bool) *command.Command {
		return w.EncodeOperatorWrite(key, fmt.Sprintf("update_catalog {catalog_toml: %q confirm_pruning: %t}", file, isConfirmed))
	}
	getMessage := func(key, file string) string {
		request := encodeUpdate(key, file, false)
		result, assets := w.RequireOperatorWrite("invalid_argument", request), w.Shards[0].Leader.State.GetCatalog()
		translator := protocol.Translator{Layout: w.Layout, Catalog: assets, Version: format.Latest}
		return translator.ExplainFailure(request.Append(nil), result.Code, protocol.BuildResultError(&result, w.Layout, assets)).GetMessage()
	}
	earlierKey, key, shorter := w.NewKey(), w.NewKey(), economytest.CatalogTOML+"[retention]\nledger = '100h'"
	w.SetVersion(format.Version2)
	w.RequireOperatorWrite("ok", encodeUpdate(earlierKey, economytest.CatalogTOML, true))
	w.SetVersion(format.Version3)
	original := getMessage(key, shorter)
	w.RequireOperatorWrite("key_conflict", encodeUpdate(key, shorter, true))
	confirmedKey := w.NewKey()
	w.RequireOperatorWrite("ok", encodeUpdate(confirmedKey, shorter, true))
	fromVersion1 := encodeUpdate(confirmedKey, shorter, true)
	fromVersion1.OperatorRequest = nil
	w.RequireOperatorWrite("ok", fromVersion1)
	economytest.RequireEqual(t, "message of a retry", getMessage(key, shorter), original)
	w.RequireOperatorWrite("ok", encodeUpdate(earlierKey, economytest.CatalogTOML, true))

	omitting := getMessage(w.NewKey(), strings.ReplaceAll(economytest.CatalogTOML, ", soulbound = true", ""))
	economytest.RequireEqual(t, omitting+" names the keys", strings.Contains(omitting, "(retention.ledger; soulbound of assets, first of honor)"), true)
}
