// Package idempotency records the result of each idempotency key, in bounded
// memory.
//
// A key is in one of three places:
//
//   - A pending key is in memory until it completes, however old it is.
//   - A UUIDv7 key belongs to the generation of its own timestamp. Generations
//     at or above the memory watermark are in memory, which is authoritative
//     for them. Older ones are immutable pages in the store.
//   - An opaque key, or a UUIDv7 key below the watermark, has its own record in
//     the store. It is also in memory during the epoch in which it was decided
//     and the next one.
//
// For keys that memory is not authoritative for, the leader reads the store
// before it proposes, and logs the outcome and the current epoch as evidence.
// Check accepts evidence while every key decided since is still in memory.
//
// Watermarks and epochs advance only in log order. A replica keeps evicted keys
// until its own checkpoint has stored them, but Check never consults those, so
// replicas agree whenever they checkpoint.
package idempotency

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

const (
	// MaxClockLead is how far after the shard's time a UUIDv7 key may be dated. A moved player's key horizon relies on that limit.
	MaxClockLead = 5 * time.Minute
	// DefaultRetention applies until SetRetention is called.
	DefaultRetention = 24 * time.Hour

	// maxDecisionDelay is how long after its own time a UUIDv7 key may be decided
	// and still expire by that time. See SetVersion.
	maxDecisionDelay = 5 * time.Minute

	// A generation spans 256 ms, so that the index of the current one fits in
	// the processor's cache. generationShift is its position in KeyID.High.
	generationTimeBits = 8
	generationShift    = 15 + generationTimeBits
	// expiryStep is the number of generations (about 4 minutes) that expire
	// together, which limits the range deletions in the store.
	expiryStep = 1024
)

// limits bound the memory of a Table. They decide which commands need
// evidence, so a change is a change of the log format.
type limits struct {
	generationAge      time.Duration
	generationKeyCount int
	epochAge           time.Duration
	epochKeyCount      int
}

var defaultLimits = limits{
	generationAge:      time.Minute,
	generationKeyCount: 1 << 20,
	epochAge:           10 * time.Second,
	epochKeyCount:      1 << 16,
}

// Origin identifies the request that used a key.
type Origin struct {
	// Fingerprint is a hash of the request's payload.
	Fingerprint uint64
	// Account is the key's player. A record of format.Version1 does not have it.
	Account    uint64
	HasAccount bool
	// IsByPlayer says that a player token made the request. It implies HasAccount.
	IsByPlayer bool
	// Digest is set from format.Version3, if IsByPlayer.
	Digest command.Digest
}

// HasDigest reports whether Digest is set.
func (o *Origin) HasDigest() bool { return o.Digest != command.Digest{} }

// IsFromVersion1 reports whether format.Version1 recorded the key, as it was spelled.
func (o *Origin) IsFromVersion1() bool { return !o.HasAccount }

// Record is what is remembered about a key.
type Record struct {
	Origin
	Result command.Result
}

// Append appends an encoding of the record that does not depend on its key.
func (r *Record) Append(buffer []byte) []byte {
	return appendRecord(buffer, command.KeyID{}, r.Origin, &r.Result)
}

// Decode reverses Append.
func (r *Record) Decode(encoded []byte) (err error) {
	*r, err = decodeRecord(encoded, command.KeyID{})
	return err
}

// IsAlias reports whether the key's result is recorded under its canonical spelling.
func (r *Record) IsAlias() bool { return r.Result.Code == command.CodeKeyRedirect }

// IsRejected reports whether the write has had no effect, and will have none.
func (r *Record) IsRejected() bool { return r.Result.GetOutcome() == command.OutcomeRejected }

// The tags that end the record of an Origin with IsByPlayer, and precede its Digest.
const (
	tagByPlayer = 1
	tagDigest   = 2
)

// getBaseTimestamp returns the time that the result of key is stored relative
// to. A UUIDv7 is usually decided within milliseconds of its own time.
func getBaseTimestamp(key command.KeyID) hlc.Timestamp {
	if key.IsTimed() {
		return key.GetTimestamp()
	}
	return 0
}

func appendRecord(buffer []byte, key command.KeyID, origin Origin, result *command.Result) []byte {
	buffer = result.AppendRelative(binary.LittleEndian.AppendUint64(buffer, origin.Fingerprint), getBaseTimestamp(key))
	if origin.HasAccount {
		buffer = binary.AppendUvarint(buffer, origin.Account)
	}
	if origin.IsByPlayer {
		buffer = append(buffer, tagByPlayer)
	}
	if origin.HasDigest() {
		buffer = append(append(buffer, tagDigest), origin.Digest[:]...)
	}
	return buffer
}

func decodeRecord(value []byte, key command.KeyID) (Record, error) {
	decoder := wire.NewDecoder(value)
	record := Record{Origin: Origin{Fingerprint: decoder.ReadUint64()}}
	record.Result.Decode(&decoder)
	record.Result.Timestamp += getBaseTimestamp(key)
	if record.HasAccount = decoder.Len() > 0; record.HasAccount {
		record.Account, record.IsByPlayer = decoder.ReadUvarint(), decoder.SkipTag(tagByPlayer)
	}
	if decoder.SkipTag(tagDigest) {
		copy(record.Digest[:], decoder.ReadFixed(len(record.Digest)))
	}
	return record, decoder.Err()
}

// Status is the state of a key.
type Status uint8

const (
	// StatusNew means that the key was never recorded.
	StatusNew Status = iota
	// StatusPending means that the key awaits another shard's decision.
	StatusPending
	// StatusFinal means that the key is decided.
	StatusFinal
	// StatusExpired means that the key is older than the retention.
	StatusExpired
	// StatusFuture means that the key is dated more than MaxClockLead ahead. From format.Version3 it also has no record.
	StatusFuture
	// StatusNeedsLookup means that the evidence is missing or too old.
	StatusNeedsLookup
)

// HasRecord reports whether the key is pending or final.
func (s Status) HasRecord() bool { return s == StatusPending || s == StatusFinal }

// watermarks is the replicated state of a Table, apart from its keys.
type watermarks struct {
	now       hlc.Timestamp
	retention time.Duration
	// firstInMemory and firstRetained are generation numbers, and
	// firstRetained <= firstInMemory.
	firstInMemory, firstRetained uint64
	epoch                        uint64
	epochStart                   hlc.Timestamp
	// hash covers every change to a key.
	hash      uint64
	keyCounts keyCounts
}

// Table holds one shard's keys. It is not safe for concurrent use.
type Table struct {
	watermarks
	limits limits
	// retainsFromDecision is set from format.Version2.
	retainsFromDecision bool
	// deletesWholeBuckets is set from format.Version3; see getFirstStored.
	deletesWholeBuckets bool
	// findsFutureRecords is set from format.Version3. A recorded key is in the future after the clock has been set back.
	findsFutureRecords bool
	pending            pendingSet
	// generations has the non-empty generations from firstInMemory on, in order.
	generations                 []*keySet
	generationKeyCount          int
	currentEpoch, previousEpoch *keySet

	// unstored has the sets, evicted ones included, that have records in no
	// checkpoint. storing has those of the running checkpoint.
	unstored, storing []*keySet
	writer            checkpointWriter
}

// New returns an empty table.
func New() *Table {
	return &Table{
		watermarks:    watermarks{retention: DefaultRetention, epoch: 1},
		limits:        defaultLimits,
		currentEpoch:  newEpochSet(1),
		previousEpoch: newEpochSet(0),
	}
}

func getGeneration(key command.KeyID) uint64 { return key.High >> generationShift }

func getGenerationAt(timestamp hlc.Timestamp) uint64 {
	return uint64(max(timestamp, 0)/1000) >> generationTimeBits
}

// SetRetention sets the age up to which a UUIDv7 key keeps its result. Keys
// that have expired stay expired.
func (t *Table) SetRetention(retention time.Duration) { t.retention = retention }

// SetRules selects the rules. The retention counts from a
// key's decision: keys expire maxDecisionDelay later, and one that is decided
// later than that also gets a record under its permanent ID.
func (t *Table) SetRules(rules *superseded.Rules) {
	t.retainsFromDecision, t.deletesWholeBuckets = !rules.RetainsKeysFromTheirDate, !rules.DeletesPartialKeyBuckets
	t.findsFutureRecords = !rules.OmitsFutureKeys
}

// Advance moves the watermarks to retentionTime, and the limit for keys from the
// future to now. Call it once for each log entry, before its commands.
func (t *Table) Advance(now, retentionTime hlc.Timestamp) {
	t.now = now
	retention := t.retention
	if t.retainsFromDecision {
		retention += maxDecisionDelay
	}
	t.firstRetained = max(t.firstRetained, getGenerationAt(retentionTime.Add(-retention))/expiryStep*expiryStep)
	t.firstInMemory = max(t.firstInMemory, t.firstRetained, getGenerationAt(retentionTime.Add(-t.limits.generationAge)))
	for len(t.generations) > 0 {
		oldest := t.generations[0]
		if oldest.number >= t.firstInMemory && t.generationKeyCount <= t.limits.generationKeyCount {
			break
		}
		t.firstInMemory = max(t.firstInMemory, oldest.number+1)
		t.generationKeyCount -= oldest.keyCount
		t.generations[0] = nil
		t.generations = t.generations[1:]
	}
	isEpochOld := retentionTime >= t.epochStart.Add(t.limits.epochAge) && t.currentEpoch.keyCount+t.previousEpoch.keyCount > 0
	if isEpochOld || t.currentEpoch.keyCount >= t.limits.epochKeyCount {
		t.epoch++
		t.epochStart = retentionTime
		t.previousEpoch, t.currentEpoch = t.currentEpoch, newEpochSet(t.epoch)
	}
}

// isInGeneration reports whether memory is authoritative for key.
func (t *Table) isInGeneration(key command.KeyID) bool {
	return key.IsTimed() && getGeneration(key) >= t.firstInMemory
}

// findGeneration returns a generation, or nil and the index where it belongs.
func (t *Table) findGeneration(number uint64) (*keySet, int) {
	// The recent generations of a busy shard are consecutive.
	if count := uint64(len(t.generations)); count > 0 {
		if index := count - 1 - (t.generations[count-1].number - number); index < count && t.generations[index].number == number {
			return t.generations[index], int(index)
		}
	}
	index, found := slices.BinarySearchFunc(t.generations, number, func(set *keySet, number uint64) int {
		return cmp.Compare(set.number, number)
	})
	if !found {
		return nil, index
	}
	return t.generations[index], index
}

func (t *Table) getOrCreateGeneration(number uint64) *keySet {
	generation, index := t.findGeneration(number)
	if generation == nil {
		generation = newGenerationSet(number)
		if index > 0 && t.generations[index-1].number == number-1 {
			generation.expectedCount = t.generations[index-1].keyCount
		}
		t.generations = slices.Insert(t.generations, index, generation)
	}
	return generation
}

// Check returns the status of key and, if it is pending or final, its record.
// evidence is the result of PrepareLookup's function, or nil. The answer
// depends only on replicated state and on evidence.
func (t *Table) Check(key command.KeyID, evidence []byte) (record Record, status Status) {
	status = t.CheckInto(&record, key, evidence)
	return record, status
}

// CheckInto is Check without the copy of a Record. It leaves record unchanged for a new UUIDv7 key.
func (t *Table) CheckInto(record *Record, key command.KeyID, evidence []byte) (status Status) {
	if pending := t.pending.findRecord(key); pending != nil {
		*record = *pending
		return StatusPending
	}
	if !t.isInGeneration(key) {
		*record, status = t.checkEpochs(key, evidence)
		return status
	}
	status = StatusNew
	if key.GetTimestamp() > t.now.Add(MaxClockLead) {
		if status = StatusFuture; !t.findsFutureRecords {
			return status
		}
	}
	if generation, _ := t.findGeneration(getGeneration(key)); generation != nil {
		if value := generation.findValue(key); value != nil {
			*record, status = interpretValue(value, key)
		}
	}
	return status
}

// checkEpochs is Check for a key that is neither pending nor in a generation.
func (t *Table) checkEpochs(key command.KeyID, evidence []byte) (Record, Status) {
	for _, epoch := range [...]*keySet{t.currentEpoch, t.previousEpoch} {
		if value := epoch.findValue(key); value != nil {
			return interpretValue(value, key)
		}
	}
	if t.isExpired(key) {
		return t.checkExpired(key, evidence)
	}
	epoch, length := binary.Uvarint(evidence)
	if length <= 0 || epoch != t.epoch && epoch != t.epoch-1 {
		return Record{}, StatusNeedsLookup
	}
	return interpretValue(evidence[length:], key)
}

// IsPastRetention reports whether only a pending or permanent record of key can remain.
func (t *Table) IsPastRetention(key command.KeyID) bool { return t.isExpired(key) }

func (t *Table) isExpired(key command.KeyID) bool {
	return key.IsTimed() && getGeneration(key) < t.firstRetained
}

// permanentEvidenceTag precedes the evidence of an expired key's permanent ID.
// It is no epoch, so evidence from before the expiry is not mistaken for it.
const permanentEvidenceTag = 0

func (t *Table) checkExpired(key command.KeyID, evidence []byte) (Record, Status) {
	if !t.retainsFromDecision {
		return Record{}, StatusExpired
	}
	evidence, hasTag := bytes.CutPrefix(evidence, []byte{permanentEvidenceTag})
	if !hasTag {
		evidence = nil
	}
	return expireIfNew(t.Check(key.GetPermanentID(), evidence))
}

func expireIfNew(record Record, status Status) (Record, Status) {
	if status == StatusNew {
		status = StatusExpired
	}
	return record, status
}

// Prefetch queues the memory that a Check of key starts at.
func (t *Table) Prefetch(queue *prefetch.Queue, key command.KeyID) {
	if t.pending.handles.Prefetch(queue, toPair(key)); !t.isInGeneration(key) {
		return
	}
	if generation, _ := t.findGeneration(getGeneration(key)); generation != nil && generation.keyCount > 0 {
		prefetch.AddLine(queue, &generation.slots[generation.getHomeIndex(getTag(key.Hash()))])
	}
}

// interpretValue decodes a record. An empty value means that there is none.
func interpretValue(value []byte, key command.KeyID) (Record, Status) {
	if len(value) == 0 {
		return Record{}, StatusNew
	}
	record, err := decodeRecord(value, key)
	if err != nil {
		return Record{}, StatusNeedsLookup
	}
	return record, StatusFinal
}

// InsertFinal records the result of a key for which Check returned StatusNew or, from format.Version3, StatusFuture.
func (t *Table) InsertFinal(key command.KeyID, origin Origin, result *command.Result) {
	target := t.currentEpoch
	if t.isInGeneration(key) {
		target = t.getOrCreateGeneration(getGeneration(key))
		t.generationKeyCount++
	}
	if !target.isUnstored {
		target.isUnstored = true
		t.unstored = append(t.unstored, target)
	}
	target.insertRecord(key, origin, result)
	if origin.HasAccount {
		t.keyCounts.addKey(key)
	}
	t.updateHash(key, origin, result)
	if key.IsTimed() && t.IsPermanent(key) {
		t.InsertFinal(key.GetPermanentID(), origin, result)
	}
}

// InsertPending records a key for which Check returned StatusNew as pending.
func (t *Table) InsertPending(key command.KeyID, origin Origin, result *command.Result) {
	t.pending.insertRecord(key, Record{origin, *result})
	t.updateHash(key, origin, result)
}

// Complete makes result the final result of a pending key. It returns false,
// and changes nothing, if key is not pending.
func (t *Table) Complete(key command.KeyID, result command.Result) bool {
	record, wasPending := t.pending.removeRecord(key, t.writer.batch)
	if wasPending {
		t.InsertFinal(key, record.Origin, &result)
	}
	return wasPending
}

func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value) * 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}

func (t *Table) updateHash(key command.KeyID, origin Origin, result *command.Result) {
	t.hash = mixHash(t.hash, key.Low^origin.Fingerprint^origin.Account^uint64(result.Code)<<56)
	t.hash = mixHash(t.hash, result.Version<<32^result.Reference^uint64(result.Value)<<16)
}

// GetHash returns a hash of the table's history, equal on replicas that applied
// the same entries.
func (t *Table) GetHash() uint64 {
	hash := t.hash
	for _, value := range [...]uint64{t.firstInMemory, t.firstRetained, t.epoch, uint64(t.GetPendingCount())} {
		hash = mixHash(hash, value)
	}
	return hash
}

// GetPendingCount returns the number of pending keys.
func (t *Table) GetPendingCount() int { return t.pending.handles.Len() }
