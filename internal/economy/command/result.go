package command

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Result is the answer to one command. For codes other than CodeOK, the list of
// codes says what Reference, Value, Asset and Region mean.
type Result struct {
	// An array field makes the compiler pass a Result in memory. In registers, each
	// call stores nine fields and then copies them with wide loads, which stall.
	_ [2]struct{}
	// Version is the player's version after the write.
	Version uint64
	// Timestamp is that of the deciding shard's entry.
	Timestamp hlc.Timestamp
	// TimestampLead is Timestamp minus that shard's cell time. It is zero unless clocks disagree.
	TimestampLead hlc.Timestamp
	// SettlementDelay is the timestamp of the settlement on the player's shard minus Timestamp. Only a ResultOrder has it.
	SettlementDelay hlc.Timestamp
	// Reference and Value store the details; use the constructors and getters of
	// result_views.go. With CodeRegionUnreachable, Value is a retry delay in
	// milliseconds, or zero for the default.
	Reference uint64
	Value     int64
	Asset     catalog.AssetID
	Code      Code
	Operation Operation
	// Region is the deciding shard's region, or the unreachable one.
	Region topology.RegionID
	// IsFromFact says that the player's own shard rejected the request, on a
	// monotonic fact that the listing's or drop's sequencer had committed.
	IsFromFact bool
}

// The flags share a byte with the region. A result is stored for every
// idempotency key, so zero fields take no space.
const (
	flagReference = topology.MaxRegionCount << iota
	flagValue
	flagAsset
	flagFromFact
)

// flagTimestampLead shares a byte with the operation.
const flagTimestampLead = 1 << 7

// hasSettlementDelay does not use the descriptor, because Decode calls it for an operation that is not validated yet.
func (r *Result) hasSettlementDelay() bool {
	return (r.Operation == OperationCreateOrder || r.Operation == OperationCancelOrder) && r.Code == CodeOK
}

// SetSettlement records the timestamp of the entry in which the player's shard completes the request.
func (r *Result) SetSettlement(timestamp hlc.Timestamp) {
	if r.hasSettlementDelay() {
		r.SettlementDelay = timestamp - r.Timestamp
	}
}

// SetDecision records when and where the result was decided.
func (r *Result) SetDecision(clock *hlc.LogClock, region topology.RegionID) {
	r.Timestamp, r.TimestampLead, r.Region = clock.Timestamp, clock.Timestamp-clock.Now, region
}

// Append appends the result's encoding to buffer.
func (r *Result) Append(buffer []byte) []byte { return r.AppendRelative(buffer, 0) }

// AppendRelative is like Append, but subtracts base from the timestamp.
func (r *Result) AppendRelative(buffer []byte, base hlc.Timestamp) []byte {
	buffer = append(buffer, byte(r.Code), byte(r.Operation), byte(r.Region))
	flagsIndex := len(buffer) - 1
	buffer = binary.AppendUvarint(binary.AppendVarint(buffer, int64(r.Timestamp-base)), r.Version)
	if r.Reference != 0 {
		buffer[flagsIndex] |= flagReference
		buffer = binary.AppendUvarint(buffer, r.Reference)
	}
	if r.Value != 0 {
		buffer[flagsIndex] |= flagValue
		buffer = binary.AppendVarint(buffer, r.Value)
	}
	if r.Asset != 0 {
		buffer[flagsIndex] |= flagAsset
		buffer = binary.AppendUvarint(buffer, uint64(r.Asset))
	}
	if r.TimestampLead != 0 {
		buffer[flagsIndex-1] |= flagTimestampLead
		buffer = binary.AppendVarint(buffer, int64(r.TimestampLead))
	}
	if r.hasSettlementDelay() {
		buffer = binary.AppendVarint(buffer, int64(r.SettlementDelay))
	}
	if r.IsFromFact {
		buffer[flagsIndex] |= flagFromFact
	}
	return buffer
}

// Decode reads a value written by Append.
func (r *Result) Decode(decoder *wire.Decoder) {
	*r = Result{Code: Code(decoder.ReadUint8()), Operation: Operation(decoder.ReadUint8())}
	flags := decoder.ReadUint8()
	r.Region, r.IsFromFact = topology.RegionID(flags%topology.MaxRegionCount), flags&flagFromFact != 0
	r.Timestamp, r.Version = hlc.Timestamp(decoder.ReadVarint()), decoder.ReadUvarint()
	if flags&flagReference != 0 {
		r.Reference = decoder.ReadUvarint()
	}
	if flags&flagValue != 0 {
		r.Value = decoder.ReadVarint()
	}
	if flags&flagAsset != 0 {
		r.Asset = catalog.AssetID(decoder.ReadUvarint())
	}
	if r.Operation&flagTimestampLead != 0 {
		r.Operation, r.TimestampLead = r.Operation&^flagTimestampLead, hlc.Timestamp(decoder.ReadVarint())
	}
	if r.hasSettlementDelay() {
		r.SettlementDelay = hlc.Timestamp(decoder.ReadVarint())
	}
}
