package main

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// checkMail checks the rules of docs/mail.md, and applies the accepted mail to the expected inventories.
func (c *checker) checkMail() {
	sendings, ends, endKinds := map[uint64]decision{}, map[uint64][]decision{}, map[uint64][]string{}
	for _, decided := range c.decisions {
		switch id := max(decided.request.GetAcceptMail().GetMailId(), decided.request.GetReturnMail().GetMailId()); {
		case decided.result.Outcome != outcomeOK:
		case id != 0:
			ends[id] = append(ends[id], decided)
		case decided.request.GetSendMail() != nil:
			sendings[decided.result.Id] = decided
		}
	}
	for _, entry := range c.ledger {
		sent, exists := sendings[entry.ReferenceId]
		if exists && getOwner(entry.Player) == getOwner(sent.request.Player) && (entry.Kind == "received" || entry.Kind == "returned") {
			endKinds[entry.ReferenceId] = append(endKinds[entry.ReferenceId], entry.Kind)
		}
	}
	for id, sent := range sendings {
		mail, expectedKind := sent.request.GetSendMail(), "returned"
		for _, ended := range ends[id] {
			c.expect("MA only its recipient ends a mail, and only once", len(ends[id]) == 1 && getOwner(ended.request.Player) == getOwner(mail.Recipient), sent, ends[id])
			if ended.request.GetAcceptMail() != nil {
				expectedKind = "received"
				c.moveAmounts(sent.request.Player, mail.Recipient, mail.Attachments...)
				c.moveAmounts(mail.Recipient, sent.request.Player, newAmount(mail.Currency, mail.Price))
			}
		}
		c.expect("MA the sender's ledger has a mail's one end", slices.Equal(endKinds[id], []string{expectedKind}), sent, ends[id], endKinds[id])
	}
	for _, current := range c.reads {
		for _, shown := range current.response.GetMailPage().GetMail() {
			sent, exists := sendings[shown.MailId]
			if exists {
				expected := proto.CloneOf(sent.request.GetSendMail())
				exists = getOwner(expected.Recipient) == getOwner(current.request.GetListPlayerMail().Player) && getOwner(shown.Sender) == getOwner(sent.request.Player)
				expected.Recipient = shown.Contents.GetRecipient() // It may be a later ID.
				exists = exists && proto.Equal(shown.Contents, expected)
			}
			c.expect("MA a mailbox has only its own open mail, as it was sent", exists && !hasEndedBefore(ends[shown.MailId], current.start), current, shown)
		}
	}
}
