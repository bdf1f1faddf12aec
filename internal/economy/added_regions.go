package economy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A region joins a running world in three steps, each of which is in the shards' logs:
//
//  1. An earlier shard logs the region. It sends each new shard its settings and drops, and then a message.KindRegionReady.
//     From then on its broadcasts include the region.
//  2. A new shard that has that message from every earlier shard has every setting. It starts to serve, and sends the message back.
//  3. An earlier shard that has it from every new shard knows that all shards have logged the region, and may name it in a drop.

// AddRegions adds the regions of layout that state lacks. If there are any, the entry must be of format.Version4 or later.
func (b *EntryBuilder) AddRegions(state *State, layout topology.Layout) {
	for index := len(state.context.Layout); index < len(layout); index++ {
		b.parts = wire.AppendBytes(append(b.parts, partRegion, byte(index)), layout[index].Name)
		b.parts = binary.AppendUvarint(b.parts, uint64(layout[index].ShardCount))
	}
}

// addedRegion is a partRegion.
type addedRegion struct {
	id topology.RegionID
	topology.Region
}

func readAddedRegion(decoder *wire.Decoder) addedRegion {
	added := addedRegion{topology.RegionID(decoder.ReadUint8()), topology.Region{Name: string(decoder.ReadBytes()), ShardCount: int(decoder.ReadUvarint()), IsAdded: true}}
	if added.id >= topology.MaxRegionCount || added.ShardCount < 1 || added.ShardCount > topology.MaxShardsPerRegion {
		decoder.Fail()
	}
	return added
}

// addRegion does nothing for a region that an earlier entry has added.
func (s *State) addRegion(added addedRegion) {
	if int(added.id) != len(s.context.Layout) {
		return
	}
	// Readers on other goroutines may have the previous slice.
	s.context.Layout = append(slices.Clip(s.context.Layout), added.Region)
	s.context.Shards = s.context.Layout.GetShardMap()
	s.context.AwaitedShardCounts[added.id] = uint32(added.ShardCount)
	s.holdings.AddListingActivityRegion()
	shards := s.context.Layout.ListRegionShards(added.id)
	for _, registered := range s.modules {
		if sendSettings := registered.ListHandlers().SendSettings; sendSettings != nil {
			sendSettings(shards)
		}
	}
	s.nextSentDropIDs[added.id] = topology.NewObjectID(s.context.Shard, 1)
}

// sendDropsToAddedRegions does a bounded step of that in each entry, and ends it with message.KindRegionReady.
func (s *State) sendDropsToAddedRegions() {
	for region, firstID := range s.nextSentDropIDs[:len(s.context.Layout)] {
		if firstID == 0 {
			continue
		}
		shards := s.context.Layout.ListRegionShards(topology.RegionID(region))
		if s.nextSentDropIDs[region] = s.drops.SendCreatedDrops(shards, firstID); s.nextSentDropIDs[region] == 0 {
			s.sendRegionReady(shards)
		}
	}
}

func (s *State) sendRegionReady(destinations []topology.ShardID) {
	for _, destination := range destinations {
		s.messages.SendNotice(destination, &message.Notice{Kind: message.KindRegionReady, Arguments: message.Arguments{Unsigned: uint64(s.context.EpochClock.RestoredAt)}})
	}
}

func (s *State) applyRegionReady(notice *message.Notice) error {
	own := s.context.Shard.Region()
	joining := max(own, notice.Source.Region())
	awaitedCount := &s.context.AwaitedShardCounts[joining]
	if *awaitedCount == 0 {
		return fmt.Errorf("region=%d awaits no shard", joining)
	}
	if joining == own && s.context.EpochClock.RestoredAt == 0 {
		s.context.EpochClock.RestoredAt = hlc.Timestamp(notice.Arguments.Unsigned) // Drops compare it between shards.
	}
	if *awaitedCount--; *awaitedCount == 0 && joining == own {
		s.sendRegionReady(s.context.Layout[:own].ListShards())
	}
	return nil
}

// IsJoining reports whether the shard is of an added region, and may still lack a setting. It must not get a call meanwhile.
func (s *State) IsJoining() bool { return s.context.AwaitedShardCounts[s.context.Shard.Region()] > 0 }

// GetJoinedLayout is that of apply.Context.
func (s *State) GetJoinedLayout() topology.Layout { return s.context.GetJoinedLayout() }

// setGenesisLayout leaves the regions after the shard's own to its log, because it must send them its settings.
func (s *State) setGenesisLayout(layout topology.Layout) {
	own := s.context.Shard.Region()
	if s.context.Layout = layout[:max(len(layout.GetInitial()), int(own)+1)]; layout[own].IsAdded {
		s.context.AwaitedShardCounts[own] = uint32(layout[:own].CountShards())
	}
}

// appendAddedRegions appends the header's field for each added region.
func (s *State) appendAddedRegions(buffer []byte) []byte {
	for region := len(s.context.Layout.GetInitial()); region < len(s.context.Layout); region++ {
		buffer = records.AppendIntegers(append(buffer, headerTagAddedRegion), uint64(region), uint64(s.context.AwaitedShardCounts[region]), s.nextSentDropIDs[region])
	}
	return buffer
}

func (s *State) readAddedRegions(decoder *wire.Decoder) {
	for decoder.SkipTag(headerTagAddedRegion) {
		region := decoder.ReadUvarint()
		if region >= uint64(min(len(s.context.Layout), topology.MaxRegionCount)) {
			decoder.Fail()
			return
		}
		s.context.Layout[region].IsAdded = true
		records.ReadInteger(decoder, &s.context.AwaitedShardCounts[region])
		s.nextSentDropIDs[region] = decoder.ReadUvarint()
	}
}
