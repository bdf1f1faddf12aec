package derived

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxPeerObservationCount bounds the running relays of watches. The scheduler admits thousands of remote reads at once, since
// they wait for the WAN, but during a cut each becomes a call within the region.
const maxPeerObservationCount = 256

// maxPeerObservationWait is the part of relayTimeout for which a relay may wait for a slot. The remainder lets its call detect silent peers.
const maxPeerObservationWait = relayTimeout - minPeerSilence

// maxPeerObservationWaitCount bounds the repetitions of that wait behind peers that are busy, but answer.
const maxPeerObservationWaitCount = 4

// acquireObservationSlot adds an element to peerObservations, and returns the deadline of the relay's call.
func (s *Service) acquireObservationSlot() (deadline time.Time, isAcquired bool) {
	for range maxPeerObservationWaitCount {
		startedAt := time.Now()
		select {
		case s.peerObservations <- struct{}{}:
			return startedAt.Add(relayTimeout), true
		case <-time.After(maxPeerObservationWait):
		}
		if !slices.ContainsFunc(s.role.Load().peers, func(peer *relayPeer) bool { return peer.hasAnsweredSince(startedAt) }) {
			break
		}
	}
	return time.Time{}, false
}

// observePeerIndex returns an index node's observation of a listing whose owner's read has ended
// in failure. It returns nil if the node has a whole index itself, or no peer has answered with the listing in time.
func (s *Service) observePeerIndex(target watchTarget, failure *sunreachv1.Error) *observation {
	current, code := s.role.Load(), protocol.FindCode(failure.GetCode())
	// The viewers of an isolated node must move to another.
	if target.isDrop || code != command.CodeRegionUnreachable && code != command.CodeUnavailable || !relaysWatches(current.world) || s.isIndexComplete() || s.backend.IsIsolated() {
		return nil
	}
	deadline, isAcquired := s.acquireObservationSlot()
	if !isAcquired {
		return nil
	}
	defer func() { <-s.peerObservations }()
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	// The role may have got a substitute during the wait.
	frame := invokePeers[grpccodec.Frame](ctx, s.role.Load(), methodObserveListing, &grpccodec.Frame{Data: binary.AppendUvarint(nil, target.id)})
	if frame == nil || len(frame.Data) == 0 {
		return nil
	}
	decoder, response := wire.NewDecoder(frame.Data), &sunreachv1.ReadResponse{}
	watermark := hlc.Timestamp(decoder.ReadUint64())
	if response.UnmarshalVT(decoder.ReadBytes()) != nil || response.GetListing() == nil {
		return nil
	}
	// The peer may reach the owner, but this node's viewers may not be able to act on the listing.
	response.GetListing().Unreachable = response.GetListing().GetUnreachable() || code == command.CodeRegionUnreachable
	return &observation{response: response, version: response.GetListing().GetVersion(), watermark: watermark}
}

// answerListingObservation serves methodObserveListing.
func (s *Service) answerListingObservation(decode func(any) error) (any, error) {
	var request grpccodec.Frame
	if err := decode(&request); err != nil {
		return nil, err
	}
	id, _ := binary.Uvarint(request.Data)
	if _, exists := s.getLayout().GetShardMap().FindObjectShard(id); !exists || s.backend.GetCatalog() == nil {
		return nil, errNoIndex
	}
	observed := s.observeIndex(watchTarget{id: id})
	switch {
	case observed != nil:
		data := binary.LittleEndian.AppendUint64(nil, uint64(observed.watermark))
		return &grpccodec.Frame{Data: wire.AppendBytes(data, grpccodec.AppendMessage(nil, observed.response))}, nil
	case s.isIndexComplete():
		return &grpccodec.Frame{}, nil
	default:
		return nil, errNoIndex
	}
}
