package simulator

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

var propertyNames = []string{"level", "durability", "fire"}

// issueItemUpdate changes one of a player's items, or mints one with properties.
func (w *workload) issueItemUpdate(actor *player) {
	if !w.isLatestVersionKnown() {
		return
	}
	properties := map[string]int64{drawElement(w.random, propertyNames): w.drawQuantity(100), "quality": -w.drawQuantity(5)}
	exchange := &sunreachv1.Exchange{Reason: "enchant", Sink: []*sunreachv1.Amount{{Asset: "gold", Quantity: w.drawQuantity(20)}}}
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Exchange{Exchange: exchange}}
	if len(actor.items) == 0 {
		exchange.Mint = []*sunreachv1.Amount{{Asset: "sword", Quantity: 1, Properties: properties, Soulbound: w.random.drawBool(0.2)}}
		w.issueWrite(actor, request, func(*sunreachv1.WriteResponse) { w.readPlayer(actor) })
		return
	}
	update := &sunreachv1.ItemUpdate{Serial: drawElement(w.random, actor.items).Serial, Properties: properties}
	switch w.random.IntN(4) {
	case 0:
		update.Attributes = new(fmt.Sprint("rune-", w.keyCount))
	case 1:
		update.Soulbound = new(w.random.drawBool(0.5))
	case 2:
		update.Properties, update.RemovedProperties = nil, []string{drawElement(w.random, propertyNames)}
	}
	if w.random.drawBool(0.5) {
		update.ExpectedItemVersion = new(w.itemVersions[update.Serial])
	}
	exchange.Update = []*sunreachv1.ItemUpdate{update}
	w.issueWrite(actor, request, func(response *sunreachv1.WriteResponse) {
		w.itemVersions[update.Serial] = max(w.itemVersions[update.Serial], response.ItemVersion)
		w.result.EventCounts["item_update"]++
	})
}
