package load

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

// firstGeneratedAssetID is above every ID of the sample catalog.
const firstGeneratedAssetID = 10_000

// A generated name is "QUALITY MATERIAL CATEGORY of the SUFFIX", so that one word matches
// thousands of item types and three words a few, as in a game's catalog.
var (
	generatedCategories = strings.Fields(`Longsword Dagger Axe Mace Spear Bow Crossbow Staff Wand Shield Helmet Cuirass
		Gauntlets Greaves Boots Cloak Belt Ring Amulet Elixir Scroll Rune Glyph Banner Saddle Lantern Totem Tome Trap Charm`)
	generatedMaterials = strings.Fields(`Copper Bronze Iron Steel Silver Golden Cobalt Mithril Obsidian Crystal
		Oaken Ebony Leather Silken Bone Coral Jade Amber Onyx Pearl`)
	generatedQualities = strings.Fields(`Worn Plain Sturdy Fine Polished Gleaming Runed Blessed Cursed Ancient
		Royal Savage Frozen Blazing Shadowed Radiant`)
	generatedSuffixes = strings.Fields(`Bear Wolf Eagle Serpent Tiger Whale Owl Boar Falcon Stag Dragon
		Phoenix Titan Pilgrim Tide Storm Dawn Dusk Mountain Marsh Desert`)
)

// GenerateCatalog returns the sample catalog's file with itemTypeCount further stackable item types.
func GenerateCatalog(itemTypeCount int) []byte {
	const assetsStart = "assets = [\n"
	generated := []byte(assetsStart)
	for index := range itemTypeCount {
		remainder := index
		takeWord := func(words []string) string {
			word := words[remainder%len(words)]
			remainder /= len(words)
			return word
		}
		category, material, quality, suffix := takeWord(generatedCategories), takeWord(generatedMaterials), takeWord(generatedQualities), takeWord(generatedSuffixes)
		generated = fmt.Appendf(generated, "  { id = %d, name = %q, display_name = %q, category = %q, kind = \"stackable\" },\n",
			firstGeneratedAssetID+index, strings.ToLower(strings.Join([]string{quality, material, category, suffix}, "_")),
			strings.Join([]string{quality, material, category, "of the", suffix}, " "), strings.ToLower(category))
	}
	return bytes.Replace(catalog.GetDefaultFile(), []byte(assetsStart), generated, 1)
}
