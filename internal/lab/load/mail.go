package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// buildMail sends an item, often for a price. Its recipient soon accepts or returns it, or lets it expire.
func buildMail(w *worker, r *request) {
	const priceShare, acceptanceShare, returnShare = 0.5, 0.7, 0.15
	// arrivalDelay exceeds the round trips between regions.
	const arrivalDelay = 500 * time.Millisecond
	recipient := w.drawCounterparty(r.player)
	mail := &sunreachv1.SendMail{
		Recipient: w.layout.FormatPlayer(recipient), Attachments: newAmounts(w.drawOwnedItem(r.player), 1), Text: "As agreed",
		DurationMs: uint64(w.drawShortDuration(r.scheduled).Milliseconds()),
	}
	if w.drawChance(priceShare) {
		mail.Currency, mail.Price = currency, w.drawGoldAmount()
	}
	r.operation, r.write = "send_mail", &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SendMail{SendMail: mail}}
	r.continueIfOK(func(sent *sunreachv1.WriteResponse) {
		end := w.newFollowUp("accept_mail", recipient, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcceptMail{AcceptMail: &sunreachv1.AcceptMail{MailId: sent.GetId()}}})
		switch choice := w.random.Float64(); {
		case choice < returnShare:
			end.operation, end.write.Operation = "return_mail", &sunreachv1.WriteRequest_ReturnMail{ReturnMail: &sunreachv1.ReturnMail{MailId: sent.GetId()}}
		case choice >= returnShare+acceptanceShare:
			return
		}
		end.scheduled += arrivalDelay
		w.addTimer(end.scheduled, func() { w.sendWrite(end) })
	})
}
