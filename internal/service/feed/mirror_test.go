package feed

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// concatenatingView keeps each shard's changes end to end, so a lost, repeated
// or reordered change makes its contents differ from a prefix of the source's.
type concatenatingView struct {
	mutex         sync.Mutex
	contents      map[topology.ShardID][]byte
	snapshotCount int
	// allowsRewind permits a snapshot that is shorter than the contents.
	allowsRewind bool
}

func newConcatenatingView() *concatenatingView {
	return &concatenatingView{contents: map[topology.ShardID][]byte{}}
}

func (v *concatenatingView) ApplyBacklog(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return v.ApplyChanges(changes)
}

func (v *concatenatingView) ApplyChanges(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for shard, change := range changes {
		v.contents[shard] = append(v.contents[shard], change...)
	}
	return nil
}

func (v *concatenatingView) ApplySnapshot(shard topology.ShardID, snapshot []byte) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(snapshot) < len(v.contents[shard]) && !v.allowsRewind {
		return errors.New("snapshot is older than the view")
	}
	v.contents[shard] = slices.Clone(snapshot)
	v.snapshotCount++
	return nil
}

func (v *concatenatingView) EstimateSnapshotSize(shard topology.ShardID) int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.contents[shard])
}

func (v *concatenatingView) EncodeSnapshot(shard topology.ShardID) []byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.contents[shard])
}

// committedLog is a shard's Raft log. The entry with index i+1 has timestamps[i]
// and brings the contents to the length sizes[i].
type committedLog struct {
	contents   []byte
	timestamps []hlc.Timestamp
	sizes      []int
}

func (l *committedLog) commitEntry(timestamp hlc.Timestamp, change []byte) {
	l.contents = append(l.contents, change...)
	l.timestamps, l.sizes = append(l.timestamps, timestamp), append(l.sizes, len(l.contents))
}

func (l *committedLog) getSizeAt(timestamp hlc.Timestamp) int {
	count, _ := slices.BinarySearch(l.timestamps, timestamp+1)
	if count == 0 {
		return 0
	}
	return l.sizes[count-1]
}

// publishEntry publishes the entry after appliedIndex, as a snapshot if isLoad is set.
func (l *committedLog) publishEntry(mirror *Mirror, shard topology.ShardID, appliedIndex int, isLoad bool) error {
	position := Position{Index: uint64(appliedIndex + 1), Timestamp: l.timestamps[appliedIndex]}
	if isLoad {
		return mirror.Receive(Update{Kind: KindSnapshot, Shard: shard, Position: position, Data: l.contents[:l.sizes[appliedIndex]]})
	}
	return mirror.Publish(shard, uint64(appliedIndex), position, l.contents[l.sizes[appliedIndex-1]:l.sizes[appliedIndex]])
}

var simulatedLayout = topology.Layout{{Name: "east", ShardCount: 3}}

type simulatedNode struct {
	mirror         *Mirror
	view           *concatenatingView
	appliedIndexes [3]int
	source         *Mirror
	cursors        []Cursor
	inFlight       [][]byte
}

type simulation struct {
	t        *testing.T
	random   *rand.Rand
	now      hlc.Timestamp
	logs     [3]committedLog
	nodes    [5]*simulatedNode // The first two have replicas.
	gapCount int
}

func (s *simulation) restartNode(index int) {
	view := newConcatenatingView()
	s.nodes[index] = &simulatedNode{mirror: NewMirror(simulatedLayout, view, 150), view: view}
	s.subscribe(s.nodes[index], s.nodes[index].mirror)
}

func (s *simulation) subscribe(node *simulatedNode, source *Mirror) {
	node.source, node.cursors = source, nil
	for _, shard := range simulatedLayout.ListShards() {
		node.cursors = append(node.cursors, node.mirror.GetCursor(shard))
	}
}

func (s *simulation) commitEntry(shard, changeSize int) {
	s.now += hlc.Timestamp(1 + s.random.IntN(30_000))
	change := make([]byte, changeSize)
	for index := range change {
		change[index] = byte(s.random.Uint32())
	}
	s.logs[shard].commitEntry(s.now, change)
}

func (s *simulation) applyReplica(node *simulatedNode, shard, reloadPercent int) {
	for ; node.appliedIndexes[shard] < len(s.logs[shard].sizes); node.appliedIndexes[shard]++ {
		isLoad := node.appliedIndexes[shard] == 0 || s.random.IntN(100) < reloadPercent
		if err := s.logs[shard].publishEntry(node.mirror, topology.ShardID(shard), node.appliedIndexes[shard], isLoad); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *simulation) sendUpdates(node *simulatedNode) {
	for index := range node.cursors {
		for _, update := range node.source.AppendUpdates(nil, &node.cursors[index], true) {
			node.inFlight = append(node.inFlight, append(update.appendHeader(nil), update.Data...))
		}
	}
}

func (s *simulation) deliverUpdate(node *simulatedNode, message []byte) {
	update, err := decodeUpdate(message)
	if err == nil {
		err = node.mirror.Receive(update)
	}
	if errors.Is(err, ErrGap) {
		s.gapCount++
		s.subscribe(node, node.source)
	} else if err != nil {
		s.t.Fatal(err)
	}
}

// applyAndCheck checks that the View is a prefix of the log, and that the
// watermarks and the change timestamp bound it from both sides.
func (s *simulation) applyAndCheck(node *simulatedNode) {
	previous := node.mirror.GetStatus(0)
	if err := node.mirror.ApplyRegion(s.t.Context(), 0, time.Time{}); err != nil {
		s.t.Fatal(err)
	}
	for shard, watermark := range node.mirror.GetStatus(0).Watermarks {
		log, contents := &s.logs[shard], node.view.contents[topology.ShardID(shard)]
		switch {
		case !bytes.HasPrefix(log.contents, contents):
			s.t.Fatalf("shard %d: the view is not a prefix of the log", shard)
		case watermark < previous.Watermarks[shard]:
			s.t.Fatalf("shard %d: watermark=%d is below the previous %d", shard, watermark, previous.Watermarks[shard])
		case len(contents) < log.getSizeAt(watermark):
			s.t.Fatalf("shard %d: the view lacks a change at or before watermark=%d", shard, watermark)
		case len(contents) > log.getSizeAt(node.mirror.GetChangeTimestamp(0)):
			s.t.Fatalf("shard %d: the view has a change after the change timestamp", shard)
		}
	}
}

func (s *simulation) runRandomStep() {
	nodeIndex, shard := s.random.IntN(len(s.nodes)), s.random.IntN(len(s.logs))
	node := s.nodes[nodeIndex]
	switch choice := s.random.IntN(200); {
	case choice < 30:
		s.commitEntry(shard, s.random.IntN(2)*s.random.IntN(12))
	case choice < 50:
		s.applyReplica(s.nodes[nodeIndex%2], shard, 2)
	case choice < 75:
		s.sendUpdates(node)
	case choice < 110:
		s.applyAndCheck(node)
	case choice < 118:
		s.subscribe(node, s.nodes[s.random.IntN(len(s.nodes))].mirror)
	case choice < 119:
		s.restartNode(nodeIndex)
	case len(node.inFlight) > 0:
		// Updates arrive out of order, twice, or not at all.
		index := s.random.IntN(min(len(node.inFlight), 3))
		if s.random.IntN(20) > 0 {
			s.deliverUpdate(node, node.inFlight[index])
		}
		if s.random.IntN(20) > 0 {
			node.inFlight = slices.Delete(node.inFlight, index, index+1)
		}
	}
}

func TestMirrorsConvergeDespiteGapsFailoversAndReordering(t *testing.T) {
	gapCount := 0
	for seed := range uint64(100) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		for index := range s.nodes {
			s.restartNode(index)
		}
		for range 3000 {
			s.runRandomStep()
		}
		// The second round of entries moves the region's timestamp past any snapshot in the first.
		for step := range 2 * len(s.logs) {
			s.commitEntry(step%len(s.logs), 0)
			s.applyReplica(s.nodes[0], step%len(s.logs), 0)
		}
		// Each node subscribes to the previous one, so relays are covered too.
		for index, node := range s.nodes {
			s.subscribe(node, s.nodes[max(0, index-1)].mirror)
			s.sendUpdates(node)
			for _, message := range node.inFlight {
				s.deliverUpdate(node, message)
			}
			s.applyAndCheck(node)
			for shard := range s.logs {
				if watermark := node.mirror.GetStatus(0).Watermarks[shard]; watermark < s.logs[0].timestamps[len(s.logs[0].timestamps)-1] {
					t.Fatalf("seed %d: node %d has not caught up on shard %d: watermark=%d", seed, index, shard, watermark)
				}
			}
		}
		gapCount += s.gapCount
	}
	if gapCount == 0 {
		t.Error("no seed produced a gap")
	}
}

func TestCutHoldsChangesBackUntilShardsAdvanceOrStall(t *testing.T) {
	view := newConcatenatingView()
	mirror := NewMirror(simulatedLayout, view, 1<<20)
	var logs [3]committedLog
	start := hlc.FromTime(time.Now())
	commit := func(shard topology.ShardID, offset time.Duration, change string) {
		logs[shard].commitEntry(start.Add(offset), []byte(change))
		appliedIndex := len(logs[shard].sizes) - 1
		if err := errors.Join(logs[shard].publishEntry(mirror, shard, appliedIndex, appliedIndex == 0), mirror.ApplyRegion(t.Context(), 0, time.Now())); err != nil {
			t.Fatal(err)
		}
	}
	for shard := range topology.ShardID(3) {
		commit(shard, 0, "")
	}
	commit(0, time.Millisecond, "a")
	commit(1, time.Millisecond, "")
	if len(view.contents[0]) != 0 {
		t.Fatal("a change was applied before shard 2 reached its timestamp")
	}
	commit(1, time.Second, "")
	status := mirror.GetStatus(0)
	if string(view.contents[0]) != "a" || status.Watermarks[2] != start {
		t.Errorf("contents=%q watermarks=%v, expected the change and a stalled shard 2", view.contents[0], status.Watermarks)
	}
}

func FuzzReceive(f *testing.F) {
	update := Update{Kind: KindChanges, PreviousIndex: 1, Position: Position{Index: 2, Timestamp: 9}}
	f.Add(append(update.append(update.appendHeader(nil)), 1, 'a'))
	f.Add(subscription{cursors: []Cursor{{Shard: 1, Position: Position{Index: 7}}}}.append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		mirror := NewMirror(simulatedLayout, newConcatenatingView(), 1)
		_ = mirror.Receive(Update{Kind: KindSnapshot, Position: Position{Index: 1, Timestamp: 1}})
		if update, err := decodeUpdate(message); err == nil {
			_ = mirror.Receive(update)
		}
		if err := mirror.ApplyRegion(t.Context(), 0, time.Time{}); err != nil {
			t.Fatal(err)
		}
		if requested, err := decodeSubscription(message, simulatedLayout); err == nil {
			mirror.AppendUpdates(nil, &requested.cursors[0], true)
		}
	})
}
