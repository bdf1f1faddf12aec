package repair

import "github.com/sulvane/sunreach/internal/base/topology"

// Version3CopyMode is for Node.SetCopyMode in cluster version 3, which has no transfer of history: each response needs its own request.
const Version3CopyMode = ModeSingle

func (c *historyCopy) receiveVersion3Response(from topology.NodeID, response *Response) {
	node := c.replica.node
	if c.acceptResponse(from, response) {
		c.storeResponse(response, node.requestHistory)
	}
	node.requestHistory()
}
