package rpc

// ResponseBytesPerCostUnit is the size of a response that a shard builds from memory for one unit.
const ResponseBytesPerCostUnit = 1 << 10

// Charge is what a Call counts against its caller's share of the node that received it. Costs are
// in the units of service/scheduler. The Engine only raises Used, also for a call that it has forwarded.
type Charge struct {
	// Estimate is the cost that the request itself implies. Used is the real cost, or zero if that was not measured.
	Estimate, Used uint32
	// Amount was charged in Epoch, when the call left Queue.
	Amount, Epoch uint32
	Class, Queue  uint8
	// IsBulk says that the caller has declared the request as bulk work.
	IsBulk bool
	// HasHandler says that the server answers the call without the Engine.
	HasHandler bool
}

// RaiseUsed records that the call has cost at least cost.
func (c *Charge) RaiseUsed(cost uint32) { c.Used = max(c.Used, cost) }
