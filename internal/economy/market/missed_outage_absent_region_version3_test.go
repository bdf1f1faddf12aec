package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const (
	absentRegion    topology.RegionID = 1
	restartedRegion topology.RegionID = 2
)

// runWithFaults keeps absentRegion stopped, besides the regions of stopped.
func runWithFaults(m *economytest.OutageModel, duration time.Duration, stopped, partitioned topology.RegionSet) {
	m.SetFaults(stopped.With(absentRegion), partitioned)
	for range duration / economytest.OutageStepDuration {
		runStep(m)
	}
}

// getRestartedDropExtension returns the extension of the drop's first auction in restartedRegion, and the drop's ID.
func getRestartedDropExtension(m *economytest.OutageModel) (extension time.Duration, dropID uint64) {
	var firstID uint64
	for id := range m.InitialDeadlines {
		if m.Layout.GetShardMap().GetObjectShard(id).Region() == restartedRegion && m.GetListing(id).GetDropId() != 0 && (firstID == 0 || id < firstID) {
			firstID = id
		}
	}
	return m.GetExtension(firstID, m.InitialDeadlines[firstID]), m.GetListing(firstID).GetDropId()
}

func TestSwitchOnDuringARepeatedSyncAddsTheMissedOutage(t *testing.T) {
	t.Parallel()
	m, restarted := newOutageModel(economytest.NewUncheckedVersion3World(t, 1)), topology.RegionSet(0).With(restartedRegion)
	runWithFaults(m, 2*time.Second, restarted, 0)
	runWithFaults(m, 3*time.Second, 0, 0)
	runWithFaults(m, time.Second, restarted, 0)
	disabledAt := m.Now
	setSwitch(m, 0, false)
	runWithFaults(m, 8*time.Second, restarted, 0)
	runWithFaults(m, time.Second, 0, 0)
	runWithFaults(m, 8*time.Second, 0, restarted)
	expected := m.Now.Sub(disabledAt)
	setSwitch(m, restartedRegion, true)
	runStep(m)
	checkExtension := func() error {
		if extension, _ := getRestartedDropExtension(m); (extension - expected).Abs() > economytest.OutageStepDuration {
			return fmt.Errorf("extension = %s, expected %s", extension, expected)
		}
		return nil
	}
	economytest.RequireNoError(t, checkExtension())
	runWithFaults(m, 11*time.Second, 0, restarted)
	economytest.RequireNoError(t, checkExtension())
}

func TestManyPausesDoNotRepeatAMissedOutage(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		checkRepetition := func(pauseCount int) error {
			m, restarted := newOutageModel(economytest.NewWorldAt(t, 1, version)), topology.RegionSet(0).With(restartedRegion)
			runWithFaults(m, time.Second, restarted, 0)
			setSwitch(m, 0, false)
			runWithFaults(m, 8*time.Second, restarted, 0)
			setSwitch(m, 0, true)
			runWithFaults(m, 11*time.Second, 0, 0)
			_, dropID := getRestartedDropExtension(m)
			for range pauseCount {
				for _, action := range []string{"PAUSE", "RESUME"} {
					m.QueueWrite(m.Layout[0].Name+":0", m.NewKey(), "control_drop {drop_id: %d action: DROP_ACTION_%s}", dropID, action)
					m.RunUntilIdle()
					runStep(m)
				}
			}
			expected, _ := getRestartedDropExtension(m)
			setSwitch(m, 0, true)
			runStep(m)
			if extension, _ := getRestartedDropExtension(m); extension != expected {
				return fmt.Errorf("pause_count=%d: extension = %s, expected %s", pauseCount, extension, expected)
			}
			return nil
		}
		economytest.RequireNoError(t, checkRepetition(3))
		economytest.RequireNoError(t, checkRepetition(66))
	})
}
