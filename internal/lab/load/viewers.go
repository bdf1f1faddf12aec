package load

import (
	"bytes"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// viewerInterval is the time between a viewer's reads, and before it restarts a watch that failed.
	viewerInterval = time.Second
	// drawViewingTime is how long after the close of a draw its viewers stay for the result.
	drawViewingTime = 3 * time.Second
	// watchWaitMilliseconds is the length of each long poll of client.Session.WatchDrop.
	watchWaitMilliseconds = 5000
)

// planOpenDrops plans the drops that have only viewers. They follow the hot keys in Fixtures.HotObjects.
func (p *plan) planOpenDrops() {
	const stockCount, participantCount = 100, 1000
	settings := p.scenario.OpenDrops
	for offset := range settings.Count {
		// No participant is sent: their count divides the viewers among the regions.
		drop := scenario.Drop{
			Item: p.uniqueItems[offset%len(p.uniqueItems)].Name, Price: defaultDropPrice, StockCount: stockCount, ParticipantCount: participantCount,
			Curve: []scenario.Step{{Duration: p.scenario.Duration}}, ViewerCount: settings.ViewerCount, WatcherShare: settings.WatcherShare,
		}
		index, home := len(p.scenario.Drops)+len(p.scenario.HotKeys)+offset, p.regions[offset%len(p.regions)]
		p.addHotObject(index, p.addAccountRange(home.id, 1, newCreatePlayer).first, func(w *worker) *sunreachv1.WriteRequest {
			return w.newCreateDrop(drop)
		})
		p.planViewers(index, drop)
	}
}

// planViewers divides the drop's viewers among the regions as its participants are.
func (p *plan) planViewers(dropIndex int, drop scenario.Drop) {
	if drop.ViewerCount == 0 {
		return
	}
	var participantWeights weights
	for _, count := range p.divideParticipants(drop) {
		participantWeights = append(participantWeights, float64(count))
	}
	start, end := drop.At.Duration-drop.ViewerLead.Duration, drop.At.Duration+scenario.GetCurveDuration(drop.Curve)
	if drop.IsDraw {
		end += dropAuctionGrace + drawViewingTime
	}
	for regionIndex, viewerCount := range participantWeights.divide(drop.ViewerCount) {
		region, seed, watcherCount := p.regions[regionIndex], p.seeds.Uint64(), roundShare(viewerCount, drop.WatcherShare)
		pollerCount := viewerCount - watcherCount
		p.addLoad(region.id, newConstantSchedule(start, end-start, float64(pollerCount)/viewerInterval.Seconds()), func(w *worker, index int, scheduled time.Duration) {
			w.sendFirstCall(&request{
				operation: "get_drop", class: classViewer, scheduled: scheduled,
				player: region.getPlayer(index%pollerCount, seed), read: newGetDrop(w.fixtures.HotObjects[dropIndex]),
			})
		})
		p.addLoad(region.id, newCountedSchedule(start, max(drop.ViewerLead.Duration, viewerInterval), watcherCount), func(w *worker, index int, scheduled time.Duration) {
			w.watchDrop(region.getPlayer(pollerCount+index, seed), w.fixtures.HotObjects[dropIndex], 0, scheduled, end)
		})
	}
}

// watchDrop sends the requests of client.Session.WatchDrop until end, without a goroutine for each viewer.
func (w *worker) watchDrop(viewer topology.PlayerID, dropID, version uint64, scheduled, end time.Duration) {
	if scheduled >= end {
		return
	}
	r := &request{operation: "watch_drop", class: classWatch, scheduled: scheduled, player: viewer}
	r.setDerivedRead(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{
		WatchDrop: &sunreachv1.WatchRequest{Id: dropID, AfterVersion: version, WaitMs: watchWaitMilliseconds},
	}})
	r.onRead = func(response *sunreachv1.ReadResponse) {
		switch drop := response.GetDrop(); {
		case drop == nil:
			at := w.lastCompleted + viewerInterval
			w.addTimer(at, func() { w.watchDrop(viewer, dropID, 0, at, end) })
		case drop.GetState() != "sold_out" && drop.GetState() != "cancelled":
			w.watchDrop(viewer, dropID, drop.GetVersion(), w.lastCompleted, end)
		}
	}
	w.sendFirstCall(r)
}

// decodeWatched decodes the response that a node sends to all of its watchers only once.
func (w *worker) decodeWatched(encoded []byte) *sunreachv1.ReadResponse {
	if !bytes.Equal(encoded, w.encodedWatched) {
		w.watched, w.encodedWatched = &sunreachv1.ReadResponse{}, append(w.encodedWatched[:0], encoded...)
		w.decodeMessage(w.watched, encoded)
	}
	return w.watched
}
