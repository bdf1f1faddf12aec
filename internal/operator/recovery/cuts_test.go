package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// modelEntry sends a message to peer, or applies or acknowledges the next one.
type modelEntry struct {
	timestamp hlc.Timestamp
	peer      topology.ShardID
	lane      outbox.Lane
	kind      int
	// dependency is the timestamp of the peer's entry that has caused this one, or zero.
	dependency hlc.Timestamp
}

const (
	kindSend = iota
	kindApply
	kindAcknowledge
)

type modelState struct {
	timestamp hlc.Timestamp
	outbox    *outbox.Outbox
	inbox     *outbox.Inbox
}

func (m *modelState) GetTimestamp() hlc.Timestamp { return m.timestamp }
func (m *modelState) Outbox() *outbox.Outbox      { return m.outbox }
func (m *modelState) Inbox() *outbox.Inbox        { return m.inbox }

func (m *modelState) applyEntry(entry modelEntry) {
	switch m.timestamp = entry.timestamp; entry.kind {
	case kindSend:
		m.outbox.Append(entry.peer, entry.lane, []byte{1})
	case kindApply:
		sender := outbox.New(entry.peer)
		sender.Append(0, entry.lane, []byte{1})
		batch := sender.Read(0, entry.lane, 1, 1<<10)
		batch.FirstSequence = m.inbox.GetHighWaterMark(entry.peer, entry.lane) + 1
		m.inbox.Accept(batch, func([]byte) {})
	case kindAcknowledge:
		acknowledged, _ := m.outbox.GetRange(entry.peer, entry.lane)
		m.outbox.Acknowledge(entry.peer, entry.lane, acknowledged+1)
	}
}

// drawLogs returns each shard's log of an exchange of messages, with one entry at each timestamp up to end.
func drawLogs(random *rand.Rand, shardCount int, end hlc.Timestamp) [][]modelEntry {
	type queueKey struct {
		shard, peer topology.ShardID
		lane        outbox.Lane
		kind        int
	}
	logs, queues := make([][]modelEntry, shardCount), map[queueKey][]hlc.Timestamp{}
	for timestamp := hlc.Timestamp(1); timestamp <= end; timestamp++ {
		order := random.Perm(shardCount)
		key := queueKey{topology.ShardID(order[0]), topology.ShardID(order[1]), outbox.Lane(random.IntN(2)), random.IntN(3)}
		entry := modelEntry{timestamp: timestamp, peer: key.peer, lane: key.lane}
		if len(queues[key]) > 0 && key.kind != kindSend {
			entry.kind, entry.dependency, queues[key] = key.kind, queues[key][0], queues[key][1:]
		}
		next := queueKey{key.peer, key.shard, key.lane, entry.kind + 1}
		logs[key.shard], queues[next] = append(logs[key.shard], entry), append(queues[next], timestamp)
	}
	return logs
}

// findGreatestClosedCuts uses the dependencies that only the model knows.
func findGreatestClosedCuts(logs [][]modelEntry, cuts []ShardCut) []ShardCut {
	for shard, log := range logs {
		for _, entry := range log {
			if entry.timestamp <= cuts[shard].Timestamp && entry.dependency > cuts[entry.peer].Timestamp {
				cuts[shard].Timestamp = entry.timestamp - 1
				return findGreatestClosedCuts(logs, cuts)
			}
		}
	}
	return cuts
}

func TestSelectCutsKeepsEveryEntryWhoseDependenciesAreKept(t *testing.T) {
	t.Parallel()
	const end = 200
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		logs, hasLateCheckpoints := drawLogs(random, 2+random.IntN(4), end), seed%2 == 1
		var cuts []ShardCut
		checkpoints, replayedCuts, replayCount := make([]hlc.Timestamp, len(logs)), make([]hlc.Timestamp, len(logs)), 0
		for shard := range logs {
			archivedEnd := end - hlc.Timestamp(random.IntN(end/2))
			if cuts = append(cuts, ShardCut{topology.ShardID(shard), archivedEnd, archivedEnd}); hasLateCheckpoints {
				checkpoints[shard] = archivedEnd - hlc.Timestamp(random.IntN(end/4))
			}
		}
		expected := findGreatestClosedCuts(logs, slices.Clone(cuts))
		err := SelectCuts(cuts, func(cuts []ShardCut, traces []*ChannelTrace) error {
			replayCount++
			for shard, trace := range traces {
				if trace == nil {
					continue
				}
				state, cut := &modelState{outbox: outbox.New(cuts[shard].Shard), inbox: outbox.NewInbox()}, cuts[shard].Timestamp
				for _, entry := range logs[shard] {
					if entry.timestamp > cut {
						break
					} else if entry.timestamp > checkpoints[shard] || cut < checkpoints[shard] {
						trace.RecordState(state, entry.timestamp)
					}
					state.applyEntry(entry)
				}
				trace.RecordState(state, archive.Latest)
				replayedCuts[shard] = cut
			}
			return nil
		})
		if err != nil || !slices.Equal(cuts, expected) {
			t.Fatalf("seed=%d: cuts=%v with error %v, expected %v", seed, cuts, err, expected)
		}
		if !slices.EqualFunc(cuts, replayedCuts, func(cut ShardCut, replayed hlc.Timestamp) bool { return cut.Timestamp == replayed }) {
			t.Fatalf("seed=%d: the last replays ended at %v, expected %v", seed, replayedCuts, cuts)
		}
		if replayCount > 2 && !hasLateCheckpoints {
			t.Fatalf("seed=%d: replay_count=%d, expected at most 2", seed, replayCount)
		}
	}
}
