package derived

import (
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/protocol"
	"github.com/sulvane/sunreach/internal/shard"
	"github.com/sulvane/sunreach/internal/topology"
)

// ownerReadTimeout bounds a shared read, which no one viewer's context may cancel.
const ownerReadTimeout = 3 * time.Second

// completionSignal is the shard.Receiver of one call.
type completionSignal chan struct{}

func (c completionSignal) Complete([]*shard.Call) { close(c) }

func (s *Service) readFromOwner(target watchTarget) *sunreachv1.ReadResponse {
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: target.id}}}
	if target.isDrop {
		request.Query = &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: target.id}}
	}
	done := make(completionSignal)
	call := &shard.Call{Shard: topology.GetObjectShard(target.id), Query: request, Receiver: done}
	s.backend.Submit([]*shard.Call{call})
	select {
	case <-done:
	case <-time.After(ownerReadTimeout):
		return protocol.BuildReadError(command.CodeUnavailable, "the owner of id=%d did not answer within %v", target.id, ownerReadTimeout)
	}
	if call.Response == nil {
		return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&call.Result, s.layout, s.backend.GetCatalog())}
	}
	if listing := call.Response.GetListing(); listing != nil {
		// A watch has one format, and the index has no history.
		listing.History, listing.ConsistencyToken = nil, call.Response.GetConsistencyToken()
	}
	return call.Response
}

// WatchDrop waits for a drop to pass a version. All of the node's viewers share
// one read of the owner per watchInterval.
func (s *Service) WatchDrop(ctx context.Context, request *sunreachv1.WatchRequest) *sunreachv1.ReadResponse {
	s.queryCount.Add(1)
	watch, failure := s.newTranslator().TranslateWatch(request)
	if failure != nil {
		return buildFailure(failure)
	}
	for deadline := time.Now().Add(watch.Wait); ; {
		response := s.ownerReads.read(ctx, watchTarget{id: watch.ID, isDrop: true})
		if response.GetError() != nil || watch.IsSatisfiedBy(response.GetDrop().GetVersion()) || !time.Now().Before(deadline) {
			return response
		}
	}
}

// WatchListing waits for a listing to pass a version. An open listing comes
// from the index, and costs its owner nothing.
func (s *Service) WatchListing(ctx context.Context, request *sunreachv1.WatchRequest) *sunreachv1.ReadResponse {
	s.queryCount.Add(1)
	watch, failure := s.newTranslator().TranslateWatch(request)
	if failure != nil {
		return buildFailure(failure)
	}
	waitContext, cancel := context.WithTimeout(ctx, watch.Wait)
	defer cancel()
	if watch.AfterVersion != 0 {
		select {
		case <-time.After(watchInterval):
		case <-waitContext.Done():
		}
	}
	for {
		changed, unsubscribe := s.listingSignal.subscribe(watch.ID)
		response := s.readListing(ctx, watch)
		isFinished := response.GetError() != nil || watch.IsSatisfiedBy(response.GetListing().GetVersion()) || waitContext.Err() != nil
		if !isFinished {
			select {
			case <-changed:
			case <-waitContext.Done():
			}
		}
		if unsubscribe(); isFinished {
			return response
		}
	}
}

// readListing asks the owner only if the listing is closed, or if the index is
// behind what the viewer has seen.
func (s *Service) readListing(ctx context.Context, watch protocol.Watch) *sunreachv1.ReadResponse {
	owner := topology.GetObjectShard(watch.ID)
	read := s.beginIndexRead(ctx, topology.RegionSet(0).With(owner.Region()), watch.Token)
	document, exists := s.index.FindDocument(watch.ID)
	message := &sunreachv1.Listing{}
	if !exists || message.UnmarshalVT(document) != nil || message.GetVersion() < watch.AfterVersion || read.isShardExcluded(owner) {
		return s.ownerReads.read(ctx, watchTarget{id: watch.ID})
	}
	message.Unreachable = s.getStaleRegions(time.Now()).Contains(owner.Region())
	message.ConsistencyToken = s.finishIndexRead(read)
	return &sunreachv1.ReadResponse{ConsistencyToken: message.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_Listing{Listing: message}}
}
