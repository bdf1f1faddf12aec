package simulator

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// agedSeedInterval is the share of the seeds that end with rebuildAgedRegion.
	agedSeedInterval = 10
	// keyEvictionTime is when the keys of the workload have left memory.
	keyEvictionTime = 62 * time.Second
)

// rebuildAgedRegion keeps one node down under load and for long after. It then
// replaces every disk of that region in turn, and interrupts the copies. The keys that
// are replayed afterwards exist only in history that was copied from peer to peer.
func (f *faultInjector) rebuildAgedRegion(load *workload) {
	absent := f.drawMachine()
	load.start(2 * time.Second)
	f.injectFault(faultKind{"long_downtime", (*faultInjector).killNode}, absent, keyEvictionTime)
	f.runFor(keyEvictionTime)
	f.awaitRecovery()
	for _, target := range append(f.listRegionPeers(absent), absent) {
		f.injectFault(emptyDiskFault, target, 0)
		if f.random.drawBool(0.7) {
			isCopying := false
			f.watchStep(target, historyCopy, func(topology.ShardID) bool {
				isCopying = true
				return true
			})
			f.runUntil(f.now+stepTimeout, func() bool { return isCopying })
			f.runFor(f.random.drawDuration(0, 150*time.Millisecond))
			victim := drawElement(f.random, append(f.listRegionPeers(target), target))
			f.injectFault(faultKind{"interrupted_transfer", drawElement(f.random, []faultKind{killFault, powerLossFault, pauseFault}).inject}, victim, time.Second)
		}
		f.runFor(time.Second)
		f.awaitRecovery()
	}
}
