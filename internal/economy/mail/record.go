package mail

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	recordSent     = '3'
	recordReceived = '4'
)

// Mail is what both records of a mail have. It never changes.
type Mail struct {
	ID                uint64
	Sender, Recipient topology.PlayerID
	Attachments       []command.Amount
	// Price is zero unless the mail is cash on delivery.
	Price                command.Amount
	Text                 []byte
	DurationMilliseconds uint64
	// SentAt is a timestamp of the sender's shard. ExpiresAt is a time of the recipient's cell, and zero in the sender's record.
	SentAt, ExpiresAt hlc.Timestamp
	isByPlayer        bool
}

func (m *Mail) getPosition() holdings.Position {
	return holdings.InEscrow(holdings.LocationMail, m.Sender, m.ID)
}

func (m *Mail) append(buffer []byte) []byte {
	buffer = records.AppendIntegers(buffer, m.ID, uint64(m.Price.Asset), uint64(m.Price.Quantity), m.DurationMilliseconds, uint64(m.SentAt), uint64(m.ExpiresAt))
	buffer = wire.AppendBool(command.AppendPlayer(command.AppendPlayer(buffer, m.Sender), m.Recipient), m.isByPlayer)
	return wire.AppendBytes(command.AppendAmounts(buffer, m.Attachments), m.Text)
}

func decodeMail(encoded []byte) (decoded Mail, err error) {
	decoder := wire.NewDecoder(encoded)
	decoded.ID = decoder.ReadUvarint()
	records.ReadInteger(&decoder, &decoded.Price.Asset)
	records.ReadInteger(&decoder, &decoded.Price.Quantity)
	decoded.DurationMilliseconds = decoder.ReadUvarint()
	records.ReadInteger(&decoder, &decoded.SentAt)
	records.ReadInteger(&decoder, &decoded.ExpiresAt)
	decoded.Sender, decoded.Recipient, decoded.isByPlayer = command.ReadPlayer(&decoder), command.ReadPlayer(&decoder), decoder.ReadBool()
	decoded.Attachments, decoded.Text = command.ReadAmounts(&decoder, nil), decoder.ReadBytes()
	return decoded, decoder.Err()
}

// record is an encoded Mail, in Module.contents, and for a received one its timer.
type record struct{ contents, timer flat.Handle }

type row = records.Row[record]

func (m *Module) registerRecords() {
	appendRow := func(buffer []byte, source *row) []byte {
		return m.contents.AppendWithLength(buffer, source.Value.contents)
	}
	m.sent.Register(&m.Records, recordSent, records.Codec[record]{Append: appendRow, Load: func(decoder *wire.Decoder, target *row) {
		m.Holdings.AddToIndex(m.Holdings.FindLoadedPlayer(decoder, m.loadRow(decoder, target).Sender.Account), holdings.IndexSentMail, target.Key)
	}})
	m.received.Register(&m.Records, recordReceived, records.Codec[record]{Append: appendRow, Load: func(decoder *wire.Decoder, target *row) {
		loaded := m.loadRow(decoder, target)
		m.indexReceived(m.Holdings.FindLoadedPlayer(decoder, loaded.Recipient.Account), target, &loaded)
		loaded.visitAttachments(m.Holdings.LoadEscrow)
	}})
}

func (m *Module) loadRow(decoder *wire.Decoder, target *row) Mail {
	encoded := decoder.ReadBytes()
	loaded, err := decodeMail(encoded)
	if target.Value.contents = m.contents.Store(encoded); err != nil {
		decoder.Fail()
	}
	return loaded
}

func (m *Module) readMail(source *row) Mail {
	decoded, _ := decodeMail(m.contents.AppendContents(nil, source.Value.contents)) // loadRow has checked it, or append has written it.
	return decoded
}

func (m *Module) indexReceived(recipient *holdings.Player, target *row, received *Mail) {
	m.Holdings.AddToIndex(recipient, holdings.IndexReceivedMail, target.Key)
	m.receivedByID.Set(received.ID, target.GetHandle())
	target.Value.timer = m.Timers.Add(flat.Timer{Deadline: received.ExpiresAt, ID: target.Key, Kind: apply.TimerMail})
}

func (m *Module) removeReceived(recipient *holdings.Player, target *row, id uint64) {
	m.Holdings.RemoveFromIndex(recipient, holdings.IndexReceivedMail, target.Key)
	m.receivedByID.Delete(id)
	m.Timers.Remove(target.Value.timer)
	m.removeRow(&m.received, target)
}

func (m *Module) removeRow(table *records.Table[record], target *row) {
	contents := target.Value.contents
	table.Remove(target) // A running checkpoint encodes the row with its contents.
	m.contents.Free(contents)
}

// ReadMail returns the mail behind an ID of holdings.IndexSentMail or holdings.IndexReceivedMail.
func (m *Module) ReadMail(index holdings.Index, key uint64) Mail {
	if index == holdings.IndexSentMail {
		return m.readMail(m.sent.Find(key))
	}
	return m.readMail(m.received.Find(key))
}

// All iterates over the sent and the received mail of the shard's players.
func (m *Module) All(yield func(Mail) bool) {
	for _, table := range [...]*records.Table[record]{&m.sent, &m.received} {
		for source := range table.All {
			if !yield(m.readMail(source)) {
				return
			}
		}
	}
}

// IsReceived reports whether the mail is from the recipient's record.
func (m *Mail) IsReceived() bool { return m.ExpiresAt != 0 }

func (m *Mail) visitAttachments(visit func(holdings.Holding)) {
	for _, attachment := range m.Attachments {
		visit(holdings.NewHolding(m.getPosition(), attachment))
	}
}

// VisitEscrow implements module.EscrowHolder.
func (m *Module) VisitEscrow(visit func(holdings.Holding)) {
	for source := range m.received.All {
		received := m.readMail(source)
		received.visitAttachments(visit)
	}
}
