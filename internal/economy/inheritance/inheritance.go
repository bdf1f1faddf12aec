// Package inheritance has what the earlier IDs of a player know about one write: the records of its idempotency key,
// and the ledger entry or sale that it corrects.
//
// An ID that has moved executes nothing, so its Report never changes in a way that matters. The node that has the call
// reads the reports of all IDs at once, and adds their Merge to the command. The current ID's shard then decides as if
// the records were its own, so a moved player passes the same rules as any other.
package inheritance

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Slot is the state of one command.KeyID.
type Slot struct {
	Record idempotency.Record
	Status idempotency.Status
}

// Key is the state of an idempotency key: its first record, and that under command.KeyID.GetServiceID.
type Key struct{ First, Service Slot }

// Target describes the ledger entry of a compensate, or the unreversed sale of a reverse_drop_sale.
type Target struct {
	// Owner is the ID that has the entry or the sale, or zero.
	Owner topology.PlayerID
	// IsCorrected says that the entry has a compensation.
	IsCorrected bool
	// Price and AuctionID are those of the sale.
	Price     int64
	AuctionID uint64
}

// IsFound reports whether Owner is set. Account 0 cannot move.
func (t *Target) IsFound() bool { return t.Owner.Account != 0 }

// Report is what one ID knows.
type Report struct {
	Predecessors []topology.PlayerID
	// Announcers is empty if the ID exists. Otherwise it has the players who may have begun a move to it.
	Announcers []topology.PlayerID
	// Successor is zero, or the ID to which the player moves or has moved.
	Successor topology.PlayerID
	Key       Key
	Target    Target
}

// Inheritance is the decoded command.Command.Inheritance.
type Inheritance struct {
	// PredecessorCount tells the shard whether the reports were read before a player arrived under the ID.
	PredecessorCount int
	// KeyID is the current ID's command.KeyID of Key.First.
	KeyID  command.KeyID
	Key    Key
	Target Target
}

// Merge combines the reports of the predecessors, oldest first, with that of the current ID. It fails if a
// record that it would copy is pending.
func Merge(predecessors []Report, current *Report, keyID command.KeyID) (merged Inheritance, isFinal bool) {
	merged.PredecessorCount, merged.KeyID = len(predecessors), keyID
	for index := range predecessors {
		report := &predecessors[index]
		if !report.Key.First.isClosure() {
			merged.Key.addFirst(&report.Key.First)
		}
		if !report.Key.Service.isClosure() {
			merged.Key.addService(&report.Key.Service)
		}
		isCorrected := merged.Target.IsCorrected || report.Target.IsCorrected
		if report.Target.IsFound() {
			merged.Target = report.Target
		}
		merged.Target.IsCorrected = isCorrected
	}
	if merged.Key.First.Status.HasRecord() {
		// The inherited record hides this one, which is from before the player's arrival or from format.Version4.
		merged.Key.addService(&current.Key.First)
	}
	return merged, merged.Key.First.Status != idempotency.StatusPending && merged.Key.Service.Status != idempotency.StatusPending
}

// isClosure reports whether the record is of a write that has reached an ID after its move, and so can execute under the next.
func (s *Slot) isClosure() bool {
	return s.Status.HasRecord() && (s.Record.Result.Code == command.CodePlayerMoved || s.Record.Result.Code == command.CodePlayerErased)
}

// addFirst adds the first record under a later ID.
func (k *Key) addFirst(later *Slot) {
	if k.First.Status.HasRecord() {
		k.addService(later)
	} else if later.Status.HasRecord() || later.Status == idempotency.StatusExpired {
		k.First = *later
	}
}

func (k *Key) addService(later *Slot) {
	if !k.Service.Status.HasRecord() && later.Status.HasRecord() && !later.Record.IsByPlayer {
		k.Service = *later
	}
}

// Override takes the current shard's record and status of id. It replaces record if an earlier ID has one, and returns the status.
func (i *Inheritance) Override(id command.KeyID, record *idempotency.Record, status idempotency.Status) idempotency.Status {
	inherited := &i.Key.First
	if id == i.KeyID.GetServiceID() {
		inherited = &i.Key.Service
	} else if id != i.KeyID {
		return status
	}
	if inherited.Status.HasRecord() || inherited.Status == idempotency.StatusExpired && status == idempotency.StatusNew {
		*record = inherited.Record
		return inherited.Status
	}
	return status
}

// Append appends the report's encoding to buffer.
func (r *Report) Append(buffer []byte) []byte {
	buffer = command.AppendPlayer(command.AppendPlayers(command.AppendPlayers(buffer, r.Predecessors), r.Announcers), r.Successor)
	return r.Target.append(r.Key.append(buffer))
}

// DecodeReport reverses Report.Append.
func DecodeReport(encoded []byte) (Report, error) {
	decoder := wire.NewDecoder(encoded)
	decoded := Report{command.ReadPlayers(&decoder), command.ReadPlayers(&decoder), command.ReadPlayer(&decoder), readKey(&decoder), readTarget(&decoder)}
	return decoded, decoder.Err()
}

// Append appends the encoding to buffer. It is part of the stored format.
func (i *Inheritance) Append(buffer []byte) []byte {
	return i.Target.append(i.Key.append(command.AppendKeyID(records.AppendIntegers(buffer, uint64(i.PredecessorCount)), i.KeyID)))
}

// Decode reverses Inheritance.Append. It returns nil if encoded is empty or malformed.
func Decode(encoded []byte) *Inheritance {
	if len(encoded) == 0 {
		return nil
	}
	decoder := wire.NewDecoder(encoded)
	decoded := &Inheritance{int(decoder.ReadUvarint()), command.ReadKeyID(&decoder), readKey(&decoder), readTarget(&decoder)}
	if decoder.Err() != nil {
		return nil
	}
	return decoded
}

func (k *Key) append(buffer []byte) []byte {
	for _, slot := range [...]*Slot{&k.First, &k.Service} {
		if buffer = append(buffer, byte(slot.Status)); slot.Status.HasRecord() {
			buffer = wire.AppendBytes(buffer, slot.Record.Append(nil))
		}
	}
	return buffer
}

func readKey(decoder *wire.Decoder) (key Key) {
	for _, slot := range [...]*Slot{&key.First, &key.Service} {
		if slot.Status = idempotency.Status(decoder.ReadUint8()); slot.Status.HasRecord() && slot.Record.Decode(decoder.ReadBytes()) != nil {
			decoder.Fail()
		}
	}
	return key
}

func (t *Target) append(buffer []byte) []byte {
	return records.AppendIntegers(wire.AppendBool(command.AppendPlayer(buffer, t.Owner), t.IsCorrected), uint64(t.Price), t.AuctionID)
}

func readTarget(decoder *wire.Decoder) Target {
	return Target{command.ReadPlayer(decoder), decoder.ReadBool(), int64(decoder.ReadUvarint()), decoder.ReadUvarint()}
}
