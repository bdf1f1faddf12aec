package replication

import "time"

// withheldSampleInterval applies in a cell with work. It divides tickInterval, and a leader has a round at its multiples anyway.
const withheldSampleInterval = tickInterval / 4

// withheldSampler times the samples of health.Comparison.SampleWithheldTime.
type withheldSampler struct {
	// dueAt is a monotonic time.
	dueAt   time.Duration
	percent withheldReport
}

// withheldReport carries a node's health.Comparison.GetWithheldShare, in percent.
type withheldReport uint8

func (r withheldReport) appendTo(buffer []byte) []byte {
	return append(appendMessageHeader(buffer, kindWithheldReport, 0), byte(r))
}

func (r withheldReport) deliver(host *Host, from *peer) {
	host.comparison.ReceiveWithheldShare(from.node, float64(r)/100, host.now)
}

// sampleWithheldTime reports a rise in the next frames, so that a pause of the whole cell makes no node seem slower than its peers.
func (h *Host) sampleWithheldTime() {
	sampler, meter := &h.withheldTime, h.config.WithheldTime
	if meter == nil {
		sampler.dueAt = h.monotonic + tickInterval
		return
	}
	if h.monotonic < sampler.dueAt {
		return
	}
	h.comparison.SampleWithheldTime(*meter, h.monotonic-sampler.dueAt, h.monotonic)
	h.stalls.RecordTimerLateness(h.monotonic - sampler.dueAt)
	interval := tickInterval
	if h.stalls.HasCellWork() {
		interval = withheldSampleInterval
	}
	previous := sampler.percent
	sampler.dueAt, sampler.percent = h.monotonic+h.clock.GetDelayUntilMultiple(interval), withheldReport(100*h.comparison.GetWithheldShare())
	if sampler.percent > previous && h.protocol.reportsWithheldShare {
		for _, peer := range h.cellPeers {
			peer.sendLater(sampler.percent)
		}
	}
}
