package economytest

const (
	// OfferFormat takes a trade's ID and a quantity of gold.
	OfferFormat = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"
	// ConfirmFormat takes a trade's ID and an offer version.
	ConfirmFormat = "confirm_trade {trade_id: %d offer_version: %d}"
)

// OpenSwordTrade has opener offer a new sword, and counterparty 300 gold. The offer version is then 2.
func (w *World) OpenSwordTrade(opener, counterparty string) uint64 {
	serial := w.RequireWrite("ok", opener, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
	id := w.RequireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: 60000 amounts {asset: 'sword' quantity: 1 serial: %d}}",
		counterparty, serial).Reference
	w.RequireWrite("ok", counterparty, OfferFormat, id, 300)
	return id
}

// RequireTradeState checks the state that get_trade returns.
func (w *World) RequireTradeState(id uint64, expected string) {
	w.T.Helper()
	RequireEqual(w.T, "trade state", w.SendQuery("get_trade {trade_id: %d}", id).GetTrade().GetState(), expected)
}
