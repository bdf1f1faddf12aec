package router

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// The flags of a peer.RecordResult.
const (
	flagHasWaited = 1 << iota
	// flagHasCost says that the call's Charge.Used follows, for the node that schedules its caller.
	flagHasCost
)

// minSentCost keeps the results of cheap calls short.
const minSentCost = 8

func (r *Router) appendResultFlags(buffer []byte, call *rpc.Call) []byte {
	var flags byte
	if call.HasWaited {
		flags = flagHasWaited
	}
	if call.Charge.Used < minSentCost || !acceptsResultCosts(r.node.World) {
		return append(buffer, flags)
	}
	return binary.AppendUvarint(append(buffer, flags|flagHasCost), uint64(call.Charge.Used))
}

func readResultFlags(decoder *wire.Decoder) (hasWaited bool, cost uint32) {
	flags := decoder.ReadUint8()
	if flags > flagHasWaited|flagHasCost {
		decoder.Fail()
	} else if flags&flagHasCost != 0 {
		cost = uint32(decoder.ReadUvarint())
	}
	return flags&flagHasWaited != 0, cost
}
