package catalog

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const goldEntry = "[[assets]]\nid = 1\nname = \"gold\"\nkind = \"currency\"\n"

func mustParse(t *testing.T, text string) *Catalog {
	t.Helper()
	catalog, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected it to contain %q", err, expected)
	}
}

func TestParseAppliesDefaults(t *testing.T) {
	catalog := mustParse(t, goldEntry+"[[assets]]\nid = 4000000000\nname = \"copper_ore\"\nkind = \"Stackable\"\n")
	expected := Asset{4_000_000_000, "copper_ore", "Copper Ore", "stackable", KindStackable, false, DefaultBalanceLimit, "", ""}
	if asset := catalog.GetAsset(expected.ID); asset == nil || *asset != expected || catalog.FindAsset("copper_ore") != asset {
		t.Errorf("asset = %+v, expected %+v by ID and by name", asset, expected)
	}
	for _, id := range []AssetID{0, 2, denseIDCount, math.MaxUint32} {
		if asset := catalog.GetAsset(id); asset != nil {
			t.Errorf("GetAsset(%d) = %+v, expected nil", id, asset)
		}
	}
	if rules := catalog.GetRules(); rules.KeyRetention != 24*time.Hour || rules.SaleFee != 0 {
		t.Errorf("rules = %+v, expected the defaults", rules)
	}
}

func TestParseRejectsInvalidInput(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                 `kind="currency"`,
		"format_version = 2\n" + goldEntry: "format_version=2",
		goldEntry + "colour = 1":           `line 5: unknown key "assets.colour"`,
		goldEntry + "balance_limit = 0":    "balance_limit=0",
		goldEntry + "soulbound = yes":      "line 5",
		goldEntry + "category = \"a b\"":   `category="a b"`,
		goldEntry + goldEntry:              `id=1 is already used by "gold"`,
		goldEntry + "[[assets]]\nid = 2\nname = \"Gold\"\nkind = \"unique\"": "name is already used by id=1",
		goldEntry + "[[assets]]\nid = -2\nname = \"ore\"\nkind = \"unique\"": "id=-2",
		goldEntry + "[[assets]]\nid = 2\nname = \"ore\"":                     `kind=""`,
		goldEntry + "[market]\nsale_fee_basis_points = 65537":                "sale_fee_basis_points=65537",
		goldEntry + "[retention]\nledger = \"7d\"":                           `retention.ledger="7d"`,
		goldEntry + "[retention]\nidempotency_keys = \"1h\"":                 "idempotency_keys=1h",
	} {
		_, err := Parse([]byte(text))
		requireErrorContains(t, err, expected)
	}
}

func TestEncodingIgnoresFileRepresentation(t *testing.T) {
	expected := GetDefault().Append(nil)
	assets := slices.Clone(GetDefault().ListAssets())
	slices.Reverse(assets)
	reversed, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := Decode(expected)
	if err != nil {
		t.Fatal(err)
	}
	windows := mustParse(t, "\uFEFF"+strings.ReplaceAll(defaultFile, "\n", "\r\n"))
	for name, catalog := range map[string]*Catalog{"reversed": reversed, "decoded": decoded, "windows": windows} {
		if !bytes.Equal(catalog.Append(nil), expected) {
			t.Errorf("%s catalog has a different encoding", name)
		}
	}
}

func TestCheckUpdate(t *testing.T) {
	const oreEntry = "[[assets]]\nid = 2\nname = \"ore\"\nkind = \"stackable\"\n"
	current := mustParse(t, goldEntry+oreEntry)
	if err := mustParse(t, goldEntry+"balance_limit = 5\n").CheckUpdate(current); err != nil {
		t.Errorf("adding an asset and raising a limit failed: %v", err)
	}
	for text, expected := range map[string]string{
		goldEntry: "cannot remove",
		goldEntry + strings.Replace(oreEntry, "ore", "tin", 1):          `must keep name="ore"`,
		goldEntry + strings.Replace(oreEntry, "stackable", "unique", 1): `must keep kind="stackable"`,
	} {
		requireErrorContains(t, current.CheckUpdate(mustParse(t, text)), expected)
	}
}

func TestBasisPointsDoNotOverflow(t *testing.T) {
	if fee := MaxBasisPoints.ApplyTo(math.MaxInt64); fee != math.MaxInt64 {
		t.Errorf("100%% of MaxInt64 = %d", fee)
	}
	if fee := BasisPoints(500).ApplyTo(39); fee != 1 {
		t.Errorf("5%% of 39 = %d, expected 1", fee)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(GetDefault().Append(nil))
	f.Add([]byte(goldEntry))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, parse := range []func([]byte) (*Catalog, error){Decode, Parse} {
			catalog, err := parse(data)
			if err != nil {
				continue
			}
			encoded := catalog.Append(nil)
			if decoded, err := Decode(encoded); err != nil || !bytes.Equal(decoded.Append(nil), encoded) {
				t.Fatalf("round trip changed the catalog: err=%v", err)
			}
		}
	})
}

func TestDecodeSharesOnlyEqualCatalogs(t *testing.T) {
	other, err := New(GetDefault().GetRules(), GetDefault().ListAssets()[:3])
	if err != nil {
		t.Fatal(err)
	}
	first, _ := Decode(GetDefault().Append(nil))
	second, _ := Decode(GetDefault().Append(nil))
	third, _ := Decode(other.Append(nil))
	if first == nil || first != second || len(third.ListAssets()) != 3 {
		t.Errorf("decoded %p and %p from one encoding and %d assets from another, expected one catalog and 3 assets", first, second, len(third.ListAssets()))
	}
}

func BenchmarkLargeCatalog(b *testing.B) {
	assets := []Asset{{ID: 1, Name: "gold", DisplayName: "Gold", Category: "misc", Kind: KindCurrency, BalanceLimit: 1}}
	for id := range AssetID(MaxAssetCount - 2) {
		assets = append(assets, Asset{ID: id + 2, Name: fmt.Sprint("worn_iron_helmet_", id), DisplayName: "Helmet", Category: "misc", Kind: KindStackable, BalanceLimit: 1})
	}
	large, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		b.Fatal(err)
	}
	b.Run("find_asset", func(b *testing.B) {
		var name []byte
		// Each name depends on the previous result, so that the cache misses do not overlap.
		for id := AssetID(0); b.Loop(); {
			name = strconv.AppendUint(append(name[:0], "worn_iron_helmet_"...), uint64(id), 10)
			id = (large.FindAsset(string(name)).ID + 7917) % (MaxAssetCount - 2)
		}
	})
	for _, count := range []int{1, 20_000} {
		added := &contents{rules: large.rules, assets: assets[len(assets)-count:]}
		base, err := New(large.rules, assets[:len(assets)-count])
		if err != nil {
			b.Fatal(err)
		}
		encoded := appendEncoding(nil, added.rules, listPointers(added.assets), 1)
		b.Run(fmt.Sprint("add_assets/", count), func(b *testing.B) {
			for b.Loop() {
				patch, _ := decodeContents(encoded)
				if _, _, err := base.buildPatched(patch); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Updates can grow a catalog to any size of file, and its export is the input of the next one.
func TestFileHasNoLimitOfSize(t *testing.T) {
	comments := strings.Repeat("# "+strings.Repeat("x", 1021)+"\n", 65<<10)
	if count := mustParse(t, comments+goldEntry).CountAssets(); count != 1 {
		t.Errorf("asset_count=%d, expected 1", count)
	}
}
