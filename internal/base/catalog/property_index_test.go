package catalog

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func createPropertyAsset(random *rand.Rand, id AssetID) Asset {
	values := map[string]int64{}
	for _, name := range []string{"level", "weight", "fire", "rare_" + strconv.Itoa(random.IntN(1000))}[:random.IntN(5)] {
		values[name] = random.Int64N(1000)
	}
	name := "item_" + strconv.Itoa(int(id))
	return Asset{ID: id, Name: name, DisplayName: name, Category: "a", Kind: KindCurrency, BalanceLimit: 1, Properties: NewProperties(values)}
}

func TestPropertyIndexOfAnUpdateSortsOnlyItsChanges(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var assets []Asset
	var previous *Catalog
	// Added dense IDs shift the slots of the sparse ones, and also their numbers.
	for update := range 6 {
		for index := range AssetID(300) {
			assets = append(assets, createPropertyAsset(random, []AssetID{1, 500_000}[index%2]+AssetID(len(assets))))
		}
		for range 20 {
			index := random.IntN(len(assets))
			assets[index] = createPropertyAsset(random, assets[index].ID)
		}
		next, err := New(GetDefault().GetRules(), slices.Clone(assets))
		if err != nil {
			t.Fatal(err)
		}
		next.InheritNameIndex(previous)
		if rows, _ := next.listPropertyChanges(next.baseProperties.Load()); len(rows["level"]) > 320 {
			t.Errorf("update=%d sorts %d rows, expected at most its 320 changes", update, len(rows["level"]))
		}
		for range 200 {
			name, minValue := []string{"level", "fire", "rare_" + strconv.Itoa(random.IntN(1000))}[random.IntN(3)], random.Int64N(1000)
			var expected []AssetID
			for _, asset := range next.ListAssets() {
				for current, value := range asset.Properties.All() {
					if current == name && value >= minValue && value <= minValue+400 {
						expected = append(expected, asset.ID)
					}
				}
			}
			if actual := listIDs(next.SelectPropertyRange(name, minValue, minValue+400)); !slices.Equal(actual, expected) {
				t.Fatalf("update=%d name=%s min_value=%d selected %v, expected %v", update, name, minValue, actual, expected)
			}
		}
		previous = next
	}
}

func BenchmarkPropertyIndex(b *testing.B) {
	random, assets := rand.New(rand.NewPCG(1, 2)), make([]Asset, MaxAssetCount)
	for index := range assets {
		assets[index] = createPropertyAsset(random, AssetID(index+1))
	}
	largest, err := New(GetDefault().GetRules(), assets)
	if err != nil {
		b.Fatal(err)
	}
	for name, base := range map[string]*propertyIndex{"first": nil, "update": largest.getPropertyIndex()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				largest.buildPropertyIndex(base)
			}
		})
	}
}
