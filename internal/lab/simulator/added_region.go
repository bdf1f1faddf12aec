package simulator

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// addsRegion reports whether the operator adds a region during the faults of seed.
func addsRegion(seed uint64) bool { return seed%7 == 3 }

func addsSecondRegion(seed uint64) bool { return seed%28 == 10 }

// regionAddition runs the steps of `sunreach topology add-region`. Unlike the other commands, it continues after the faults have stopped.
type regionAddition struct {
	*faultInjector
	requests *workload
	// publish passes the topology with the region to a node.
	publish func(*topology.World)
	region  topology.RegionID
	// genesis is the topology that has added the region.
	genesis            *topology.World
	minCatalogRevision uint64
	initialCatalog     *catalog.Catalog
}

// scheduleRegionAddition starts the command within duration, if the seed has one.
func (f *faultInjector) scheduleRegionAddition(requests *workload, duration time.Duration) {
	if !addsRegion(f.result.Seed) {
		return
	}
	requests.scheduleRequest(f.random.drawDuration(0, duration/2), func() { f.startRegionAddition(requests) })
}

func (f *faultInjector) startRegionAddition(requests *workload) {
	a := &regionAddition{faultInjector: f, requests: requests, publish: f.publishWorld}
	a.runWhen(a.isLatestVersionKnown, a.publishRegion)
}

// runWhen keeps the run going until isReady holds, and then calls step.
func (a *regionAddition) runWhen(isReady func() bool, step func()) {
	if isReady() {
		step()
	} else {
		a.requests.scheduleRequest(pollInterval, func() { a.runWhen(isReady, step) })
	}
}

func (a *regionAddition) getWorldStatus() *admin.WorldStatus {
	status := &admin.WorldStatus{World: a.world}
	for _, member := range a.listMachines(func(member *machine) bool { return member.process != nil && !member.process.isPaused }) {
		status.Nodes = append(status.Nodes, admin.NodeReport{Status: member.process.engine.GetStatus()})
	}
	return status
}

func (a *regionAddition) publishRegion() {
	specification := topology.RegionSpecification{Name: fmt.Sprint("added-", len(a.world.Regions)), ShardCount: 1 + a.random.IntN(2), Machines: a.listSpareMachines(3)}
	next, err := a.world.WithClusterVersion(format.Latest).AddRegion(specification)
	a.requireNoError(err)
	a.region, a.genesis = topology.RegionID(len(a.world.Regions)), next
	a.logger.Info("adding a region", "region", a.region)
	a.network.addRegion()
	if a.observer != nil {
		a.observer.ExtendLayout(next.Regions)
	}
	a.publish(next)
	a.recordSetup()
	for _, node := range next.ListRegionNodes(a.region) {
		a.addMachine(node.ID).lacksDirectory = true
	}
	a.runWhen(a.isRegionLogged, func() {
		a.runWhen(a.readCatalog, func() {
			a.runWhen(func() bool {
				return a.getWorldStatus().CheckCatalogRevision(a.region, a.initialCatalog.GetRevision()) == nil
			}, a.startRegion)
		})
	})
}

func (a *regionAddition) isRegionLogged() bool {
	a.republishWorld()
	var err error
	a.minCatalogRevision, err = a.getWorldStatus().CheckRegionLogged(a.region)
	return err == nil
}

// readCatalog sets initialCatalog, and reports whether that is recent enough.
func (a *regionAddition) readCatalog() bool {
	shard := settings.GetCatalogShard(a.world.Regions)
	leader := a.findLeader(shard)
	if leader != nil {
		a.initialCatalog = leader.process.engine.GetState(shard).GetCatalog()
	}
	return leader != nil && a.initialCatalog.GetRevision() >= a.minCatalogRevision
}

func (a *regionAddition) startRegion() {
	for _, node := range a.genesis.ListRegionNodes(a.region) {
		added := a.machines[node.ID-1]
		added.bootstrapDisk(a.genesis, a.initialCatalog)
		added.lacksDirectory = false
		a.requests.scheduleRequest(a.random.drawDuration(0, time.Second), added.startProcess)
	}
	a.requests.addPlayers(a.region)
	a.runWhen(func() bool { return a.getWorldStatus().CheckRegionsJoined() == nil }, func() {
		if a.result.EventCounts["region_added"]++; addsSecondRegion(a.result.Seed) && a.result.EventCounts["region_added"] == 1 {
			a.startRegionAddition(a.requests)
		}
	})
}
