package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
)

const lowerCaseUUID = "9b2e6f0a-1c3d-4e5f-8a7b-0c1d2e3f4a5b"

func TestKeyOfVersion1IsFoundInItsOtherSpellings(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]string{
		{strings.ToUpper(lowerCaseUUID), lowerCaseUUID, "9B" + lowerCaseUUID[2:]}, {lowerCaseUUID, strings.ToUpper(lowerCaseUUID)},
		{"e\u0301e\u0301", "\u00e9\u00e9", "\u00e9e\u0301"}, {`{\"order\":\"a\\b\"}`, `{"order":"a\b"}`},
	} {
		for _, versions := range [][]format.Version{{format.Version3}, {format.Version2, format.Version3}} {
			w := newCheckedWorld(t)
			w.setVersion(format.Version1)
			ana := w.addPlayer(0, 1000)
			w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: keys[0], text: chargeText, isFromOldNode: true})
			for _, version := range versions {
				w.setVersion(version)
				w.mintAsset(w.addPlayer(0, 0), "gems", 1)
			}
			// The later rounds find the key on disk.
			for range 4 {
				for _, key := range keys {
					w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: chargeText})
					w.requireAssets(ana, "gold=900")
					w.requireRedirectedWrite("key_conflict", keyedWrite{player: ana, key: key, text: "claim_deliveries {}"})
					w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: key, text: "abandon_key {}"})
					requireEqual(t, "status", w.getKeyStatus(ana, key, ""), "")
				}
				w.advanceTime(2 * time.Minute)
				w.restartLeaders()
			}
		}
	}
}

func TestMixedCaseKeyOfVersion1IsFoundInLowerCase(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	ana := w.addPlayer(0, 1000)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "9B" + lowerCaseUUID[2:], text: chargeText, isFromOldNode: true})
	w.setVersion(format.Latest)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: "9B" + lowerCaseUUID[2:], text: chargeText})
	w.requireAssets(ana, "gold=900")
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: lowerCaseUUID, text: chargeText})
	var failure error
	if balance := w.readOwnership(ana, "gold").total; balance != 900 {
		failure = fmt.Errorf("gold=%d after one charge of 100 and its retry, expected 900", balance)
	}
	expectedfailure.Require(t, "K8", failure)
}

func TestEscapedKeyIsAnotherKeyAfterVersion1(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	ana := w.addPlayer(0, 1000)
	w.setVersion(format.Version3)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: `a\\b`, text: chargeText})
	requireEqual(t, "status", w.getKeyStatus(ana, `a\b`, ""), "key_not_found")
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: `a\b`, text: chargeText})
	w.requireAssets(ana, "gold=800")
}

func TestNodeOfVersion1CannotExecuteAnotherSpellingAfterTheFinalization(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	ana := w.addPlayer(0, 1000)
	w.setVersion(format.Version3)
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: `a"b`, text: chargeText})
	w.restartLeaders()
	w.requireRedirectedWrite("unavailable", keyedWrite{player: ana, key: `a\"b`, text: chargeText, isFromOldNode: true})
	w.requireRedirectedWrite("ok", keyedWrite{player: ana, key: w.newKey(), text: chargeText, isFromOldNode: true})
	w.requireAssets(ana, "gold=800")
}

func TestWriteOfVersion1IsFoundWithItsAmountsInAnotherOrder(t *testing.T) {
	t.Parallel()
	const gold, ore, herb, oneOre = "{asset: 'gold' quantity: 1}", "{asset: 'ore' quantity: 2}", "{asset: 'herb' quantity: 3}", "{asset: 'ore' quantity: 1}"
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	ana := w.addPlayer(0, 0)
	buildMint := func(amounts ...string) keyedWrite {
		return keyedWrite{player: ana, key: "loot", text: fmt.Sprintf("mint {reason: 'loot' amounts [%s]}", strings.Join(amounts, ", "))}
	}
	w.requireRedirectedWrite("ok", buildMint(herb, gold, ore))
	w.setVersion(format.Version3)
	w.requireRedirectedWrite("ok", buildMint(gold, ore, herb))
	w.requireRedirectedWrite("ok", buildMint(oneOre, herb, gold, oneOre))
	w.requireRedirectedWrite("key_conflict", buildMint(herb, gold, oneOre))
	w.requireAssets(ana, "gold=1 ore=2 herb=3")
}
