package checker

import (
	"cmp"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// mail is everything that the history says about one mail.
type mail struct {
	// sent is the mail as send_mail or the initial dump has it, or nil.
	sent *sunreachv1.Mail
	// ends has the acceptances and returns that got ok.
	ends []operation
	// The next two say which shards have a record of the mail in the final dump.
	isAwaited, isInMailbox bool
	isInitial              bool
}

func (c *checker) addInitialMail(open *sunreachv1.Mail) {
	c.mail.update(open.MailId, func(target *mail) { target.sent, target.isInitial = open, true })
}

func (c *checker) addFinalMail(open *sunreachv1.Mail) {
	c.mail.update(open.MailId, func(target *mail) {
		target.isAwaited, target.isInMailbox = target.isAwaited || open.ExpiresAt == 0, target.isInMailbox || open.ExpiresAt != 0
	})
}

func (c *checker) addMailWrite(decided operation) {
	if !decided.isOK {
		return
	}
	request := decided.Request
	c.mail.update(cmp.Or(request.GetAcceptMail().GetMailId(), request.GetReturnMail().GetMailId(), decided.Response.Id), func(target *mail) {
		if request.GetSendMail() == nil {
			target.ends = append(target.ends, decided)
			return
		}
		if target.sent != nil {
			c.addViolation(Idempotency, "two keys have sent mail=%d", decided.Response.Id)
		}
		target.sent = &sunreachv1.Mail{Sender: request.Player, Contents: request.GetSendMail(), SentAt: int64(getCellTime(decided.Response))}
	})
}

// checkMailPage requires each shown mail to be as it was sent, and a mailbox to lack what its player has ended before.
func (c *checker) checkMailPage(query *sunreachv1.ListPlayerMailRequest, read history.Read) {
	for _, shown := range read.Response.GetMailPage().GetMail() {
		owner := shown.GetContents().GetRecipient()
		if query.GetSent() {
			owner = shown.Sender
		}
		target := cmp.Or(c.mail.find(shown.MailId), new(mail))
		if target.sent == nil || c.parsePlayer(owner) != c.parsePlayer(query.GetPlayer()) || c.describeMail(shown) != c.describeMail(target.sent) {
			c.addViolation(Rules, "player=%s has the mail {%v}, expected {%v}", query.GetPlayer(), shown, target.sent)
		}
		if !query.GetSent() && slices.ContainsFunc(target.ends, func(end operation) bool { return c.isBefore(end.Call, read.Call) }) {
			c.addViolation(MonotonicReads, "a read invoked=%d shows mail=%d after its end", read.Invoked, shown.MailId)
		}
		for _, attachment := range shown.GetContents().GetAttachments() {
			c.checkItemState(attachment)
		}
	}
}

func (c *checker) describeMail(source *sunreachv1.Mail) string {
	contents := source.GetContents()
	return fmt.Sprintln(c.parsePlayer(source.Sender), c.parseLatestID(contents.GetRecipient()), c.parseAmounts(contents.GetAttachments()),
		contents.GetCurrency(), contents.GetPrice(), contents.GetText(), contents.GetDurationMs())
}

func (c *checker) parseAmounts(sources []*sunreachv1.Amount) (amounts []amount) {
	for _, source := range sources {
		amounts = append(amounts, c.parseAmount(source))
	}
	return amounts
}

// settleMail gives the attachments, which send_mail has debited, to one player, and the price to the other.
func (c *checker) settleMail(id uint64, target *mail) {
	if target.sent == nil {
		c.addViolation(Conservation, "mail=%d has an end or a final state, but no request sent it", id)
		return
	}
	if problem := c.findMailProblem(target); problem != "" {
		c.addViolation(Rules, "mail=%d {%v} %s", id, target.sent, problem)
	}
	contents := target.sent.Contents
	sender, attachments := c.parsePlayer(target.sent.Sender), c.parseAmounts(contents.Attachments)
	dueToSender := attachments
	for _, end := range target.ends {
		if end.Request.GetAcceptMail() == nil {
			continue
		}
		dueToSender = []amount{{c.findAssetID(contents.Currency), 0, contents.Price}}
		c.creditPlayer(end.player, append(attachments, dueToSender[0].negate())...)
		for _, attachment := range attachments {
			c.checkHandover(end.Call, id, sender, attachment.asset)
		}
	}
	if !target.isAwaited {
		c.creditPlayer(sender, dueToSender...)
	}
	if target.isInitial && len(target.ends) == 0 && !target.isInMailbox {
		c.markUndetermined(sender) // Its acceptance may have been in transit at the start.
	}
}

func (c *checker) findMailProblem(target *mail) string {
	contents := target.sent.Contents
	// A mail arrives after it was sent, so this bounds its expiry from below.
	mayHaveExpired := hlc.Timestamp(target.sent.SentAt)+hlc.Timestamp(contents.DurationMs*1000) <= c.final.Cut.Add(maxClockLead)
	switch {
	case len(target.ends) > 1, len(target.ends) > 0 && target.isInMailbox:
		return "has not ended exactly once"
	case len(target.ends) > 0 && c.getLatestID(target.ends[0].player) != c.parseLatestID(contents.Recipient):
		return "was ended by another player than its recipient"
	case target.isAwaited && !target.isInMailbox && (len(target.ends) > 0 || !mayHaveExpired):
		return "has not arrived, or its end has not"
	case !target.isAwaited && len(target.ends) == 0 && !mayHaveExpired && !target.isInitial && c.history.Setup.Population.Contains(c.parsePlayer(contents.Recipient)) && c.closures[c.parseLatestID(contents.Recipient)].erasure == nil:
		return "has returned without a cause"
	}
	return ""
}
