// Package mail sends text and attachments that wait for their recipient, who may have to pay for them.
//
// A mail has two records. The recipient's shard has the attachments in escrow, and alone decides whether the
// mail is accepted, is returned or expires. The sender's shard numbers the mail, and keeps a copy for reads
// until that decision comes back. Each direction is one credit, which a partition queues like a transfer.
package mail

import (
	"cmp"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// maxMailboxSize is the number of mails at which a mailbox returns those of player tokens. A service's always arrive.
const maxMailboxSize = 1000

// step is the first byte of the Details of a message.CreditMail. The values are part of the stored format.
type step uint8

// The steps. An encoded Mail follows stepDelivery. All others end a mail.
const (
	stepDelivery step = iota + 1
	stepAccepted
	stepReturned
	stepExpired
	stepUndeliverable
	stepMailboxFull
)

// stepReasons has the ledger's reason for each step.
var stepReasons = map[step]string{
	stepDelivery: "mail", stepAccepted: "mail_accepted", stepReturned: "mail_returned", stepExpired: "mail_expired",
	stepUndeliverable: "mail_undeliverable", stepMailboxFull: "mailbox_full",
}

// Module has the mailboxes of a shard's players, and their sent mail.
type Module struct {
	module.Services
	isRequestBlocked func(command.Operation) bool
	// sent is keyed by the mail's ID, and received in the order of arrival.
	sent, received records.Table[record]
	// receivedByID is an index of received.
	receivedByID flat.Map[uint64, flat.Handle]
	contents     records.Blobs
}

// NewModule returns a module without mail, and registers its records. isRequestBlocked reports whether a switch disables an operation.
func NewModule(services module.Services, isRequestBlocked func(command.Operation) bool) *Module {
	m := &Module{Services: services, isRequestBlocked: isRequestBlocked}
	m.registerRecords()
	return m
}

// ListHandlers implements module.Module.
func (m *Module) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationSendMail:   {Execute: m.executeSend},
			command.OperationAcceptMail: {Execute: m.executeAccept},
			command.OperationReturnMail: {Execute: m.executeReturn},
		},
		Credits: map[message.CreditKind]func(*message.Credit) error{message.CreditMail: m.applyCredit},
		Timers:  map[uint8]func(uint64){apply.TimerMail: func(key uint64) { m.returnMail(m.received.Find(key), stepExpired) }},
	}
}

func newCause(kind ledger.Kind, current step, id uint64, counterparty topology.PlayerID) *holdings.Cause {
	return &holdings.Cause{Kind: kind, Reason: []byte(stepReasons[current]), Reference: id, HasCounterparty: true, Counterparty: counterparty}
}

// checkPrice passes for a mail without a price, and otherwise if a sale for that currency is allowed.
func (m *Module) checkPrice(price command.Amount) command.Result {
	if price.Quantity == 0 {
		return command.Passed
	}
	if m.isRequestBlocked(command.OperationBuy) {
		return command.NewResult(command.CodeFeatureDisabled)
	}
	return cmp.Or(m.CheckAssetKind(price.Asset, catalog.KindCurrency), m.Holdings.CheckTradable(price))
}

func (m *Module) executeSend(request *command.Command, sender *holdings.Player) command.Result {
	sent := Mail{
		Sender: request.Player, Recipient: request.Counterparty, Attachments: request.Debits, Text: request.Text, SentAt: m.Clock.Timestamp,
		Price: command.Amount{Asset: request.Currency, Quantity: request.Price}, DurationMilliseconds: request.DurationMilliseconds, isByPlayer: request.IsByPlayer(),
	}
	if sent.Recipient == sent.Sender {
		return command.NewResult(command.CodeSelfTransfer)
	}
	if result := cmp.Or(
		m.checkPrice(sent.Price), m.Holdings.CheckDebits(sender, sent.Attachments, true), m.Messages.CheckCapacity(sent.Recipient.Region), m.CheckIDs(objectid.Mail, 1),
	); result.Code != 0 {
		return result
	}
	sent.ID = m.AllocateUnarchivedID()
	cause := newCause(ledger.KindSent, stepDelivery, sent.ID, sent.Recipient)
	m.Holdings.MoveAllOrLog(sender, holdings.InInventory(m.Holdings.ChangePlayer(sender)), holdings.InMessage(sent.Recipient), sent.Attachments, cause)
	m.sent.Insert(sent.ID).Value.contents = m.contents.Store(sent.append(nil))
	m.Holdings.AddToIndex(sender, holdings.IndexSentMail, sent.ID)
	m.Messages.SendTransfer(buildDelivery(sent, message.NewCommandEnvelope(request)))
	return command.NewObjectResult(sent.ID)
}

// buildDelivery returns the credit of a mail whose attachments are in the current message.
func buildDelivery(sent Mail, envelope message.Envelope) *message.Credit {
	credit := message.Credit{Envelope: envelope, Recipient: sent.Recipient, Counterparty: sent.Sender, TradeID: sent.ID, Amounts: sent.Attachments}
	sent.Attachments = nil
	credit.Kind, credit.Details = message.CreditMail, sent.append([]byte{byte(stepDelivery)})
	return &credit
}

// applyCredit applies the arrival of a mail, or its end.
func (m *Module) applyCredit(credit *message.Credit) error {
	current := step(credit.Details[0])
	if current == stepDelivery {
		arrived, err := decodeMail(credit.Details[1:])
		if arrived.Attachments = credit.Amounts; err == nil {
			m.deliverMail(&arrived)
		}
		return err
	}
	target := m.sent.Find(credit.TradeID)
	if target == nil {
		return fmt.Errorf("mail_id=%d is not open; the shard has lost committed entries", credit.TradeID)
	}
	sender, cause := m.Holdings.ChangePlayer(m.Holdings.FindPlayer(credit.Recipient.Account)), newCause(ledger.KindReturned, current, credit.TradeID, credit.Counterparty)
	if current == stepAccepted {
		cause.Kind = ledger.KindReceived
	}
	m.Holdings.MoveAllOrLog(sender, holdings.InMessage(credit.Recipient), holdings.InInventory(sender), credit.Amounts, cause)
	m.Holdings.RemoveFromIndex(sender, holdings.IndexSentMail, target.Key)
	m.removeRow(&m.sent, target)
	return nil
}

func (m *Module) deliverMail(arrived *Mail) {
	recipient := m.Holdings.FindPlayer(arrived.Recipient.Account)
	switch account := m.Holdings.GetAccount(recipient); {
	case account.Standing == holdings.StandingMoved:
		arrived.Recipient = account.Successor
		m.Messages.SendCredit(outbox.LaneTransfer, buildDelivery(*arrived, message.Envelope{})) // The end of the move follows in this lane.
	case recipient == nil || account.IsClosed():
		m.sendEnd(arrived, stepUndeliverable, arrived.Attachments)
	case arrived.isByPlayer && m.Holdings.CountIndexedIDs(recipient, holdings.IndexReceivedMail) >= maxMailboxSize:
		m.sendEnd(arrived, stepMailboxFull, arrived.Attachments)
	default:
		// The duration counts in the recipient's cell, so no date crosses regions.
		arrived.ExpiresAt = apply.AddMilliseconds(m.GetDurationStart(), arrived.DurationMilliseconds)
		m.Holdings.MoveAll(holdings.InMessage(arrived.Recipient), arrived.getPosition(), arrived.Attachments, nil)
		m.Holds.LastID++
		created := m.received.Insert(m.Holds.LastID)
		created.Value.contents = m.contents.Store(arrived.append(nil))
		m.indexReceived(recipient, created, arrived)
		m.Holdings.Notify(recipient, stepReasons[stepDelivery], arrived.ID, arrived.Sender)
	}
}

// EmptyMailbox treats up to maxCount mails of a closed player as if they arrived now, and returns their number.
func (m *Module) EmptyMailbox(owner *holdings.Player, maxCount int) int {
	keys := m.Holdings.AppendIndexedIDs(nil, owner, holdings.IndexReceivedMail, 0, maxCount)
	for _, key := range keys {
		target := m.received.Find(key)
		taken := m.readMail(target)
		m.Holdings.MoveAll(taken.getPosition(), holdings.InMessage(taken.Recipient), taken.Attachments, nil)
		m.removeReceived(owner, target, taken.ID)
		taken.isByPlayer = taken.isByPlayer && m.Superseded.LimitsMovedMail // The mail has passed maxMailboxSize.
		m.deliverMail(&taken)
	}
	return len(keys)
}

// sendEnd tells the sender's shard how ended has ended. amounts is in the current message.
func (m *Module) sendEnd(ended *Mail, end step, amounts []command.Amount) {
	m.Messages.SendTransfer(&message.Credit{Recipient: ended.Sender, Counterparty: ended.Recipient, TradeID: ended.ID, Amounts: amounts, Kind: message.CreditMail, Details: []byte{byte(end)}})
}

// findReceived returns nil unless the request's target is in its player's mailbox, and not due.
func (m *Module) findReceived(request *command.Command) (*row, Mail) {
	if handle, exists := m.receivedByID.Get(request.Target); exists {
		target := m.received.GetRow(handle)
		if found := m.readMail(target); found.Recipient == request.Player && m.Clock.Now < found.ExpiresAt {
			return target, found
		}
	}
	return nil, Mail{}
}

func (m *Module) executeAccept(request *command.Command, recipient *holdings.Player) command.Result {
	target, accepted := m.findReceived(request)
	if target == nil {
		return command.NewResult(command.CodeMailNotFound)
	}
	var payment []command.Amount
	if accepted.Price.Quantity > 0 {
		payment = append(payment, accepted.Price)
	}
	if result := cmp.Or(
		m.checkPrice(accepted.Price), m.Holdings.CheckAssets(accepted.Attachments), m.Holdings.CheckHandover(accepted.Sender, accepted.Attachments...),
		m.Holdings.CheckDebits(recipient, payment, true),
	); result.Code != 0 {
		return result
	}
	inventory, cause := holdings.InInventory(m.Holdings.ChangePlayer(recipient)), newCause(ledger.KindSent, stepAccepted, accepted.ID, accepted.Sender)
	m.Holdings.MoveAll(inventory, holdings.InMessage(accepted.Sender), payment, cause)
	cause.Kind = ledger.KindReceived
	m.Holdings.MoveAllOrLog(recipient, accepted.getPosition(), inventory, accepted.Attachments, cause)
	m.removeReceived(recipient, target, accepted.ID)
	m.sendEnd(&accepted, stepAccepted, payment)
	return command.Succeeded
}

func (m *Module) executeReturn(request *command.Command, _ *holdings.Player) command.Result {
	target, _ := m.findReceived(request)
	if target == nil {
		return command.NewResult(command.CodeMailNotFound)
	}
	m.returnMail(target, stepReturned)
	return command.Succeeded
}

func (m *Module) returnMail(target *row, end step) {
	returned := m.readMail(target)
	recipient := m.Holdings.FindPlayer(returned.Recipient.Account)
	m.Holdings.Notify(recipient, stepReasons[end], returned.ID, returned.Sender)
	m.Holdings.MoveAll(returned.getPosition(), holdings.InMessage(returned.Sender), returned.Attachments, nil)
	m.removeReceived(recipient, target, returned.ID)
	m.sendEnd(&returned, end, returned.Attachments)
}
