package backup

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/operator/audit"
	"github.com/sulvane/sunreach/internal/process/node"
)

// restoreBatchSizeBytes bounds the memory that restoring one shard takes.
const restoreBatchSizeBytes = 8 << 20

// Audit compares every shard file with its checksum, and runs the conservation
// audit on their contents.
func (b *Backup) Audit() (*audit.Report, error) {
	auditor := &audit.Auditor{}
	for _, file := range b.Shards {
		err := auditor.AddReplica(audit.Replica{
			Shard: file.Shard, Index: file.AppliedIndex,
			ReadRecords: func(visit func(key, value []byte) error) error {
				_, err := b.readRecords(file, visit)
				return err
			},
		})
		if err != nil {
			return nil, err
		}
	}
	return auditor.Finish(b.World.Regions, hlc.FromTime(b.Cut))
}

// NewWorld returns the backup's topology under a new epoch, so that its nodes
// cannot exchange messages with those of the original world.
func (b *Backup) NewWorld() *topology.World {
	world := b.World.Clone()
	world.Epoch, world.Version, world.ClusterVersion, world.IsRestored = topology.NewEpoch(), 1, format.Latest, true
	for index := range world.Cells {
		world.Cells[index].DepartingNodes = nil // The restored shards start on their placement.
	}
	return world
}

// CheckWorld returns an error unless the backup can be restored into world.
// Cells and machines may differ, but every ID names a region and a shard.
func (b *Backup) CheckWorld(world *topology.World) error {
	if !slices.Equal(world.Regions, b.World.Regions) {
		return fmt.Errorf("the regions and shard counts are %v, but must be those of the backup, in order: %v", world.Regions, b.World.Regions)
	}
	if world.Epoch == b.World.Epoch {
		return fmt.Errorf("epoch=%d is that of the original world", world.Epoch)
	}
	return nil
}

// BootstrapNode writes the data directory of one node of the restored world.
// It fits provision.Options.
func (b *Backup) BootstrapNode(config node.Config) error {
	world, err := config.LoadWorld()
	if err != nil {
		return err
	}
	if err := b.CheckWorld(world); err != nil {
		return err
	}
	return node.BootstrapFrom(config, world, b.readShard)
}

// ListHaltedShards returns the names of the halted shards among those that BootstrapNode has written.
func (b *Backup) ListHaltedShards() (names []string) {
	for _, file := range b.Shards {
		if _, isHalted := b.haltedShards.Load(file.Shard); isHalted {
			names = append(names, b.World.Regions.FormatShard(file.Shard))
		}
	}
	return names
}

// freezeRecord tells a shard other than source that a player of source is frozen.
type freezeRecord struct {
	source     topology.ShardID
	key, value []byte
}

// readFreezeRecords returns the freezes that only the player's shard has, because it is of format.Version1.
// That shard sends them when it starts, but another may have closed its overdue auctions by then.
func (b *Backup) readFreezeRecords() (freezes []freezeRecord, err error) {
	for _, file := range b.Shards {
		if file.DataFormatVersion != uint32(format.Version1) {
			continue
		}
		_, err := b.readRecords(file, func(key, value []byte) error {
			if freezeKey, freezeValue := economy.BuildFreezeRecord(file.Shard, key, value); freezeKey != nil {
				freezes = append(freezes, freezeRecord{file.Shard, freezeKey, freezeValue})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return freezes, nil
}

// readShard is a replication.ShardSource.
func (b *Backup) readShard(shard topology.ShardID, write func(*kv.Batch) error) (uint64, error) {
	file := b.Shards[slices.IndexFunc(b.Shards, func(file ShardFile) bool { return file.Shard == shard })]
	b.freezesOnce.Do(func() { b.freezes, b.freezesErr = b.readFreezeRecords() })
	if b.freezesErr != nil {
		return 0, b.freezesErr
	}
	batch := &kv.Batch{}
	addRecord := func(key, value []byte) error {
		if economy.IsHaltedHeader(shard, key, value) {
			b.haltedShards.Store(shard, nil)
		}
		value, err := economy.MarkRestored(shard, b.openedAt, key, value)
		if err != nil {
			return err
		}
		if batch.Set(key, value); batch.SizeBytes() < restoreBatchSizeBytes {
			return nil
		}
		full := batch
		batch = &kv.Batch{}
		return write(full)
	}
	if _, err := b.readRecords(file, addRecord); err != nil {
		return 0, err
	}
	for _, freeze := range b.freezes {
		if freeze.source == shard {
			continue
		}
		if err := addRecord(freeze.key, freeze.value); err != nil {
			return 0, err
		}
	}
	return file.AppliedIndex, write(batch)
}
