package node

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const stateSalvageInterval = time.Second

// startStateSalvage ends the run once the cell has completed the checkpoint of a discarded replica. The next run installs it.
func (n *Node) startStateSalvage(disk *storage.Disk, stopRun func(error)) (stop func()) {
	if len(disk.ListSalvageReaders()) == 0 {
		return func() {}
	}
	// Only a further state can change the result, because the copies do not change.
	checkedCount := 0
	return startPolling(stateSalvageInterval, func(ctx context.Context) {
		var states []repair.SalvagedState
		if n.loop.execute(ctx, func() { states = n.loop.engine.Host().Repair().ListSalvagedStates() }) != nil || len(states) == checkedCount {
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
