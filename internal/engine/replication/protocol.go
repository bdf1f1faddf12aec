package replication

import (
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
)

// protocol has what a node sends differently from one cluster version to the next; see selectProtocol.
// A node reads the messages of every protocol, because nodes learn of a finalization at different
// times, and a transfer ends in the protocol in which it began.
type protocol struct {
	encodeStatus     func(replicaStatus) message
	startLogTransfer func(*catchUp) logTransfer
	snapshotEncoding catchup.Encoding
	historyCopyMode  repair.Mode
	// hasFastFailover enables liveness reports and early elections.
	hasFastFailover bool
	// demotesSilentVoters permits suspended learners, and the substitution of a lost voter that two voters need.
	demotesSilentVoters bool
	// reportsWithheldShare adds a withheldReport to each conditionReport.
	reportsWithheldShare bool
	// reusesHistory lets a replica keep its history when it installs a snapshot.
	reusesHistory bool
	// hasTombstones enables tombstones, the absenceCheck and invitations.
	hasTombstones bool
	// omitsUncommittedEntriesFromReports enables getReportedLast.
	omitsUncommittedEntriesFromReports bool
	// reportsHeldStep enables heldStepReport.
	reportsHeldStep bool
	// relaysReports enables the reportRelay.
	relaysReports bool
	// copiesLogWithoutLeader enables the logCopier.
	copiesLogWithoutLeader bool
	// inheritsSnapshots lets a snapshot continue after its sender's leadership.
	inheritsSnapshots bool
	// storesChecksums adds replicastore.Checksums to each checkpoint, and enables the salvage of a discarded replica's state.
	storesChecksums bool
	// hasPeersThatRankHosts means that no peer hands a shard to a slower host.
	hasPeersThatRankHosts bool
}

func newCurrentProtocol() protocol {
	current := newVersion4Protocol()
	current.hasTombstones = true
	current.omitsUncommittedEntriesFromReports = true
	current.reportsHeldStep = true
	current.relaysReports = true
	current.copiesLogWithoutLeader = true
	current.inheritsSnapshots = true
	current.storesChecksums = true
	current.hasPeersThatRankHosts = true
	return current
}

func newVersion4Protocol() protocol {
	return protocol{
		encodeStatus:         func(status replicaStatus) message { return status },
		startLogTransfer:     startArchiveTransfer,
		snapshotEncoding:     catchup.CurrentEncoding{},
		historyCopyMode:      repair.ModeTransfer,
		hasFastFailover:      true,
		demotesSilentVoters:  true,
		reportsWithheldShare: true,
		reusesHistory:        true,
	}
}
