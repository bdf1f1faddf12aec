package repair

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// A salvage starts minSalvageDelay after a refusal, unless records arrive. Each incomplete one doubles the delay.
	minSalvageDelay = 2 * time.Second
	maxSalvageDelay = 2 * time.Minute
)

// salvage recovers history that no member has whole. Ordinary requests continue
// meanwhile, and an answer to one cancels it. It has three stages:
//
//  1. It reads the node's salvage copies, which leaves only the damaged blocks missing.
//  2. It merges the records that each other member has in what remains of the counted ranges.
//  3. It accepts the ranges whose records then match the counts or the checksums in the replica's checkpoint.
type salvage struct {
	copy *historyCopy
	// isBusy is set while a task runs.
	isBusy bool
	// counted has the ranges with a count or a checksum.
	counted kv.Ranges
	// unread has the keys that the first stage has yet to read.
	unread kv.Ranges
	// hasReadCopies is set from the first stage until its records are verified, which may spare the second.
	hasReadCopies bool
	// scan is the second stage.
	scan peerScan
}

func (s *salvage) begin() {
	c := s.copy
	c.missing = c.missing.RestartUnits(c.config.History)
	var counted kv.Ranges
	s.readCheckpoint(func(checkpoint kv.Reader) error {
		checksums, checksumsError := replicastore.LoadChecksums(c.config.History, checkpoint)
		listed, err := c.config.History.ListCountedRanges(c.replica.shard, checkpoint)
		counted = listed.Add(checksums.ListMergeableRanges()...)
		return errors.Join(err, checksumsError)
	}, func() {
		if s.counted, s.scan = counted, newPeerScan(c.replica, ModePartial, c.listPeers(), counted); len(c.config.SalvageCopies) > 0 {
			s.unread = c.missing.Ranges
		}
	})
}

func (s *salvage) advance() {
	c := s.copy
	if s.isBusy || c.salvage != s || len(c.missing.Ranges) == 0 || c.config.Environment.IsDiskCriticallyFull() {
		return
	}
	if s.unread = s.unread.Intersect(c.missing.Ranges...); len(s.unread) > 0 {
		s.readCopies()
		return
	}
	// A record of a later entry than the checkpoint's could take the place of a lost one in a count.
	canVerify := func() bool { return c.replica.group.EnsureCheckpoint(c.missing.SourceIndex) }
	isVerificationDue := s.hasReadCopies && len(s.counted.Intersect(c.missing.Ranges...)) > 0
	if s.hasReadCopies = false; isVerificationDue && canVerify() {
		s.acceptCompleteRanges(func() {})
	} else if s.scan.sendDueRequest(c.missing.Ranges, c.missing.Index) && canVerify() {
		s.acceptCompleteRanges(s.finish)
	}
}

// runTask calls done and then advances the salvage, unless that is cancelled first.
func (s *salvage) runTask(queue executor.Queue, work func() error, done func()) {
	c := s.copy
	s.isBusy = true
	c.config.Environment.RunTask(queue, work, func() {
		if s.isBusy = false; c.salvage == s && c.replica.copy == c {
			done()
			s.advance()
		}
	})
}

// readCheckpoint does not call read if the generation has been deleted.
func (s *salvage) readCheckpoint(read func(checkpoint kv.Reader) error, done func()) {
	s.runTask(executor.QueueBulk, func() error {
		return replicastore.ReadCheckpoint(s.copy.config.Store, s.copy.prefix, func(checkpoint kv.Reader, _ replicastore.Metadata) error { return read(checkpoint) })
	}, done)
}

// readCopies takes one step of the first stage.
func (s *salvage) readCopies() {
	c := s.copy
	step, minIndex := c.replica.newSalvageStep(s.unread[0], salvageStepChunkCount*c.config.ChunkBytes), c.missing.Index
	step.counted = s.counted
	var err error
	s.runTask(executor.QueueBulk, func() error {
		err = step.readCopies(minIndex)
		return nil
	}, func() {
		if err != nil {
			c.replica.logger.Warn("cannot read a salvage copy", "error", err)
		}
		s.unread, s.hasReadCopies = s.unread.Subtract(step.keys), true
		s.storeRecords(step.records, step.complete, step.sourceIndex, func() {})
	})
}

// receiveResponse takes one step of the second stage.
func (s *salvage) receiveResponse(from topology.NodeID, response *Response) {
	if len(s.copy.missing.Ranges) > 0 && s.scan.acceptResponse(from, response) {
		s.storeRecords(response.Records, nil, response.Index, func() {})
	}
}

// acceptCompleteRanges is the third stage.
func (s *salvage) acceptCompleteRanges(done func()) {
	c, missing := s.copy, s.copy.missing.Ranges
	var complete kv.Ranges
	s.readCheckpoint(func(checkpoint kv.Reader) error {
		checksums, err := replicastore.LoadChecksums(c.config.History, checkpoint)
		if err != nil {
			return err
		}
		verified, checksumsError := checksums.ListCompleteRanges(checkpoint, missing)
		complete, err = c.config.History.ListCompleteRanges(c.replica.shard, checkpoint, missing.Subtract(verified...))
		complete = complete.Add(verified...)
		return errors.Join(err, checksumsError)
	}, func() { s.storeRecords(nil, complete, 0, done) })
}

func (s *salvage) finish() {
	c := s.copy
	if c.salvage, c.salvageAt, c.hasSalvageFailed = nil, 0, true; len(c.missing.Ranges) > 0 {
		c.replica.logger.Warn("no replica has supplied the missing history; if that lasts while every node runs, and no archive supplies it, keep the salvage directories and restore a backup",
			"range_count", len(c.missing.Ranges), "first_range", fmt.Sprintf("%x", c.missing.Ranges[0]))
	}
}

// storeRecords stores those of records that are in a missing range, and that complete
// is no longer missing. sourceIndex is the latest checkpoint that the records may be from.
func (s *salvage) storeRecords(records replicastore.Records, complete kv.Ranges, sourceIndex uint64, done func()) {
	c, previous := s.copy, s.copy.missing.Ranges
	c.missing.Ranges, c.missing.SourceIndex = previous.Subtract(complete...), max(c.missing.SourceIndex, sourceIndex)
	batch := c.missing.ToBatch()
	s.runTask(executor.QueueStore, func() error {
		units := unitMerge{layout: c.config.History, stored: &replicastore.Reader{Source: c.config.Store, Prefix: c.prefix}}
		var lastUnit []byte
		err := records.Visit(func(key, value []byte) {
			switch unit := c.config.History.GetUnitPrefix(key); {
			case !previous.Contains(key):
				return
			case unit != nil && !complete.Contains(key):
				units.addRecord(unit, key, value)
				return
			case unit != nil && !bytes.Equal(unit, lastUnit):
				lastUnit = unit
				batch.DeleteRange(unit, kv.GetPrefixEnd(unit))
			}
			batch.SetShared(key, value)
		})
		return c.writeBatch(batch, errors.Join(err, units.writeUnits(batch)))
	}, func() {
		c.config.Environment.RecordStoreWrite()
		done()
	})
}
