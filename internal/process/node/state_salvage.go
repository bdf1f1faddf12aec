package node

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const stateSalvageInterval = time.Second

// readSalvagedLogs returns the node's latest log of each shard in the disk's salvage copies.
func (n *Node) readSalvagedLogs(disk *storage.Disk) (map[topology.ShardID]*replication.SalvagedLog, error) {
	copies, err := disk.ReadSalvagedLogs()
	if err != nil {
		return nil, err
	}
	return replication.DecodeSalvagedLogs(n.config.NodeID, copies)
}

// startSalvagedLogScan calls Host.SetSalvagedLogs in the background, so that the copies do not delay the start.
func (n *Node) startSalvagedLogScan(disk *storage.Disk) (stop func()) {
	return startTask(func(ctx context.Context) {
		logs, err := n.readSalvagedLogs(disk)
		if err != nil {
			n.logger.Warn("could not read the logs of the salvage copies", "error", err)
		}
		_ = n.loop.execute(ctx, func() { n.loop.engine.Host().SetSalvagedLogs(logs) }) // It fails only if the run ends.
	})
}

// startStateSalvage ends the run once the cell has completed the checkpoint of a discarded replica. The next run installs it.
func (n *Node) startStateSalvage(disk *storage.Disk, stopRun func(error)) (stop func()) {
	if len(disk.ListSalvageReaders()) == 0 {
		return func() {}
	}
	// Only a further state can change the result, because the copies do not change.
	checkedCount := 0
	return startPolling(stateSalvageInterval, func(ctx context.Context) {
		var states []repair.SalvagedState
		if n.loop.execute(ctx, func() { states = n.loop.engine.Host().ListSalvagedStates() }) != nil || len(states) == checkedCount {
			return
		} else if checkedCount = len(states); checkedCount == 0 {
			return
		}
		var rebuilt rebuiltReplicas
		copies, err := disk.ReadSalvagedLogs()
		if err == nil {
			rebuilt, err = replication.AttachSalvagedLogs(n.config.NodeID, states, copies)
		}
		if err != nil {
			n.logger.Error("could not continue a salvaged state with its log", "error", err)
		}
		if len(rebuilt) > 0 {
			stopRun(rebuilt)
		}
	})
}
