package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// createNamedCatalog gives the asset with ID 3×(i+1) the i-th display name, and one of three categories.
func createNamedCatalog(t testing.TB, displayNames []string) *Catalog {
	t.Helper()
	assets := make([]Asset, len(displayNames))
	for index, displayName := range displayNames {
		assets[index] = Asset{
			ID: AssetID(3 * (index + 1)), Name: fmt.Sprint("0_", index), DisplayName: displayName,
			Category: fmt.Sprint("Category_", index%3), Kind: KindCurrency, BalanceLimit: 1,
		}
		if index >= 2000 { // A large catalog has sparse IDs too.
			assets[index].ID += denseIDCount
		}
	}
	created, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func listIDs(selection *Selection) (ids []AssetID) {
	for cursor := 0; ; {
		var group []AssetID
		if group, cursor = selection.AppendIDs(make([]AssetID, 0, 7), cursor); len(group) == 0 {
			return slices.Sorted(slices.Values(ids))
		}
		ids = append(ids, group...)
	}
}

func TestSelectNameMatchesAsPlayersExpect(t *testing.T) {
	queriesByName := map[string][]string{
		"Épée":                  {"epee", "ÉPÉE", "E\u0301pe\u0301e", "pé", "ｅｐｅｅ"},
		"Cre\u0300me":           {"crème", "creme"},
		"Longsword of the Bear": {"longsword bear", "bear  SWORD", "long-sword", "of\u3000the"},
		"Große Axt":             {"grosse", "GROẞE", "axt groß"},
		"Kılıç":                 {"kilic", "KILIÇ", "kılıç"},
		"İksir":                 {"iksir", "İKSİR"},
		"Łuk z Ørsted":          {"luk", "orsted"},
		"Cœur ﬁn":               {"coeur", "fin"},
		"Wolf’s Claw":           {"wolf's", "wolfs claw"},
		"Ξίφος":                 {"ξιφοσ", "ΞΙΦΟΣ"},
		"Чёрный меч":            {"МЕЧ черный"},
		"ドラゴンの剣":                {"どらごん", "ﾄﾞﾗｺﾞﾝ", "剣"},
		"屠龙宝刀":                  {"宝刀", "刀 龙"},
		"전설의 검":                 {"검 전설", "\u1100\u1165\u11b7"},
		"سَيْف":                 {"سيف"},
		"तलवार":                 {"वार"},
		"Kiếm Đỏ":               {"kiem do"},
		"ดาบแห่งเปลวไฟ": {"ดาบแ", "ห่งเปลวไ", "เปลว"},
		"ດາບແຫ່ງໄຟ":     {"ດາບແ", "ຫ່ງໄຟ"},
		"???":           {"??"},
		"Shield +7 ★":   {"+7", "★"},
	}
	var names []string
	for name := range queriesByName {
		names = append(names, name)
	}
	assets := createNamedCatalog(t, names)
	for index, name := range names {
		for _, text := range queriesByName[name] {
			if actual, expected := listIDs(assets.SelectName(text, "")), []AssetID{assets.ListIDs()[index]}; !slices.Equal(actual, expected) {
				t.Errorf("SelectName(%q) = %v, expected only %v (%q)", text, actual, expected, name)
			}
		}
	}
	for _, text := range []string{"longsword wolf", "thebear", "तलवीर", "宝龙", "\u0301", "'", "\x00", "\xff", "🐉"} {
		if actual := listIDs(assets.SelectName(text, "")); len(actual) > 0 {
			t.Errorf("SelectName(%q) = %v, expected no match", text, actual)
		}
	}
}

func generateWord(random *rand.Rand, length int) string {
	word := make([]byte, length)
	for index := range word {
		word[index] = "abcdef"[random.IntN(6)]
	}
	return string(word)
}

func TestSelectionsMatchFullScan(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), make([]string, 3000)
	for index := range names {
		names[index] = generateWord(random, 5) + " " + generateWord(random, 4)
	}
	// Each update renames some assets and adds others. The last renames too many to keep the first index.
	var previous *Catalog
	for _, update := range []struct{ renamedCount, expectedPartCount int }{{0, 1}, {0, 2}, {50, 2}, {50, 2}, {2000, 1}} {
		for range update.renamedCount {
			names[random.IntN(len(names))] = generateWord(random, 7)
		}
		names = append(names, names[:update.renamedCount/10]...)
		assets := createNamedCatalog(t, names)
		assets.InheritNameIndex(previous)
		checkSelections(t, random, assets)
		assets.PrepareNameSearch()
		if checkSelections(t, random, assets); len(assets.names.Load().parts) != update.expectedPartCount {
			t.Errorf("the name index has %d parts after %d renames, expected %d", len(assets.names.Load().parts), update.renamedCount, update.expectedPartCount)
		}
		previous = assets
	}
}

func checkSelections(t *testing.T, random *rand.Rand, assets *Catalog) {
	t.Helper()
	for range 100 {
		words := []string{generateWord(random, 1+random.IntN(4)), generateWord(random, 1+random.IntN(2))}[:1+random.IntN(2)]
		selected, category := assets.SelectName(strings.Join(words, " "), ""), ""
		if random.IntN(2) == 0 {
			category = fmt.Sprint("CATEGORY_", random.IntN(3))
			selected = assets.SelectCategory(category).Intersect(selected)
		}
		var expected []AssetID
		for _, asset := range assets.ListAssets() {
			isMatch := (category == "" || strings.EqualFold(category, asset.Category)) &&
				!slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(asset.DisplayName, word) })
			if isMatch {
				expected = append(expected, asset.ID)
			}
			if selected.Contains(asset.ID) != isMatch || selected.Contains(asset.ID+1) {
				t.Fatalf("words=%q category=%q: Contains is wrong near id=%d", words, category, asset.ID)
			}
		}
		if actual := listIDs(selected); !slices.Equal(actual, expected) || selected.Len() != len(expected) {
			t.Fatalf("words=%q category=%q selected %d assets with Len=%d, expected %d", words, category, len(actual), selected.Len(), len(expected))
		}
	}
}

func BenchmarkSelectName(b *testing.B) {
	random, names := rand.New(rand.NewPCG(1, 2)), make([]string, MaxAssetCount)
	for index := range names {
		names[index] = fmt.Sprint([]string{"Épée", "Longsword", "Shield"}[index%3], " of the ", generateWord(random, 8))
	}
	assets := createNamedCatalog(b, names)
	b.Run("fold_names", func(b *testing.B) {
		for b.Loop() {
			assets.indexNames(nil)
		}
	})
	assets.PrepareNameSearch()
	updated := createNamedCatalog(b, append([]string{"Renamed"}, names[1:]...))
	updated.InheritNameIndex(assets)
	b.Run("update_index", func(b *testing.B) {
		for b.Loop() {
			updated.newNameIndex(updated.buildNameParts()...)
		}
	})
	for _, text := range []string{"abcdefa", "sword", "epee abcd", "e of sword"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				assets.SelectName(text, "")
			}
		})
	}
}

func TestIDFilterHasEveryMemberOfAnyID(t *testing.T) {
	t.Parallel()
	var assets []Asset
	for index := range AssetID(3000) {
		name, firstID := fmt.Sprint("item_", index), []AssetID{1, 70_000, 4_000_000_000}[index%3]
		assets = append(assets, Asset{ID: firstID + 5*index, Name: name, DisplayName: name, Category: "items", Kind: KindCurrency, BalanceLimit: 1})
	}
	created, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	var filter IDFilter
	for _, step := range []int{2, 100} {
		var ids []AssetID
		expected := map[uint16]uint64{}
		for index := 0; index < len(assets); index += step {
			ids, expected[uint16(assets[index].ID)] = append(ids, assets[index].ID), 1
		}
		created.SelectAssets(ids...).FillIDFilter(&filter)
		for lowBits := range 1 << 16 {
			if actual := filter.GetBit(uint16(lowBits)); actual != expected[uint16(lowBits)] {
				t.Fatalf("a filter of %d assets has bit=%d for %d", len(ids), actual, lowBits)
			}
		}
	}
}
