package economy_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// requireReload checks that every shard's checkpoint loads to the state that wrote it.
func (w *world) requireReload() {
	w.t.Helper()
	var hashes []uint64
	for _, shard := range w.shards {
		hashes = append(hashes, shard.leader.state.GetHash())
	}
	w.restartLeaders()
	for index, shard := range w.shards {
		requireEqual(w.t, "hash of shard "+shard.id.String()+" after a reload", shard.leader.state.GetHash(), hashes[index])
	}
}

// queueIfValid queues a write unless the API refuses it.
func (w *world) queueIfValid(player, key, text string) (id command.KeyID, isValid bool) {
	if prototext.Unmarshal([]byte(text), &sunreachv1.WriteRequest{}) != nil {
		return id, false
	}
	request, failure := w.translateWrite(player, key, text)
	if failure != nil {
		return id, false
	}
	w.queueCommand(request)
	return request.Key, true
}

// The creator decides the reschedule. The operator's shard, which may be another one, broadcasts it.
func TestRescheduleFromDistantOpeningAnnouncesDrop(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Latest} {
		for _, rescheduler := range []string{operator, "west:0"} {
			t.Run(fmt.Sprintf("version=%d/operator=%s", version, rescheduler), func(t *testing.T) {
				w := newCheckedWorld(t)
				w.setVersion(version)
				buyer, opensAt := w.addPlayer(topology.NewShardID(2, 0), 100), w.now.Add(7*24*time.Hour)
				id := w.createDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d", w.now.Add(24*time.Hour), command.MaxOpensAt))
				w.requireWrite("ok", rescheduler, rescheduleFormat, id, opensAt)
				w.requireReload()
				requireEqual(t, "announces_at", w.getDrop(id).GetTerms().GetAnnouncesAt(), int64(w.now))
				w.requireWrite("drop_not_open", buyer, buyDropFormat, id)
				w.advanceTime(opensAt.Sub(w.now))
				w.requireWrite("ok", buyer, buyDropFormat, id)
			})
		}
	}
}

func TestControlsWithBoundaryTimesKeepDropsLoadable(t *testing.T) {
	t.Parallel()
	for seed := range getSeedCount() * 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 4)), newWorld(t, testLayout, seed)
			w.setVersion(format.Oldest + format.Version(seed%uint64(format.Latest)))
			chooseOperator := func() string { return choose(random, w.layout...).Name + ":0" }
			chooseTime := func() hlc.Timestamp {
				return choose(random, 0, 1, w.now.Add(-time.Minute), w.now, w.now+1, w.now.Add(time.Hour), 2*w.now, command.MaxOpensAt, command.MaxOpensAt)
			}
			var creations []command.KeyID
			for step := range 120 {
				id := uint64(1)
				if len(creations) > 0 {
					id = w.results[choose(random, creations[max(len(creations)-3, 0):]...)].Reference
				}
				switch roll := random.IntN(20); {
				case roll < 4:
					terms := fmt.Sprintf("stock_count: 2 opens_at: %d announces_at: %d ", max(chooseTime(), chooseTime()), chooseTime()) +
						choose(random, "", dropAuctionTerms, fmt.Sprint("mode: DROP_MODE_DRAW entry_duration_ms: ", choose(random, 1, command.MaxDurationMilliseconds)))
					key := w.queueWrite(chooseOperator(), w.newKey(), createDropFormat, terms)
					if w.runUntilIdle(); w.results[key].Code == command.CodeOK {
						creations = append(creations, key)
					}
				case roll < 12:
					w.queueIfValid(chooseOperator(), w.newKey(), fmt.Sprintf(rescheduleFormat, id, chooseTime()))
				case roll < 17:
					w.queueIfValid(chooseOperator(), w.newKey(), fmt.Sprintf(controlDropFormat, id, choose(random, "PAUSE", "PAUSE", "RESUME", "RESUME", "CLOSE", "CANCEL")))
				case roll < 18:
					w.isolateRegion(topology.RegionID(random.IntN(len(w.layout))), true)
				default:
					w.restoreLinks()
				}
				if step == 90 {
					w.setVersion(format.Latest)
				}
				w.advanceTime(choose(random, 0, 0, time.Millisecond, time.Second, time.Hour))
				w.requireReload()
			}
			w.healNetwork()
			w.checkInvariants()
		})
	}
}

// TestWritesWithBoundaryValuesKeepShardsLoadable replaces one number of some writes of each kind.
func TestWritesWithBoundaryValuesKeepShardsLoadable(t *testing.T) {
	t.Parallel()
	numberPattern := regexp.MustCompile(`: \d+`)
	for seed := range getSeedCount() / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, acceptedCount := newWorkload(t, seed), 0
			for range 150 {
				for _, next := range l.generateAttempts() {
					matches := numberPattern.FindAllStringIndex(next.text, -1)
					if len(matches) > 0 && l.choices.IntN(2) == 0 {
						match := choose(l.choices, matches...)
						value := choose[uint64](l.choices, 0, 1, command.MaxDurationMilliseconds, math.MaxUint32, 1<<53, math.MaxInt64-1, math.MaxInt64, math.MaxUint64)
						if _, isValid := l.queueIfValid(next.player, l.newKey(), fmt.Sprint(next.text[:match[0]], ": ", value, next.text[match[1]:])); isValid {
							acceptedCount++
						}
					}
					l.queueWrite(next.player, next.key, "%s", next.text)
				}
				l.advanceTime(50 * time.Millisecond)
				l.collectResults()
				l.requireReload()
			}
			l.checkInvariants()
			requireEqual(t, "over 50 changed writes reached the log", acceptedCount > 50, true)
		})
	}
}
