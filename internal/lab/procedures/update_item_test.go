package procedures

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestUpdateItem(t *testing.T) {
	t.Parallel()
	const ana, kai = "europe:1", "oceania:2"
	const enchant = `exchange {reason: "enchant" sink {asset: "gold" quantity: 10} update {serial: %d %s}}`
	w := startMarketWorld(t)
	w.requireWrite("", kai, `mint {reason: "test" amounts {asset: "gold" quantity: 1000}}`)
	serial := w.requireWrite("", ana, `mint {reason: "loot" amounts {asset: "gold" quantity: 1000}
		amounts {asset: "sunblade" quantity: 1 attributes: "plain" properties {key: "level" value: 5}}}`).GetSerial()
	item := fmt.Sprintf(`{asset: "sunblade" serial: %d}`, serial)

	// Of the enchantments that race for one version through a failover, one is charged.
	leader, responses := w.findLeader(w.getPlayerShard(ana)), make([]*sunreachv1.WriteResponse, 8)
	var group sync.WaitGroup
	for index := range responses {
		request := w.buildWrite(ana, enchant, serial, `expected_item_version: 0 attributes: "runed" properties {key: "fire" value: 3}`)
		group.Go(func() { responses[index] = w.executeWrite(request) })
	}
	w.requireNoError(w.running.Kill(leader))
	group.Wait()
	counts := map[string]int{}
	for _, response := range responses {
		counts[fmt.Sprintf("%s/%d", response.GetError().GetCode(), response.GetItemVersion()+uint64(response.GetError().GetValue()))]++
	}
	w.requireEqual("codes and versions", counts, "map[/1:1 item_version_mismatch/1:7]")
	w.requireNoError(w.running.Restart(leader))

	// An isolated region updates its items, and a queued transfer carries the state.
	w.setCut(true)
	w.requireWrite("", ana, enchant, serial, `expected_item_version: 1 properties {key: "durability" value: 20}`)
	w.requireWrite("", ana, `transfer {recipient: %q amounts %s}`, kai, item)
	w.requireWrite("insufficient_items", ana, enchant, serial, `soulbound: true`)
	w.setCut(false)
	const worn = "sunblade(runed map[durability:20 fire:3 level:5] soulbound=false version=2)"
	w.waitForAssets(kai, "gold=1000 "+worn)

	listingID := w.requireWrite("", kai, `create_listing {item %s currency: "gold" unit_price: 10 duration_ms: 3600000}`, item).GetId()
	w.waitForRead(0, `search_listings {assets: "sunblade"}`, func(response *sunreachv1.ReadResponse) (found string) {
		for _, listing := range response.GetListingPage().GetListings() {
			found += describeAmount(listing.GetItem())
		}
		return found
	}, worn)
	w.requireWrite("", ana, `buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 10}`, listingID)
	w.requireWrite("", ana, enchant, serial, `soulbound: true removed_properties: ["fire", "durability"]`)
	w.requireWrite("not_tradable", ana, `transfer {recipient: %q amounts %s}`, kai, item)
	w.requireWrite("not_tradable", ana, `create_listing {item %s currency: "gold" unit_price: 10 duration_ms: 3600000}`, item)
	const bound = "sunblade(runed map[level:5] soulbound=true version=3)"
	w.waitForAssets(ana, "gold=960 "+bound)

	w.waitForRead(1, fmt.Sprintf(`get_item_history {serial: %d}`, serial), func(response *sunreachv1.ReadResponse) string {
		var steps []string
		for _, entry := range response.GetItemHistory().GetEntries() {
			if steps = append(steps, entry.GetKind()); entry.GetMintedItem() != nil {
				steps = append(steps, "from", describeAmount(entry.GetMintedItem()))
			} else if entry.GetItem() != nil {
				steps = append(steps, "to", describeAmount(entry.GetItem()))
			}
		}
		return strings.Join(steps, " ")
	}, "mint updated from sunblade(plain map[level:5] soulbound=false version=0) updated to "+worn+" sent received listed bought updated to "+bound)
}
