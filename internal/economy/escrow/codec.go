package escrow

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func appendCounts(buffer []byte, counts ...uint32) []byte {
	for _, count := range counts {
		buffer = binary.AppendUvarint(buffer, uint64(count))
	}
	return buffer
}

func readCounts(decoder *wire.Decoder, counts ...*uint32) {
	for _, count := range counts {
		*count = uint32(decoder.ReadUvarint())
	}
}

// Append appends the report's encoding to buffer.
func (r Report) Append(buffer []byte) []byte {
	return appendCounts(buffer, r.AdmittedCount, r.SoldCount, r.RejectedCount, r.AvailableCount, r.ReceivedCount)
}

// Decode reads a value written by Append.
func (r *Report) Decode(decoder *wire.Decoder) {
	readCounts(decoder, &r.AdmittedCount, &r.SoldCount, &r.RejectedCount, &r.AvailableCount, &r.ReceivedCount)
}

// Append appends everything that has changed since NewStock to buffer.
func (s *Stock) Append(buffer []byte) []byte {
	for _, peer := range s.peers {
		buffer = appendCounts(peer.report.Append(buffer), peer.sentCount, peer.receivedCount)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.available)))
	for _, copies := range s.available {
		buffer = appendCounts(binary.AppendUvarint(buffer, copies.FirstSerial), copies.Count)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.waiters)))
	for _, waiter := range s.waiters {
		buffer = binary.AppendUvarint(command.AppendPlayer(buffer, waiter.Player), waiter.HoldID)
	}
	return buffer
}

// Decode reads a value written by Append into a Stock that NewStock has
// returned for the same arguments.
func (s *Stock) Decode(decoder *wire.Decoder) {
	for index := range s.peers {
		peer := &s.peers[index]
		peer.report.Decode(decoder)
		readCounts(decoder, &peer.sentCount, &peer.receivedCount)
	}
	s.available = make([]Copies, decoder.ReadCount())
	for index := range s.available {
		s.available[index] = Copies{decoder.ReadUvarint(), uint32(decoder.ReadUvarint())}
	}
	s.waiters = make([]Waiter, decoder.ReadCount())
	for index := range s.waiters {
		s.waiters[index] = Waiter{command.ReadPlayer(decoder), decoder.ReadUvarint()}
	}
}
