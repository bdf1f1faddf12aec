package feed

import (
	"context"
	"slices"

	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Filter selects the payloads' parts that one subscriber needs. It may keep more than those.
type Filter interface {
	// AppendSelected appends the selected part of an entry's changes, or of a snapshot.
	AppendSelected(selected, payload []byte) []byte
	// EncodeSnapshot returns the selected part of View.EncodeSnapshot, and is called like that.
	EncodeSnapshot(shard topology.ShardID) []byte
}

// RunPartition keeps a second Mirror of a node up to date with one partition of every shard, until ctx ends. That Mirror
// serves no subscriber, so a source always has whole shards. Its watermarks are those of whole shards too, however few changes it gets.
func RunPartition(ctx context.Context, mirror *Mirror, config Config, partition routing.IndexPartition) {
	running := &service{Config: config, mirror: mirror, partition: partition}
	running.group.OnPanic = config.OnPanic
	defer running.group.Wait()
	running.group.Go(func() {
		running.superviseRoutes(ctx, func(world *topology.World, node topology.NodeID) []Route {
			return computePartitionRoutes(world, node, partition)
		})
	})
}

// computePartitionRoutes returns a route per region to the index nodes of node's region. It prefers one that gets that region's feed first.
func computePartitionRoutes(world *topology.World, node topology.NodeID, partition routing.IndexPartition) []Route {
	_, cell := world.FindNode(node)
	if cell == nil {
		return nil
	}
	builder := routeBuilder{routedShards: map[topology.ShardID]bool{}}
	for region := range topology.RegionID(len(world.Regions)) {
		sources := slices.DeleteFunc(listTreeNodes(world, cell.Region, region), func(source topology.NodeID) bool { return source == node })
		route := Route{Shards: listRegionShards(world, region), Sources: sources}
		// The other regions' routes have no fallbacks, with which every partition would cross the WAN.
		if region == cell.Region {
			route.Sources, route.Fallbacks = rotateCollectors(sources, partition.Index), listDirectRoutes(world, route.Shards, int(node)+1)
		}
		builder.addRoute(route)
	}
	return builder.routes
}

// appendSelectedRecords appends the records of a KindChanges update that have a selected part, with only that.
func (s *sender) appendSelectedRecords(selected, records []byte) []byte {
	for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
		position := readPosition(&decoder)
		if s.selectedChanges = s.filter.AppendSelected(s.selectedChanges[:0], decoder.ReadBytes()); len(s.selectedChanges) > 0 {
			selected = wire.AppendBytes(position.append(selected), s.selectedChanges)
		}
	}
	return selected
}

// writeUpdate buffers an update of the Mirror. Mirror.AppendUpdates has filtered a snapshot already.
func (s *sender) writeUpdate(update Update) {
	if s.filter != nil && update.Kind == KindChanges {
		s.selectedRecords = s.appendSelectedRecords(s.selectedRecords[:0], update.Data)
		update.Data = s.selectedRecords
	}
	s.link.writeUpdate(&update)
}
