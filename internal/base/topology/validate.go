package topology

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
)

// Names become directory names, metric labels and parts of player IDs.
var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)

func validateName(field, name string, usedNames map[string]bool) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s=%q must match %s", field, name, namePattern)
	}
	if usedNames[name] {
		return fmt.Errorf("%s=%q is used twice", field, name)
	}
	usedNames[name] = true
	return nil
}

var hostNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]*$`)

func isValidHost(host string) bool {
	return hostNamePattern.MatchString(host) || net.ParseIP(host) != nil
}

// ValidateAddress checks that address has the form host:port.
func ValidateAddress(field, address string) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || !isValidHost(host) || port == 0 {
		return fmt.Errorf("%s=%q must have the form host:port, with a port from 1 to 65535", field, address)
	}
	return nil
}

// Validate checks the region names and shard counts.
func (l Layout) Validate() error {
	if len(l) == 0 || len(l) > MaxRegionCount {
		return fmt.Errorf("region count %d must be from 1 to %d", len(l), MaxRegionCount)
	}
	names := map[string]bool{}
	for index, region := range l {
		if region.IsAdded && index == 0 || !region.IsAdded && index > 0 && l[index-1].IsAdded {
			return fmt.Errorf("region %q: added=%t, but the added regions must follow those of init", region.Name, region.IsAdded)
		}
		if err := validateName("region name", region.Name, names); err != nil {
			return err
		}
		if region.ShardCount < 1 || region.ShardCount > MaxShardsPerRegion {
			return fmt.Errorf("region %q: shard_count=%d must be from 1 to %d",
				region.Name, region.ShardCount, MaxShardsPerRegion)
		}
	}
	return nil
}

// Validate checks that names, IDs and addresses are unique, that every cell has
// 3 or 5 nodes in distinct failure domains, and that every shard has one cell.
func (w *World) Validate() error {
	if w.Epoch == 0 || w.Version == 0 {
		return fmt.Errorf("epoch=%d and version=%d must not be zero", w.Epoch, w.Version)
	}
	if err := errors.Join(w.GetClusterVersion().Check(), w.Regions.Validate()); err != nil {
		return err
	}
	if err := w.checkAddedRegionVersion(); err != nil {
		return err
	}
	validator := worldValidator{
		layout: w.Regions, names: map[string]bool{}, addresses: map[string]bool{},
		nodeIDs: map[NodeID]bool{}, shards: map[ShardID]bool{},
	}
	for index := range w.Cells {
		if err := validator.validateCell(&w.Cells[index]); err != nil {
			return fmt.Errorf("cell %q: %w", w.Cells[index].Name, err)
		}
	}
	for _, shard := range w.Regions.ListShards() {
		if !validator.shards[shard] {
			return fmt.Errorf("shard %s is not assigned to a cell", shard)
		}
	}
	return nil
}

// ValidateSuccessor checks that next is a valid later version of the same world.
func (w *World) ValidateSuccessor(next *World) error {
	switch {
	case next.Epoch != w.Epoch:
		return fmt.Errorf("epoch=%d differs from the current epoch %d", next.Epoch, w.Epoch)
	case next.Version <= w.Version:
		return fmt.Errorf("version=%d must exceed the current version %d", next.Version, w.Version)
	case next.GetClusterVersion() > w.GetClusterVersion():
		return fmt.Errorf("cluster_version=%d exceeds the current %d; only `sunreach upgrade finalize` raises it", next.ClusterVersion, w.GetClusterVersion())
	case !next.Regions.Extends(w.Regions):
		return errors.New("existing regions and their shard_count cannot change")
	}
	return next.Validate()
}

type worldValidator struct {
	layout    Layout
	names     map[string]bool
	addresses map[string]bool
	nodeIDs   map[NodeID]bool
	shards    map[ShardID]bool
}

func (v *worldValidator) validateCell(cell *Cell) error {
	if err := validateName("name", cell.Name, v.names); err != nil {
		return err
	}
	if int(cell.Region) >= len(v.layout) {
		return fmt.Errorf("region=%d must be below the region count %d", cell.Region, len(v.layout))
	}
	if len(cell.Nodes) != 3 && len(cell.Nodes) != 5 {
		return fmt.Errorf("node count %d must be 3 or 5", len(cell.Nodes))
	}
	for _, shard := range cell.Shards {
		if shard.Region() != cell.Region || !v.layout.HasShard(shard) {
			return fmt.Errorf("shard %s is not a shard of region %q", shard, v.layout[cell.Region].Name)
		}
		if v.shards[shard] {
			return fmt.Errorf("shard %s is assigned twice", shard)
		}
		v.shards[shard] = true
	}
	failureDomains := map[string]bool{}
	for index := range cell.Nodes {
		node := &cell.Nodes[index]
		if node.FailureDomain == "" || failureDomains[node.FailureDomain] {
			return fmt.Errorf("node %q: failure_domain=%q must be non-empty and unique in its cell",
				node.Name, node.FailureDomain)
		}
		failureDomains[node.FailureDomain] = true
	}
	for _, node := range cell.ListPeers() {
		if err := v.validateNode(&node); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
	}
	return nil
}

func (v *worldValidator) validateNode(node *Node) error {
	if node.ID == 0 || v.nodeIDs[node.ID] {
		return fmt.Errorf("id=%d must be non-zero and unique", node.ID)
	}
	v.nodeIDs[node.ID] = true
	if err := validateName("name", node.Name, v.names); err != nil {
		return err
	}
	for _, entry := range []struct{ field, address string }{
		{"peer_address", node.PeerAddress}, {"grpc_address", node.GRPCAddress}, {"http_address", node.HTTPAddress},
	} {
		if err := ValidateAddress(entry.field, entry.address); err != nil {
			return err
		}
		if v.addresses[entry.address] {
			return fmt.Errorf("%s=%q is used twice", entry.field, entry.address)
		}
		v.addresses[entry.address] = true
	}
	return nil
}
