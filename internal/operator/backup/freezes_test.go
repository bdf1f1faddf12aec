package backup

import (
	"fmt"
	"math"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const frozenAccount, activeAccount = 1, 2

// writeFrozenShard writes a shard of format.Version1, the only one of its region, with frozenAccount and activeAccount.
func writeFrozenShard(t *testing.T, directory string, layout topology.Layout, shard topology.ShardID) ShardFile {
	records, builder := kv.NewMemory(), economy.EntryBuilder{Version: format.Version1}
	records.Apply(economy.NewGenesis(shard, layout, catalog.GetDefault()))
	state, err := economy.Load(shard, records)
	requireNoError(t, err)
	for _, account := range []uint64{frozenAccount, activeAccount} {
		player := topology.PlayerID{Region: shard.Region(), Account: account}
		for _, request := range []command.Command{
			{Operation: command.OperationCreatePlayer, Player: player, Key: command.NewKeyID(player, "create")},
			{Operation: command.OperationFreezePlayer, Player: player, Key: command.NewKeyID(player, "freeze"), IsEnabled: account == frozenAccount},
		} {
			encoded := request.Append(nil)
			evidence, err := state.PrepareLookup(command.Peek(encoded))(records)
			requireNoError(t, err)
			builder.AddCommand(encoded, evidence)
		}
	}
	var output economy.Output
	state.Apply(1, builder.Finish(1_800_000_000_000_000, 0), &output)
	for index := range output.Results {
		if code := output.Results[index].Code; code != command.CodeOK {
			t.Fatalf("the command at index=%d has code=%v", index, code)
		}
	}
	records.Apply(state.TakeCheckpoint())
	file := ShardFile{Shard: shard, DataFormatVersion: uint32(format.Version1), AppliedIndex: 1}
	requireNoError(t, file.write(directory, func(visit func(key, value []byte) error) error {
		return kv.ScanRange(records, []byte{0}, []byte{math.MaxUint8}, visit)
	}))
	return file
}

func TestRestoredShardOfVersion1HasEveryFreezeInItsFirstEntry(t *testing.T) {
	var regions []topology.RegionSpecification
	for _, name := range []string{"europe", "oceania"} {
		machines := make([]topology.Machine, 3)
		for index := range machines {
			requireNoError(t, machines[index].UnmarshalText(fmt.Appendf(nil, "%s-%d.invalid", name, index)))
		}
		regions = append(regions, topology.RegionSpecification{Name: name, ShardCount: 1, Machines: machines})
	}
	world, err := topology.BuildWorld(regions)
	requireNoError(t, err)
	directory, manifest := t.TempDir(), Manifest{FormatVersion: fullFormatVersion}
	for _, shard := range world.Regions.ListShards() {
		manifest.Shards = append(manifest.Shards, writeFrozenShard(t, directory, world.Regions, shard))
	}
	requireNoError(t, saveDescription(directory, manifest, world))
	opened, err := Open(directory)
	requireNoError(t, err)
	for _, shard := range world.Regions.ListShards() {
		records := kv.NewMemory()
		_, err := opened.readShard(shard, func(batch *kv.Batch) error {
			records.Apply(batch)
			return nil
		})
		requireNoError(t, err)
		state, err := economy.Load(shard, records)
		requireNoError(t, err)
		state.Apply(2, new(economy.EntryBuilder).Finish(1_800_000_060_000_000, 0), new(economy.Output))
		for region := range topology.RegionID(len(regions)) {
			for account, expected := range map[uint64]command.Code{frozenAccount: command.CodePartyFrozen, activeAccount: 0} {
				player := topology.PlayerID{Region: region, Account: account}
				if code := state.GetView().Holdings.CheckRelease(player).Code; code != expected {
					t.Errorf("shard %s has code=%v for the escrow of player=%v, expected %v", shard, code, player, expected)
				}
			}
		}
	}
}
