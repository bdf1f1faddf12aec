package outbox

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const testSource topology.ShardID = 7

// channelModel is every message ever appended to a channel.
type channelModel struct {
	messages     [][]byte
	acknowledged int
}

// outboxTest runs an Outbox against a model. Its exported methods are rapid's actions.
type outboxTest struct {
	outbox *Outbox
	store  *kv.Memory
	batch  *kv.Batch
	// stored is the model as of the store, and begun as of the running checkpoint.
	model, begun, stored map[channelID]channelModel
	changed              map[channelID]bool
	// earlierBatches must keep the contents in earlierData.
	earlierBatches []Batch
	earlierData    [][]byte
}

func drawChannel(t *rapid.T) channelID {
	return newChannelID(topology.ShardID(rapid.IntRange(0, 1).Draw(t, "peer")), Lane(rapid.IntRange(0, 1).Draw(t, "lane")))
}

func (o *outboxTest) AppendMessages(t *rapid.T) {
	id, size := drawChannel(t), rapid.SampledFrom([]int{0, 20, 300, 5000}).Draw(t, "size")
	model := o.model[id]
	for range rapid.IntRange(1, 40).Draw(t, "count") {
		message := bytes.Repeat([]byte{byte(len(model.messages))}, size)
		model.messages = append(slices.Clip(model.messages), message)
		if sequence := o.outbox.Append(id.getPeer(), id.getLane(), message); sequence != uint64(len(model.messages)) {
			t.Fatalf("Append = %d, expected %d", sequence, len(model.messages))
		}
	}
	o.model[id], o.changed[id] = model, true
}

func (o *outboxTest) AcknowledgeMessages(t *rapid.T) {
	id := drawChannel(t)
	model := o.model[id]
	sequence := len(model.messages) + 1 - rapid.IntRange(0, len(model.messages)).Draw(t, "distance")
	o.outbox.Acknowledge(id.getPeer(), id.getLane(), uint64(sequence))
	if sequence <= len(model.messages) {
		model.acknowledged = max(model.acknowledged, sequence)
		o.model[id] = model
	}
}

func (o *outboxTest) ReadBatch(t *rapid.T) {
	id, maxBytes := drawChannel(t), rapid.IntRange(0, 20000).Draw(t, "maxBytes")
	model := o.model[id]
	first := rapid.IntRange(0, len(model.messages)+1).Draw(t, "first")
	batch := o.outbox.Read(id.getPeer(), id.getLane(), uint64(first), maxBytes)
	expected := Batch{Source: testSource, Destination: id.getPeer(), Lane: id.getLane(), FirstSequence: uint64(max(first, model.acknowledged+1))}
	for _, message := range model.messages[expected.FirstSequence-1:] {
		data := wire.AppendBytes(expected.Data, message)
		if len(data) > maxBytes && expected.Count > 0 {
			break
		}
		expected.Data, expected.Count = data, expected.Count+1
	}
	if !bytes.Equal(batch.Append(nil), expected.Append(nil)) {
		t.Fatalf("Read gave first=%d count=%d, expected first=%d count=%d with the model's contents",
			batch.FirstSequence, batch.Count, expected.FirstSequence, expected.Count)
	}
	o.earlierBatches, o.earlierData = append(o.earlierBatches, batch), append(o.earlierData, expected.Data)
}

func (o *outboxTest) DrainChanged(t *rapid.T) {
	o.outbox.DrainChanged(func(destination topology.ShardID, lane Lane) {
		if !o.changed[newChannelID(destination, lane)] {
			t.Fatalf("destination=%s lane=%s is reported without a change", destination, lane)
		}
		delete(o.changed, newChannelID(destination, lane))
	})
	if len(o.changed) > 0 {
		t.Fatalf("channels %v were not reported", o.changed)
	}
}

func (o *outboxTest) AdvanceCheckpoint(*rapid.T) {
	if o.batch == nil {
		o.batch, o.begun = &kv.Batch{}, maps.Clone(o.model)
		o.outbox.BeginCheckpoint(o.batch)
	} else if o.outbox.ContinueCheckpoint() {
		o.store.Apply(o.batch)
		o.batch, o.stored = nil, o.begun
	}
}

func (o *outboxTest) Restart(t *rapid.T) {
	var err error
	if o.outbox, err = Load(testSource, o.store); err != nil {
		t.Fatal(err)
	}
	o.model, o.batch = maps.Clone(o.stored), nil
	clear(o.changed)
}

func (o *outboxTest) Check(t *rapid.T) {
	messageCount := 0
	for id, model := range o.model {
		var messages [][]byte
		for sequence, message := range o.outbox.Messages(id.getPeer(), id.getLane()) {
			if messages = append(messages, message); sequence != uint64(model.acknowledged+len(messages)) {
				t.Fatalf("channel=%x: message %d has sequence=%d", id, model.acknowledged+len(messages), sequence)
			}
		}
		if !slices.EqualFunc(messages, model.messages[model.acknowledged:], bytes.Equal) {
			t.Fatalf("channel=%x has %d messages that differ from the model", id, len(messages))
		}
		var encoded []byte
		for _, message := range messages {
			encoded = wire.AppendBytes(encoded, message)
		}
		if sizeBytes := o.outbox.GetSizeBytes(id.getPeer(), id.getLane()); sizeBytes != len(encoded) {
			t.Fatalf("channel=%x has size_bytes=%d, expected %d", id, sizeBytes, len(encoded))
		}
		messageCount += len(messages)
	}
	listedCount := 0
	for listed := range o.outbox.NonEmptyChannels() {
		listedCount += int(listed.Last - listed.Acknowledged)
	}
	if o.outbox.Len() != messageCount || listedCount != messageCount {
		t.Fatalf("Len = %d and the channels list %d messages, expected %d", o.outbox.Len(), listedCount, messageCount)
	}
	for index, batch := range o.earlierBatches {
		if !bytes.Equal(batch.Data, o.earlierData[index]) {
			t.Fatalf("batch %d changed after Read returned it", index)
		}
	}
}

func TestOutboxMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&outboxTest{
			outbox: New(testSource), store: kv.NewMemory(), changed: map[channelID]bool{},
			model: map[channelID]channelModel{}, stored: map[channelID]channelModel{},
		}))
	})
}

func TestAcknowledgedPagesLeaveTheStore(t *testing.T) {
	outbox, store := New(testSource), kv.NewMemory()
	countRecords := func() (recordCount int) {
		var batch kv.Batch
		for outbox.BeginCheckpoint(&batch); !outbox.ContinueCheckpoint(); {
		}
		store.Apply(&batch)
		if err := store.Scan(nil, nil, func(_, _ []byte) bool { recordCount++; return true }); err != nil {
			t.Fatal(err)
		}
		return recordCount
	}
	const messageCount = 20_000
	for range messageCount {
		outbox.Append(1, LaneBacklog, make([]byte, 30))
	}
	if count := countRecords(); count < 100 || count > 200 {
		t.Errorf("a backlog of 620 kB has %d records, expected one for each 4 KiB", count)
	}
	outbox.Acknowledge(1, LaneBacklog, messageCount)
	if count := countRecords(); count != 1 {
		t.Errorf("a drained channel has %d records, expected 1", count)
	}
}

func TestInboxAppliesEachMessageOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const messageCount = 30
		sender, inbox, store := New(testSource), NewInbox(), kv.NewMemory()
		for number := range byte(messageCount) {
			sender.Append(1, LaneMarket, []byte{number})
		}
		appliedCount := 0
		for range 40 {
			first := rapid.IntRange(1, messageCount).Draw(t, "first")
			batch, _ := sender.Read(1, LaneMarket, uint64(first), 1000).Split(rapid.IntRange(0, 10).Draw(t, "count"))
			expectedCount := appliedCount
			if first <= appliedCount+1 {
				expectedCount = max(appliedCount, first+batch.Count-1)
			}
			inbox.Accept(batch, func(message []byte) {
				if int(message[0]) != appliedCount {
					t.Fatalf("applied message %d, expected %d", message[0], appliedCount)
				}
				appliedCount++
			})
			if rapid.Bool().Draw(t, "restart") {
				var checkpoint kv.Batch
				inbox.WriteCheckpoint(&checkpoint)
				store.Apply(&checkpoint)
				var err error
				if inbox, err = LoadInbox(store); err != nil {
					t.Fatal(err)
				}
			}
			if mark := inbox.GetHighWaterMark(testSource, LaneMarket); appliedCount != expectedCount || mark != uint64(expectedCount) {
				t.Fatalf("appliedCount=%d and high-water mark=%d, expected %d", appliedCount, mark, expectedCount)
			}
		}
	})
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(Batch{Source: 1, Destination: 2, Lane: LaneBacklog, FirstSequence: 9, Count: 2, Data: []byte{1, 'a', 0}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch, decoded Batch
		decoder := wire.NewDecoder(data)
		if batch.Decode(&decoder); decoder.Err() != nil {
			return
		}
		head, tail := batch.Split(batch.Count / 2)
		if head.Count+tail.Count != batch.Count || !bytes.Equal(slices.Concat(head.Data, tail.Data), batch.Data) {
			t.Fatalf("Split of %+v gave %+v and %+v", batch, head, tail)
		}
		decoder = wire.NewDecoder(batch.Append(nil))
		if decoded.Decode(&decoder); !bytes.Equal(decoded.Append(nil), batch.Append(nil)) {
			t.Fatalf("round trip of %+v gave %+v", batch, decoded)
		}
	})
}

func BenchmarkAppendReadAcknowledge(b *testing.B) {
	outbox, message := New(testSource), make([]byte, 30)
	for index := 0; b.Loop(); index++ {
		destination := topology.ShardID(index % 6)
		if sequence := outbox.Append(destination, LaneTransfer, message); sequence%64 == 0 {
			outbox.Read(destination, LaneTransfer, sequence-63, 1<<20)
			outbox.Acknowledge(destination, LaneTransfer, sequence-32)
		}
	}
}
