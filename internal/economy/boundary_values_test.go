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
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// queueIfValid queues a write unless the API refuses it.
func queueIfValid(w *economytest.World, player, key, text string) (id command.KeyID, isValid bool) {
	if prototext.Unmarshal([]byte(text), &sunreachv1.WriteRequest{}) != nil {
		return id, false
	}
	request, failure := w.TranslateWrite(player, key, text)
	if failure != nil {
		return id, false
	}
	w.QueueCommand(request)
	return request.Key, true
}

// The creator decides the reschedule. The operator's shard, which may be another one, broadcasts it.
func TestRescheduleFromDistantOpeningAnnouncesDrop(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Latest} {
		for _, rescheduler := range []string{economytest.Operator, "west:0"} {
			t.Run(fmt.Sprintf("version=%d/operator=%s", version, rescheduler), func(t *testing.T) {
				w := economytest.NewCheckedWorld(t)
				w.SetVersion(version)
				buyer, opensAt := w.AddPlayer(topology.NewShardID(2, 0), 100), w.Now.Add(7*24*time.Hour)
				id := w.CreateDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d", w.Now.Add(24*time.Hour), command.MaxOpensAt))
				w.RequireWrite("ok", rescheduler, economytest.RescheduleFormat, id, opensAt)
				w.RequireReload()
				economytest.RequireEqual(t, "announces_at", w.GetDrop(id).GetTerms().GetAnnouncesAt(), int64(w.Now))
				w.RequireWrite("drop_not_open", buyer, economytest.BuyDropFormat, id)
				w.AdvanceTime(opensAt.Sub(w.Now))
				w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)
			})
		}
	}
}

func TestControlsWithBoundaryTimesKeepDropsLoadable(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() * 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 4)), economytest.NewWorld(t, economytest.DefaultLayout, seed)
			w.SetVersion(format.Oldest + format.Version(seed%uint64(format.Latest)))
			chooseOperator := func() string { return economytest.ChooseValue(random, w.Layout...).Name + ":0" }
			chooseTime := func() hlc.Timestamp {
				return economytest.ChooseValue(random, 0, 1, w.Now.Add(-time.Minute), w.Now, w.Now+1, w.Now.Add(time.Hour), 2*w.Now, command.MaxOpensAt, command.MaxOpensAt)
			}
			var creations []command.KeyID
			for step := range 120 {
				id := uint64(1)
				if len(creations) > 0 {
					id = w.Results[economytest.ChooseValue(random, creations[max(len(creations)-3, 0):]...)].Reference
				}
				switch roll := random.IntN(20); {
				case roll < 4:
					terms := fmt.Sprintf("stock_count: 2 opens_at: %d announces_at: %d ", max(chooseTime(), chooseTime()), chooseTime()) +
						economytest.ChooseValue(random, "", economytest.DropAuctionTerms, fmt.Sprint("mode: DROP_MODE_DRAW entry_duration_ms: ", economytest.ChooseValue(random, 1, command.MaxDurationMilliseconds)))
					key := w.QueueWrite(chooseOperator(), w.NewKey(), economytest.CreateDropFormat, terms)
					if w.RunUntilIdle(); w.Results[key].Code == command.CodeOK {
						creations = append(creations, key)
					}
				case roll < 12:
					queueIfValid(w, chooseOperator(), w.NewKey(), fmt.Sprintf(economytest.RescheduleFormat, id, chooseTime()))
				case roll < 17:
					queueIfValid(w, chooseOperator(), w.NewKey(), fmt.Sprintf(economytest.ControlDropFormat, id, economytest.ChooseValue(random, "PAUSE", "PAUSE", "RESUME", "RESUME", "CLOSE", "CANCEL")))
				case roll < 18:
					w.IsolateRegion(topology.RegionID(random.IntN(len(w.Layout))), true)
				default:
					w.RestoreLinks()
				}
				if step == 90 {
					w.SetVersion(format.Latest)
				}
				w.AdvanceTime(economytest.ChooseValue(random, 0, 0, time.Millisecond, time.Second, time.Hour))
				w.RequireReload()
			}
			w.HealNetwork()
			w.CheckInvariants()
		})
	}
}

// TestWritesWithBoundaryValuesKeepShardsLoadable replaces one number of some writes of each kind.
func TestWritesWithBoundaryValuesKeepShardsLoadable(t *testing.T) {
	t.Parallel()
	numberPattern := regexp.MustCompile(`: \d+`)
	for seed := range economytest.GetSeedCount() / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, acceptedCount := newWorkload(t, seed), 0
			for range 150 {
				for _, next := range l.generateAttempts() {
					matches := numberPattern.FindAllStringIndex(next.text, -1)
					if len(matches) > 0 && l.choices.IntN(2) == 0 {
						match := economytest.ChooseValue(l.choices, matches...)
						value := economytest.ChooseValue[uint64](l.choices, 0, 1, command.MaxDurationMilliseconds, math.MaxUint32, 1<<53, math.MaxInt64-1, math.MaxInt64, math.MaxUint64)
						if _, isValid := queueIfValid(l.World, next.player, l.NewKey(), fmt.Sprint(next.text[:match[0]], ": ", value, next.text[match[1]:])); isValid {
							acceptedCount++
						}
					}
					l.QueueWrite(next.player, next.key, "%s", next.text)
				}
				l.AdvanceTime(50 * time.Millisecond)
				l.collectResults()
				l.RequireReload()
			}
			l.CheckInvariants()
			economytest.RequireEqual(t, "over 50 changed writes reached the log", acceptedCount > 50, true)
		})
	}
}
