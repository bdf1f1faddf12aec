package history

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// loseOceaniaWrites runs write, and then resumes oceania's shard from before it.
func (w *testWorld) loseOceaniaWrites(write func()) {
	w.restartShards(0)
	checkpoint, cut := w.stores[oceaniaShard].Clone(), w.states[oceaniaShard].GetTimestamp()
	write()
	mark, err := economy.MarkResumed(oceaniaShard, checkpoint, cut, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	checkpoint.Apply(mark)
	w.mutex.Lock()
	w.stores[oceaniaShard] = checkpoint
	w.loadShard(oceaniaShard)
	w.mutex.Unlock()
	w.advanceTime(time.Second)
}

func TestStreamAcceptsOnlyVersionsThatARestoreHasKept(t *testing.T) {
	const player = "oceania:1"
	for name, changeCount := range map[string]int{"only a lease": 0, "one mint": 1, "several pages": 2 * firstBackfillPageSize} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				w := newFinalizedWorld(t)
				keptVersion, lostVersion := w.mintAsset(player, "gold", 1).Version, uint64(0)
				w.loseOceaniaWrites(func() { lostVersion = w.mintAsset(player, "gems", 500).Version })
				w.executeWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}}})
				w.mintRepeatedly(player, changeCount)
				openAfter := func(version uint64) *testStream {
					return openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{player}, AfterVersions: map[string]uint64{player: version}})
				}

				lost := openAfter(lostVersion)
				checkQuantities(t, lost.receiveEntries(3*time.Second))
				checkErrorCode(t, lost.err, command.CodeCursorExpired, "before a restore")
				for version, expectedCount := range map[uint64]int{0: 1 + changeCount, keptVersion: changeCount} {
					kept := openAfter(version)
					if entries := kept.receiveEntries(3 * time.Second); len(entries) != expectedCount || kept.err != nil {
						t.Errorf("after version=%d the stream has entry_count=%d and error=%v, expected %d and none", version, len(entries), kept.err, expectedCount)
					}
					kept.cancel()
				}
			})
		})
	}
}

// The stream's position precedes the restore, and its consumer stalls between the player's backfill and the catch-up.
func TestStreamThatIsCatchingUpNoticesTheLossOfItsVersion(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const player = "oceania:1"
		w := newFinalizedWorld(t)
		w.mintAsset(player, "gold", 1)
		request := &sunreachv1.StreamEventsRequest{Players: []string{player}}
		events := openStream(t, w.service.StreamEvents, request)
		events.cancel()
		w.loseOceaniaWrites(func() {
			request.Cursor, request.AfterVersions = events.last.GetCursor(), map[string]uint64{player: w.mintAsset(player, "gems", 500).Version}
			w.setUnreachable(topology.RegionSet(0).With(oceaniaShard.Region()))
			events = openStream(t, w.service.StreamEvents, request)
			time.Sleep(2 * heartbeatInterval)
			w.setUnreachable(0)
			time.Sleep(2 * backfillRetryDelay)
		})
		w.mintAsset(player, "gold", 2)
		checkQuantities(t, events.receiveEntries(3*time.Second))
		checkErrorCode(t, events.err, command.CodeCursorExpired, "after_versions")
	})
}

func TestChangesWithoutEntriesAreNoRestore(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const player = "oceania:1"
		w := newFinalizedWorld(t)
		w.mintAsset(player, "gold", 1)
		w.loseOceaniaWrites(func() {}) // A restore before the stream's version does not matter.
		claim := func() uint64 {
			return w.executeWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{}}}).Version
		}
		request := &sunreachv1.StreamEventsRequest{Players: []string{player}}
		earlier := openStream(t, w.service.StreamEvents, request)
		earlier.cancel()
		request.AfterVersions = map[string]uint64{player: claim()}
		for range minVersionSkip {
			claim()
		}
		w.mintAsset(player, "gold", 2)
		// Without a cursor the backfill reads the mint, and with the earlier one the catch-up does.
		for _, request.Cursor = range []string{"", earlier.last.GetCursor()} {
			events := openStream(t, w.service.StreamEvents, request)
			if entries := events.receiveEntries(3 * time.Second); len(entries) != 1 || events.err != nil {
				t.Errorf("cursor=%q: entry_count=%d and error=%v, expected 1 and none", request.GetCursor(), len(entries), events.err)
			}
			events.cancel()
		}
	})
}
