package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// downloadStage names the records that a checkpointDownload requests.
type downloadStage int

const (
	stageMetadata downloadStage = iota
	stageLiveState
	stageUnsealedHistory
	// stageConfirmation repeats the metadata. If that is unchanged, all responses of one generation were of one checkpoint.
	stageConfirmation
)

// metadataKeys has the metadata and the checksums, which are adjacent.
var metadataKeys = kv.Ranges{{Lower: replicastore.MetadataKey, Upper: kv.GetPrefixEnd(replicastore.ChecksumsKey)}}

// checkpointDownload reads the stored checkpoint of one peer's replica, without its sealed history. A checkpoint
// has only committed entries, so the discarded replica's log continues any that is not before its own.
type checkpointDownload struct {
	salvage *stateSalvage
	// nextPeers are tried if this download fails.
	peer      topology.NodeID
	nextPeers []topology.NodeID
	stage     downloadStage
	scan      peerScan
	// unreceived are the stage's remaining keys, and received the records of the others.
	unreceived kv.Ranges
	received   []replicastore.Records
	// source is that of every response.
	source uint64
	// checkpoint has the records of the earlier stages.
	checkpoint *kv.Memory
	metadata   replicastore.Metadata
}

// startDownload ends the attempt if there are no peers.
func (s *stateSalvage) startDownload(peers []topology.NodeID) {
	if len(peers) == 0 {
		s.scheduleAttempt()
		return
	}
	s.download = &checkpointDownload{salvage: s, peer: peers[0], nextPeers: peers[1:], checkpoint: kv.NewMemory()}
	s.download.startStage(stageMetadata, metadataKeys)
}

func (d *checkpointDownload) startStage(stage downloadStage, ranges kv.Ranges) {
	d.stage, d.unreceived, d.received = stage, ranges, nil
	d.scan = newPeerScan(d.salvage.replica, ModeSalvaged, []topology.NodeID{d.peer}, ranges)
	d.advance()
}

func (d *checkpointDownload) advance() {
	s := d.salvage
	if len(d.unreceived) == 0 {
		d.finishStage()
	} else if d.scan.sendDueRequest(d.unreceived, s.discarded.checkpointIndex) { // That index brings the peer's next checkpoint forward.
		s.startDownload(d.nextPeers)
	}
}

func (d *checkpointDownload) receiveResponse(from topology.NodeID, response *Response) {
	if !d.scan.acceptResponse(from, response) {
		return
	}
	// An answer from a salvage copy has no source, and may lack records.
	if response.Source == 0 || d.source != 0 && response.Source != d.source {
		d.salvage.startDownload(d.nextPeers)
		return
	}
	d.source, d.unreceived, d.received = response.Source, d.unreceived.Subtract(response.Keys), append(d.received, slices.Clone(response.Records))
	d.advance()
}

func (d *checkpointDownload) finishStage() {
	s := d.salvage
	var next kv.Ranges
	s.runTask(func() (err error) {
		next, err = d.storeStage()
		return err
	}, func(err error) {
		switch s.isBusy = false; {
		case err != nil:
			s.replica.logger.Warn("cannot continue the discarded replica with a peer's checkpoint", "peer", d.peer, "error", err)
			s.startDownload(d.nextPeers)
		case d.stage == stageConfirmation:
			s.setResult(d.metadata, d.checkpoint)
		default:
			d.startStage(d.stage+1, next)
		}
	})
}

// storeStage adds the received records to the checkpoint, off the event loop, and returns the keys of the next stage.
func (d *checkpointDownload) storeStage() (next kv.Ranges, err error) {
	for _, records := range d.received {
		err = errors.Join(err, records.Visit(d.checkpoint.Set))
	}
	metadata, metadataError := replicastore.LoadMetadata(d.checkpoint)
	if err = errors.Join(err, metadataError); err != nil {
		return nil, err
	}
	config, own := &d.salvage.replica.node.config, d.salvage.discarded.metadata
	switch d.stage {
	case stageMetadata:
		if metadata.Applied.Index < own.Applied.Index {
			return nil, fmt.Errorf("it has index=%d, which is before index=%d", metadata.Applied.Index, own.Applied.Index)
		} else if !slices.ContainsFunc(own.Configuration.ListMembers(), func(member replicastore.ReplicaID) bool {
			return member.GetNode() == config.Node && metadata.Configuration.IsMember(member)
		}) {
			return nil, fmt.Errorf("the discarded replica is no member at index=%d", metadata.Applied.Index)
		}
		d.metadata = metadata
		return kv.Ranges{replicastore.MachineKeys}.Subtract(replicastore.AllHistory...), nil
	case stageLiveState:
		sealed, err := config.History.ListSealedRanges(d.checkpoint)
		return replicastore.AllHistory.Subtract(sealed...), err
	case stageUnsealedHistory:
		return metadataKeys, nil
	default:
		if metadata.Applied != d.metadata.Applied {
			return nil, fmt.Errorf("it has advanced from index=%d to index=%d", d.metadata.Applied.Index, metadata.Applied.Index)
		}
		return nil, nil
	}
}
