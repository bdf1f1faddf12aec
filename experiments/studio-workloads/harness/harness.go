// Package harness has the open-loop scheduler, the model of expected state and the checks that both workloads share.
package harness

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
	pb "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

var (
	scale           = flag.Float64("scale", 1, "multiplier of rates and populations")
	loadSeconds     = flag.Int("seconds", 30, "measured seconds, after the warm-up")
	worldDirectory  = flag.String("world", "", "directory written by sunreach init")
	outputDirectory = flag.String("output", ".", "directory for profiles")
	nodeProcessIDs  = flag.String("pids", "", "process IDs of europe's three nodes and then oceania's")
	basePort        = flag.Int("port", 22000, "peer port of the first node; the others follow in steps of 10")
	printCatalog    = flag.Bool("print-catalog", false, "print the catalog and exit")

	loadStart      atomic.Pointer[time.Time]
	pendingCount   atomic.Int64 // Outstanding calls and scheduled steps.
	violationCount atomic.Int64
	servers        []*server
	// Players has the online players first.
	Players []Player
)

const warmupSeconds = 5

// ScaleCount returns count multiplied by -scale.
func ScaleCount(count int) int { return max(1, int(float64(count)**scale)) }

// ReportViolation counts a wrong answer, and prints the first 30.
func ReportViolation(format string, arguments ...any) {
	if violationCount.Add(1) <= 30 {
		log.Printf("VIOLATION: "+format, arguments...)
	}
}

// server is one game server: a client and the online players that it hosts.
type server struct {
	client  *client.Client
	players []*Player
}

// Start parses the flags and connects. Every 33rd player is in oceania, and the first onlineCount are in event streams.
func Start(catalog string, playerCount, onlineCount, europeClientCount, oceaniaClientCount int) {
	log.SetFlags(log.Ltime)
	log.SetOutput(os.Stdout)
	flag.Parse()
	if *printCatalog {
		fmt.Print(catalog)
		os.Exit(0)
	}
	// A collection delays the generator by up to 700 ms on saturated CPUs, so it collects only at a memory limit.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(max(1, 18**scale) * (1 << 30)))
	for index, match := range regexp.MustCompile(`, name = "([^"]+)"`).FindAllStringSubmatch(catalog, -1) {
		assetNames, assetIndexes[match[1]] = append(assetNames, match[1]), AssetIndex(index)
	}
	var profile struct {
		Addresses []string
		Token     string `toml:"game_server_token"`
		Authority string `toml:"authority_certificate"`
	}
	text, err := os.ReadFile(*worldDirectory + "/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	if err := toml.Unmarshal(text, &profile); err != nil {
		log.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.Authority))
	for index := range europeClientCount + oceaniaClientCount {
		addresses := profile.Addresses[:3]
		if index >= europeClientCount {
			addresses = profile.Addresses[3:]
		}
		economy, err := client.Connect(context.Background(), client.Options{Addresses: addresses, Token: profile.Token, TLS: &tls.Config{RootCAs: roots}})
		if err != nil {
			log.Fatal(err)
		}
		servers = append(servers, &server{client: economy})
	}
	Players = make([]Player, ScaleCount(playerCount))
	for index := range Players {
		player := &Players[index]
		player.ID, player.server = "europe:"+strconv.Itoa(index+1), servers[index%europeClientCount]
		if index%33 == 32 {
			player.ID, player.server = "oceania:"+strconv.Itoa(index+1), servers[europeClientCount+index/33%oceaniaClientCount]
		}
		if index < ScaleCount(onlineCount) {
			player.server.players = append(player.server.players, player)
		}
	}
}

func formatFailure(outcome pb.Outcome, failure *pb.Error) string {
	return strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_")) + ":" + failure.GetCode()
}

// Write submits request, and passes its final result to done. An unknown or pending
// result is recorded as a failure, and the key is sent again so that the model stays exact.
func (p *Player) Write(operation *Operation, scheduled time.Time, request *pb.WriteRequest, done func(response *pb.WriteResponse, ok bool)) {
	p.submitWrite(operation, scheduled, request, false, done)
}

func (p *Player) submitWrite(operation *Operation, scheduled time.Time, request *pb.WriteRequest, wasUnknown bool, done func(*pb.WriteResponse, bool)) {
	request.Player = p.ID
	pendingCount.Add(1)
	p.server.client.Submit(&client.Call{Write: request, Session: &p.session, Done: func(call *client.Call) {
		defer pendingCount.Add(-1)
		response, failure := &call.WriteResponse, ""
		if response.Outcome != pb.Outcome_OUTCOME_OK {
			failure = formatFailure(response.Outcome, response.Error)
		}
		operation.recordSample(scheduled, failure, call.AttemptCount)
		if response.Outcome == pb.Outcome_OUTCOME_ERROR {
			ReportViolation("error outcome for %v: %v", request, response.Error)
		}
		if response.Outcome == pb.Outcome_OUTCOME_UNKNOWN || response.Outcome == pb.Outcome_OUTCOME_PENDING || wasUnknown && response.Outcome == pb.Outcome_OUTCOME_REFUSED {
			request.IdempotencyKey = call.Key
			ScheduleStep(500, 1000, func(at time.Time) { p.submitWrite(nil, at, request, true, done) })
			return
		}
		done(response, failure == "")
	}})
}

// Read submits request. done may be nil, and also gets failed responses.
func (p *Player) Read(operation *Operation, scheduled time.Time, request *pb.ReadRequest, done func(*pb.ReadResponse)) {
	pendingCount.Add(1)
	p.server.client.Submit(&client.Call{Read: request, Session: &p.session, Done: func(call *client.Call) {
		defer pendingCount.Add(-1)
		response := call.ReadResponse
		failure := response.GetError().GetCode()
		if len(response.GetListingPage().GetMissingRegions())+len(response.GetPriceHistory().GetMissingRegions())+len(response.GetItemHistory().GetMissingRegions()) > 0 {
			failure = "missing_regions"
		}
		operation.recordSample(scheduled, failure, call.AttemptCount)
		if done != nil {
			done(response)
		}
	}})
}

// ScheduleStep runs step after a uniform think time between minMs and maxMs.
func ScheduleStep(minMs, maxMs int, step func(scheduled time.Time)) {
	delay := time.Duration(minMs)*time.Millisecond + rand.N(time.Duration(maxMs-minMs)*time.Millisecond+1)
	scheduled := time.Now().Add(delay)
	pendingCount.Add(1)
	time.AfterFunc(delay, func() {
		step(scheduled)
		pendingCount.Add(-1)
	})
}

func waitUntilIdle() {
	for pendingCount.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// RunJob calls submit for each index below count, with about 8,000 calls in flight.
func RunJob(name string, count int, submit func(index int)) {
	start := time.Now()
	var next atomic.Int64
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				for pendingCount.Load() > 8000 {
					time.Sleep(time.Millisecond)
				}
				submit(index)
			}
		})
	}
	group.Wait()
	waitUntilIdle()
	log.Printf("%s: %d in %.1f s", name, count, time.Since(start).Seconds())
}

// Distribution samples indexes by weight.
type Distribution []float64

// NewDistribution returns a distribution over the indexes below count.
func NewDistribution(count int, getWeight func(index int) float64) Distribution {
	sums, sum := make(Distribution, count), 0.0
	for index := range sums {
		sum += getWeight(index)
		sums[index] = sum
	}
	return sums
}

// NewZipf returns a Zipf distribution over the indexes below count.
func NewZipf(count int, exponent float64) Distribution {
	return NewDistribution(count, func(index int) float64 { return math.Pow(float64(index+1), -exponent) })
}

// SampleIndex returns a random index.
func (d Distribution) SampleIndex() int { return sort.SearchFloat64s(d, rand.Float64()*d[len(d)-1]) }

// Action starts a sequence of requests, Rate times a second at scale 1.
type Action struct {
	Rate  float64
	Start func(scheduled time.Time)
}

// Source is a Poisson process of actions. GetMultiplier, if set, scales its rate at a time in seconds.
type Source struct {
	Actions       []Action
	GetMultiplier func(seconds float64) float64
}

func runSource(source Source, share float64, start time.Time, seconds int) {
	mix := NewDistribution(len(source.Actions), func(index int) float64 { return source.Actions[index].Rate })
	rate := mix[len(mix)-1] * *scale * share
	for elapsed := 0.0; elapsed < float64(seconds); {
		multiplier := 1.0
		if source.GetMultiplier != nil {
			multiplier = source.GetMultiplier(elapsed)
		}
		if multiplier == 0 {
			elapsed += 0.001
			continue
		}
		elapsed += rand.ExpFloat64() / (rate * multiplier)
		scheduled := start.Add(time.Duration(elapsed * 1e9))
		if delay := time.Until(scheduled); delay > 0 {
			time.Sleep(max(delay, time.Millisecond))
		}
		sendLag.recordSample(scheduled, "", 1)
		source.Actions[mix.SampleIndex()].Start(scheduled)
	}
}

// touchHeap makes the kernel map the memory that the load will allocate, and then frees it for reuse.
// On a busy virtual machine, page faults during the load would delay the generator.
func touchHeap() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	const headroomBytes = 1 << 30
	memory := make([]byte, max(0, debug.SetMemoryLimit(-1)-int64(statistics.Sys-statistics.HeapReleased)-headroomBytes))
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	runtime.GC()
}

// Run generates the load, prints the report, checks the final state and exits.
func Run(playersPerStream int, reopenInterval time.Duration, sources ...Source) {
	streams := openStreams(playersPerStream, reopenInterval)
	touchHeap()
	saveMetrics("before")
	log.Print("load starts")
	start, seconds := time.Now(), warmupSeconds+*loadSeconds
	loadStart.Store(&start)
	var group sync.WaitGroup
	for _, source := range sources {
		for range 4 {
			group.Go(func() { runSource(source, 0.25, start, seconds) })
		}
	}
	time.AfterFunc(time.Duration(seconds-12)*time.Second, captureProfiles)
	processIDs := strings.Fields(*nodeProcessIDs)
	var samples []cpuSample
	for second := range seconds + 1 {
		time.Sleep(time.Until(start.Add(time.Duration(second) * time.Second)))
		samples = append(samples, cpuSample{readCPUSeconds(processIDs[:3]...), readCPUSeconds(processIDs[3:]...), readCPUSeconds("self")})
		if pendingCount.Load() > 3_000_000 {
			printReport(samples, 0, second)
			log.Fatalf("aborted in second %d: over 3,000,000 outstanding calls", second)
		}
	}
	group.Wait()
	loadEnded.Store(true)
	saveMetrics("after")
	waitUntilIdle()
	log.Print("all calls have ended")
	printReport(samples, warmupSeconds, seconds)
	time.Sleep(time.Until(time.UnixMicro(lastExpiry.Load()).Add(2 * time.Second)))
	settleListings()
	settleOrders()
	checkPlayers()
	checkStreams(streams)
	log.Printf("violations: %d", violationCount.Load())
	os.Exit(cmp.Compare(violationCount.Load(), 0))
}
