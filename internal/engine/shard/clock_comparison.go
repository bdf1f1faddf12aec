package shard

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// comparedCells implements celltime.ComparedCells.
type comparedCells Engine

func (e *Engine) runClockComparison() {
	if comparesClocks(e.node.World) {
		e.node.Time.RunComparison((*comparedCells)(e))
	}
}

func (e *comparedCells) isComparable(cell *topology.Cell) bool {
	return cell != e.node.Cell && len(cell.Shards) > 0
}

func (e *comparedCells) getRegionsWithOtherCells() (regions topology.RegionSet) {
	for index := range e.node.World.Cells {
		if cell := &e.node.World.Cells[index]; e.isComparable(cell) {
			regions = regions.With(cell.Region)
		}
	}
	return regions
}

// GetComparedRegions prefers other regions, because the cells of one may share a time server.
func (e *comparedCells) GetComparedRegions() topology.RegionSet {
	regions := e.getRegionsWithOtherCells()
	if others := regions &^ topology.RegionSet(0).With(e.node.Region); others != 0 {
		return others
	}
	return regions
}

// RequestClockReport uses the next ping to another region. In the node's own it asks the other cells and their nodes in rotation.
func (e *comparedCells) RequestClockReport(region topology.RegionID, attempt int) {
	if region != e.node.Region {
		e.dueClockRequests = e.dueClockRequests.With(region)
		return
	}
	var cells []*topology.Cell
	for index := range e.node.World.Cells {
		if cell := &e.node.World.Cells[index]; cell.Region == region && e.isComparable(cell) {
			cells = append(cells, cell)
		}
	}
	turn := int(e.node.ID) + attempt
	if to := e.router.SelectPeer(cells[turn%len(cells)], uint64(turn/len(cells))); to != nil {
		e.peers.ScheduleUrgentFrame(to)
		(*Engine)(e).appendClockRequest(to, true)
	}
}

// appendDueClockRequest follows a ping that to will echo.
func (e *Engine) appendDueClockRequest(to *peer.Peer) {
	if e.dueClockRequests.Contains(to.Cell.Region) {
		e.dueClockRequests &^= topology.RegionSet(0).With(to.Cell.Region)
		e.appendClockRequest(to, false)
	}
}

func (e *Engine) appendClockRequest(to *peer.Peer, needsFrame bool) {
	to.Live = wire.AppendBool(binary.AppendUvarint(append(to.Live, byte(peer.RecordClockRequest)), uint64(e.node.Now)), needsFrame)
}

// answerClockRequest echoes the requester's monotonic time.
func (e *Engine) answerClockRequest(from *peer.Peer, decoder *wire.Decoder) {
	sentAt, needsFrame := decoder.ReadUvarint(), decoder.ReadBool()
	if report, hasReport := e.node.Time.GetClockReport(); hasReport && decoder.Err() == nil {
		if needsFrame {
			e.peers.ScheduleUrgentFrame(from)
		}
		from.Live = wire.AppendUvarints(append(from.Live, byte(peer.RecordClockReport)), sentAt, uint64(report.Time), uint64(report.HeldStep))
	}
}

func (e *Engine) receiveClockReport(from *peer.Peer, decoder *wire.Decoder) {
	sentAt := time.Duration(decoder.ReadUvarint())
	report := celltime.ClockReport{Time: hlc.Timestamp(decoder.ReadUvarint()), HeldStep: time.Duration(decoder.ReadUvarint())}
	if decoder.Err() == nil {
		e.node.Time.AddClockReport(from.Cell.Region, report, e.node.Now-sentAt)
	}
}
