package catalog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

const attributesFile = `assets = [
  { id = 1, name = "gold", kind = "currency" },
  { id = 2, name = "storm_bow", kind = "unique", soulbound = true, properties = { level = 55, weight = -3 }, display_names = { de = "Sturmbogen", pt_BR = "Arco da Tempestade", ja = "嵐の弓" } },
  { id = 3, name = "oak_bow", kind = "unique", properties = { level = 5 }, display_names = { de = "Eichenbogen", pt = "Arco de Carvalho" } },
]
`

func listSelectedIDs(selected *Selection) []AssetID {
	ids, _ := selected.AppendIDs(make([]AssetID, 0, selected.Len()), 0)
	return slices.Sorted(slices.Values(ids))
}

func parseAttributesFile(t *testing.T, file string) *Catalog {
	t.Helper()
	parsed, err := Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestAttributesSurviveEncodingsAndSelectAssets(t *testing.T) {
	t.Parallel()
	parsed := parseAttributesFile(t, attributesFile)
	file, err := parsed.FormatFile()
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := Decode(parseAttributesFile(t, string(file)).Append(nil))
	if err != nil || !slices.Equal(decoded.ListAssets(), parsed.ListAssets()) || !HasAttributes(parsed.Append(nil)) || HasAttributes(GetDefault().Append(nil)) {
		t.Fatalf("the file %s was decoded to %v, expected %v with attributes: err=%v", file, decoded, parsed.ListAssets(), err)
	}
	for _, test := range []struct {
		selected *Selection
		expected []AssetID
	}{
		{decoded.SelectName("bogen", "de"), []AssetID{2, 3}}, {decoded.SelectName("bogen", "de-at"), []AssetID{2, 3}},
		{decoded.SelectName("bogen", ""), nil}, {decoded.SelectName("bogen", "fr"), nil}, {decoded.SelectName("bogen", "del"), nil},
		{decoded.SelectName("arco", "pt"), []AssetID{3}}, {decoded.SelectName("arco", "pt-br"), []AssetID{2, 3}},
		{decoded.SelectName("弓", "ja"), []AssetID{2}}, {decoded.SelectName("oak", "ja"), []AssetID{3}},
		{decoded.SelectPropertyRange("level", 5, 54), []AssetID{3}}, {decoded.SelectPropertyRange("level", math.MinInt64, math.MaxInt64), []AssetID{2, 3}},
		{decoded.SelectPropertyRange("weight", -3, -3), []AssetID{2}}, {decoded.SelectPropertyRange("fire", 0, 9), nil},
	} {
		if actual := listSelectedIDs(test.selected); !slices.Equal(actual, test.expected) {
			t.Errorf("a selection has %v, expected %v", actual, test.expected)
		}
	}
}

func TestUpdateOfATranslationReachesTheNameIndex(t *testing.T) {
	t.Parallel()
	previous, next := parseAttributesFile(t, attributesFile), parseAttributesFile(t, strings.Replace(attributesFile, "Eichenbogen", "Eichenarmbrust", 1))
	previous.PrepareNameSearch()
	next.InheritNameIndex(previous)
	changes := fmt.Sprint(previous.ListChanges(next, nil))
	if actual := listSelectedIDs(next.SelectName("bogen", "de")); !slices.Equal(actual, []AssetID{2}) || next.SelectName("armbrust", "de").Len() != 1 || !strings.Contains(changes, "oak_bow.display_names") {
		t.Errorf("the old word selects %v after the changes %s, expected only asset 2", actual, changes)
	}
}

func TestInvalidAttributesAreNamed(t *testing.T) {
	t.Parallel()
	for replacement, expected := range map[[2]string]string{
		{"ja =", "japanese ="}:      `locale="japanese"`,
		{"ja =", `"PT-br" =`}:       `locale="pt-br" twice`,
		{"Sturmbogen", ""}:          `display_names.de=""`,
		{"weight", `"item weight"`}: `name="item weight"`,
	} {
		if _, err := Parse([]byte(strings.Replace(attributesFile, replacement[0], replacement[1], 1))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("replacement=%q gave err=%v, expected it to name %s", replacement, err, expected)
		}
	}
}
