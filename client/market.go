package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// maxWatchWait is the longest wait that a node accepts.
	maxWatchWait = 30 * time.Second
	// defaultWatchWait is what a node applies to a watch without wait_ms.
	defaultWatchWait = time.Second
	// watchWaitMilliseconds is the length of each long poll of an iterator.
	watchWaitMilliseconds = 5000
)

// getWatchWait returns how long a node may hold request, which is zero unless it is a watch.
func getWatchWait(request *sunreachv1.ReadRequest) time.Duration {
	for _, watch := range [...]*sunreachv1.WatchRequest{request.GetWatchListing(), request.GetWatchDrop()} {
		if watch != nil {
			return max(time.Duration(watch.GetWaitMs())*time.Millisecond, defaultWatchWait)
		}
	}
	return 0
}

// watchState is what a retry needs of a watch's request, which the caller may modify after Submit.
type watchState struct {
	// wait is zero unless the call is a watch.
	wait   time.Duration
	isDrop bool
	// encodedLength is that of the request without a remaining wait.
	encodedLength int
}

func (call *Call) recordWatch() {
	if watch := cmp.Or(call.Read.GetWatchListing(), call.Read.GetWatchDrop()); watch != nil {
		wait := cmp.Or(time.Duration(watch.GetWaitMs())*time.Millisecond, defaultWatchWait)
		call.watch = watchState{wait: wait, isDrop: call.Read.GetWatchDrop() != nil, encodedLength: len(call.encoded)}
	}
}

// encodeRemainingWait subtracts the time since Submit from a watch's wait_ms,
// because the call's deadline allows for only one whole wait. An invalid wait stays invalid.
func (call *Call) encodeRemainingWait(now time.Duration) {
	if call.watch.wait == 0 || call.watch.wait > maxWatchWait || now <= call.submittedAt {
		return
	}
	// A wait_ms of zero would not be encoded.
	watch := &sunreachv1.WatchRequest{WaitMs: uint32(max(1, (call.submittedAt + call.watch.wait - now).Milliseconds()))}
	addition := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: watch}}
	if call.watch.isDrop {
		addition.Query = &sunreachv1.ReadRequest_WatchDrop{WatchDrop: watch}
	}
	call.encoded = grpccodec.AppendMessage(call.encoded[:call.watch.encodedLength], addition)
}

// appendSessionToken adds the session's consistency token to an encoded query
// on derived data that has none. Protobuf merges concatenated messages, so the
// caller's request stays unmodified.
func (call *Call) appendSessionToken() {
	if call.Session == nil {
		return
	}
	var fields tokenFields
	var requestToken string
	switch query := call.Read.GetQuery().(type) {
	case *sunreachv1.ReadRequest_SearchListings:
		fields, requestToken = searchTokenFields, query.SearchListings.GetConsistencyToken()
	case *sunreachv1.ReadRequest_GetPriceHistory:
		fields, requestToken = priceHistoryTokenFields, query.GetPriceHistory.GetConsistencyToken()
	case *sunreachv1.ReadRequest_WatchListing:
		fields, requestToken = watchTokenFields, query.WatchListing.GetConsistencyToken()
	case *sunreachv1.ReadRequest_GetLeaderboard:
		fields, requestToken, call.isLeaderboard = leaderboardTokenFields, query.GetLeaderboard.GetConsistencyToken(), true
	default:
		return
	}
	if merged, isValid := call.mergeRequestToken(requestToken); isValid {
		const typicalSizeBytes = 128
		text := merged.Append(make([]byte, 0, typicalSizeBytes))
		call.encoded = protowire.AppendTag(call.encoded, fields.query, protowire.BytesType)
		call.encoded = protowire.AppendVarint(call.encoded, uint64(protowire.SizeTag(fields.token)+protowire.SizeBytes(len(text))))
		call.encoded = protowire.AppendBytes(protowire.AppendTag(call.encoded, fields.token, protowire.BytesType), text)
	}
}

// tokenFields has the number of a query in ReadRequest, and that of its consistency_token.
type tokenFields struct{ query, token protowire.Number }

func findTokenFields[Query proto.Message](name protoreflect.Name) tokenFields {
	return tokenFields{grpccodec.GetFieldNumber[*sunreachv1.ReadRequest](name), grpccodec.GetFieldNumber[Query]("consistency_token")}
}

var (
	searchTokenFields       = findTokenFields[*sunreachv1.SearchListingsRequest]("search_listings")
	priceHistoryTokenFields = findTokenFields[*sunreachv1.GetPriceHistoryRequest]("get_price_history")
	leaderboardTokenFields  = findTokenFields[*sunreachv1.GetLeaderboardRequest]("get_leaderboard")
	watchTokenFields        = findTokenFields[*sunreachv1.WatchRequest]("watch_listing")

	leaderboardField            = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("leaderboard")
	leaderboardResultTokenField = grpccodec.GetFieldNumber[*sunreachv1.Leaderboard]("consistency_token")
)

// findLeaderboardToken returns the token of an encoded response's leaderboard, which the envelope does not have.
func findLeaderboardToken(response []byte) string {
	_, board, _ := grpccodec.CutField(response, leaderboardField)
	_, text, _ := grpccodec.CutField(board, leaderboardResultTokenField)
	return string(text)
}

// mergeRequestToken returns the merge of the session's token and the request's
// own. A malformed token stays in the request, for the node to reject.
func (call *Call) mergeRequestToken(requestToken string) (merged token.Token, isValid bool) {
	merged, err := token.Parse(requestToken)
	if err != nil {
		return merged, false
	}
	session := call.Session
	if session.isShared && requestToken != "" {
		call.untrustedToken = new(merged)
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	merged.Merge(*session.selectToken(call.isLeaderboard))
	return merged, true
}

// SearchListings returns one page of open listings. It is at least as recent as
// everything that the session has written or read, except in the page's MissingRegions.
func (s *Session) SearchListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) (*sunreachv1.ListingPage, error) {
	response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: request}})
	return response.GetListingPage(), err
}

// GetPriceHistory returns an item type's recent sale prices.
func (s *Session) GetPriceHistory(ctx context.Context, request *sunreachv1.GetPriceHistoryRequest) (*sunreachv1.PriceHistory, error) {
	response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPriceHistory{GetPriceHistory: request}})
	return response.GetPriceHistory(), err
}

// GetLeaderboard returns the top players of a region or of the world. The ranking is at least as
// recent as the session's earlier ones, except in the regions that it marks as stale.
func (s *Session) GetLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) (*sunreachv1.Leaderboard, error) {
	response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetLeaderboard{GetLeaderboard: request}})
	return response.GetLeaderboard(), err
}

// WatchListing yields a listing's current state and then later ones, at most
// five a second. It ends after a closed listing or an error, such as ctx's.
func (s *Session) WatchListing(ctx context.Context, listingID uint64) iter.Seq2[*sunreachv1.Listing, error] {
	return watchVersions(listingID, func(request *sunreachv1.WatchRequest) (*sunreachv1.Listing, bool, error) {
		response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: request}})
		return response.GetListing(), response.GetListing().GetState() != sunreachv1.ListingState_LISTING_STATE_OPEN, err
	})
}

// WatchDrop is WatchListing for a drop. It ends once the drop is sold out or cancelled,
// or is closed and has no waiter or open auction left.
func (s *Session) WatchDrop(ctx context.Context, dropID uint64) iter.Seq2[*sunreachv1.Drop, error] {
	return watchVersions(dropID, func(request *sunreachv1.WatchRequest) (*sunreachv1.Drop, bool, error) {
		response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: request}})
		return response.GetDrop(), hasDropEnded(response.GetDrop()), err
	})
}

func hasDropEnded(drop *sunreachv1.Drop) bool {
	if drop.GetState() != "closed" {
		return drop.GetState() == "sold_out" || drop.GetState() == "cancelled"
	}
	maySell := func(bucket *sunreachv1.DropBucket) bool { return bucket.GetWaitingCount() > 0 || bucket.GetStale() }
	return drop.GetDraw() != nil || drop.GetOpenAuctionCount() == 0 && !slices.ContainsFunc(drop.GetBuckets(), maySell)
}

type watchedState interface {
	proto.Message
	GetVersion() uint64
}

// watchVersions compares whole states, because marks such as stale change under one version.
func watchVersions[State watchedState](id uint64,
	poll func(*sunreachv1.WatchRequest) (state State, isFinal bool, err error),
) iter.Seq2[State, error] {
	return func(yield func(State, error) bool) {
		for previous := *new(State); ; {
			state, isFinal, err := poll(&sunreachv1.WatchRequest{Id: id, AfterVersion: previous.GetVersion(), WaitMs: watchWaitMilliseconds})
			if err != nil || isFinal {
				yield(state, err)
				return
			}
			current := cloneWithoutToken(state)
			if !proto.Equal(current, previous) && !yield(state, nil) {
				return
			}
			previous = current
		}
	}
}

func cloneWithoutToken[State watchedState](state State) State {
	clone := proto.CloneOf(state)
	if fields := clone.ProtoReflect(); fields.IsValid() {
		fields.Clear(fields.Descriptor().Fields().ByName("consistency_token"))
	}
	return clone
}
