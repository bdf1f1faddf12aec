package idempotency

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const testStart hlc.Timestamp = 1_800_000_000_000_000

func makeTimedKey(timestamp hlc.Timestamp, random *rand.Rand) command.KeyID {
	return command.KeyID{High: uint64(timestamp/1000)<<15 | random.Uint64N(1<<15), Low: random.Uint64()}
}

func makeOpaqueKey(random *rand.Rand) command.KeyID {
	return command.KeyID{High: 1<<63 | random.Uint64(), Low: random.Uint64()}
}

func insertFinal(table *Table, key command.KeyID, now hlc.Timestamp) {
	record := makeRecord(key, now)
	table.InsertFinal(key, record.Origin, &record.Result)
}

func makeRecord(key command.KeyID, now hlc.Timestamp) Record {
	return Record{Origin: Origin{Fingerprint: ^key.Low, Account: key.Low & 1 * key.High, HasAccount: key.Low&1 != 0}, Result: command.Result{Version: key.Low % 1000, Timestamp: now}}
}

// writeCheckpoint runs a whole checkpoint and returns its batch.
func writeCheckpoint(table *Table) *kv.Batch {
	var batch kv.Batch
	for table.BeginCheckpoint(&batch); !table.ContinueCheckpoint(); {
	}
	table.FinishCheckpoint()
	return &batch
}

// logEntry is a function of a table that gives the same answer on every replica.
type logEntry func(*Table) (Record, Status)

// replica applies a log, and checkpoints and restarts on its own schedule.
type replica struct {
	table *Table
	store *kv.Memory
	batch *kv.Batch
	// phase counts the steps of a checkpoint: begin, continue, store, finish.
	phase                   int
	begunCount, storedCount int
}

var smallLimits = limits{generationAge: 2 * time.Second, generationKeyCount: 12, epochAge: time.Second, epochKeyCount: 4}

func (r *replica) advanceCheckpoint(appliedCount int) {
	switch r.phase {
	case 0:
		r.batch, r.begunCount = &kv.Batch{}, appliedCount
		r.table.BeginCheckpoint(r.batch)
	case 1:
		if !r.table.ContinueCheckpoint() {
			return
		}
	case 2:
		r.store.Apply(r.batch)
		r.storedCount = r.begunCount
	case 3:
		r.table.FinishCheckpoint()
	}
	r.phase = (r.phase + 1) % 4
}

func (r *replica) restartTable(t *rapid.T, log []logEntry) {
	var err error
	if r.table, err = Load(r.store); err != nil {
		t.Fatal(err)
	}
	r.table.limits, r.phase = smallLimits, 0
	for _, entry := range log[r.storedCount:] {
		entry(r.table)
	}
}

// proposal is a command on its way to the log. Its lookup, if any, runs at a later step.
type proposal struct {
	key       command.KeyID
	lookup    func(kv.Reader) ([]byte, error)
	reader    kv.Reader
	evidence  []byte
	isPending bool
	// logLength is the length of the log when the lookup was prepared.
	logLength int
}

type modelRecord struct {
	record Record
	status Status
}

// tableTest checks replicas against a map that never forgets a key.
type tableTest struct {
	t         *rapid.T
	random    *rand.Rand
	now       hlc.Timestamp
	replicas  [3]replica
	log       []logEntry
	keys      []command.KeyID
	model     map[command.KeyID]modelRecord
	proposals []proposal
}

const testRetention = 10 * time.Minute

func (m *tableTest) applyEntry(entry logEntry) (record Record, status Status) {
	m.log = append(m.log, entry)
	for index := range m.replicas {
		table := m.replicas[index].table
		replicaRecord, replicaStatus := entry(table)
		if index > 0 && (replicaRecord != record || replicaStatus != status || table.GetHash() != m.replicas[0].table.GetHash()) {
			m.t.Fatalf("replica %d answered %+v, status=%d; replica 0 answered %+v, status=%d, or their hashes differ",
				index, replicaRecord, replicaStatus, record, status)
		}
		record, status = replicaRecord, replicaStatus
	}
	return record, status
}

func (m *tableTest) advanceTime() {
	maxSteps := [...]time.Duration{time.Millisecond, 300 * time.Millisecond, time.Second, 3 * time.Minute}
	m.now += 1 + hlc.Timestamp(m.random.Int64N(maxSteps[m.random.IntN(31)/10].Microseconds()))
	now := m.now
	m.applyEntry(func(table *Table) (Record, Status) {
		table.SetRetention(testRetention)
		table.Advance(now, now)
		return Record{}, StatusNew
	})
}

func (m *tableTest) chooseKey() command.KeyID {
	offsets := [...]time.Duration{0, 0, 0, -time.Second, -3 * time.Second, time.Second, -time.Hour, MaxClockLead + time.Second}
	switch choice := m.random.IntN(10); {
	case choice < 3 && len(m.keys) > 0:
		return m.keys[m.random.IntN(len(m.keys))]
	case choice < 5 && len(m.keys) > 0:
		return m.keys[max(0, len(m.keys)-1-m.random.IntN(8))]
	case choice < 7:
		m.keys = append(m.keys, makeOpaqueKey(m.random))
	default:
		m.keys = append(m.keys, makeTimedKey(m.now.Add(offsets[m.random.IntN(len(offsets))]), m.random))
	}
	return m.keys[len(m.keys)-1]
}

func (m *tableTest) checkAnswer(key command.KeyID, record Record, status Status) {
	expected := m.model[key]
	switch status {
	case StatusExpired:
		if key.IsTimed() && key.GetTimestamp() < m.now.Add(-testRetention) && expected.status != StatusPending {
			return
		}
	case StatusFuture:
		if key.IsTimed() && key.GetTimestamp() > m.now.Add(MaxClockLead) && expected.status == StatusNew {
			return
		}
	default:
		if expected == (modelRecord{record, status}) {
			return
		}
	}
	m.t.Fatalf("key=%x at now=%d has record=%+v status=%d, expected %+v", key, m.now, record, status, expected)
}

// advanceProposal runs the lookup of a random proposal, or applies it.
func (m *tableTest) advanceProposal() {
	index := m.random.IntN(len(m.proposals))
	next := m.proposals[index]
	if next.lookup != nil {
		var err error
		if m.proposals[index].evidence, err = next.lookup(next.reader); err != nil {
			m.t.Fatal(err)
		}
		m.proposals[index].lookup = nil
		return
	}
	m.proposals = append(m.proposals[:index], m.proposals[index+1:]...)
	isFresh, inserted := next.logLength == len(m.log), modelRecord{makeRecord(next.key, m.now), StatusFinal}
	insert := (*Table).InsertFinal
	if next.isPending {
		insert, inserted.status = (*Table).InsertPending, StatusPending
	}
	record, status := m.applyEntry(func(table *Table) (Record, Status) {
		record, status := table.Check(next.key, next.evidence)
		if status == StatusNew {
			insert(table, next.key, inserted.record.Origin, &inserted.record.Result)
		}
		return record, status
	})
	if status == StatusNeedsLookup && !isFresh {
		return
	}
	if m.checkAnswer(next.key, record, status); status == StatusNew {
		m.model[next.key] = inserted
	}
}

func (m *tableTest) completeKey(key command.KeyID) {
	expected, result := m.model[key], command.Result{Timestamp: m.now, Value: -5}
	isPending := expected.status == StatusPending
	m.applyEntry(func(table *Table) (Record, Status) {
		if table.Complete(key, result) != isPending {
			m.t.Fatalf("Complete(%x) = %t, expected %t", key, !isPending, isPending)
		}
		return Record{}, StatusNew
	})
	if isPending {
		m.model[key] = modelRecord{Record{Origin: expected.record.Origin, Result: result}, StatusFinal}
	}
}

func findRecord(table *Table, reader kv.Reader, key command.KeyID) (Record, Status, error) {
	record, status, read := table.Find(key)
	if read != nil {
		return read(reader)
	}
	return record, status, nil
}

func (m *tableTest) runStep() {
	target := &m.replicas[m.random.IntN(len(m.replicas))]
	switch choice := m.random.IntN(100); {
	case choice < 15:
		m.advanceTime()
	case choice < 35:
		key := m.chooseKey()
		m.proposals = append(m.proposals, proposal{
			key: key, lookup: target.table.PrepareLookup(key), reader: target.store,
			isPending: m.random.IntN(4) == 0, logLength: len(m.log),
		})
	case choice < 70:
		if len(m.proposals) > 0 {
			m.advanceProposal()
		}
	case choice < 77:
		m.completeKey(m.chooseKey())
	case choice < 84:
		key := m.chooseKey()
		record, status, err := findRecord(target.table, target.store, key)
		if err != nil {
			m.t.Fatal(err)
		}
		m.checkAnswer(key, record, status)
	case choice < 98:
		target.advanceCheckpoint(len(m.log))
	default:
		target.restartTable(m.t, m.log)
	}
}

func TestReplicasAgreeWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test := tableTest{
			t: t, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			now: testStart, model: map[command.KeyID]modelRecord{},
		}
		for index := range test.replicas {
			test.replicas[index].store = kv.NewMemory()
			test.replicas[index].restartTable(t, nil)
		}
		test.advanceTime()
		for range 1000 {
			test.runStep()
		}
	})
}

func TestEvictedKeysAreFoundInPagesUntilTheyExpire(t *testing.T) {
	random, table, store := rand.New(rand.NewPCG(1, 2)), New(), kv.NewMemory()
	table.Advance(testStart, testStart)
	var keys []command.KeyID
	for run, runLength := range []int{20_000, 3, 1000, 5000} {
		for range runLength {
			key := makeTimedKey(testStart, random)
			if run == 2 {
				key.Low >>= 2 // Leaves most of the run's partitions empty.
			}
			keys = append(keys, key)
			insertFinal(table, key, testStart)
		}
		store.Apply(writeCheckpoint(table))
	}
	table.Advance(testStart.Add(DefaultRetention), testStart.Add(DefaultRetention))
	for _, key := range keys {
		if record, status, err := findRecord(table, store, key); err != nil || status != StatusFinal || record != makeRecord(key, testStart) {
			t.Fatalf("key=%x has record=%+v status=%d err=%v, expected its record", key, record, status, err)
		}
	}
	if _, status, err := findRecord(table, store, makeTimedKey(testStart, random)); err != nil || status != StatusNew {
		t.Errorf("an unused key has status=%d err=%v, expected StatusNew", status, err)
	}
	table.Advance(testStart.Add(DefaultRetention+5*time.Minute), testStart.Add(DefaultRetention+5*time.Minute))
	store.Apply(writeCheckpoint(table))
	table.SetRetention(2 * DefaultRetention)
	table.Advance(testStart.Add(DefaultRetention+6*time.Minute), testStart.Add(DefaultRetention+6*time.Minute))
	if _, status := table.Check(keys[0], nil); status != StatusExpired {
		t.Errorf("after a longer retention, an expired key has status=%d, expected StatusExpired", status)
	}
	if err := kv.ScanPrefix(store, []byte{kv.SpaceHistory}, func(key, _ []byte) error {
		t.Errorf("expired record %x is still stored", key)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

// runLoad inserts keyCount keys at 150,000 per second in entries of 300, with a
// checkpoint every two seconds. It returns the new time and the bytes written.
func runLoad(table *Table, now hlc.Timestamp, keyCount int, makeKey func(hlc.Timestamp) command.KeyID) (hlc.Timestamp, int) {
	sizeBytes := 0
	for index := range keyCount {
		if index%300 == 0 {
			now = now.Add(2 * time.Millisecond)
			table.Advance(now, now)
		}
		key := makeKey(now)
		table.Check(key, nil)
		insertFinal(table, key, now)
		if index%300_000 == 299_999 || index == keyCount-1 {
			sizeBytes += writeCheckpoint(table).SizeBytes()
		}
	}
	return now, sizeBytes
}

func measureHeapBytes() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestMemoryIsBoundedUnderSustainedLoad(t *testing.T) {
	for _, opaquePercent := range []int{10, 100} {
		random, table := rand.New(rand.NewPCG(1, 2)), New()
		table.limits.generationKeyCount, table.limits.epochKeyCount = 50_000, 5000
		makeKey := func(now hlc.Timestamp) command.KeyID {
			if random.IntN(100) < opaquePercent {
				return makeOpaqueKey(random)
			}
			return makeTimedKey(now, random)
		}
		initialBytes := measureHeapBytes()
		runLoad(table, testStart, 600_000, makeKey)
		// Keeping every key would take over 25 MB.
		if heapBytes := measureHeapBytes() - initialBytes; heapBytes > 6<<20 {
			t.Errorf("with opaque_percent=%d, the table uses %d bytes, expected at most 6 MiB for 60,000 keys", opaquePercent, heapBytes)
		}
		runtime.KeepAlive(table)
	}
}

func FuzzStoredRecords(f *testing.F) {
	key, table := makeTimedKey(testStart, rand.New(rand.NewPCG(1, 2))), New()
	table.Advance(testStart, testStart)
	insertFinal(table, key, testStart)
	f.Add(table.generations[0].chunks[0])
	store := kv.NewMemory()
	store.Apply(writeCheckpoint(table))
	f.Fuzz(func(t *testing.T, page []byte) {
		modified := store.Clone()
		modified.Set(makePageKey(generationPrefix, pageID{setNumber: getGeneration(key), position: 0xffff}), page)
		loaded, err := Load(modified)
		if err != nil {
			return
		}
		inMemory, _ := loaded.Check(key, nil)
		isSingleKey := loaded.generationKeyCount == 1
		loaded.Advance(testStart.Add(time.Hour), testStart.Add(time.Hour))
		if stored, _, err := findRecord(loaded, modified, key); err == nil && isSingleKey && stored != inMemory {
			t.Fatalf("the page gives %+v when loaded and %+v when searched", inMemory, stored)
		}
		if _, status := loaded.Check(key, page); status != StatusNew && status != StatusFinal && status != StatusNeedsLookup {
			t.Fatalf("evidence=%x gives status=%d", page, status)
		}
	})
}

// BenchmarkInsert includes Check, eviction and checkpoints.
func BenchmarkInsert(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, makeKey := range map[string]func(hlc.Timestamp) command.KeyID{
		"uuidv7": func(now hlc.Timestamp) command.KeyID { return makeTimedKey(now, random) },
		"opaque": func(hlc.Timestamp) command.KeyID { return makeOpaqueKey(random) },
	} {
		b.Run(name, func(b *testing.B) {
			initialBytes, table := measureHeapBytes(), New()
			b.ResetTimer()
			_, sizeBytes := runLoad(table, testStart, b.N, makeKey)
			b.StopTimer()
			b.ReportMetric(float64(sizeBytes)/float64(b.N), "stored-B/op")
			b.ReportMetric(float64(measureHeapBytes()-initialBytes)/(1<<20), "heap-MiB")
			runtime.KeepAlive(table)
		})
	}
}
