package derived

import (
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// ownerReadTimeout bounds a read that the event loop no longer answers because it has stopped.
const ownerReadTimeout = 3 * time.Second

// StartWatch begins a watch_listing or watch_drop query, and does not block. It
// calls answer once: with a response that must not be modified, or with nil soon
// after isCancelled has become true.
func (s *Service) StartWatch(request *sunreachv1.ReadRequest, admitter scheduler.Admitter, isCancelled func() bool, answer func(*sunreachv1.ReadResponse)) {
	s.queryCount.Add(1)
	parameters, isDrop := request.GetWatchListing(), request.GetWatchDrop() != nil
	if isDrop {
		parameters = request.GetWatchDrop()
	}
	translator := protocol.Translator{Layout: s.getLayout()} // newTranslator would allocate 1 KB for each of a drop's watchers.
	watch, failure := translator.TranslateWatch(parameters)
	if failure != nil {
		answer(s.buildValidationFailure(failure, translator.Layout))
		return
	}
	now, region := time.Now(), topology.GetObjectRegion(watch.ID)
	added := &viewer{
		afterVersion: watch.AfterVersion, required: hlc.Timestamp(watch.Token[region]), isRemoteListing: !isDrop && region != s.role.Load().region,
		deadline: now.Add(watch.Wait), admitter: admitter, isCancelled: isCancelled, answer: answer,
	}
	if !s.watches.addViewer(watchTarget{watch.ID, isDrop}, added, now) {
		s.shedCount.Add(1)
		answer(protocol.BuildReadError(command.CodeOverloaded, "the node has reached its limit of %d watches", maxViewerCount))
	}
}

// SetDropReaders implements server.Market.
func (s *Service) SetDropReaders(readForNode, readForRegion func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
	s.readDropForNode, s.readDropForRegion = readForNode, readForRegion
}

// observeIndex returns an open listing. The index has no closed listing and no drop.
func (s *Service) observeIndex(target watchTarget) *observation {
	if target.isDrop || !s.role.Load().isIndexNode {
		return nil
	}
	owner := s.getLayout().GetShardMap().GetObjectShard(target.id)
	view := s.takeIndexView()
	document, exists := s.index.FindDocument(target.id)
	listing := &sunreachv1.Listing{}
	if !exists || listing.UnmarshalVT(resolveAssetNames(document, s.backend.GetCatalog())) != nil {
		return nil
	}
	listing.Unreachable = view.isShardStale(owner)
	listing.ConsistencyToken = token.Format(uint8(owner.Region()), int64(s.mirror.GetChangeTimestamp(owner.Region())))
	response := &sunreachv1.ReadResponse{ConsistencyToken: listing.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_Listing{Listing: listing}}
	return &observation{response: response, version: listing.GetVersion(), watermark: view.getShardWatermark(owner)}
}

func (s *Service) observeOwner(target watchTarget) *observation {
	response := s.readFromOwner(target)
	listing := response.GetListing()
	if listing == nil {
		return &observation{response: response, version: response.GetDrop().GetVersion(), fallback: s.observePeerIndex(target, response.GetError())}
	}
	// A watch has one format, and the index has no history.
	listing.History, listing.ConsistencyToken = nil, response.GetConsistencyToken()
	return &observation{response: response, version: listing.GetVersion(), isFinal: isListingFinal(listing)}
}

// isListingFinal reports whether a read of listing can be cached. A drop's auction that ended without a bid can be hidden again.
func isListingFinal(listing *sunreachv1.Listing) bool {
	return listing.GetState() != sunreachv1.ListingState_LISTING_STATE_OPEN && (listing.GetDropId() == 0 || listing.GetHighestBid() > 0)
}

func (s *Service) readFromOwner(target watchTarget) *sunreachv1.ReadResponse {
	if target.isDrop {
		return s.readDropForNode(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: target.id}}})
	}
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: target.id}}}
	ctx, cancel := context.WithTimeout(context.Background(), ownerReadTimeout)
	defer cancel()
	call := &rpc.Call{Shard: s.getLayout().GetShardMap().GetObjectShard(target.id), Query: request}
	if synchronous.ExecuteCall(ctx, s.backend, call) != nil {
		return protocol.BuildReadError(command.CodeUnavailable, "the owner of id=%d did not answer within %v", target.id, ownerReadTimeout)
	}
	if call.Response == nil {
		return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&call.Result, s.getLayout(), s.backend.GetCatalog())}
	}
	return call.Response
}
