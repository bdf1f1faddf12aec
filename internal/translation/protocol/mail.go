package protocol

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func (t *Translator) translateMailOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_SendMail:
		t.translateSendMail(operation.SendMail)
	case *sunreachv1.WriteRequest_AcceptMail:
		t.beginTargetedOperation(command.OperationAcceptMail, "mail_id", operation.AcceptMail.GetMailId())
	case *sunreachv1.WriteRequest_ReturnMail:
		t.beginTargetedOperation(command.OperationReturnMail, "mail_id", operation.ReturnMail.GetMailId())
	default:
		return false
	}
	return true
}

func (t *Translator) translateSendMail(mail *sunreachv1.SendMail) {
	c := t.beginOperation(command.OperationSendMail)
	c.Counterparty = t.parsePlayer("recipient", mail.GetRecipient())
	if count := len(mail.GetAttachments()); count > command.MaxAttachmentCount {
		t.failField("attachments", " has %d elements; the limit is %d", count, command.MaxAttachmentCount)
	}
	t.addAmounts("attachments", mail.GetAttachments(), directionDebit, 0)
	if mail.GetCurrency() != "" || mail.GetPrice() != 0 {
		if c.Currency, c.Price = t.findCurrency(mail.GetCurrency()), t.checkPositive("price", mail.GetPrice()); len(c.Debits) == 0 {
			t.failField("price", "=%d is set, but attachments is empty", c.Price)
		}
	}
	if mail.GetText() != "" {
		c.Text = t.copyText("text", mail.GetText(), command.MaxMailTextSizeBytes)
	}
	c.DurationMilliseconds = t.checkDuration("duration_ms", mail.GetDurationMs(), 1)
}
