package history

import (
	"hash/crc32"
	"time"
	"unsafe"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Setup describes the world that a history was recorded on.
type Setup struct {
	Layout topology.Layout `json:"layout"`
	// ClusterVersion is the world's at the start of the run, or zero if it is unknown.
	ClusterVersion format.Version `json:"cluster_version,omitempty"`
	// Catalog is the contents of the catalog file at the start of the run.
	Catalog    []byte     `json:"catalog"`
	Population Population `json:"population"`
	// ReadSamplingInterval records the reads of one in this many players,
	// listings and trades, and one in this many other reads. Zero and
	// one record all. Use a power of two.
	ReadSamplingInterval uint32 `json:"read_sampling_interval"`
	// ClockErrorMicroseconds bounds the difference between the clocks of the
	// machines that recorded calls.
	ClockErrorMicroseconds int64 `json:"clock_error_microseconds"`
}

// Fault is one injected fault.
type Fault struct {
	Kind   string        `json:"kind"`
	Target string        `json:"target"`
	Start  hlc.Timestamp `json:"start"`
	End    hlc.Timestamp `json:"end"`
}

// Measurement is a timing that a guarantee limits, such as bystander_p99_ms for G9.
type Measurement struct {
	Guarantee string  `json:"guarantee"`
	Name      string  `json:"name"`
	Value     float64 `json:"value"`
	Limit     float64 `json:"limit"`
}

// Dump ends the records of one export of the world's state.
type Dump struct {
	Phase Phase         `json:"phase"`
	Cut   hlc.Timestamp `json:"cut"`
	// Catalog is the binary encoding of the catalog at the cut.
	Catalog []byte `json:"catalog"`
	// InTransit has the value that had left one shard and not reached the other.
	InTransit []Delivery `json:"in_transit"`
	// ReplicaCount is the number of replicas whose state hashes the audit compared.
	ReplicaCount int `json:"replica_count"`
	// OperatorActionCount is the length of the operator trail.
	OperatorActionCount uint64 `json:"operator_action_count,omitempty"`
	// ShardsWithGaps is that of audit.Report. The deadlines of every other shard are exact.
	ShardsWithGaps []topology.ShardID `json:"shards_with_gaps,omitempty"`
	// AuditViolations are the findings of the audit of the same export.
	AuditViolations []string `json:"audit_violations"`
}

// Delivery is value on its way to a player.
type Delivery struct {
	Player topology.PlayerID `json:"player"`
	Stack
	Serial uint64 `json:"serial"`
	// ObjectID is the listing, drop, trade or order that the message names, or zero.
	ObjectID uint64 `json:"object_id,omitempty"`
	// IsTransfer is false for what a listing, drop or trade sent.
	IsTransfer bool `json:"is_transfer"`
}

// event is one low-volume record. Exactly one field is set.
type event struct {
	CellRestore *CellRestore `json:"cell_restore,omitempty"`
	Setup       *Setup       `json:"setup,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Measurement *Measurement `json:"measurement,omitempty"`
	Dump        *Dump        `json:"dump,omitempty"`
	// ClockStep is in nanoseconds.
	ClockStep time.Duration `json:"clock_step,omitempty"`
	// ClockStepAfter accompanies ClockStep. The clock had not stepped by then.
	ClockStepAfter hlc.Timestamp `json:"clock_step_after,omitempty"`
}

// CellRestore says that lost shards continue from the archive. No client has had an answer from an entry that they lack.
type CellRestore struct {
	Shards []topology.ShardID `json:"shards"`
	// At follows the loss, and precedes the shards' next entries.
	At hlc.Timestamp `json:"at"`
}

// Phase says when a dump was taken.
type Phase uint8

const (
	// PhaseInitial precedes seeding. A world that starts empty needs no such dump.
	PhaseInitial Phase = iota
	// PhaseFinal follows the last result.
	PhaseFinal
)

func (p Phase) getBlockKinds() (players, objects blockKind) {
	if p == PhaseInitial {
		return kindInitialPlayer, kindInitialObject
	}
	return kindFinalPlayer, kindFinalObject
}

// Call is the timing of one client call, on the client's clock.
type Call struct {
	Invoked, Completed hlc.Timestamp
	// IsRepeat must be set on every call of a (player, idempotency key) except
	// one. The checker keeps only repeated keys in memory.
	IsRepeat bool
}

// Write is one recorded write call.
type Write struct {
	Call
	Request *sunreachv1.WriteRequest
	// Response has OUTCOME_UNKNOWN if none arrived.
	Response *sunreachv1.WriteResponse
}

// Read is one recorded read call.
type Read struct {
	Call
	Request  *sunreachv1.ReadRequest
	Response *sunreachv1.ReadResponse
}

// Location says how a player has a Holding.
type Location uint8

// The locations.
const (
	LocationAvailable Location = iota
	LocationClaimable
	// LocationLeadingBid is the player's record of funds that an auction holds.
	LocationLeadingBid
	// LocationDebt has a negative quantity.
	LocationDebt
)

// Holding is a stack or a unique item of one player.
type Holding struct {
	Stack
	Serial   uint64
	Location Location
}

// PlayerState is one player in a dump.
type PlayerState struct {
	Player   topology.PlayerID
	Version  uint64
	Holdings []Holding
	// PendingCount is the number of requests that await an owner's decision.
	PendingCount int
}

// HashPlayer returns the sampling hash of a player ID in its API form.
func HashPlayer(player string) uint32 {
	return HashObject(uint64(crc32.Checksum(unsafe.Slice(unsafe.StringData(player), len(player)), checksumTable)))
}

// HashObject returns the sampling hash of a listing, drop or trade ID.
func HashObject(id uint64) uint32 { return uint32((id ^ id>>32) * 0x9e3779b97f4a7c15 >> 32) }
