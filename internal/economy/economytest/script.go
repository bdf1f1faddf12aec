package economytest

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// RunScripts calls prepare with each new script of a directory of testdata.
func RunScripts(t *testing.T, directory string, prepare func(*Script)) {
	datadriven.Walk(t, filepath.Join("testdata", directory), func(t *testing.T, path string) {
		t.Parallel()
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			script := &Script{FaultyWorld: NewFaultyWorld(t, 1)}
			prepare(script)
			for line := range strings.Lines(data.Input) {
				script.runStep(strings.TrimSpace(line))
			}
			script.EndFaults()
			return script.output.String()
		})
	})
}

// Script runs the steps of one directive of a data-driven test. It has one drop.
type Script struct {
	*FaultyWorld
	output          strings.Builder
	dropID, Auction uint64
	lastKey         command.KeyID
	// Bidder has made the last accepted bid.
	Bidder   string
	entrants []string
	// ExtraSteps has the steps of another kind of script.
	ExtraSteps map[string]func(argument, rest string) string
}

// listSteps returns each step by its name. It gets the first word after the name, and the rest. A non-empty result is printed.
func (s *Script) listSteps() map[string]func(argument, rest string) string {
	changeFaults := func(change func(region topology.RegionSet)) func(string, string) string {
		return func(name, _ string) string {
			change(topology.RegionSet(0).With(s.findRegion(name)))
			s.RunUntilIdle()
			return ""
		}
	}
	return map[string]func(argument, rest string) string{
		"until": func(second, _ string) string {
			s.AdvanceWithEntries(StartTime.Add(s.ParseSeconds(second)).Sub(s.Now))
			return ""
		},
		"wait":   func(seconds, _ string) string { s.AdvanceWithEntries(s.ParseSeconds(seconds)); return "" },
		"repeat": s.repeatSteps,
		"cut":    changeFaults(func(region topology.RegionSet) { s.SetFaults(s.CutRegions|region, s.StoppedRegions) }),
		"heal":   changeFaults(func(region topology.RegionSet) { s.SetFaults(s.CutRegions&^region, s.StoppedRegions) }),
		// A region that starts is cut off until it is healed.
		"stop":  changeFaults(func(region topology.RegionSet) { s.SetFaults(s.CutRegions|region, s.StoppedRegions|region) }),
		"start": changeFaults(func(region topology.RegionSet) { s.SetFaults(s.CutRegions, s.StoppedRegions&^region) }),
		"delay": func(seconds, _ string) string { s.SetRegionDelay(s.ParseSeconds(seconds)); return "" },
		"offset": func(region, seconds string) string {
			s.CellTimeOffsets[s.findRegion(region)] = s.ParseSeconds(seconds)
			return ""
		},
		"version": s.setRegionVersions,

		"create":  s.createScriptedDrop,
		"control": func(region, text string) string { return s.SendWrite(s.GetOperator(region), s.formatControl(text)) },
		"trading": func(region, state string) string {
			return s.SendWrite(s.GetOperator(region), fmt.Sprintf(SwitchFormat, state == "on"))
		},
		"freeze": func(string, string) string { return s.SendWrite(s.Bidder, "freeze_player {frozen: true}") },
		"bid": func(region, amount string) string {
			return s.SendPlayerWrite(region, fmt.Sprintf("bid {listing_id: %d currency: 'gold' amount: %s}", s.Auction, amount), func(player string) { s.Bidder = player })
		},
		"buy": func(region, _ string) string {
			return s.SendPlayerWrite(region, fmt.Sprintf(BuyDropFormat, s.dropID), func(string) {})
		},
		"enter": func(region, _ string) string {
			return s.SendPlayerWrite(region, fmt.Sprintf(EnterDrawFormat, s.dropID), func(player string) { s.entrants = append(s.entrants, player) })
		},

		"result":  func(string, string) string { return s.formatResult() },
		"listing": func(string, string) string { return s.formatListing() },
		"bidder": func(string, string) string {
			return strings.Join(FormatAmounts("", s.GetPlayer(s.Bidder).GetAvailable()), " ")
		},
		"read": func(region, _ string) string { return formatDrop(s.ReadDrop(s.dropID, s.findRegion(region), nil)) },
		"verify": func(string, string) string {
			s.CheckDraw(s.dropID, s.entrants)
			return fmt.Sprintf("entry_count=%d has_entropy=%t", len(s.entrants), len(s.GetDrop(s.dropID).GetDraw().GetEntropy()) > 0)
		},
	}
}

var scriptTimePattern = regexp.MustCompile(`@[0-9.]+`)

func (s *Script) runStep(line string) {
	if result := s.executeStep(line); result != "" {
		fmt.Fprintf(&s.output, "%s %s: %s\n", FormatScriptTime(int64(s.Now)), line, result)
	}
}

func (s *Script) executeStep(line string) string {
	line = scriptTimePattern.ReplaceAllStringFunc(line, func(text string) string { return fmt.Sprintf("%d", StartTime.Add(s.ParseSeconds(text[1:]))) })
	name, arguments, _ := strings.Cut(line, " ")
	argument, rest, _ := strings.Cut(arguments, " ")
	steps := s.listSteps()
	maps.Copy(steps, s.ExtraSteps)
	step := steps[name]
	if step == nil {
		s.T.Fatalf("step=%q is unknown", line)
	}
	return step(argument, rest)
}

// repeatSteps runs the steps, which semicolons separate, count times. It prints nothing.
func (s *Script) repeatSteps(count, steps string) string {
	repetitionCount, err := strconv.Atoi(count)
	RequireNoError(s.T, err)
	for range repetitionCount {
		for step := range strings.SplitSeq(steps, "; ") {
			s.executeStep(step)
		}
	}
	return ""
}

// ParseSeconds parses a decimal number of seconds.
func (s *Script) ParseSeconds(text string) time.Duration {
	duration, err := time.ParseDuration(text + "s")
	RequireNoError(s.T, err)
	return duration
}

func (s *Script) findRegion(name string) topology.RegionID {
	region, exists := s.Layout.FindRegion(name)
	if !exists {
		s.T.Fatalf("region=%q does not exist", name)
	}
	return region
}

// setRegionVersions sets the version of the next entries of the named regions, or of all.
func (s *Script) setRegionVersions(number, names string) string {
	version, err := strconv.Atoi(number)
	RequireNoError(s.T, err)
	for region := range topology.RegionID(len(s.Layout)) {
		if names == "" || strings.Contains(names, s.Layout[region].Name) {
			s.SetRegionVersion(region, format.Version(version))
		}
	}
	return ""
}

// GetOperator returns the account of a region's control shard, or, for a name such as "east.1", one of another shard.
func (s *Script) GetOperator(name string) string {
	regionName, index, hasIndex := strings.Cut(name, ".")
	if !hasIndex {
		return name + ":0"
	}
	shardIndex, err := strconv.Atoi(index)
	RequireNoError(s.T, err)
	return s.AddPlayer(topology.NewShardID(s.findRegion(regionName), shardIndex), 0)
}

// formatControl takes an action, and optionally "at=TIME" for its opens_at and "version=TIME".
func (s *Script) formatControl(text string) string {
	words := strings.Fields(text)
	control, version := fmt.Sprintf("drop_id: %d action: DROP_ACTION_%s", s.dropID, strings.ToUpper(words[0])), ""
	for _, word := range words[1:] {
		if name, value, _ := strings.Cut(word, "="); name == "at" {
			control += " opens_at: " + value
		} else {
			version = " control_version: " + value
		}
	}
	return "control_drop {" + control + "}" + version
}

var scriptedDropTerms = map[string]string{
	"auction": "auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 60000",
	"draw":    "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 30000",
	// This auction is shorter than a grace period.
	"short_auction": "auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 2000",
	"sale":          "stock_count: 30",
}

// createScriptedDrop creates, in the east, one of scriptedDropTerms. The steps use the south's auction, one of three.
func (s *Script) createScriptedDrop(kind, terms string) string {
	s.dropID = s.CreateDrop(scriptedDropTerms[kind] + " " + terms)
	for _, id := range s.GetDrop(s.dropID).GetAuctionListingIds() {
		if topology.GetObjectRegion(id) == SouthShard.Region() {
			s.Auction = id
		}
	}
	return ""
}

// SendWrite repeats a write that needs a lookup of its key or its target, as the engine does.
func (s *Script) SendWrite(player, text string) string {
	key := s.NewKey()
	s.lastKey = s.QueueWrite(player, key, "%s", text)
	if s.RunUntilIdle(); s.Results[s.lastKey].Code == command.CodeNeedsLookup {
		s.QueueWrite(player, key, "%s", text)
		s.RunUntilIdle()
	}
	s.repeatIfTargetIsAbsent(player, key, text)
	return s.formatResult()
}

// SendPlayerWrite sends text for a new player of a region's last shard, who has 100 gold.
func (s *Script) SendPlayerWrite(regionName, text string, onSuccess func(player string)) string {
	region := s.findRegion(regionName)
	player := s.AddPlayer(topology.NewShardID(region, s.Layout[region].ShardCount-1), 100)
	result := s.SendWrite(player, text)
	if s.Results[s.lastKey].Code == command.CodeOK {
		onSuccess(player)
	}
	return result
}
