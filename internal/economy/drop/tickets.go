package drop

import (
	"bytes"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/records"
)

type ticket struct {
	value  draw.Ticket
	player topology.PlayerID
}

func compareTickets(a, b ticket) int { return bytes.Compare(a.value[:], b.value[:]) }

func (d *Drop) getTicketSeed() []byte {
	if d.isSealed() {
		return d.Draw.seed[:]
	}
	return d.seed[:]
}

// selectLowest returns the lowest count tickets, in order. It sorts only those that can be among them.
func selectLowest(tickets []ticket, count int) (lowest []ticket) {
	isFull := false
	trim := func() {
		slices.SortFunc(lowest, compareTickets)
		lowest, isFull = lowest[:min(len(lowest), count)], len(lowest) >= count
	}
	for _, candidate := range tickets {
		if !isFull || compareTickets(candidate, lowest[count-1]) < 0 {
			if lowest = append(lowest, candidate); len(lowest) == 2*count {
				trim()
			}
		}
	}
	trim()
	return lowest
}

func appendPlayers(buffer []byte, tickets []ticket) []byte {
	buffer = records.AppendIntegers(buffer, uint64(len(tickets)))
	for _, current := range tickets {
		buffer = command.AppendPlayer(buffer, current.player)
	}
	return buffer
}

// readTickets appends to tickets those of the players that appendPlayers wrote.
func (r *registry) readTickets(target *Drop, decoder *wire.Decoder, tickets []ticket) []ticket {
	for range decoder.ReadCount() {
		player := command.ReadPlayer(decoder)
		if int(player.Region) >= len(r.Layout) {
			decoder.Fail()
			break
		}
		tickets = append(tickets, r.computeTicket(target, player))
	}
	return tickets
}

func appendSerials(buffer []byte, serials map[uint64]uint64) []byte {
	buffer = records.AppendIntegers(buffer, uint64(len(serials)))
	for _, account := range slices.Sorted(maps.Keys(serials)) {
		buffer = records.AppendIntegers(buffer, account, serials[account])
	}
	return buffer
}

func readSerials(decoder *wire.Decoder) map[uint64]uint64 {
	serials := map[uint64]uint64{}
	for range decoder.ReadCount() {
		account := decoder.ReadUvarint()
		serials[account] = decoder.ReadUvarint()
	}
	return serials
}
