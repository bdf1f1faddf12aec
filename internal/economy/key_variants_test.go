package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestKeyOfVersion1IsFoundInItsOtherSpellings(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]string{
		{strings.ToUpper(economytest.LowerCaseUUID), economytest.LowerCaseUUID, "9B" + economytest.LowerCaseUUID[2:]}, {economytest.LowerCaseUUID, strings.ToUpper(economytest.LowerCaseUUID)},
		{"e\u0301e\u0301", "\u00e9\u00e9", "\u00e9e\u0301"}, {`{\"order\":\"a\\b\"}`, `{"order":"a\b"}`},
	} {
		for _, versions := range [][]format.Version{{format.Version3}, {format.Version2, format.Version3}} {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(format.Version1)
			ana := w.AddPlayer(0, 1000)
			w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: keys[0], Text: chargeText, IsFromOldNode: true})
			for _, version := range versions {
				w.SetVersion(version)
				w.MintAsset(w.AddPlayer(0, 0), "gems", 1)
			}
			// The later rounds find the key on disk.
			for range 4 {
				for _, key := range keys {
					w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: chargeText})
					w.RequireAssets(ana, "gold=900")
					w.RequireRedirectedWrite("key_conflict", economytest.KeyedWrite{Player: ana, Key: key, Text: "claim_deliveries {}"})
					w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: key, Text: "abandon_key {}"})
					economytest.RequireEqual(t, "status", getKeyStatus(w, ana, key, ""), "")
				}
				w.AdvanceTime(2 * time.Minute)
				w.RestartLeaders()
			}
		}
	}
}

func TestMixedCaseKeyOfVersion1IsFoundInLowerCase(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	ana := w.AddPlayer(0, 1000)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "9B" + economytest.LowerCaseUUID[2:], Text: chargeText, IsFromOldNode: true})
	w.SetVersion(format.Latest)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: "9B" + economytest.LowerCaseUUID[2:], Text: chargeText})
	w.RequireAssets(ana, "gold=900")
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: economytest.LowerCaseUUID, Text: chargeText})
	var failure error
	if balance := w.ReadOwnership(ana, "gold").Total; balance != 900 {
		failure = fmt.Errorf("gold=%d after one charge of 100 and its retry, expected 900", balance)
	}
	expectedfailure.Require(t, "K8", failure)
}

func TestEscapedKeyIsAnotherKeyAfterVersion1(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	ana := w.AddPlayer(0, 1000)
	w.SetVersion(format.Version3)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: `a\\b`, Text: chargeText})
	economytest.RequireEqual(t, "status", getKeyStatus(w, ana, `a\b`, ""), "key_not_found")
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: `a\b`, Text: chargeText})
	w.RequireAssets(ana, "gold=800")
}

func TestNodeOfVersion1CannotExecuteAnotherSpellingAfterTheFinalization(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	ana := w.AddPlayer(0, 1000)
	w.SetVersion(format.Version3)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: `a"b`, Text: chargeText})
	w.RestartLeaders()
	w.RequireRedirectedWrite("unavailable", economytest.KeyedWrite{Player: ana, Key: `a\"b`, Text: chargeText, IsFromOldNode: true})
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: w.NewKey(), Text: chargeText, IsFromOldNode: true})
	w.RequireAssets(ana, "gold=800")
}

func TestWriteOfVersion1IsFoundWithItsAmountsInAnotherOrder(t *testing.T) {
	t.Parallel()
	const gold, ore, herb, oneOre = "{asset: 'gold' quantity: 1}", "{asset: 'ore' quantity: 2}", "{asset: 'herb' quantity: 3}", "{asset: 'ore' quantity: 1}"
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	ana := w.AddPlayer(0, 0)
	buildMint := func(amounts ...string) economytest.KeyedWrite {
		return economytest.KeyedWrite{Player: ana, Key: "loot", Text: fmt.Sprintf("mint {reason: 'loot' amounts [%s]}", strings.Join(amounts, ", "))}
	}
	w.RequireRedirectedWrite("ok", buildMint(herb, gold, ore))
	w.SetVersion(format.Version3)
	w.RequireRedirectedWrite("ok", buildMint(gold, ore, herb))
	w.RequireRedirectedWrite("ok", buildMint(oneOre, herb, gold, oneOre))
	w.RequireRedirectedWrite("key_conflict", buildMint(herb, gold, oneOre))
	w.RequireAssets(ana, "gold=1 ore=2 herb=3")
}
