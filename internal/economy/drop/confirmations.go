package drop

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// controlState identifies a copy of a definition. Merges only raise it, so a shard never returns to one.
type controlState struct {
	version        uint64
	phase          Phase
	phaseChangedAt hlc.Timestamp
	isAnnounced    bool
}

func (d *Definition) getControlState() controlState {
	return controlState{d.Version, d.Phase, d.phaseChangedAt, d.isAnnounced}
}

// confirmations spreads the changes of definitions, and tells each drop's creator when every shard has its controlState.
//
// A shard reports each state that it reaches, once. The creator merges a report before it compares it with its own
// state, so no report of that state can have arrived earlier, and a count for each region suffices.
type confirmations struct{ *registry }

// publishState follows a change of the controlState of target.
func (c *confirmations) publishState(target *Drop, relay settings.RelayFunc) {
	if c.IsCreator(target) {
		clear(target.confirmationCounts[:])
		c.sendDefinition(&target.Definition)
		return
	}
	creator, encoded := topology.GetObjectCreator(target.ID), target.append(nil)
	c.Messages.SendNotice(creator, &message.Notice{Kind: message.KindDropConfirmation, Target: target.ID, Payload: encoded})
	relay(c.Services, creator, message.SettingDrop, encoded)
}

func (c *confirmations) applyConfirmation(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	confirmed := readDefinition(&decoder, c.Layout)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := c.deadlines.learnDrop(confirmed); target.getControlState() == confirmed.getControlState() {
		target.confirmationCounts[notice.Source.Region()]++
		c.markDirty(target)
	}
	return nil
}

// listUnconfirmedRegions returns nil on any shard but the creator's.
func (c *confirmations) listUnconfirmedRegions(target *Drop) (regions []topology.RegionID) {
	if !c.IsCreator(target) {
		return nil
	}
	for region := range topology.RegionID(len(c.Layout)) {
		otherShardCount := c.Layout[region].ShardCount
		if region == c.Shard.Region() {
			otherShardCount--
		}
		if int(target.confirmationCounts[region]) < otherShardCount {
			regions = append(regions, region)
		}
	}
	return regions
}
