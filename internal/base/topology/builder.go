package topology

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/sulvane/sunreach/internal/base/format"
)

const (
	// DefaultReplicaCount is the number of nodes in a cell.
	DefaultReplicaCount = 3
	// DefaultShardsPerCell gives each node of a default cell two shards to lead.
	DefaultShardsPerCell = 6
	// DefaultPort is the first port of a node on a machine of its own.
	DefaultPort = 7400
	// PortsPerNode is the length of a node's port range: peer, gRPC, HTTP and monitoring.
	PortsPerNode = 4
)

// DefaultRegionNames returns the five regions of Sunreach Online.
func DefaultRegionNames() []string {
	return []string{"americas-east", "americas-west", "europe", "southeast-asia", "oceania"}
}

// Machine is the location of one node. Its text form is HOST[:PORT][@FAILURE_DOMAIN].
type Machine struct {
	Host string
	// Port is the first of PortsPerNode consecutive ports. The default is DefaultPort.
	Port int
	// FailureDomain defaults to host:port.
	FailureDomain string
}

// UnmarshalText parses the text form.
func (m *Machine) UnmarshalText(text []byte) error {
	address, failureDomain, _ := strings.Cut(strings.TrimSpace(string(text)), "@")
	host, port := address, DefaultPort
	if hostText, portText, err := net.SplitHostPort(address); err == nil {
		host = hostText
		port, _ = strconv.Atoi(portText) // An invalid port becomes 0, which fails below.
	}
	if !isValidHost(host) || port < 1 || port+PortsPerNode-1 > math.MaxUint16 {
		return fmt.Errorf("machine %q must have the form HOST[:PORT][@FAILURE_DOMAIN], with a port from 1 to %d",
			text, math.MaxUint16-PortsPerNode+1)
	}
	*m = Machine{Host: host, Port: port, FailureDomain: failureDomain}
	return nil
}

// GetPeerAddress returns the peer address of the node on this machine.
func (m Machine) GetPeerAddress() string { return m.formatAddress(0) }

func (m Machine) formatAddress(portOffset int) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(cmp.Or(m.Port, DefaultPort)+portOffset))
}

// RegionSpecification describes a region to build. Zero counts take the defaults.
type RegionSpecification struct {
	Name string `toml:"name"`
	// ReplicaCount is the number of nodes per cell, 3 or 5.
	ReplicaCount int `toml:"replica_count"`
	// ShardCount defaults to DefaultShardsPerCell for each cell, or to MaxCellCount if that is more.
	ShardCount int `toml:"shard_count"`
	// MaxCellCount is the number of cells that the region must be able to grow to. Each needs a shard.
	MaxCellCount int `toml:"max_cell_count"`
	// Machines form cells in order, ReplicaCount at a time.
	Machines []Machine `toml:"machines"`
}

// NewEpoch returns a random, positive world epoch.
func NewEpoch() int64 { return rand.Int64N(math.MaxInt64) + 1 }

// BuildWorld returns version 1 of a new world, with shards spread evenly over
// each region's cells. Cells are named "europe-1" and nodes "europe-1-a".
func BuildWorld(regions []RegionSpecification) (*World, error) {
	world := &World{Epoch: NewEpoch(), Version: 1, ClusterVersion: format.Latest}
	for _, region := range regions {
		if err := world.appendRegion(region, false); err != nil {
			return nil, err
		}
	}
	return world, world.Validate()
}

// appendRegion adds a region and its cells.
func (w *World) appendRegion(region RegionSpecification, isAdded bool) error {
	replicaCount := cmp.Or(region.ReplicaCount, DefaultReplicaCount)
	if replicaCount != 3 && replicaCount != 5 {
		return fmt.Errorf("region %q: replica_count=%d must be 3 or 5", region.Name, replicaCount)
	}
	if len(region.Machines) == 0 || len(region.Machines)%replicaCount != 0 {
		return fmt.Errorf("region %q: machine count %d must be a positive multiple of replica_count=%d",
			region.Name, len(region.Machines), replicaCount)
	}
	cellCount := len(region.Machines) / replicaCount
	regionID := RegionID(len(w.Regions))
	if region.MaxCellCount != 0 && (region.MaxCellCount < cellCount || region.MaxCellCount > MaxShardsPerRegion) {
		return fmt.Errorf("region %q: max_cell_count=%d must be from its cell count, %d, to %d", region.Name, region.MaxCellCount, cellCount, MaxShardsPerRegion)
	}
	shardCount := cmp.Or(region.ShardCount, max(cellCount*DefaultShardsPerCell, region.MaxCellCount))
	if region.MaxCellCount > 0 && shardCount < region.MaxCellCount {
		return fmt.Errorf("region %q: shard_count=%d must be at least max_cell_count=%d, because each cell needs a shard", region.Name, shardCount, region.MaxCellCount)
	}
	w.Regions = append(w.Regions, Region{Name: region.Name, ShardCount: shardCount, IsAdded: isAdded})
	if err := w.Regions.Validate(); err != nil {
		return err
	}
	firstCell := len(w.Cells)
	for machines := range slices.Chunk(region.Machines, replicaCount) {
		w.appendCell(regionID, machines)
	}
	for index := range shardCount {
		cell := &w.Cells[firstCell+index*cellCount/shardCount]
		cell.Shards = append(cell.Shards, NewShardID(regionID, index))
	}
	return nil
}

// appendCell adds a cell without shards.
func (w *World) appendCell(region RegionID, machines []Machine) {
	cell := Cell{Region: region}
	for number := 1; cell.Name == "" || w.FindCellByName(cell.Name) != nil; number++ {
		cell.Name = fmt.Sprintf("%s-%d", w.Regions[region].Name, number)
	}
	for index, machine := range machines {
		cell.Nodes = append(cell.Nodes, w.allocateNode(fmt.Sprintf("%s-%c", cell.Name, 'a'+index), machine))
	}
	w.Cells = append(w.Cells, cell)
}

func (w *World) allocateNode(name string, machine Machine) Node {
	w.LastNodeID++
	return Node{
		ID: w.LastNodeID, Name: name, FailureDomain: cmp.Or(machine.FailureDomain, machine.GetPeerAddress()),
		PeerAddress: machine.GetPeerAddress(), GRPCAddress: machine.formatAddress(1), HTTPAddress: machine.formatAddress(2),
	}
}

// GetHost returns the host of the node's peer address.
func (n *Node) GetHost() string {
	host, _, _ := net.SplitHostPort(n.PeerAddress)
	return host
}

// GetFirstPort returns the port of the node's peer address, which starts its port range.
func (n *Node) GetFirstPort() int {
	_, portText, _ := net.SplitHostPort(n.PeerAddress)
	port, _ := strconv.Atoi(portText)
	return port
}
