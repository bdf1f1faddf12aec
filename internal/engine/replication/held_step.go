package replication

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// heldStepReport carries the step that a node's clock holds to a peer of the cell, whose own clock may have missed it.
type heldStepReport time.Duration

func (r heldStepReport) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(appendMessageHeader(buffer, kindHeldStepReport, 0), uint64(r))
}

func (r heldStepReport) deliver(host *Host, from *peer) {
	host.clock.AddHeldStep(from.node, time.Duration(r))
}

func (h *Host) reportHeldStep(to *peer) {
	if step := h.clock.GetHeldStep(); step != 0 && h.protocol.reportsHeldStep {
		to.sendLater(heldStepReport(step))
	}
}
