package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/wan"
)

// Ports come from below the kernel's ephemeral range, which on some hosts starts
// at 16384, so that no outgoing connection takes the port of a stopped node. A
// cluster locks a block against other clusters by listening on its last port.
const (
	loopbackHost   = "127.0.0.1"
	portsPerBlock  = 100
	portsPerMember = topology.PortsPerNode + 1 // The last one is the node's proxy.
	minRandomPort  = 8000
	maxPort        = 16000
)

type portAllocator struct {
	locks map[int]net.Listener
	// firstPort, if not zero, is the lowest port to allocate.
	firstPort int
	nextBlock int
	// The ports from nextPort to endPort are locked and not yet allocated.
	nextPort, endPort int
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}

func getProxyAddress(node topology.Node) string {
	return formatLoopbackAddress(node.GetFirstPort() + topology.PortsPerNode)
}

func (a *portAllocator) lockBlock(block int) error {
	listener, err := net.Listen("tcp", formatLoopbackAddress(block+portsPerBlock-1))
	if err != nil {
		return err
	}
	if a.locks == nil {
		a.locks = map[int]net.Listener{}
	}
	a.locks[block] = listener
	return nil
}

// reserveNodes locks the blocks of an existing world.
func (a *portAllocator) reserveNodes(nodes []topology.Node) error {
	for _, node := range nodes {
		block := node.GetFirstPort() / portsPerBlock * portsPerBlock
		if a.locks[block] != nil {
			continue
		}
		if err := a.lockBlock(block); err != nil {
			return fmt.Errorf("the world's ports are in use; it may be running already: %w", err)
		}
	}
	return nil
}

func (a *portAllocator) allocateMachines(count int) ([]topology.Machine, error) {
	if a.nextBlock == 0 {
		a.nextBlock = cmp.Or(a.firstPort, minRandomPort+rand.IntN(maxPort-minRandomPort))
	}
	var machines []topology.Machine
	for failedBlockCount := 0; len(machines) < count; {
		if port := a.nextPort; port+portsPerMember <= a.endPort {
			if a.nextPort += portsPerMember; arePortsFree(port, portsPerMember) {
				machines = append(machines, topology.Machine{Host: loopbackHost, Port: port})
			}
			continue
		}
		block := a.nextBlock / portsPerBlock * portsPerBlock
		if a.nextBlock = block + portsPerBlock; a.nextBlock >= maxPort && a.firstPort == 0 {
			a.nextBlock = minRandomPort
		}
		if err := a.lockBlock(block); err == nil {
			a.nextPort, a.endPort = max(block, a.firstPort), block+portsPerBlock-1
		} else if failedBlockCount++; failedBlockCount > maxPort/portsPerBlock {
			return nil, fmt.Errorf("no free loopback ports for %d nodes: %w", count, err)
		}
	}
	return machines, nil
}

func arePortsFree(firstPort, count int) bool {
	for port := firstPort; port < firstPort+count; port++ {
		listener, err := net.Listen("tcp", formatLoopbackAddress(port))
		if err != nil {
			return false
		}
		wan.CloseListener(listener)
	}
	return true
}

func (a *portAllocator) close() {
	for _, listener := range a.locks {
		wan.CloseListener(listener)
	}
	a.locks, a.nextPort, a.endPort = nil, 0, 0
}
