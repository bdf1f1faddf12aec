package repair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// salvageStepChunkCount is what one salvageStep reads from a copy, in units of Config.ChunkBytes.
const salvageStepChunkCount = 32

var errSalvageGap = errors.New("the description of a replica is in a damaged part of the copy")

// exactReader fails the reads of a salvage copy that touch a gap.
type exactReader struct{ source storage.SalvageReader }

// Get implements kv.Reader.
func (r exactReader) Get(key []byte) (value []byte, err error) {
	err = r.Scan(key, append(slices.Clone(key), 0), func(_, stored []byte) bool {
		value = slices.Clone(stored)
		return true
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// Scan implements kv.Reader, but fails if visit returns false.
func (r exactReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	gaps, err := r.source.ScanIntact(kv.Range{Lower: lower, Upper: upper}, visit)
	if len(gaps) > 0 {
		return errSalvageGap
	}
	return err
}

// salvagedReplica is one generation of a shard in a salvage copy.
type salvagedReplica struct {
	source          storage.SalvageReader
	prefix          []byte
	metadata        replicastore.Metadata
	checkpointIndex uint64
	missing         replicastore.MissingHistory
	// lost is what an earlier salvage had removed from the store. Its keys include their prefixes.
	lost kv.Ranges
	// records and gaps are those of a salvageStep's keys.
	records replicastore.Records
	gaps    kv.Ranges
}

// salvageStep reads the first records in keys from all salvage copies, off the event loop.
type salvageStep struct {
	config  *Config
	world   *topology.World
	shard   topology.ShardID
	replica replicastore.ReplicaID
	applied replicastore.Position
	counted kv.Ranges
	// limitBytes is exceeded only to finish a unit.
	limitBytes int
	// isDiscardedOnly excludes the copies of the current replica.
	isDiscardedOnly bool
	// isEmpty includes every copy, because the replica has no position to compare theirs with.
	isEmpty bool
	// readCopies reduces keys to the part that it has read.
	keys kv.Range

	// records has every record in complete, and those that were found in counted.
	records     replicastore.Records
	complete    kv.Ranges
	sourceIndex uint64
}

func (r *Replica) newSalvageStep(keys kv.Range, limitBytes int) *salvageStep {
	state, config := r.group.GetState(), &r.node.config
	return &salvageStep{
		config: config, world: config.Environment.GetWorld(), shard: r.shard, replica: state.ID, applied: state.Metadata.Applied, keys: keys, limitBytes: limitBytes,
		isEmpty: state.isEmpty(),
	}
}

// readCopies finds the records of the entries up to minIndex. Its results are valid despite an error, which only excludes a copy.
func (s *salvageStep) readCopies(minIndex uint64) error {
	replicas, err := s.readReplicas()
	s.complete = s.addCompleteRanges(replicas, kv.Ranges{s.keys}, minIndex)
	for _, replica := range replicas {
		s.addRecords(replica, s.counted.Subtract(s.complete...).Contains)
	}
	return err
}

// listReplicas returns the copies' replicas, from the newest.
func (s *salvageStep) listReplicas() (replicas []*salvagedReplica, err error) {
	for _, source := range slices.Backward(s.config.SalvageCopies) {
		found, findError := s.findReplicas(source)
		replicas, err = append(replicas, found...), errors.Join(err, findError)
	}
	slices.SortStableFunc(replicas, func(left, right *salvagedReplica) int {
		return cmp.Compare(right.checkpointIndex, left.checkpointIndex)
	})
	return replicas, err
}

// readReplicas is listReplicas with their records.
func (s *salvageStep) readReplicas() ([]*salvagedReplica, error) {
	replicas, err := s.listReplicas()
	for _, read := range [...]func(*salvagedReplica) error{s.limitKeys, s.readRecords} {
		replicas = slices.DeleteFunc(replicas, func(replica *salvagedReplica) bool {
			readError := read(replica)
			err = errors.Join(err, readError)
			return readError != nil
		})
	}
	return replicas, err
}

// findReplicas returns the shard's generations in source whose entries are a prefix of those that the replica has applied.
func (s *salvageStep) findReplicas(source storage.SalvageReader) (replicas []*salvagedReplica, err error) {
	lost, err := storage.LoadLostRanges(exactReader{source})
	if err = errors.Join(err, replicastore.CheckOwner(exactReader{source}, s.config.Node, s.world)); err != nil {
		return nil, err
	}
	for unread := (kv.Range{Lower: replicastore.GetPrefix(s.shard, 1), Upper: replicastore.GetPrefix(s.shard, math.MaxUint16)}); ; {
		prefix, scanError := findFirstPrefix(source, unread)
		replica := &salvagedReplica{source: source, lost: lost, prefix: prefix}
		if scanError != nil || replica.prefix == nil {
			return replicas, errors.Join(err, scanError)
		}
		unread.Lower = kv.GetPrefixEnd(replica.prefix)
		reader := &replicastore.Reader{Source: exactReader{source}, Prefix: replica.prefix}
		metadata, metadataError := replicastore.LoadMetadata(reader)
		missing, missingError := replicastore.LoadMissingHistory(reader)
		switch loadError := errors.Join(metadataError, missingError); {
		case errors.Is(loadError, replicastore.ErrNoReplica):
		case loadError != nil:
			err = errors.Join(err, loadError)
		case s.isDiscardedOnly && metadata.Configuration.IsMember(s.replica):
		case s.isEmpty || s.isAppliedPrefix(metadata):
			replica.metadata, replica.checkpointIndex, replica.missing = metadata, metadata.Applied.Index, *cmp.Or(missing, &replicastore.MissingHistory{})
			replicas = append(replicas, replica)
		}
	}
}

// isAppliedPrefix excludes an earlier replica of this node if a membership may have been
// forced since its checkpoint, because the shard may then have lost some of its entries.
func (s *salvageStep) isAppliedPrefix(checkpoint replicastore.Metadata) bool {
	return checkpoint.Applied.Index <= s.applied.Index && checkpoint.Applied.Term <= s.applied.Term &&
		(checkpoint.Configuration.IsMember(s.replica) || s.applied.Term-checkpoint.Applied.Term < replicastore.ForcedTermStep/2)
}

// limitKeys bounds what the step reads from replica, without dividing a unit.
func (s *salvageStep) limitKeys(replica *salvagedReplica) error {
	remainingBytes := s.limitBytes
	_, err := replica.source.ScanIntact(replicastore.AddPrefix(replica.prefix, s.keys), func(key, value []byte) bool {
		if remainingBytes > 0 {
			remainingBytes -= len(key) + len(value)
			return true
		}
		limited := replicastore.ExtendToUnits(s.config.History, kv.Range{Upper: slices.Clone(key[kv.ReplicaPrefixSizeBytes:])})
		s.keys.Upper = slices.MinFunc([][]byte{s.keys.Upper, limited.Upper}, bytes.Compare)
		return false
	})
	return err
}

// scanIntact is storage.SalvageReader.ScanIntact for the generation's keys. Its gaps divide no unit.
func (r *salvagedReplica) scanIntact(layout replicastore.HistoryLayout, ranges kv.Ranges, visit func(key, value []byte)) (gaps kv.Ranges, err error) {
	for _, part := range ranges {
		keys := replicastore.AddPrefix(r.prefix, part)
		storeGaps, err := r.source.ScanIntact(keys, func(key, value []byte) bool {
			visit(key[kv.ReplicaPrefixSizeBytes:], value)
			return true
		})
		if err != nil {
			return nil, err
		}
		for _, gap := range storeGaps.Add(r.lost...).Intersect(keys) {
			gaps = gaps.Add(replicastore.ExtendToUnits(layout, replicastore.RemovePrefix(gap)))
		}
	}
	return gaps, nil
}

func (s *salvageStep) readRecords(replica *salvagedReplica) (err error) {
	replica.gaps, err = replica.scanIntact(s.config.History, kv.Ranges{s.keys}, func(key, value []byte) { replica.records = replica.records.Append(key, value) })
	replica.missing = replica.missing.RestartUnits(s.config.History)
	s.sourceIndex = max(s.sourceIndex, replica.checkpointIndex, replica.missing.SourceIndex)
	return err
}

// addCompleteRanges returns the part of keys in which replicas, ordered from the newest, have all records of the entries
// up to minIndex. Where one was itself missing history, it has the later records, and an older copy must have the rest.
func (s *salvageStep) addCompleteRanges(replicas []*salvagedReplica, keys kv.Ranges, minIndex uint64) (complete kv.Ranges) {
	for index, replica := range replicas {
		if len(keys) == 0 || replica.checkpointIndex < minIndex {
			break
		}
		intact := keys.Subtract(replica.gaps...)
		whole := intact.Subtract(replica.missing.Ranges...)
		inherited := s.addCompleteRanges(replicas[index+1:], intact.Subtract(whole...), replica.missing.Index)
		s.addRecords(replica, func(key []byte) bool {
			return whole.Contains(key) || inherited.Contains(key) && s.config.History.GetUnitPrefix(key) == nil
		})
		complete, keys = complete.Add(whole...).Add(inherited...), keys.Subtract(intact...)
	}
	return complete
}

func (s *salvageStep) addRecords(replica *salvagedReplica, isIncluded func(key []byte) bool) {
	_ = replica.records.Visit(func(key, value []byte) { // readRecords has encoded them.
		if isIncluded(key) {
			s.records = s.records.Append(key, value)
		}
	})
}

// readResponse returns what one of the copies' replicas would have answered, or a refusal.
func (s *salvageStep) readResponse(minIndex uint64) *Response {
	replicas, _ := s.readReplicas() // The replica's own salvage logs an unreadable copy.
	for _, replica := range replicas {
		replica.missing.Ranges = replica.missing.Ranges.Add(replica.gaps...)
		keys, hasKeys := replica.missing.TrimToStored(s.config.History, s.keys, replica.checkpointIndex)
		if !hasKeys || replica.checkpointIndex < minIndex {
			continue
		}
		_, generation := replicastore.ParsePrefix(replica.prefix)
		identity := replica.checkpointIndex<<16 | uint64(generation)
		response := &Response{Index: replica.checkpointIndex, Source: s.config.Incarnation + identity<<1, Keys: keys}
		_ = replica.records.Visit(func(key, value []byte) { // readRecords has encoded them.
			switch {
			case bytes.Compare(key, response.Keys.Upper) >= 0:
			case len(response.Records) >= s.limitBytes:
				response.Keys.Upper = key
			default:
				response.Records = response.Records.Append(key, value)
			}
		})
		return response
	}
	return &Response{}
}

// CopiedReplica is one generation of a shard in a copy of the store.
type CopiedReplica struct {
	Shard      topology.ShardID
	Generation uint16
	// Term is that of one of its entries, or zero.
	Term uint64
}

// ErrUnreadableOwner means that damage hides whose store a copy is.
var ErrUnreadableOwner = errors.New("the owner's record is unreadable")

// ListCopiedReplicas returns those of which source has a readable record. It fails unless source provably belongs to node and world.
func ListCopiedReplicas(source storage.SalvageReader, node topology.NodeID, world *topology.World) (replicas []CopiedReplica, err error) {
	identity, err := exactReader{source}.Get(replicastore.OwnerKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadableOwner, err)
	} else if err = replicastore.CheckOwner(exactReader{source}, node, world); err != nil {
		return nil, err
	} else if identity == nil {
		return nil, fmt.Errorf("the copy names no owner; expected node=%d", node)
	}
	for unread := (kv.Range{Lower: kv.GetPrefixEnd(replicastore.OwnerKey), Upper: replicastore.GetPrefix(math.MaxUint16, math.MaxUint16)}); ; {
		prefix, err := findFirstPrefix(source, unread)
		if err != nil || prefix == nil {
			return replicas, err
		}
		shard, generation := replicastore.ParsePrefix(prefix)
		replicas = append(replicas, CopiedReplica{shard, generation, readMinimumTerm(source, prefix)})
		unread.Lower = kv.GetPrefixEnd(prefix)
	}
}

// readMinimumTerm returns the term of the latest readable version of a replica's checkpoint metadata, or zero.
// In a gap that can be an earlier version, whose term is not higher.
func readMinimumTerm(source storage.SalvageReader, prefix []byte) (term uint64) {
	keys := kv.Range{Lower: slices.Concat(prefix, replicastore.MetadataKey), Upper: slices.Concat(prefix, replicastore.MetadataKey, []byte{0})}
	_, _ = source.ScanIntact(keys, func(_, value []byte) bool { // Zero is a lower bound after any error.
		decoder := wire.NewDecoder(value)
		if metadata := replicastore.ReadMetadata(&decoder); decoder.Err() == nil {
			term = metadata.Applied.Term
		}
		return true
	})
	return term
}

// findFirstPrefix returns the replica prefix of the first readable record in keys, or nil.
func findFirstPrefix(source storage.SalvageReader, keys kv.Range) (prefix []byte, err error) {
	_, err = source.ScanIntact(keys, func(key, _ []byte) bool {
		prefix = slices.Clone(key[:kv.ReplicaPrefixSizeBytes])
		return false
	})
	return prefix, err
}
