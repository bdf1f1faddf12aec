package client

import (
	"context"
	"math/rand/v2"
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
	// deliveredShards is set during a probe, and has the shards of which the connection has delivered entries since its start.
	deliveredShards map[topology.ShardID]bool
	betterNode      *node
}

// observeBatch takes each batch of the connection, which ends with ctx. It returns a node that serves more, once a probe has found one.
func (p *ledgerProber) observeBatch(ctx context.Context, batch *sunreachv1.LedgerBatch) *node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.missingRegionCount = len(batch.GetMissingRegions()); {
	case p.deliveredShards != nil:
		for _, entry := range batch.GetEntries() {
			p.deliveredShards[topology.GetObjectCreator(entry.GetId())] = true
		}
	case p.missingRegionCount == 0:
		p.waitStartedAt, p.missingTimeout, p.betterNode = time.Now(), minMissingTimeout, nil
	case p.betterNode == nil && time.Since(p.waitStartedAt) >= p.missingTimeout:
		if others := p.follower.listOtherNodes(p.source); len(others) > 0 {
			p.deliveredShards = map[topology.ShardID]bool{}
			cursor := batch.GetCursor()
			p.probes.Go(func() { p.runProbe(ctx, others[rand.IntN(len(others))], cursor) })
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
	p.deliveredShards, p.waitStartedAt, p.missingTimeout = nil, time.Now(), min(addJitter(2*p.missingTimeout), maxMissingTimeout)
}

// compareNode reports whether other misses fewer regions, or has entries of a shard of which the connection has none.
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
		isBetter = isComplete && len(batch.GetMissingRegions()) < p.missingRegionCount
		for shard, firstEntryTime := range firstEntryTimes {
			isBetter = isBetter || time.Since(firstEntryTime) >= maxEntryLag && !p.deliveredShards[shard]
		}
		if p.mutex.Unlock(); isBetter || isComplete {
			return isBetter
		}
	}
}

func (f *ledgerFollower) listOtherNodes(excluded *node) []*node {
	return slices.DeleteFunc(slices.Clone(f.client.routes.Load().aggregators), func(member *node) bool { return member == excluded })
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
