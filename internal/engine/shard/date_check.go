package shard

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// otherCells implements celltime.OtherCells.
type otherCells Engine

func (e *Engine) runDateCheck() {
	if ownTime := e.time.GetSteadyTime(); e.time.RunDateCheck((*otherCells)(e)) {
		e.logger.Warn("other cells contradict this node's date, so it continues from their time", "own_time", ownTime.Time(), "time", e.time.GetSteadyTime().Time())
	}
}

// ListDateSources returns only the gateway's cell of a large region.
func (e *otherCells) ListDateSources() (cells []*topology.Cell) {
	for index := range e.world.Cells {
		cell := &e.world.Cells[index]
		if gateway := e.gateways[cell.Region]; (gateway == nil || gateway.cell == cell) && cell != e.cell && len(cell.Shards) > 0 && !e.unreachable.Contains(cell.Region) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// RequestDate asks the gateway, or else the nodes of cell in rotation.
func (e *otherCells) RequestDate(cell *topology.Cell, attempt int) {
	to := e.gateways[cell.Region]
	if to == nil {
		to = e.peers[cell.Nodes[(int(e.self)+attempt)%len(cell.Nodes)].ID]
	}
	if to != nil {
		to.live = (*Engine)(e).beginRecord(to, recordDateRequest)
	}
}

// answerDateRequest stays silent while the node's own date is in doubt.
func (e *Engine) answerDateRequest(from *peer) {
	if e.time.HasDate() {
		from.live = binary.AppendUvarint(e.beginRecord(from, recordDate), uint64(e.time.Now()))
	}
}

func (e *Engine) receiveDate(from *peer, decoder *wire.Decoder) {
	if date := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.time.AddDate(from.cell, date.Add(e.health.GetRoundTrip(from.cell.Region)/2))
	}
}
