package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// createTranslatedCatalog returns assets with a display name of random words, and a translation into each of locales.
func createTranslatedCatalog(t testing.TB, random *rand.Rand, assetCount int, locales ...string) *Catalog {
	assets := make([]Asset, assetCount)
	for index := range assets {
		translations := map[string]string{}
		for _, locale := range locales {
			translations[locale] = generateWord(random, 12)
		}
		assets[index] = Asset{
			ID: AssetID(index + 1), Name: fmt.Sprint("0_", index), DisplayName: generateWord(random, 12) + " " + generateWord(random, 12),
			DisplayNames: NewTranslations(translations), Category: "a", Kind: KindCurrency, BalanceLimit: 1,
		}
	}
	created, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	created.PrepareNameSearch()
	return created
}

// listFragments returns the overlapping parts of name that have length letters.
func listFragments(name string, length int) (fragments []string) {
	for word := range strings.FieldsSeq(name) {
		for start := 0; start+length <= len(word); start++ {
			fragments = append(fragments, word[start:start+length])
		}
	}
	return fragments
}

func TestEquivalentWordsAndLocalesShareOneLookup(t *testing.T) {
	assets := createTranslatedCatalog(t, rand.New(rand.NewPCG(1, 2)), 1000, "de")
	for _, word := range []string{"a", "á", "À", "ä"} {
		for _, locale := range []string{"de", "de-at", "de-qwerty", "", "fr", "fr-qwerty"} {
			assets.SelectName(word, locale)
		}
	}
	if lookupCount := assets.getNameIndex().frequentWords.Len(); lookupCount != 2 {
		t.Errorf("lookupCount=%d, expected one with the translation and one without", lookupCount)
	}
}

func TestSearchOfManyFrequentWordsLooksUpFew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	assets := createTranslatedCatalog(t, random, 10_000, "de", "de-at", "fr")
	for id := range AssetID(20) {
		assets.getNameIndex().frequentWords.Purge()
		source := assets.GetAsset(id + 1)
		words := slices.Concat(listFragments(source.DisplayName, 3)[:1+id/2], listFragments(source.DisplayNames.BuildMap()["de"], 3)[:1+id/2])
		var expected []AssetID
		for _, asset := range assets.ListAssets() {
			translations := asset.DisplayNames.BuildMap()
			names := strings.Join([]string{asset.DisplayName, translations["de"], translations["de-at"]}, " ")
			if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(names, word) }) {
				expected = append(expected, asset.ID)
			}
		}
		if actual := listIDs(assets.SelectName(strings.Join(words, ","), "de-at")); !slices.Equal(actual, expected) {
			t.Fatalf("words=%q selected ids=%v, expected %v", words, actual, expected)
		}
		if lookupCount := assets.getNameIndex().frequentWords.Len(); lookupCount == 0 || lookupCount > 3 {
			t.Errorf("%d words took lookupCount=%d, expected 1 to 3", len(words), lookupCount)
		}
	}
}

// BenchmarkUncachedNameSearch has the costliest names in the largest catalog.
func BenchmarkUncachedNameSearch(b *testing.B) {
	assets := createTranslatedCatalog(b, rand.New(rand.NewPCG(1, 2)), MaxAssetCount, "de", "fr", "ja", "pt")
	source := assets.GetAsset(1)
	names := source.DisplayName + " " + source.DisplayNames.BuildMap()["de"]
	for length := 1; length <= 4; length++ {
		b.Run(fmt.Sprint("word_length=", length), func(b *testing.B) {
			for b.Loop() {
				assets.getNameIndex().frequentWords.Purge()
				assets.SelectName(strings.Join(listFragments(names, length), ","), "de")
			}
		})
	}
}

// createRelicCatalogs returns a catalog of assetCount assets with similar names, and its successor, which has a tenth more.
func createRelicCatalogs(t testing.TB, assetCount int) (previous *Catalog, createNext func() *Catalog) {
	assets := make([]Asset, assetCount+assetCount/10)
	for index := range assets {
		assets[index] = Asset{
			ID: AssetID(500_000 + index), Name: fmt.Sprint("relic_", index), DisplayName: fmt.Sprintf("Relic %d of Season %d", index, index/20_000),
			Category: "relic", Kind: KindCurrency, BalanceLimit: 1,
		}
	}
	previous, previousErr := New(GetDefault().GetRules(), slices.Clone(assets[:assetCount]))
	complete, err := New(GetDefault().GetRules(), assets)
	if previousErr != nil || err != nil {
		t.Fatal(previousErr, err)
	}
	previous.PrepareNameSearch()
	patch, err := decodeContents(previous.AppendPatch(nil, complete, false))
	if err != nil {
		t.Fatal(err)
	}
	return previous, func() *Catalog {
		next, _, err := previous.buildPatched(patch)
		if err != nil {
			t.Fatal(err)
		}
		next.InheritNameIndex(previous)
		return next
	}
}

// BenchmarkNameSearchAfterUpdate has what the searches after an update wait for, or compete with.
func BenchmarkNameSearchAfterUpdate(b *testing.B) {
	_, createNext := createRelicCatalogs(b, 180_000)
	measure := func(name string, prepare, step func(*Catalog)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				next := createNext()
				prepare(next)
				b.StartTimer()
				step(next)
			}
		})
	}
	selectName := func(text string) func(*Catalog) { return func(next *Catalog) { next.SelectName(text, "") } }
	measure("first_search", func(*Catalog) {}, selectName("1234"))
	measure("first_category", func(*Catalog) {}, func(next *Catalog) { next.SelectCategory("relic") })
	measure("preparation", selectName("1234"), (*Catalog).PrepareNameSearch)
	for _, text := range []string{"of", "sole", "123", "189999"} {
		measure("text="+text, selectName("1234"), selectName(text))
	}
}

func TestSearchAfterAnUpdateExaminesFewNames(t *testing.T) {
	_, createNext := createRelicCatalogs(t, 10_000)
	next := createNext()
	for text, expectedCount := range map[string]int{"10999": 1, "9998": 1, "seasons": 0, "relic": 11_000} {
		candidateCount := 0
		for _, part := range next.getNameIndex().parts {
			word := part.encodeWord(textFolders.Get().(*textFolder).listWeights(normalizeText(text)))
			part.columns[""].grams.visitCandidates(word, func(int) { candidateCount++ })
		}
		if count := next.SelectName(text, "").Len(); count != expectedCount || candidateCount > expectedCount+200 {
			t.Errorf("text=%q has %d matches among %d candidates, expected %d among at most 200 more", text, count, candidateCount, expectedCount)
		}
	}
}
