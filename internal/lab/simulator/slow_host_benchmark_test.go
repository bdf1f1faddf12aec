package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// cellLoad sends writes at random times to one cell of three, and follows leader hints and verdicts as the Go client does.
type cellLoad struct {
	*script
	players    []string
	listingIDs []uint64
	leaders    map[topology.ShardID]*machine
	// attempts has, by node, the function that repeats each attempt at another node.
	attempts map[*machine][]func()
	// latencies are indexed by the second of the write's start.
	latencies [][]time.Duration
	startedAt time.Duration
}

const (
	cellLoadShardCount      = 6
	cellLoadWritesPerSecond = 900
	clientDelay             = 2 * time.Millisecond
)

func newCellLoad(s *simulation) *cellLoad {
	l := &cellLoad{script: &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}, leaders: map[topology.ShardID]*machine{}, attempts: map[*machine][]func(){}}
	s.tuning, s.maxTurnDuration = replication.Tuning{}, time.Millisecond
	for _, member := range s.machines {
		member.maxSyncLatency = 2 * time.Millisecond
		for _, other := range s.machines {
			s.network.getLink(member, other).latency = 1800 * time.Microsecond
		}
		member.killProcess()
		member.startProcess()
	}
	s.runFor(5 * time.Second)
	for index := range 10 * cellLoadShardCount {
		player := l.createPlayer(topology.ShardID(index%cellLoadShardCount), uint64(1000*index))
		l.requireWrite(player, `mint{reason:"seed" amounts{asset:"gold" quantity:100000} amounts{asset:"ore" quantity:10000}}`)
		l.players = append(l.players, player)
		l.listingIDs = append(l.listingIDs, l.requireWrite(player, `create_listing{item{asset:"ore" quantity:10000} currency:"gold" unit_price:1 duration_ms:3600000}`).Id)
	}
	s.runFor(20 * time.Second)
	l.startedAt = s.now + 3*time.Second
	return l
}

// run returns the p99 of each second.
func (l *cellLoad) run(secondCount int) (percentiles []time.Duration) {
	l.latencies = make([][]time.Duration, secondCount)
	for l.now < l.startedAt+time.Duration(secondCount+1)*time.Second {
		l.followVerdicts()
		l.sendWrite()
		l.runFor(time.Duration(l.random.ExpFloat64() * float64(time.Second/cellLoadWritesPerSecond)))
	}
	l.runFor(5 * time.Second)
	for _, latencies := range l.latencies {
		slices.Sort(latencies)
		percentiles = append(percentiles, latencies[len(latencies)*99/100])
	}
	return percentiles
}

func (l *cellLoad) followVerdicts() {
	for _, member := range l.machines {
		isStalled := member.process == nil && member.refusesConnections || slices.ContainsFunc(l.machines, func(other *machine) bool {
			return other.process != nil && !other.process.isPaused && other != member && slices.Contains(other.process.engine.ListStalledNodes(), member.id)
		})
		if !isStalled {
			continue
		}
		for shard, leader := range l.leaders {
			if leader == member {
				l.leaders[shard] = l.machines[(int(member.id)+int(shard)%2)%len(l.machines)]
			}
		}
		for _, repeat := range l.attempts[member] {
			l.scheduleAfter(clientDelay, repeat)
		}
		l.attempts[member] = nil
	}
}

func (l *cellLoad) sendWrite() {
	index := l.random.IntN(len(l.players))
	request := l.newRequest(l.players[index], lootFormat)
	if l.random.drawBool(0.14) {
		request = l.newRequest(l.players[index], `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:1}`, l.listingIDs[(index+1+l.random.IntN(len(l.players)-1))%len(l.players)])
	}
	request.IdempotencyKey = client.DeriveKey(l.getWallTime().Time(), fmt.Sprint(l.now))
	shard, encoded := l.encodeWrite(request)
	startedAt, isDone := l.now, false
	var send func()
	send = func() {
		if isDone {
			return
		}
		if l.leaders[shard] == nil {
			l.leaders[shard] = l.machines[0]
		}
		entry := l.leaders[shard]
		l.attempts[entry] = append(l.attempts[entry], send)
		l.scheduleAfter(clientDelay, func() {
			l.submitCall(entry, 3*time.Second, &rpc.Call{Shard: shard, Command: encoded, IdempotencyKey: []byte(request.IdempotencyKey), Wait: 2 * time.Second}, func(call *rpc.Call) {
				if call != nil && call.Leader != 0 && call.Leader != entry.id {
					l.scheduleAfter(clientDelay, func() { l.leaders[shard] = l.machines[call.Leader-1] })
				}
				if call == nil || call.Result.Code != command.CodeOK {
					l.scheduleAfter(10*time.Millisecond, send)
				} else if second := int((startedAt - l.startedAt) / time.Second); !isDone {
					if isDone = true; startedAt >= l.startedAt && second < len(l.latencies) {
						l.latencies[second] = append(l.latencies[second], l.now+clientDelay-startedAt)
					}
				}
			})
		})
	}
	send()
}

// withholdCPU pauses target for up to maxSlice at a time, for the share of the time that getShare gives for each second.
func (l *cellLoad) withholdCPU(target *machine, random source, maxSlice time.Duration, getShare func(second int) float64) {
	const step = time.Millisecond
	var next func()
	next = func() {
		share := getShare(int(max(l.now-l.startedAt, 0) / time.Second))
		if !random.drawBool(share / (1 - share) * float64(step) / float64(step+maxSlice/2)) {
			l.scheduleAfter(step, next)
			return
		}
		duration := random.drawDuration(2*step, maxSlice)
		if resume := l.pauseNode(target); resume != nil {
			l.scheduleAfter(duration, resume)
		}
		l.scheduleAfter(duration+random.drawDuration(0, step), next)
	}
	l.scheduleAt(l.startedAt, next)
}

const slowHostSecondCount = 40

func withholdSteadily(maxSlice time.Duration, shares ...float64) func(*cellLoad, source) {
	return func(l *cellLoad, random source) {
		for index, share := range shares {
			l.withholdCPU(l.machines[index], random, maxSlice, func(int) float64 { return share })
		}
	}
}

// withholdInEpisodes draws each node's share anew after each episodeSeconds.
func withholdInEpisodes(maxSlice time.Duration, episodeSeconds int, shares ...float64) func(*cellLoad, source) {
	return func(l *cellLoad, random source) {
		for index, member := range l.machines {
			var drawnShares []float64
			for range 2 * slowHostSecondCount {
				drawnShares = append(drawnShares, drawElement(random, shares))
			}
			l.withholdCPU(member, random, maxSlice, func(second int) float64 { return drawnShares[(second+index*episodeSeconds/3)/episodeSeconds] })
		}
	}
}

// repeatFault injects a fault into one node after another.
func repeatFault(period time.Duration, inject func(*cellLoad, source, *machine)) func(*cellLoad, source) {
	return func(l *cellLoad, random source) {
		for index := range int(slowHostSecondCount * time.Second / period) {
			l.scheduleAt(l.startedAt+time.Duration(index)*period+random.drawDuration(200*time.Millisecond, 500*time.Millisecond), func() { inject(l, random, l.machines[index%3]) })
		}
	}
}

func combineFaults(faults ...func(*cellLoad, source)) func(*cellLoad, source) {
	return func(l *cellLoad, random source) {
		for _, inject := range faults {
			inject(l, random)
		}
	}
}

// withholdRarely gives each node pauses of up to 20 ms for 4% of the time, and one of up to 100 ms about every 10 s.
func withholdRarely(l *cellLoad, random source) {
	withholdSteadily(20*time.Millisecond, 0.04, 0.04, 0.04)(l, random)
	withholdSteadily(100*time.Millisecond, 0.005, 0.005, 0.005)(l, random)
}

func stallNode(l *cellLoad, random source, target *machine) {
	process := target.process
	var pause func()
	pause = func() {
		if resume := l.pauseNode(target); resume != nil {
			l.scheduleAfter(drawElement(random, []time.Duration{50, 70, 100, 200, 500, 1000})*time.Millisecond, resume)
		} else if process.isAlive() {
			l.scheduleAfter(100*time.Microsecond, pause)
		}
	}
	pause()
}

// BenchmarkSlowHost reports latencies in simulated time, over two seeds. journal/slow-nodes.md has its results.
func BenchmarkSlowHost(b *testing.B) {
	const long, short = 50 * time.Millisecond, 12 * time.Millisecond
	for _, variant := range []struct {
		name   string
		inject func(*cellLoad, source)
	}{
		{"none", withholdSteadily(long)},
		{"long/15", withholdSteadily(long, 0.15)},
		{"long/35", withholdSteadily(long, 0.35)},
		{"long/60", withholdSteadily(long, 0.6)},
		{"long/35+35", withholdSteadily(long, 0.35, 0.35)},
		{"long/60+15+15", withholdSteadily(long, 0.6, 0.15, 0.15)},
		{"long/15+15+15", withholdSteadily(long, 0.15, 0.15, 0.15)},
		{"long/35+35+35", withholdSteadily(long, 0.35, 0.35, 0.35)},
		{"long/episodes_2s", withholdInEpisodes(long, 2, 0, 0, 0, 0.15, 0.35, 0.6)},
		{"long/episodes_9s", withholdInEpisodes(long, 9, 0, 0, 0, 0.15, 0.35, 0.6)},
		{"short/35", withholdSteadily(short, 0.35)},
		{"short/60+15+15", withholdSteadily(short, 0.6, 0.15, 0.15)},
		{"short/35+35+35", withholdSteadily(short, 0.35, 0.35, 0.35)},
		{"short/episodes_9s", withholdInEpisodes(short, 9, 0.05, 0.15, 0.15, 0.35, 0.6)},
		{"stalls", repeatFault(5*time.Second, stallNode)},
		{"stalls_noisy", combineFaults(withholdSteadily(20*time.Millisecond, 0.15, 0.15, 0.15), repeatFault(5*time.Second, stallNode))},
		{"noisy", withholdSteadily(20*time.Millisecond, 0.15, 0.15, 0.15)},
		{"jitter", withholdRarely},
		{"stalls_jitter", combineFaults(withholdRarely, repeatFault(5*time.Second, stallNode))},
		{"power_losses", repeatFault(13*time.Second, func(l *cellLoad, _ source, target *machine) { l.scheduleAfter(3*time.Second, l.cutNodePower(target)) })},
		{"power_loss_beside_starved", combineFaults(withholdSteadily(long, 0, 0.55), func(l *cellLoad, _ source) {
			l.scheduleAt(l.startedAt+10*time.Second, func() { l.scheduleAfter(20*time.Second, l.cutNodePower(l.machines[0])) })
		})},
		{"kills", repeatFault(13*time.Second, func(l *cellLoad, _ source, target *machine) {
			target.killProcess()
			l.scheduleAfter(3*time.Second, target.startProcess)
		})},
	} {
		b.Run(variant.name, func(b *testing.B) { measureSlowHost(b, variant.inject) })
	}
}

func measureSlowHost(b *testing.B, inject func(*cellLoad, source)) {
	const seedCount = 2
	var percentiles []time.Duration
	var worstSum time.Duration
	electionCount := 0
	for seed := range uint64(seedCount) {
		getRegions := func(source) []topology.RegionSpecification {
			return []topology.RegionSpecification{newRegion(0, 3, cellLoadShardCount)}
		}
		reportFailures(b, runScript(Options{Seed: 3 * seed}, getRegions, func(s *simulation) {
			load := newCellLoad(s)
			inject(load, source{rand.New(rand.NewPCG(seed, 1))})
			countElections := func() (count int) {
				for _, member := range s.machines {
					count += int(member.process.engine.GetStatus().ElectionCount)
				}
				return count + s.result.EventCounts["election"]
			}
			electionCount -= countElections()
			seconds := load.run(slowHostSecondCount)
			electionCount += countElections()
			percentiles, worstSum = append(percentiles, seconds...), worstSum+slices.Max(seconds)
			panic(errRunFailed) // The writes are not in the history, so there is nothing to check.
		}).Failures)
	}
	slices.Sort(percentiles)
	for _, limit := range []time.Duration{75, 150} {
		index, _ := slices.BinarySearch(percentiles, limit*time.Millisecond)
		b.ReportMetric(float64(100*(len(percentiles)-index)/len(percentiles)), fmt.Sprintf("%%over%dms", limit))
	}
	b.ReportMetric(float64(percentiles[len(percentiles)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(worstSum.Milliseconds()/seedCount), "worst-ms")
	b.ReportMetric(float64(electionCount/seedCount), "elections")
	b.ReportMetric(0, "ns/op")
}
