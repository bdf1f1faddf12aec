package repair

import (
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
	// ModePartial asks for the first records that the peer has, even if it lacks others.
	ModePartial
	// ModeVerification asks the peer to read the first records without sending them.
	ModeVerification
)

// Request asks any replica for the records in Keys, from a checkpoint at or after MinIndex.
type Request struct {
	Mode     Mode
	MinIndex uint64
	Keys     kv.Range
}

// AppendTo implements catchup.Message.
func (r *Request) AppendTo(buffer []byte) []byte {
	return r.Keys.AppendTo(wire.AppendUvarints(buffer, r.MinIndex))
}

// ReadRequest decodes a Request.
func ReadRequest(decoder *wire.Decoder, mode Mode) *Request {
	return &Request{Mode: mode, MinIndex: decoder.ReadUvarint(), Keys: kv.ReadRange(decoder)}
}

// Response has all Records in Keys, which is a leading part of the requested range, unless its Mode omits some.
type Response struct {
	Mode Mode
	// Index is that of the latest checkpoint that any record is from, or zero for a refusal.
	Index uint64
	// Source is equal in two responses only if they divide units in the same way.
	Source  uint64
	Keys    kv.Range
	Records replicastore.Records
}

func (r *Response) isRefusal() bool { return r.Index == 0 }

// AppendTo implements catchup.Message.
func (r *Response) AppendTo(buffer []byte) []byte {
	return wire.AppendBytes(r.Keys.AppendTo(wire.AppendUvarints(buffer, r.Index, r.Source)), []byte(r.Records))
}

// ReadResponse decodes a Response, whose Records alias the decoder's input.
func ReadResponse(decoder *wire.Decoder, mode Mode) *Response {
	return &Response{Mode: mode, Index: decoder.ReadUvarint(), Source: decoder.ReadUvarint(), Keys: kv.ReadRange(decoder), Records: decoder.ReadBytes()}
}
