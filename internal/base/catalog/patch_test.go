package catalog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func listPointers(assets []Asset) (pointers []*Asset) {
	for index := range assets {
		pointers = append(pointers, &assets[index])
	}
	return pointers
}

// isSameCatalog also checks that the indexes of actual have exactly its assets.
func isSameCatalog(actual, expected *Catalog) bool {
	isMissing := func(asset Asset) bool {
		return actual.FindAsset(asset.Name) != actual.GetAsset(asset.ID) || *actual.GetAsset(asset.ID) != asset
	}
	return bytes.Equal(actual.Append(nil), expected.Append(nil)) && !slices.ContainsFunc(expected.ListAssets(), isMissing) &&
		actual.byFoldedName.count == actual.count && actual.assetHashSum == expected.assetHashSum &&
		actual.GetNameChecksum() == expected.GetNameChecksum() && slices.Equal(actual.ListCurrencies(), expected.ListCurrencies())
}

func TestPatchedCatalogEqualsOneBuiltFromAllAssets(t *testing.T) {
	random, current := rand.New(rand.NewPCG(1, 2)), GetDefault()
	for range 1000 {
		rules, asset := current.rules, current.ListAssets()[random.IntN(current.CountAssets())]
		rules.InventoryCapacity, asset.BalanceLimit = 1+random.IntN(3), 1+random.Int64N(3)
		if random.IntN(2) == 0 {
			asset.ID = AssetID(1 + random.IntN(100) + denseIDCount*random.IntN(2))
		}
		if random.IntN(2) == 0 {
			asset.Name = fmt.Sprint([]string{"item", "Item"}[random.IntN(2)], random.IntN(100))
		}
		if random.IntN(4) == 0 {
			asset.Kind = KindCurrency + Kind(random.IntN(3))
		}
		patch, encodedBefore := contents{rules, []Asset{asset}[:min(1, random.IntN(8))], current.revision + 1}, current.Append(nil)
		isPatched := func(old Asset) bool { return len(patch.assets) > 0 && old.ID == asset.ID }
		expected, expectedErr := New(rules, append(slices.DeleteFunc(slices.Clone(current.ListAssets()), isPatched), patch.assets...))
		if expectedErr == nil {
			expectedErr = current.CheckUpdate(expected)
		}
		patched, effects, err := current.ApplyPatch(appendEncoding(nil, patch.rules, listPointers(patch.assets), patch.revision))
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("patch=%+v has err=%v, expected %v", patch, err, expectedErr)
		} else if !bytes.Equal(current.Append(nil), encodedBefore) || !isSameCatalog(current, current) {
			t.Fatalf("patch=%+v has modified the previous revision", patch)
		} else if err != nil {
			continue
		}
		digest := sha256.Sum256(expected.Append(nil))
		if expected.revision = patch.revision; !isSameCatalog(patched, expected) || !bytes.Equal(patched.ComputeDigest(), digest[:]) {
			t.Fatalf("patch=%+v gives another catalog or digest than New", patch)
		}
		isLowered := func(old Asset) bool { return patched.GetAsset(old.ID).BalanceLimit < old.BalanceLimit }
		if effects.HasLowerLimit != (rules.InventoryCapacity < current.rules.InventoryCapacity || slices.ContainsFunc(current.ListAssets(), isLowered)) {
			t.Fatalf("patch=%+v has hasLowerLimit=%t, expected the opposite", patch, effects.HasLowerLimit)
		}
		for _, changed := range patch.assets {
			if patched.FindAsset(changed.Name) != patched.GetAsset(changed.ID) || patched.FindAsset(strings.ToUpper(changed.Name)) != nil {
				t.Fatalf("FindAsset does not match name=%q exactly", changed.Name)
			}
		}
		current = patched
	}
}

func TestShardsShareEachRevisionOfARunOfPatches(t *testing.T) {
	applyPatches := func(balanceLimit int64) (revisions []*Catalog) {
		current := GetDefault()
		for _, asset := range current.ListAssets()[:3] {
			asset.BalanceLimit = balanceLimit
			patch := contents{current.rules, []Asset{asset}, current.revision + 1}
			patched, _, err := current.ApplyPatch(appendEncoding(nil, patch.rules, listPointers(patch.assets), patch.revision))
			if err != nil {
				t.Fatal(err)
			}
			current, revisions = patched, append(revisions, patched)
		}
		return revisions
	}
	first, second, other := applyPatches(1), applyPatches(1), applyPatches(2)
	if !slices.Equal(first, second) || first[0] == other[0] {
		t.Error("expected equal patches, and no others, to give the same *Catalog")
	}
}
