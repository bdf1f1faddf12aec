package account

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A move is pending before the new ID's shard has its request. A retry that reached that shard in between would
// find no player, and a mint would create one and execute a second time. So the node announces the move there first.
// An announcement reserves nothing and needs no timeout: a write to the unused ID only asks the announcer whether it moves.

const recordAnnouncement = 'A'

// announcementTable has, for an unused account, a blob of command.AppendPlayers.
type announcementTable struct {
	records.Table[flat.Handle]
	announcers records.Blobs
}

func (a *announcementTable) register(store *records.Store) {
	a.Register(store, recordAnnouncement, records.Codec[flat.Handle]{
		Append: func(buffer []byte, source *records.Row[flat.Handle]) []byte {
			return a.announcers.AppendWithLength(buffer, source.Value)
		},
		Load: func(decoder *wire.Decoder, target *records.Row[flat.Handle]) {
			target.Value = a.announcers.Store(decoder.ReadBytes())
		},
	})
}

func (a *announcementTable) removeAccount(account uint64) {
	if row := a.Find(account); row != nil {
		a.announcers.Free(*a.Edit(row))
		a.Remove(row)
	}
}

// ListAnnouncers returns the players who may have begun a move to account, or nil if it exists.
func (m *Module) ListAnnouncers(account uint64) []topology.PlayerID {
	row := m.announcements.Find(account)
	if row == nil || m.Holdings.FindPlayer(account) != nil {
		return nil
	}
	decoder := wire.NewDecoder(m.announcements.announcers.AppendContents(nil, row.Value))
	return command.ReadPlayers(&decoder)
}

// AddAnnouncement applies a command with command.MoveIsAnnouncement.
func (m *Module) AddAnnouncement(request *command.Command) command.Result {
	account := request.Player.Account
	if announcers := m.ListAnnouncers(account); m.Holdings.FindPlayer(account) == nil && !slices.Contains(announcers, request.Counterparty) {
		m.announcements.removeAccount(account)
		m.announcements.Insert(account).Value = m.announcements.announcers.Store(command.AppendPlayers(nil, append(announcers, request.Counterparty)))
	}
	return command.Succeeded
}
