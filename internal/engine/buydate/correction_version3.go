package buydate

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// In format.Version3 a drop opens by the time of the buyer's cell, but the receiving node dates a buy by that of its own.
// So the shard does not reject a buy for another cell's date. It returns its time, and the receiving node repeats the buy.

// markForVersion3 reports whether the world has that version. If so, it sets IsDatedByOtherCell in a dated buy that this node has received.
func (d *Dater) markForVersion3(call *rpc.Call) (isVersion3 bool) {
	if d.node.World.GetClusterVersion() > format.Version3 {
		return false
	}
	if call.Origin == 0 && d.buy.Decode(call.Command) == nil && d.buy.ReceivedAt != 0 {
		d.buy.IsDatedByOtherCell = true
		call.SetCommand(d.buy.Append(make([]byte, 0, len(call.Command)+1)))
	}
	return true
}

// CorrectDate replaces the command of a buy that is dated before an opening and reached its shard after it, or refuses it.
// A delay only lowers minOffset, so with right clocks the date stays the same.
func (d *Dater) CorrectDate(call *rpc.Call) (needsRepetition bool) {
	if !call.Result.NeedsDateCheck() {
		return false
	}
	buy := &d.buy
	shardTime, opensAt := call.Result.GetDateCheckTimes()
	if buy.Decode(call.Command) != nil {
		call.SetFailure(command.CodeUnavailable)
		return false
	}
	// The second term applies if this cell's time has stepped back since it dated the buy.
	now := max(d.node.Time.Now(), buy.ReceivedAt.Add(d.node.Now-call.SubmittedAt))
	minOffset := max(0, shardTime.Sub(now))
	buy.ReceivedAt, buy.IsDatedByOtherCell = correctBuyDate(buy.ReceivedAt, opensAt, minOffset), false
	if buy.ReceivedAt < opensAt && minOffset > celltime.MaxAccurateWidth {
		// The cells' clocks differ, and the opening was within the round trip.
		call.SetFailure(command.CodeUnavailable)
		return false
	}
	call.SetCommand(buy.Append(nil))
	return true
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
