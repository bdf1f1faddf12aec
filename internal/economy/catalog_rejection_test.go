package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestRejectedCatalogUpdateKeepsItsResponseAndItsPayload(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	encodeUpdate := func(key, file string, isConfirmed bool) *command.Command {
		return w.encodeOperatorWrite(key, fmt.Sprintf("update_catalog {catalog_toml: %q confirm_pruning: %t}", file, isConfirmed))
	}
	getMessage := func(key, file string) string {
		request := encodeUpdate(key, file, false)
		result, assets := w.requireOperatorWrite("invalid_argument", request), w.shards[0].leader.state.GetCatalog()
		translator := protocol.Translator{Layout: w.layout, Catalog: assets, Version: format.Latest}
		return translator.ExplainFailure(request.Append(nil), result.Code, protocol.BuildResultError(&result, w.layout, assets)).GetMessage()
	}
	earlierKey, key, shorter := w.newKey(), w.newKey(), testCatalog+"[retention]\nledger = '100h'"
	w.setVersion(format.Version2)
	w.requireOperatorWrite("ok", encodeUpdate(earlierKey, testCatalog, true))
	w.setVersion(format.Version3)
	original := getMessage(key, shorter)
	w.requireOperatorWrite("key_conflict", encodeUpdate(key, shorter, true))
	confirmedKey := w.newKey()
	w.requireOperatorWrite("ok", encodeUpdate(confirmedKey, shorter, true))
	fromVersion1 := encodeUpdate(confirmedKey, shorter, true)
	fromVersion1.OperatorRequest = nil
	w.requireOperatorWrite("ok", fromVersion1)
	requireEqual(t, "message of a retry", getMessage(key, shorter), original)
	w.requireOperatorWrite("ok", encodeUpdate(earlierKey, testCatalog, true))

	omitting := getMessage(w.newKey(), strings.ReplaceAll(testCatalog, ", soulbound = true", ""))
	requireEqual(t, omitting+" names the keys", strings.Contains(omitting, "(retention.ledger; soulbound of assets, first of honor)"), true)
}
