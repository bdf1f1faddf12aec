package shard

import "github.com/sulvane/sunreach/internal/engine/rpc"

// Call is the previous name of rpc.Call.
type Call = rpc.Call

// Receiver is the previous name of rpc.Receiver.
type Receiver = rpc.Receiver

// completions groups a cycle's completed calls by Receiver, so that a stream
// wakes once per cycle.
type completions struct {
	indexes   map[Receiver]int
	receivers []Receiver
	calls     [][]*Call
	lastIndex int
}

func (c *completions) add(call *Call) {
	if len(c.receivers) == 0 || c.receivers[c.lastIndex] != call.Receiver {
		index, exists := c.indexes[call.Receiver]
		if !exists {
			index = len(c.receivers)
			c.indexes[call.Receiver] = index
			c.receivers = append(c.receivers, call.Receiver)
			if index == len(c.calls) {
				c.calls = append(c.calls, nil)
			}
		}
		c.lastIndex = index
	}
	c.calls[c.lastIndex] = append(c.calls[c.lastIndex], call)
}

func (c *completions) deliver() {
	for index, receiver := range c.receivers {
		receiver.Complete(c.calls[index])
		c.calls[index] = rpc.Truncate(c.calls[index])
	}
	clear(c.indexes)
	c.receivers = rpc.Truncate(c.receivers)
}
