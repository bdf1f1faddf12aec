package load

import sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"

// buildItemUpdate mints a unique item, and races two enchantments of its first version, of which at most
// one succeeds. That one, which may bind the item, is followed by the item's transfer.
func buildItemUpdate(w *worker, r *request) {
	const bindingShare = 0.3
	item := w.uniqueItems[w.random.IntN(len(w.uniqueItems))].Name
	r.operation = "mint_unique"
	r.write = newMint("loot", []*sunreachv1.Amount{{Asset: item, Quantity: 1, Properties: map[string]int64{"level": w.random.Int64N(100), "durability": 100}}})
	r.continueIfOK(func(minted *sunreachv1.WriteResponse) {
		serial := minted.GetSerial()
		for range 2 {
			enchantment := w.newFollowUp("update_item", r.player, newExchange("enchant", newAmounts(currency, w.drawGoldAmount()), nil))
			enchantment.write.GetExchange().Update = []*sunreachv1.ItemUpdate{{
				Serial: serial, ExpectedItemVersion: new(uint64(0)),
				Properties: map[string]int64{"fire": w.random.Int64N(100)}, Soulbound: new(w.drawChance(bindingShare)),
			}}
			enchantment.continueIfOK(func(*sunreachv1.WriteResponse) {
				transfer := w.newFollowUp("transfer_unique", r.player, newTransfer(w.layout.FormatPlayer(w.drawCounterparty(r.player)), item, 1))
				transfer.write.GetTransfer().Amounts[0].Serial = serial
				w.sendWrite(transfer)
			})
			w.sendWrite(enchantment)
		}
	})
}
