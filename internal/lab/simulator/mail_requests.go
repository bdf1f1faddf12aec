package simulator

import (
	"fmt"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// issueMail sends a letter, a gift or cash on delivery. Most expire within the run.
func (w *workload) issueMail(actor *player) {
	if !w.isLatestVersionKnown() {
		return
	}
	recipient := w.drawPlayer()
	mail := &sunreachv1.SendMail{
		Recipient: recipient.id, Text: fmt.Sprint("letter-", w.keyCount),
		DurationMs: w.drawMilliseconds(100*time.Millisecond, drawElement(w.random, []time.Duration{time.Second, 10 * time.Second, time.Hour})),
	}
	for range w.random.IntN(3) {
		mail.Attachments = append(mail.Attachments, w.drawAmount(actor))
	}
	if len(mail.Attachments) > 0 && w.random.drawBool(0.5) {
		mail.Currency, mail.Price = "gold", w.drawQuantity(300)
	}
	if w.random.drawBool(0.05) {
		mail.Recipient = w.drawUnknownPlayer()
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SendMail{SendMail: mail}}, func(*sunreachv1.WriteResponse) {
		w.scheduleRequest(w.random.drawDuration(0, time.Second), func() { w.issueMailEnd(recipient) })
	})
}

// issueMailEnd reads a mailbox, and races acceptances and returns of one of its mails.
func (w *workload) issueMailEnd(actor *player) {
	query := &sunreachv1.ReadRequest_ListPlayerMail{ListPlayerMail: &sunreachv1.ListPlayerMailRequest{Player: actor.id}}
	w.readBeforeWrite(&sunreachv1.ReadRequest{Query: query}, func(response *sunreachv1.ReadResponse) {
		mailbox := response.GetMailPage().GetMail()
		if len(mailbox) == 0 {
			return
		}
		id := drawRecent(w.random, mailbox).MailId
		for range w.drawQuantity(2) {
			request, event := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcceptMail{AcceptMail: &sunreachv1.AcceptMail{MailId: id}}}, "mail_accepted"
			if w.random.drawBool(0.3) {
				request.Operation, event = &sunreachv1.WriteRequest_ReturnMail{ReturnMail: &sunreachv1.ReturnMail{MailId: id}}, "mail_returned"
			}
			w.issueWrite(actor, request, func(*sunreachv1.WriteResponse) { w.result.EventCounts[event]++ })
		}
	})
}
