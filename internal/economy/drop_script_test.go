package economy_test

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/dropquery"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// TestDropScripts runs the schedules in testdata/drop; -rewrite updates their output. Each directive is a world of its
// own, whose input has one step on each line; see listSteps. @N is the time N seconds after that world's start.
func TestDropScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, "drop", func(*dropScript) {})
}

// runScripts calls prepare with each new script of a directory of testdata.
func runScripts(t *testing.T, directory string, prepare func(*dropScript)) {
	datadriven.Walk(t, filepath.Join("testdata", directory), func(t *testing.T, path string) {
		t.Parallel()
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			script := &dropScript{faultyWorld: newFaultyWorld(t, 1)}
			prepare(script)
			for line := range strings.Lines(data.Input) {
				script.runStep(strings.TrimSpace(line))
			}
			script.endFaults()
			return script.output.String()
		})
	})
}

// faultyWorld is a world whose regions are cut off and stopped independently, and whose running shards log two entries a second.
type faultyWorld struct {
	*world
	allShards                  []*testShard
	cutRegions, stoppedRegions topology.RegionSet
}

func newFaultyWorld(t *testing.T, seed uint64) *faultyWorld {
	w := newWorld(t, testLayout, seed)
	return &faultyWorld{world: w, allShards: w.shards}
}

func (w *faultyWorld) setFaults(cutRegions, stoppedRegions topology.RegionSet) {
	w.cutRegions, w.stoppedRegions, w.shards = cutRegions, stoppedRegions, nil
	w.restoreLinks()
	w.isolated, w.isPartitionDetected = cutRegions|stoppedRegions, true
	for _, shard := range w.allShards {
		if stoppedRegions.Contains(shard.id.Region()) {
			shard.wasDown = true
			continue
		}
		if w.shards = append(w.shards, shard); shard.wasDown {
			w.commitEntry(shard) // The first entry precedes every message.
		}
	}
}

func (w *faultyWorld) endFaults() {
	w.setFaults(0, 0)
	w.advanceWithEntries(2 * time.Second)
	w.checkInvariants()
	w.checkDrained()
	w.requireReload()
}

func (w *faultyWorld) setRegionVersion(region topology.RegionID, version format.Version) {
	for _, shard := range w.allShards {
		if shard.id.Region() == region {
			shard.builder.Version = version
		}
	}
}

// readDrop is get_drop on a node of region, without its wait for reports. afterCreator runs between the reads of the creator and of the other shards.
func (w *faultyWorld) readDrop(id uint64, region topology.RegionID, afterCreator func()) *sunreachv1.ReadResponse {
	var mutex sync.Mutex
	reader := dropquery.Reader{Node: dropquery.Node{
		GetWorld: func() *topology.World {
			return &topology.World{ClusterVersion: format.Latest, Regions: w.layout, Cells: []topology.Cell{{Shards: w.layout.ListShards()}}}
		},
		GetCellTime: func() time.Time { return time.UnixMicro(int64(w.now)) },
		ReadShard: func(_ context.Context, shard topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if w.isLinkCut(region, shard.Region()) || w.stoppedRegions.Contains(shard.Region()) {
				return protocol.BuildReadError(command.CodeRegionUnreachable, "shard %s is unreachable", shard), nil
			}
			response, _ := w.byID[shard].leader.reader.Query(request)
			if afterCreator != nil {
				afterCreator()
				afterCreator = nil
			}
			return response, nil
		},
	}}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	response, _ := reader.ReadDrop(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}})
	return response
}

// dropScript has one drop.
type dropScript struct {
	*faultyWorld
	output          strings.Builder
	dropID, auction uint64
	lastKey         command.KeyID
	// bidder has made the last accepted bid.
	bidder   string
	entrants []string
	// extraSteps has the steps of another kind of script.
	extraSteps map[string]func(argument, rest string) string
}

// listSteps returns each step by its name. It gets the first word after the name, and the rest. A non-empty result is printed.
func (s *dropScript) listSteps() map[string]func(argument, rest string) string {
	changeFaults := func(change func(region topology.RegionSet)) func(string, string) string {
		return func(name, _ string) string {
			change(topology.RegionSet(0).With(s.findRegion(name)))
			s.runUntilIdle()
			return ""
		}
	}
	return map[string]func(argument, rest string) string{
		"until": func(second, _ string) string {
			s.advanceWithEntries(startTime.Add(s.parseSeconds(second)).Sub(s.now))
			return ""
		},
		"wait":   func(seconds, _ string) string { s.advanceWithEntries(s.parseSeconds(seconds)); return "" },
		"repeat": s.repeatSteps,
		"cut":    changeFaults(func(region topology.RegionSet) { s.setFaults(s.cutRegions|region, s.stoppedRegions) }),
		"heal":   changeFaults(func(region topology.RegionSet) { s.setFaults(s.cutRegions&^region, s.stoppedRegions) }),
		// A region that starts is cut off until it is healed.
		"stop":  changeFaults(func(region topology.RegionSet) { s.setFaults(s.cutRegions|region, s.stoppedRegions|region) }),
		"start": changeFaults(func(region topology.RegionSet) { s.setFaults(s.cutRegions, s.stoppedRegions&^region) }),
		"delay": func(seconds, _ string) string { s.setRegionDelay(s.parseSeconds(seconds)); return "" },
		"offset": func(region, seconds string) string {
			s.cellTimeOffsets[s.findRegion(region)] = s.parseSeconds(seconds)
			return ""
		},
		"version": s.setRegionVersions,

		"create":  s.createScriptedDrop,
		"control": func(region, text string) string { return s.sendWrite(s.getOperator(region), s.formatControl(text)) },
		"trading": func(region, state string) string {
			return s.sendWrite(s.getOperator(region), fmt.Sprintf(switchFormat, state == "on"))
		},
		"freeze": func(string, string) string { return s.sendWrite(s.bidder, "freeze_player {frozen: true}") },
		"bid": func(region, amount string) string {
			return s.sendPlayerWrite(region, fmt.Sprintf("bid {listing_id: %d currency: 'gold' amount: %s}", s.auction, amount), func(player string) { s.bidder = player })
		},
		"buy": func(region, _ string) string {
			return s.sendPlayerWrite(region, fmt.Sprintf(buyDropFormat, s.dropID), func(string) {})
		},
		"enter": func(region, _ string) string {
			return s.sendPlayerWrite(region, fmt.Sprintf(enterDrawFormat, s.dropID), func(player string) { s.entrants = append(s.entrants, player) })
		},

		"result":  func(string, string) string { return s.formatResult() },
		"listing": func(string, string) string { return s.formatListing() },
		"bidder": func(string, string) string {
			return strings.Join(formatAmounts("", s.getPlayer(s.bidder).GetAvailable()), " ")
		},
		"read": func(region, _ string) string { return formatDrop(s.readDrop(s.dropID, s.findRegion(region), nil)) },
		"verify": func(string, string) string {
			s.checkDraw(s.dropID, s.entrants)
			return fmt.Sprintf("entry_count=%d has_entropy=%t", len(s.entrants), len(s.getDrop(s.dropID).GetDraw().GetEntropy()) > 0)
		},
	}
}

var scriptTimePattern = regexp.MustCompile(`@[0-9.]+`)

func (s *dropScript) runStep(line string) {
	if result := s.executeStep(line); result != "" {
		fmt.Fprintf(&s.output, "%s %s: %s\n", formatScriptTime(int64(s.now)), line, result)
	}
}

func (s *dropScript) executeStep(line string) string {
	line = scriptTimePattern.ReplaceAllStringFunc(line, func(text string) string { return fmt.Sprintf("%d", startTime.Add(s.parseSeconds(text[1:]))) })
	name, arguments, _ := strings.Cut(line, " ")
	argument, rest, _ := strings.Cut(arguments, " ")
	steps := s.listSteps()
	maps.Copy(steps, s.extraSteps)
	step := steps[name]
	if step == nil {
		s.t.Fatalf("step=%q is unknown", line)
	}
	return step(argument, rest)
}

// repeatSteps runs the steps, which semicolons separate, count times. It prints nothing.
func (s *dropScript) repeatSteps(count, steps string) string {
	repetitionCount, err := strconv.Atoi(count)
	requireNoError(s.t, err)
	for range repetitionCount {
		for step := range strings.SplitSeq(steps, "; ") {
			s.executeStep(step)
		}
	}
	return ""
}

func (s *dropScript) parseSeconds(text string) time.Duration {
	duration, err := time.ParseDuration(text + "s")
	requireNoError(s.t, err)
	return duration
}

func formatScriptTime(timestamp int64) string {
	return "@" + strconv.FormatFloat(float64(hlc.Timestamp(timestamp).Sub(startTime).Round(time.Millisecond).Milliseconds())/1000, 'f', -1, 64)
}

func (s *dropScript) findRegion(name string) topology.RegionID {
	region, exists := s.layout.FindRegion(name)
	if !exists {
		s.t.Fatalf("region=%q does not exist", name)
	}
	return region
}

func (w *faultyWorld) setRegionDelay(delay time.Duration) {
	w.getDelay = func(source, destination topology.ShardID) time.Duration {
		if source.Region() == destination.Region() {
			return 0
		}
		return delay
	}
}

// setRegionVersions sets the version of the next entries of the named regions, or of all.
func (s *dropScript) setRegionVersions(number, names string) string {
	version, err := strconv.Atoi(number)
	requireNoError(s.t, err)
	for region := range topology.RegionID(len(s.layout)) {
		if names == "" || strings.Contains(names, s.layout[region].Name) {
			s.setRegionVersion(region, format.Version(version))
		}
	}
	return ""
}

// getOperator returns the account of a region's control shard, or, for a name such as "east.1", one of another shard.
func (s *dropScript) getOperator(name string) string {
	regionName, index, hasIndex := strings.Cut(name, ".")
	if !hasIndex {
		return name + ":0"
	}
	shardIndex, err := strconv.Atoi(index)
	requireNoError(s.t, err)
	return s.addPlayer(topology.NewShardID(s.findRegion(regionName), shardIndex), 0)
}

// formatControl takes an action, and optionally "at=TIME" for its opens_at and "version=TIME".
func (s *dropScript) formatControl(text string) string {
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
	"sale":    "stock_count: 30",
}

// createScriptedDrop creates, in the east, one of scriptedDropTerms. The steps use the south's auction, one of three.
func (s *dropScript) createScriptedDrop(kind, terms string) string {
	s.dropID = s.createDrop(scriptedDropTerms[kind] + " " + terms)
	for _, id := range s.getDrop(s.dropID).GetAuctionListingIds() {
		if topology.GetObjectRegion(id) == southShard.Region() {
			s.auction = id
		}
	}
	return ""
}

// sendWrite repeats a write that needs a lookup of its key or its target, as the engine does.
func (s *dropScript) sendWrite(player, text string) string {
	key := s.newKey()
	s.lastKey = s.queueWrite(player, key, "%s", text)
	if s.runUntilIdle(); s.results[s.lastKey].Code == command.CodeNeedsLookup {
		s.queueWrite(player, key, "%s", text)
		s.runUntilIdle()
	}
	s.repeatIfTargetIsAbsent(player, key, text)
	return s.formatResult()
}

// sendPlayerWrite sends text for a new player of a region's last shard, who has 100 gold.
func (s *dropScript) sendPlayerWrite(regionName, text string, onSuccess func(player string)) string {
	region := s.findRegion(regionName)
	player := s.addPlayer(topology.NewShardID(region, s.layout[region].ShardCount-1), 100)
	result := s.sendWrite(player, text)
	if s.results[s.lastKey].Code == command.CodeOK {
		onSuccess(player)
	}
	return result
}

func (s *dropScript) formatResult() string {
	result := s.results[s.lastKey]
	fields := []string{result.Code.String()}
	for region := range topology.RegionID(len(s.layout)) {
		if result.GetUnconfirmedRegions().Contains(region) {
			fields = append(fields, "unconfirmed="+s.layout[region].Name)
		}
	}
	if version := result.GetSupersededBy(); version != 0 {
		fields = append(fields, "superseded_by="+formatScriptTime(int64(version)))
	}
	var response sunreachv1.WriteResponse
	if protocol.FillWriteResponse(&response, &result, s.layout, s.shards[0].leader.state.GetCatalog()); response.GetDropAnnounced() {
		fields = append(fields, "announced")
	}
	return strings.Join(fields, " ")
}

func (s *dropScript) formatListing() string {
	response := s.sendQuery("get_listing {listing_id: %d}", s.auction)
	listing := response.GetListing()
	if listing == nil {
		return response.GetError().GetCode()
	}
	text := fmt.Sprintf("%s highest_bid=%d", strings.ToLower(strings.TrimPrefix(listing.GetState().String(), "LISTING_STATE_")), listing.GetHighestBid())
	if listing.GetState() != sunreachv1.ListingState_LISTING_STATE_CANCELLED {
		text += " closes_at=" + formatScriptTime(listing.GetClosesAt())
	}
	if listing.GetSuspended() {
		text += " suspended"
	}
	return text
}

func formatDrop(response *sunreachv1.ReadResponse) string {
	view := response.GetDrop()
	if view == nil {
		return response.GetError().GetCode()
	}
	fields := []string{view.GetState()}
	addField := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			fields = append(fields, fmt.Sprintf(format, arguments...))
		}
	}
	addField(view.GetUnannounced(), "unannounced")
	addField(view.GetStale(), "stale")
	addField(len(view.GetUnconfirmedRegions()) > 0, "unconfirmed=%v", view.GetUnconfirmedRegions())
	addField(view.GetState() == "scheduled", "opens_at=%s", formatScriptTime(view.GetTerms().GetOpensAt()))
	addField(view.GetSoldCount() > 0, "sold_count=%d", view.GetSoldCount())
	addField(view.GetOpenAuctionCount() > 0, "open_auction_count=%d", view.GetOpenAuctionCount())
	addField(view.GetDraw() != nil, "closes_at=%s", formatScriptTime(view.GetDraw().GetClosesAt()))
	addField(len(view.GetDraw().GetAwaitedRegions()) > 0, "awaited=%v", view.GetDraw().GetAwaitedRegions())
	return strings.Join(fields, " ")
}
