package shard

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// otherCells implements celltime.OtherCells.
type otherCells Engine

func (e *Engine) runDateCheck() {
	source := e.node.Time
	if ownTime := source.GetSteadyTime(); source.RunDateCheck((*otherCells)(e)) {
		e.node.Logger.Warn("other cells contradict this node's date, so it continues from their time", "own_time", ownTime.Time(), "time", source.GetSteadyTime().Time())
	}
}

// ListDateSources returns only the gateway's cell of a large region.
func (e *otherCells) ListDateSources() (cells []*topology.Cell) {
	for index := range e.node.World.Cells {
		cell := &e.node.World.Cells[index]
		gateway := e.router.FindGateway(cell.Region)
		if (gateway == nil || gateway.Cell == cell) && cell != e.node.Cell && len(cell.Shards) > 0 && !e.node.Unreachable.Contains(cell.Region) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// RequestDate asks the gateway, or else the nodes of cell in rotation.
func (e *otherCells) RequestDate(cell *topology.Cell, attempt int) {
	if to := e.router.SelectPeer(cell, uint64(attempt)); to != nil {
		to.Live = e.peers.BeginRecord(to, peer.RecordDateRequest)
	}
}

// answerDateRequest stays silent while the node's own date is in doubt.
func (e *Engine) answerDateRequest(from *peer.Peer) {
	if e.node.Time.HasDate() {
		from.Live = binary.AppendUvarint(e.peers.BeginRecord(from, peer.RecordDate), uint64(e.node.Time.Now()))
	}
}

func (e *Engine) receiveDate(from *peer.Peer, decoder *wire.Decoder) {
	if date := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.node.Time.AddDate(from.Cell, date, e.health.GetRoundTrip(from.Cell.Region))
	}
}
