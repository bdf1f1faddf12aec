package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// startModel is one consumer's stream over its connections, and what it must deliver.
// The quantity of a player's entry is its index in that player's ledger, plus one.
type startModel struct {
	*testWorld
	t       *testing.T
	random  *rand.Rand
	players []string
	// versions has the version of each entry of each player.
	versions map[string][]uint64
	// minNext and maxNext bound the index of a player's next entry. Those before firstUnmarked must be marked.
	minNext, maxNext, firstUnmarked map[string]int
	isExact                         map[string]bool
	events                          *testStream
}

// mintEntries makes changes of three entries each, so that a batch can end inside a version.
func (m *startModel) mintEntries(player string, changeCount int) {
	for range changeCount {
		mint := &sunreachv1.Mint{Reason: "loot"}
		for offset, asset := range []string{"gold", "gems", "copper_ore"} {
			mint.Amounts = append(mint.Amounts, &sunreachv1.Amount{Asset: asset, Quantity: int64(len(m.versions[player]) + offset + 1)})
		}
		version := m.executeWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}}).Version
		m.versions[player] = append(m.versions[player], version, version, version)
	}
}

// reopenStream resumes the stream, or opens the first, and starts some players again after a random version.
func (m *startModel) reopenStream() {
	request := &sunreachv1.StreamEventsRequest{Players: m.players, AfterVersions: map[string]uint64{}}
	if m.events != nil {
		m.events.cancel()
		request.Cursor = m.events.last.GetCursor()
	}
	for _, player := range m.players {
		if count := len(m.versions[player]); m.random.IntN(6) == 0 {
			next := 3 * m.random.IntN(count/3+1)
			request.AfterVersions[player] = slices.Concat([]uint64{0}, m.versions[player])[next]
			m.minNext[player], m.maxNext[player], m.firstUnmarked[player], m.isExact[player] = next, next, 0, true
		} else if m.events == nil {
			m.maxNext[player], m.firstUnmarked[player] = count, count
		}
	}
	if m.events = openStream(m.t, m.service.StreamEvents, request); m.events.last.GetAfterVersionCount() != uint32(len(request.GetAfterVersions())) || m.events.last == nil {
		m.t.Fatalf("the first batch is {%v}, expected after_version_count=%d", m.events.last, len(request.GetAfterVersions()))
	}
}

func (m *startModel) checkEntries(entries []*sunreachv1.LedgerEntry) {
	for _, entry := range entries {
		player, index := entry.GetPlayer(), int(entry.GetQuantity()-1)
		if index < m.minNext[player] || index > m.maxNext[player] {
			m.t.Fatalf("entry {%v} has index=%d, expected %d to %d", entry, index, m.minNext[player], m.maxNext[player])
		}
		if isMarked := entry.GetMayPrecedeStart(); isMarked && m.isExact[player] || !isMarked && index < m.firstUnmarked[player] {
			m.t.Fatalf("entry {%v} has the wrong mark: is_exact=%t, and the opening is at index=%d", entry, m.isExact[player], m.firstUnmarked[player])
		}
		m.minNext[player], m.maxNext[player] = index+1, index+1
	}
}

func TestStartsHoldUnderRandomCutsClocksAndResumptions(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				m := &startModel{
					testWorld: newFinalizedWorld(t), t: t, random: rand.New(rand.NewPCG(seed, 1)), players: []string{"europe:1", "oceania:1", "oceania:2", "oceania:3"},
					versions: map[string][]uint64{}, minNext: map[string]int{}, maxNext: map[string]int{}, firstUnmarked: map[string]int{}, isExact: map[string]bool{},
				}
				t.Cleanup(waitForReads)
				for step := range 50 {
					m.mintEntries(m.players[m.random.IntN(len(m.players))], []int{0, 1, 1, 5, 5, 5, 20, 400}[m.random.IntN(8)])
					switch m.random.IntN(4) {
					case 0:
						m.setUnreachable(oceaniaOnly * topology.RegionSet(m.random.IntN(2)))
					case 1:
						m.setClockLag(topology.RegionID(m.random.IntN(2)), time.Duration(m.random.IntN(121)-60)*time.Second)
					case 2:
						m.advanceTime(time.Duration(m.random.IntN(300)) * time.Millisecond)
					}
					if step < 10 {
						continue
					}
					if m.events == nil || m.random.IntN(2) == 0 {
						m.reopenStream()
					}
					for range m.random.IntN(3) {
						m.events.last = <-m.events.batches
						m.checkEntries(m.events.last.GetEntries())
					}
				}
				m.setUnreachable(0)
				m.checkEntries(m.events.receiveEntries(10 * time.Second))
				for _, player := range m.players {
					if m.maxNext[player] != len(m.versions[player]) {
						t.Errorf("player=%s has received entries before index=%d, expected all %d", player, m.maxNext[player], len(m.versions[player]))
					}
				}
				if positions := parseAsVersion3(m.events.last.GetCursor()); len(positions) == 0 || slices.Max(slices.Collect(maps.Values(positions))) >= totalsFlag {
					t.Errorf("the stream has caught up, but its cursor has positions=%v, expected only sequence numbers", positions)
				}
			})
		})
	}
}

func TestAfterVersionExpiresOnlyIfALaterEntryMayBePruned(t *testing.T) {
	for name, test := range map[string]struct {
		afterVersion  uint64
		retainedCount int
		isExpired     bool
	}{
		"idle player":                          {2, 0, false},
		"next version is retained":             {2, 2, false},
		"retained entries fill a page":         {2, firstBackfillPageSize, false},
		"retained entries fill two pages":      {2, firstBackfillPageSize + backfillPageSize, false},
		"a full page follows a pruned version": {1, firstBackfillPageSize, true},
		"next version is pruned":               {1, 2, true},
		"all later versions are pruned":        {1, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				w := newFinalizedWorld(t)
				w.mintRepeatedly("oceania:1", 2)
				w.advanceTime(pruningAge)
				w.mintRepeatedly("oceania:1", test.retainedCount)
				events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{
					Players: []string{"oceania:1"}, AfterVersions: map[string]uint64{"oceania:1": test.afterVersion},
				})
				if entries := events.receiveEntries(time.Second); test.isExpired {
					checkQuantities(t, entries)
					checkErrorCode(t, events.err, command.CodeCursorExpired, `after_versions["oceania:1"]=1`)
				} else if len(entries) != test.retainedCount || events.err != nil {
					t.Errorf("entries = %v and error = %v, expected %d entries", entries, events.err, test.retainedCount)
				}
			})
		})
	}
}

func TestAfterVersionDoesNotExpireForALeaseAfterPrunedEntries(t *testing.T) {
	for steps, expectedCount := range map[string]int{
		"mint read prune lease":                              0,
		"mint read lease prune":                              0,
		"mint read prune claim":                              0,
		"mint lease read lease prune lease":                  0,
		"mint read prune lease mint lease mint lease":        2,
		"mint read prune lease" + strings.Repeat(" mint", 8): 8, // They fill the first page.
		// A negative count stands for cursor_expired.
		"mint lease read mint prune":            -1,
		"mint read mint lease prune":            -1,
		"mint read lease mint prune lease mint": -1,
	} {
		t.Run(steps, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				w := newFinalizedWorld(t)
				var version, afterVersion uint64
				for step := range strings.FieldsSeq(steps) {
					switch request := (&sunreachv1.WriteRequest{Player: "oceania:1"}); step {
					case "mint":
						version = w.mintAsset("oceania:1", "gold", 1).Version
					case "read":
						afterVersion = version
					case "prune":
						w.advanceTime(pruningAge)
					case "lease":
						request.Operation = &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}}
						version = w.executeWrite(request).Version
					case "claim":
						request.Operation = &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{}}
						version = w.executeWrite(request).Version
					}
				}
				events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{
					Players: []string{"oceania:1"}, AfterVersions: map[string]uint64{"oceania:1": afterVersion},
				})
				if entries := events.receiveEntries(time.Second); expectedCount < 0 {
					checkErrorCode(t, events.err, command.CodeCursorExpired, "no longer retained")
				} else if len(entries) != expectedCount || events.err != nil {
					t.Errorf("entries = %v and error = %v, expected %d entries", entries, events.err, expectedCount)
				}
			})
		})
	}
}

func TestAfterVersionDoesNotReadTheEntriesOfOtherPlayers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		for account := range 100 {
			w.mintAsset(fmt.Sprint("oceania:", account+2), "sunblade", 1000)
		}
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, AfterVersions: map[string]uint64{"oceania:1": 0}})
		checkQuantities(t, events.receiveEntries(minPollInterval+time.Millisecond), 1)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.readCount > 5 {
			t.Errorf("the stream made %d reads for one entry before 100,000 of other players, expected at most 5", w.readCount)
		}
	})
}

func TestMovedAndErasedPlayersDoNotEndAStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		starts := map[string]uint64{}
		for index, player := range []string{"europe:1", "europe:2", "europe:3"} {
			starts[player] = w.mintAsset(player, "gold", int64(1+index)).Version
		}
		w.executeWrite(&sunreachv1.WriteRequest{Player: "europe:1", Operation: &sunreachv1.WriteRequest_MovePlayer{MovePlayer: &sunreachv1.MovePlayer{NewPlayer: "europe:4"}}})
		w.deliverMessages()
		w.executeWrite(&sunreachv1.WriteRequest{Player: "europe:2", Operation: &sunreachv1.WriteRequest_ErasePlayer{ErasePlayer: &sunreachv1.ErasePlayer{}}})
		w.mintAsset("europe:3", "gold", 9)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: slices.Collect(maps.Keys(starts)), AfterVersions: starts})
		var described []string
		for _, entry := range events.receiveEntries(time.Second) {
			described = append(described, fmt.Sprint(entry.GetPlayer(), " ", entry.GetKind(), " ", entry.GetQuantity()))
		}
		slices.Sort(described)
		if expected := []string{"europe:1 notified 0", "europe:1 sent -1", "europe:2 operator 0", "europe:2 sink -2", "europe:3 mint 9"}; !slices.Equal(described, expected) {
			t.Errorf("the events are %q, expected %q", described, expected)
		}
	})
}
