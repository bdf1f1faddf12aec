package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// The wait before a probe doubles while the other nodes miss regions too, as they do during a cut between regions.
	minMissingTimeout, maxMissingTimeout = 2 * time.Second, 16 * time.Second
	// completeConnectionAge exceeds the time that a node takes to report a silent shard.
	completeConnectionAge = 5 * time.Second
	// maxEntryLag is how much later than a probe a working connection may deliver a shard's entries.
	maxEntryLag = 1500 * time.Millisecond
	// A cell's nodes are consecutive in the routes. So the first probe goes halfway through the list, and each further one probeStride beyond.
	probeStride = math.Phi - 1
	// servedShardDuration is how long after its last entry a shard counts as served by the connection.
	servedShardDuration = 30 * time.Second
)

// ledgerProber looks for a better node than that of one connection, which may be cut off from the others and still send heartbeats.
// While the batches have missing regions, it opens the same stream on another node, and compares the two. The connection goes on meanwhile.
type ledgerProber struct {
	follower *ledgerFollower
	source   *node
	probes   sync.WaitGroup

	mutex              sync.Mutex
	waitStartedAt      time.Time
	missingTimeout     time.Duration
	missingRegionCount int
	// deliveredAt has the time of each shard's last entry since missingRegionCount changed.
	deliveredAt map[topology.ShardID]time.Time
	probeCount  int
	isProbing   bool
	betterNode  *node
}

// observeBatch takes each batch of the connection, which ends with ctx. It returns a node that serves more, once a probe has found one.
func (p *ledgerProber) observeBatch(ctx context.Context, batch *sunreachv1.LedgerBatch) *node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(batch.GetMissingRegions()); count != p.missingRegionCount {
		p.missingRegionCount, p.deliveredAt = count, map[topology.ShardID]time.Time{}
	}
	if now := time.Now(); p.missingRegionCount > 0 {
		for _, entry := range batch.GetEntries() {
			p.deliveredAt[topology.GetObjectCreator(entry.GetId())] = now
		}
	}
	switch {
	case p.isProbing:
	case p.missingRegionCount == 0:
		p.waitStartedAt, p.missingTimeout, p.betterNode, p.probeCount = time.Now(), minMissingTimeout, nil, 0
	case p.betterNode == nil && time.Since(p.waitStartedAt) >= p.missingTimeout:
		if others := p.follower.listOtherNodes(p.source); len(others) > 0 {
			p.isProbing = true
			cursor := batch.GetCursor()
			other := others[int(math.Mod(0.5+float64(p.probeCount)*probeStride, 1)*float64(len(others)))]
			p.probeCount++
			p.probes.Go(func() { p.runProbe(ctx, other, cursor) })
		}
	}
	return p.betterNode
}

func (p *ledgerProber) runProbe(ctx context.Context, other *node, cursor string) {
	isBetter := p.compareNode(ctx, other, cursor)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isBetter {
		p.betterNode = other
	}
	p.isProbing, p.waitStartedAt, p.missingTimeout = false, time.Now(), min(addJitter(2*p.missingTimeout), maxMissingTimeout)
}

// compareNode reports whether other misses fewer regions, or as many and has entries of more shards. Each side of a cut
// has shards that the other lacks. A connection without any entry is left as soon as other has one.
func (p *ledgerProber) compareNode(ctx context.Context, other *node, cursor string) (isBetter bool) {
	connection, err := Dial(other.address, p.follower.options)
	if err != nil {
		return false
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(ledgerSilenceTimeout, cancel)
	defer silence.Stop()
	batches, err := p.follower.open(ctx, sunreachv1.NewHistoryServiceClient(connection), cursor)
	if err != nil {
		return false
	}
	firstEntryTimes := map[topology.ShardID]time.Time{}
	for openedAt := time.Now(); ; silence.Reset(ledgerSilenceTimeout) {
		batch, err := batches.Recv()
		if err != nil {
			return false
		}
		for _, entry := range batch.GetEntries() {
			if shard := topology.GetObjectCreator(entry.GetId()); firstEntryTimes[shard].IsZero() {
				firstEntryTimes[shard] = time.Now()
			}
		}
		isComplete := batch.GetIsLast() || time.Since(openedAt) >= completeConnectionAge
		p.mutex.Lock()
		maps.DeleteFunc(p.deliveredAt, func(_ topology.ShardID, at time.Time) bool { return time.Since(at) >= servedShardDuration })
		shardCount, missingCount := 0, len(batch.GetMissingRegions())
		for _, firstEntryTime := range firstEntryTimes {
			if time.Since(firstEntryTime) >= maxEntryLag {
				shardCount++
			}
		}
		isBetter = isComplete && missingCount < p.missingRegionCount ||
			shardCount > len(p.deliveredAt) && (len(p.deliveredAt) == 0 || isComplete && missingCount == p.missingRegionCount)
		if p.mutex.Unlock(); isBetter || isComplete {
			return isBetter
		}
	}
}

// listOtherNodes starts after excluded.
func (f *ledgerFollower) listOtherNodes(excluded *node) []*node {
	nodes := f.client.routes.Load().aggregators
	index := slices.Index(nodes, excluded)
	return slices.Concat(nodes[index+1:], nodes[:max(index, 0)])
}

// findRespondingNode returns the first other node to answer a request, or nil. A cell's nodes, which are
// consecutive in the routes, can be silent together, and waiting for each in turn would outlast the timeout.
func (f *ledgerFollower) findRespondingNode(ctx context.Context, excluded *node) *node {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, ledgerSilenceTimeout)
	defer cancel()
	others := f.listOtherNodes(excluded)
	responders := make(chan *node, len(others))
	for _, other := range others {
		requests.Go(func() {
			var responder *node
			if connection, err := Dial(other.address, f.options); err == nil {
				defer connection.Close()
				if _, err := sunreachv1.NewEconomyServiceClient(connection).GetRoutes(ctx, &sunreachv1.GetRoutesRequest{}); err == nil {
					responder = other
				}
			}
			responders <- responder
		})
	}
	for range others {
		if responder := <-responders; responder != nil {
			return responder
		}
	}
	return nil
}
