package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

// A drop opens by the time of the buyer's cell, but the receiving node dates a buy by that of its own.
// So the shard does not reject a buy for another cell's date. It returns its time, and the receiving node repeats the buy.

// markBuyForOtherCell sets IsDatedByOtherCell in a dated buy that this node has received for a shard of another cell.
func (e *Engine) markBuyForOtherCell(call *Call) {
	if call.Origin != 0 || e.world.GetClusterVersion() < format.Version3 {
		return
	}
	if buy := &e.decodedCommand; buy.Decode(call.Command) == nil && buy.ReceivedAt != 0 {
		buy.IsDatedByOtherCell = true
		call.Command = buy.Append(make([]byte, 0, len(call.Command)+1))
	}
}

// checkBuyDate repeats a buy that is dated before an opening and reached its shard after it.
// A delay only lowers minOffset, so with right clocks the date stays the same.
func (e *Engine) checkBuyDate(call *Call) {
	buy := &e.decodedCommand
	shardTime, opensAt := call.Result.GetDateCheckTimes()
	if buy.Decode(call.Command) != nil {
		e.failCall(call, command.CodeUnavailable)
		return
	}
	// The second term applies if this cell's time has stepped back since it dated the buy.
	now := max(e.time.Now(), buy.ReceivedAt.Add(e.now-call.SubmittedAt))
	minOffset := max(0, shardTime.Sub(now))
	buy.ReceivedAt, buy.IsDatedByOtherCell = correctBuyDate(buy.ReceivedAt, opensAt, minOffset), false
	if buy.ReceivedAt < opensAt && minOffset > celltime.MaxAccurateWidth {
		// The cells' clocks differ, and the opening was within the round trip.
		e.failCall(call, command.CodeUnavailable)
		return
	}
	call.Command, call.Result = buy.Append(nil), command.Result{}
	e.repeatCall(call)
}

// correctBuyDate adds minOffset to receivedAt, which precedes opensAt. The node's later buys keep their dates
// from opensAt on, so the dates that reach it are compressed, in their order, into the next millisecond.
func correctBuyDate(receivedAt, opensAt hlc.Timestamp, minOffset time.Duration) hlc.Timestamp {
	const compressionFactor = 10_000
	if corrected := receivedAt.Add(minOffset); corrected < opensAt {
		return corrected
	}
	return opensAt.Add(max(0, time.Millisecond-opensAt.Sub(receivedAt)/compressionFactor))
}
