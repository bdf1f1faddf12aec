package derived

import (
	"context"
	"math/rand/v2"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/protocol"
	"github.com/sulvane/sunreach/internal/shard"
	"github.com/sulvane/sunreach/internal/topology"
)

// ownerReadTimeout bounds a shared read, which no one viewer's context may cancel.
const ownerReadTimeout = 3 * time.Second

// maxViewerCount leaves part of the server's limit on waiting queries to searches.
const maxViewerCount = 100_000

// spreadPerViewer spreads the answers to n viewers over n times this long. One
// change wakes them all, and a burst of them would queue ahead of the event loop.
const spreadPerViewer = 20 * time.Microsecond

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

func (s *Service) runWatch(ctx context.Context, request *sunreachv1.WatchRequest,
	wait func(context.Context, protocol.Watch) *sunreachv1.ReadResponse,
) *sunreachv1.ReadResponse {
	s.queryCount.Add(1)
	watch, failure := s.newTranslator().TranslateWatch(request)
	if failure != nil {
		return buildFailure(failure)
	}
	defer s.viewerCount.Add(-1)
	if s.viewerCount.Add(1) > maxViewerCount {
		return protocol.BuildReadError(command.CodeOverloaded, "the node has reached its limit of %d watches", maxViewerCount)
	}
	return wait(ctx, watch)
}

// delayViewer sleeps for minimum plus a random share of the spread, or until ctx ends.
func (s *Service) delayViewer(ctx context.Context, minimum time.Duration) {
	select {
	case <-time.After(minimum + rand.N(time.Duration(s.viewerCount.Load())*spreadPerViewer)):
	case <-ctx.Done():
	}
}

// WatchDrop waits for a drop to pass a version. All of the node's viewers share
// one read of the owner per watchInterval.
func (s *Service) WatchDrop(ctx context.Context, request *sunreachv1.WatchRequest) *sunreachv1.ReadResponse {
	return s.runWatch(ctx, request, s.waitForDrop)
}

func (s *Service) waitForDrop(ctx context.Context, watch protocol.Watch) *sunreachv1.ReadResponse {
	for deadline := time.Now().Add(watch.Wait); ; {
		response := s.ownerReads.read(ctx, watchTarget{id: watch.ID, isDrop: true})
		if response.GetError() != nil || watch.IsSatisfiedBy(response.GetDrop().GetVersion()) || !time.Now().Before(deadline) {
			s.delayViewer(ctx, 0)
			return response
		}
	}
}

// WatchListing waits for a listing to pass a version. An open listing comes
// from the index, and costs its owner nothing.
func (s *Service) WatchListing(ctx context.Context, request *sunreachv1.WatchRequest) *sunreachv1.ReadResponse {
	return s.runWatch(ctx, request, s.waitForListing)
}

func (s *Service) waitForListing(ctx context.Context, watch protocol.Watch) *sunreachv1.ReadResponse {
	waitContext, cancel := context.WithTimeout(ctx, watch.Wait)
	defer cancel()
	if watch.AfterVersion != 0 {
		s.delayViewer(waitContext, watchInterval)
	}
	for {
		changed, unsubscribe := s.listingSignal.subscribe(watch.ID)
		response := s.readListing(ctx, watch)
		isFinished := response.GetError() != nil || watch.IsSatisfiedBy(response.GetListing().GetVersion()) || waitContext.Err() != nil
		if !isFinished {
			select {
			case <-changed:
				s.delayViewer(waitContext, 0)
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
