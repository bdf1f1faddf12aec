package repair

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Mode says how a Request is answered. The kind of its message carries it.
type Mode uint8

const (
	// ModeTransfer asks for a transfer of catchup.KindHistory, in which each payload is a Response. The other modes get one Response.
	ModeTransfer Mode = iota
	// ModeSingle asks for the first records.
	ModeSingle
	// ModePartial asks for the first records that the peer has, even if it lacks others or its checkpoint is before MinIndex.
	ModePartial
	// ModeVerification asks the peer to read the first records without sending them.
	ModeVerification
	// ModeSalvaged is ModePartial, but an empty replica answers from its salvage copies. Only a checksum may trust those records.
	ModeSalvaged
)

// isPartial reports whether a response of the mode may lack records of its keys.
func (m Mode) isPartial() bool { return m == ModePartial || m == ModeSalvaged }

// Request asks any replica for the records in Keys, from a checkpoint at or after MinIndex.
type Request struct {
	Mode     Mode
	MinIndex uint64
	Keys     kv.Range
	// Digests are in key order, and only in ModeTransfer. DigestSeed is zero without them.
	Digests    []Digest
	DigestSeed uint64
}

// AppendTo implements catchup.Message.
func (r *Request) AppendTo(buffer []byte) []byte {
	buffer = r.Keys.AppendTo(wire.AppendUvarints(buffer, r.MinIndex))
	if r.Mode == ModeTransfer {
		buffer = wire.AppendUvarints(buffer, r.DigestSeed, uint64(len(r.Digests)))
		for _, digest := range r.Digests {
			buffer = binary.LittleEndian.AppendUint64(wire.AppendBytes(buffer, digest.Upper), digest.Hash)
		}
	}
	return buffer
}

// ReadRequest decodes a Request.
func ReadRequest(decoder *wire.Decoder, mode Mode) *Request {
	request := &Request{Mode: mode, MinIndex: decoder.ReadUvarint(), Keys: kv.ReadRange(decoder)}
	if mode == ModeTransfer {
		request.DigestSeed = decoder.ReadUvarint()
		for range decoder.ReadCount() {
			request.Digests = append(request.Digests, Digest{slices.Clone(decoder.ReadBytes()), decoder.ReadUint64()})
		}
	}
	return request
}

// Response has all Records in Keys, which is a leading part of the requested range, unless its Mode or DigestSeed omits some.
type Response struct {
	Mode Mode
	// Index is that of the latest checkpoint that any record is from, or zero for a refusal.
	Index uint64
	// Source is equal in two responses only if they divide units in the same way.
	Source  uint64
	Keys    kv.Range
	Records replicastore.Records
	// DigestSeed is the request's if Records omits those that match its digests, and otherwise zero.
	DigestSeed uint64
}

func (r *Response) isRefusal() bool { return r.Index == 0 }

// AppendTo implements catchup.Message.
func (r *Response) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(r.Keys.AppendTo(wire.AppendUvarints(buffer, r.Index, r.Source)), []byte(r.Records))
	if r.Mode == ModeTransfer {
		buffer = binary.AppendUvarint(buffer, r.DigestSeed)
	}
	return buffer
}

// ReadResponse decodes a Response, whose Records alias the decoder's input.
func ReadResponse(decoder *wire.Decoder, mode Mode) *Response {
	response := &Response{Mode: mode, Index: decoder.ReadUvarint(), Source: decoder.ReadUvarint(), Keys: kv.ReadRange(decoder), Records: decoder.ReadBytes()}
	if mode == ModeTransfer {
		response.DigestSeed = decoder.ReadUvarint()
	}
	return response
}
