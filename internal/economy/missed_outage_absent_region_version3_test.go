package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	absentRegion    topology.RegionID = 1
	restartedRegion topology.RegionID = 2
)

// runWithFaults keeps absentRegion stopped, besides the regions of stopped.
func (m *outageModel) runWithFaults(duration time.Duration, stopped, partitioned topology.RegionSet) {
	m.setFaults(stopped.With(absentRegion), partitioned)
	for range duration / outageStepDuration {
		m.runStep()
	}
}

// getRestartedDropExtension returns the extension of the drop's first auction in restartedRegion, and the drop's ID.
func (m *outageModel) getRestartedDropExtension() (extension time.Duration, dropID uint64) {
	var firstID uint64
	for id := range m.initialDeadlines {
		if m.layout.GetShardMap().GetObjectShard(id).Region() == restartedRegion && m.getListing(id).GetDropId() != 0 && (firstID == 0 || id < firstID) {
			firstID = id
		}
	}
	return m.getExtension(firstID, m.initialDeadlines[firstID]), m.getListing(firstID).GetDropId()
}

func TestSwitchOnDuringARepeatedSyncAddsTheMissedOutage(t *testing.T) {
	t.Parallel()
	m, restarted := newOutageModel(newUncheckedVersion3World(t, 1)), topology.RegionSet(0).With(restartedRegion)
	m.runWithFaults(2*time.Second, restarted, 0)
	m.runWithFaults(3*time.Second, 0, 0)
	m.runWithFaults(time.Second, restarted, 0)
	disabledAt := m.now
	m.setSwitch(0, false)
	m.runWithFaults(8*time.Second, restarted, 0)
	m.runWithFaults(time.Second, 0, 0)
	m.runWithFaults(8*time.Second, 0, restarted)
	expected := m.now.Sub(disabledAt)
	m.setSwitch(restartedRegion, true)
	m.runStep()
	checkExtension := func() error {
		if extension, _ := m.getRestartedDropExtension(); (extension - expected).Abs() > outageStepDuration {
			return fmt.Errorf("extension = %s, expected %s", extension, expected)
		}
		return nil
	}
	requireNoError(t, checkExtension())
	m.runWithFaults(11*time.Second, 0, restarted)
	requireNoError(t, checkExtension())
}

func TestManyPausesDoNotRepeatAMissedOutage(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		checkRepetition := func(pauseCount int) error {
			m, restarted := newOutageModel(newWorldAt(t, 1, version)), topology.RegionSet(0).With(restartedRegion)
			m.runWithFaults(time.Second, restarted, 0)
			m.setSwitch(0, false)
			m.runWithFaults(8*time.Second, restarted, 0)
			m.setSwitch(0, true)
			m.runWithFaults(11*time.Second, 0, 0)
			_, dropID := m.getRestartedDropExtension()
			for range pauseCount {
				for _, action := range []string{"PAUSE", "RESUME"} {
					m.queueWrite(m.layout[0].Name+":0", m.newKey(), "control_drop {drop_id: %d action: DROP_ACTION_%s}", dropID, action)
					m.runUntilIdle()
					m.runStep()
				}
			}
			expected, _ := m.getRestartedDropExtension()
			m.setSwitch(0, true)
			m.runStep()
			if extension, _ := m.getRestartedDropExtension(); extension != expected {
				return fmt.Errorf("pause_count=%d: extension = %s, expected %s", pauseCount, extension, expected)
			}
			return nil
		}
		requireNoError(t, checkRepetition(3))
		requireNoError(t, checkRepetition(66))
	})
}
