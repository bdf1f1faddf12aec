package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	diskUsageInterval = time.Second
	// The reserve is maxDiskReserveBytes, or a quarter of a smaller file system.
	maxDiskReserveBytes = 1 << 30
	// A repair may use the reserve, except for maxCriticalReserveBytes or a sixteenth of a smaller file system.
	maxCriticalReserveBytes = 128 << 20
)

func (n *Node) readDiskUsage(disk *storage.Disk) error {
	usage, err := disk.EstimateSpace()
	if err != nil {
		return fmt.Errorf("read the free space of data_directory=%s: %w", n.config.DataDirectory, err)
	}
	n.diskUsage.Store(usage)
	return disk.Scratch.SetFreeSpace(usage.AvailBytes)
}

// startDiskUsagePolling reads the usage off the event loop, because a stalled disk can block the call.
func (n *Node) startDiskUsagePolling(disk *storage.Disk) (stop func()) {
	return startPolling(diskUsageInterval, func(context.Context) {
		if err := n.readDiskUsage(disk); err != nil {
			n.logger.Error("could not read the disk's usage", "error", err)
		}
	})
}

func isNearlyFull(usage *vfs.DiskUsage) bool {
	return usage.AvailBytes < min(maxDiskReserveBytes, usage.TotalBytes/4)
}

func (n *Node) isDiskCriticallyFull() bool {
	usage := n.diskUsage.Load()
	return usage.GetRemainingBytes() < min(maxCriticalReserveBytes, usage.TotalBytes/16)
}

func (n *Node) addDiskStatus(status *sunreachv1.NodeStatus) {
	usage := n.diskUsage.Load()
	status.DiskAvailableBytes, status.DiskSizeBytes, status.DiskNearlyFull = usage.AvailBytes, usage.TotalBytes, isNearlyFull(&usage.DiskUsage)
}
