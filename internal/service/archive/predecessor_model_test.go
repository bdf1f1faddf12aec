package archive

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

var locationSeedCount = flag.Uint64("location-seed-count", 10, "the number of random schedules in TestRandomLocationSchedules")

// modelCell has one shard, whose objects are empty.
type modelCell struct {
	shard    topology.ShardID
	isDown   bool
	settings Settings
	archived Position
}

// locationModel runs the real commands and pruning on directories. Only the leaders' uploads are simulated.
type locationModel struct {
	t                       *testing.T
	directory, settingsPath string
	world                   *topology.World
	settings                Settings
	cells                   []modelCell
	now                     hlc.Timestamp
	completedSteps          []string
}

func newLocationModel(t *testing.T) *locationModel {
	world := buildTestWorld(t, 3)
	m := &locationModel{t: t, directory: t.TempDir(), world: world, settings: NewSettings(world.Epoch), now: hlc.FromTime(time.Now())}
	m.settingsPath = filepath.Join(m.directory, SettingsFileName)
	m.settings.IsEnabled, m.settings.CheckpointIntervalSeconds, m.settings.RetentionSeconds = true, 3600, 3600
	m.settings.Location = filepath.Join(m.directory, "A")
	m.initializeLocation(m.settings)
	for _, shard := range world.Regions.ListShards() {
		m.cells = append(m.cells, modelCell{shard: shard, settings: m.settings})
	}
	m.runCells(time.Minute, true)
	return m
}

func (m *locationModel) requireNoError(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("after %q: %v", strings.Join(m.completedSteps, " "), err)
	}
}

func hasDirectory(location string) bool {
	_, err := os.Stat(location)
	return err == nil
}

func (m *locationModel) initializeLocation(settings Settings) *Archive {
	opened, err := Open(settings)
	m.requireNoError(err)
	m.requireNoError(os.MkdirAll(settings.Location, 0o700))
	m.requireNoError(opened.Initialize(m.t.Context(), m.world))
	m.requireNoError(settings.Save(m.settingsPath))
	return opened
}

// enableArchive does what `archive enable` does. No cell gets the file.
func (m *locationModel) enableArchive(settings Settings) {
	m.runCells(time.Minute, false)
	opened := m.initializeLocation(settings)
	m.requireNoError(opened.PutPredecessor(m.t.Context(), m.settings, m.now))
	m.requireNoError(opened.RetirePrevious(m.t.Context(), m.settings))
	m.requireNoError(CopyDependencies(m.t.Context(), m.settingsPath, func(string) {}))
	m.settings = settings
}

// runCells makes each cell that is up upload its backlog to the location in its own file. With checkpoints, the first cell then prunes there.
func (m *locationModel) runCells(duration time.Duration, hasCheckpoints bool) {
	m.now = m.now.Add(duration)
	for index := range slices.Backward(m.cells) {
		cell := &m.cells[index]
		if cell.isDown || !hasDirectory(cell.settings.Location) {
			continue
		}
		target, err := Open(cell.settings)
		m.requireNoError(err)
		uploaded := segment{cell.archived, Position{m.now, cell.archived.Index + 2}}
		m.requireNoError(target.putObject(m.t.Context(), target.getShardPath(cell.shard, logDirectory, uploaded.formatName()), nil))
		if cell.archived = uploaded.last; !hasCheckpoints {
			continue
		}
		m.requireNoError(target.putObject(m.t.Context(), target.getShardPath(cell.shard, checkpointDirectory, cell.archived.String()), new(manifest).encode()))
		if index == 0 {
			if err := target.prune(m.t.Context(), m.world.Regions.ListShards(), m.now); !errors.Is(err, errRetentionRetired) {
				m.requireNoError(err)
			}
		}
	}
}

// uploadStandbyEntries uploads one more millisecond of a cell that is down to the current location.
func (m *locationModel) uploadStandbyEntries(cell *modelCell) {
	if !cell.isDown {
		return
	}
	target, err := Open(m.settings)
	m.requireNoError(err)
	uploaded := segment{cell.archived, Position{cell.archived.Timestamp.Add(time.Millisecond), cell.archived.Index + 2}}
	m.requireNoError(target.putObject(m.t.Context(), target.getShardPath(cell.shard, logDirectory, uploaded.formatName()), nil))
	cell.archived = uploaded.last
}

// addRegion does what `topology add-region` does, once and only while every cell is up. The new cell, d, then uploads its first checkpoint.
func (m *locationModel) addRegion() {
	if len(m.world.Regions) > 1 || slices.ContainsFunc(m.cells, func(cell modelCell) bool { return cell.isDown }) {
		return
	}
	current, err := Open(m.settings)
	m.requireNoError(err)
	m.requireNoError(current.RecordObsoletePredecessors(m.t.Context()))
	m.world, err = m.world.AddRegion(topology.RegionSpecification{Name: "asia", ShardCount: 1, Machines: []topology.Machine{{Host: "d"}, {Host: "e"}, {Host: "f"}}})
	m.requireNoError(err)
	m.requireNoError(current.PutWorld(m.t.Context(), m.world))
	m.cells = append(m.cells, modelCell{shard: m.world.Regions.ListShards()[len(m.cells)], settings: m.settings})
	m.runCells(time.Minute, true)
}

// runStep runs one of: add-region, down:CELL, up:CELL, file:CELL, standby:CELL, location:NAME, retention:DURATION, enable, write, wait, delete and delete:NAME.
func (m *locationModel) runStep(step string) {
	m.completedSteps = append(m.completedSteps, step)
	verb, argument, _ := strings.Cut(step, ":")
	changed := m.settings
	switch verb {
	case "down", "up":
		m.cells[argument[0]-'a'].isDown = verb == "down"
	case "file":
		if index := int(argument[0] - 'a'); index < len(m.cells) {
			m.cells[index].settings = m.settings
		}
	case "add-region":
		m.addRegion()
	case "standby":
		m.uploadStandbyEntries(&m.cells[argument[0]-'a'])
	case "location":
		changed.Location = filepath.Join(m.directory, argument)
		m.enableArchive(changed)
	case "retention":
		retention, err := time.ParseDuration(argument)
		m.requireNoError(err)
		changed.RetentionSeconds = int64(retention.Seconds())
		m.enableArchive(changed)
	case "enable":
		m.enableArchive(changed)
	case "write":
		m.runCells(time.Minute, false)
	case "wait":
		m.runCells(time.Minute, true)
		m.runCells(time.Duration(m.settings.RetentionSeconds+1)*time.Second, true)
	case "delete":
		retained := append(m.openForRestore().ListPreviousLocations(), m.settings.Location)
		for _, name := range []string{"A", "B", "C", "D"} {
			if location := filepath.Join(m.directory, name); (argument == "" || argument == name) && !slices.Contains(retained, location) {
				m.requireNoError(os.RemoveAll(location))
			}
		}
	default:
		m.t.Fatalf("step=%q is unknown", step)
	}
}

func (m *locationModel) openForRestore() *Archive {
	opened, err := OpenForRestore(m.t.Context(), m.settingsPath, func(string) {})
	m.requireNoError(err)
	return opened
}

// checkRestore requires every archived write. It accepts no refusal, because only locations that nothing named were deleted.
func (m *locationModel) checkRestore() {
	opened, expectedCut := m.openForRestore(), Latest
	for _, cell := range m.cells {
		chain, err := opened.FindChain(m.t.Context(), cell.shard, Latest)
		if m.requireNoError(err); chain == nil || chain.End != cell.archived {
			m.requireNoError(fmt.Errorf("shard=%s has chain=%+v, expected one that ends at %s", cell.shard, chain, cell.archived))
		}
		expectedCut = min(expectedCut, cell.archived.Timestamp)
	}
	cut, err := opened.FindWorldCut(m.t.Context(), m.world.Regions, Latest)
	if m.requireNoError(err); cut.Timestamp != expectedCut {
		m.requireNoError(fmt.Errorf("cut=%d, expected %d", cut.Timestamp, expectedCut))
	}
	m.requireNoError(opened.CheckLatest(m.t.Context(), cut.Timestamp))
	for _, location := range opened.ListPreviousLocations() {
		if !hasDirectory(location) {
			m.requireNoError(fmt.Errorf("the deleted location=%q is named again", location))
		}
	}
}

// checkLocationSchedule checks a restore after each step, and then that the documented procedure ends every dependency.
func checkLocationSchedule(t *testing.T, schedule string) {
	// The codecs' channels must not belong to the bubble.
	_, err := getDecompressor().DecodeAll(getCompressor().EncodeAll([]byte("a"), nil), nil)
	economytest.RequireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		m := newLocationModel(t)
		for step := range strings.FieldsSeq(schedule + " delete up:a file:a file:b file:c file:d enable wait delete") {
			m.runStep(step)
			m.checkRestore()
		}
		if locations := m.openForRestore().ListPreviousLocations(); len(locations) > 0 {
			m.requireNoError(fmt.Errorf("locations=%q are still named", locations))
		}
	})
}

func TestLocationSchedules(t *testing.T) {
	for name, schedule := range map[string]string{
		"return after two changes":                "down:b location:B location:C file:a file:c up:b write down:b wait",
		"return to an obsolete location":          "down:b location:B file:a file:c wait location:C file:a file:c wait up:b write down:b",
		"return behind a deleted location":        "down:b location:B file:a file:c wait location:C file:a file:c wait delete:B up:b write down:b",
		"return advances the cut":                 "down:b location:B file:a location:C up:b write down:b file:a file:c wait",
		"return advances the cut to another copy": "down:c location:B down:b enable up:c write file:a file:c wait",
		"pruning after a return":                  "down:c location:B down:a file:a file:b file:c enable wait delete up:a wait down:b up:c wait",
		"longer retention":                        "down:b location:B file:a file:c wait delete retention:9h",
		"return after a longer retention":         "down:b location:B file:a file:c wait retention:9h up:b write down:b",
		"earlier record of a reused location":     "location:B file:a file:b file:c wait location:A file:a file:b file:c wait location:C location:B",
		"late standby":                            "down:b location:B file:a file:c wait delete standby:b",
		"late standbys of two cells":              "down:b write down:c location:B file:a wait delete standby:c standby:b up:c",
		"added region":                            "down:b location:B file:a file:b file:c wait delete up:b add-region down:b location:C",
	} {
		t.Run(name, func(t *testing.T) { checkLocationSchedule(t, schedule) })
	}
}

func TestRandomLocationSchedules(t *testing.T) {
	// A repeated choice has a higher probability.
	choices := []string{
		"down:a", "down:b", "down:b", "down:c", "up:a", "up:b", "up:c", "up:b write down:b", "up:c wait down:c",
		"file:a", "file:b", "file:c", "file:a file:c wait", "file:a file:c wait", "file:a file:b file:c wait",
		"location:A", "location:B", "location:C", "location:D", "retention:1h", "retention:9h", "enable",
		"write", "wait", "delete", "delete", "delete:B", "delete:C",
	}
	t.Run("leaders", func(t *testing.T) { checkRandomLocationSchedules(t, choices) })
	t.Run("standbys and an added region", func(t *testing.T) {
		checkRandomLocationSchedules(t, append(choices, "standby:a", "standby:b", "standby:b", "standby:c", "up:a up:b up:c add-region", "file:d"))
	})
}

func checkRandomLocationSchedules(t *testing.T, choices []string) {
	for seed := range *locationSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			steps := []string{choices[random.IntN(5)], "location:B"}
			for range 16 {
				steps = append(steps, choices[random.IntN(len(choices))])
			}
			checkLocationSchedule(t, strings.Join(steps, " "))
		})
	}
}
