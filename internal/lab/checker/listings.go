package checker

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// listing is everything that the history says about one listing.
type listing struct {
	// terms is nil unless the history or the initial dump has the listing's creation.
	terms *listingTerms
	// accepted has the requests that got ok; rejected has the others that the
	// listing's state explains.
	accepted, rejected []listingRequest
	views              []listingView
	cachedViews        []cachedView
	final              listingView
	// isClosedInitially excludes a listing that ended before the run.
	isClosedInitially bool
}

type listingTerms struct {
	creation  history.Call
	seller    topology.PlayerID
	item      amount
	currency  catalog.AssetID
	unitPrice int64
	auction   *sunreachv1.AuctionTerms
	// askingPrice is the base of the deposit.
	askingPrice, deposit int64
	// The times are zero if the history does not determine them.
	createdAt, closesAt hlc.Timestamp
	// initial is the state at the start of the run.
	initial listingState
	// drop is set for an auctioned copy, which has no seller.
	drop *drop
	// isInitial says that the listing is older than the run.
	isInitial bool
}

type requestKind uint8

const (
	requestBuy requestKind = iota
	requestBid
	requestCancel
	requestRemove
)

type listingRequest struct {
	history.Call
	player              topology.PlayerID
	timestamp, cellTime hlc.Timestamp
	// price is the bid or max_unit_price, and charged the response's price.
	quantity, price, charged int64
	refundedDeposit          int64
	kind                     requestKind
	code                     command.Code
}

// listingState is what accepted requests and the close change.
type listingState struct {
	phase                sunreachv1.ListingState
	quantity, highestBid int64
	highestBidder        topology.PlayerID
}

// listingView is a read of a listing. Its phase is unspecified for listing_not_found.
type listingView struct {
	history.Call
	listingState
	closesAt hlc.Timestamp
	serial   uint64
}

func (c *checker) summarizeListing(source *sunreachv1.Listing) listingView {
	state := listingState{phase: source.GetState(), quantity: source.GetItem().GetQuantity(), highestBid: source.GetHighestBid()}
	if state.highestBid > 0 {
		state.highestBidder = c.parsePlayer(source.HighestBidder)
	}
	return listingView{listingState: state, closesAt: hlc.Timestamp(source.GetClosesAt()), serial: source.GetItem().GetSerial()}
}

func (c *checker) addListingCreation(decided operation, request *sunreachv1.CreateListing) {
	if !decided.isOK {
		return
	}
	terms := &listingTerms{
		creation: decided.Call, seller: decided.player, item: c.parseAmount(request.GetItem()), currency: c.findAssetID(request.GetCurrency()),
		unitPrice: request.GetUnitPrice(), auction: request.GetAuction(), deposit: decided.Response.Deposit,
		createdAt: hlc.Timestamp(decided.Response.Timestamp), closesAt: getCellTime(decided.Response) + hlc.Timestamp(request.GetDurationMs()*1000),
	}
	terms.askingPrice = cmp.Or(terms.auction.GetStartingBid(), terms.unitPrice*terms.item.quantity)
	terms.initial = listingState{phase: sunreachv1.ListingState_LISTING_STATE_OPEN, quantity: terms.item.quantity}
	c.defineListing(decided.Response.Id, terms)
}

func (c *checker) defineListing(id uint64, terms *listingTerms) {
	c.listings.update(id, func(target *listing) {
		if target.terms != nil || target.isClosedInitially {
			c.addViolation(Durability, "listing=%d was created twice", id)
		}
		target.terms = terms
	})
}

func (c *checker) addInitialListing(source *sunreachv1.Listing) {
	if source.GetState() != sunreachv1.ListingState_LISTING_STATE_OPEN || len(source.History) == 0 {
		c.listings.update(source.GetListingId(), func(target *listing) { target.isClosedInitially = true })
		return
	}
	created := source.History[len(source.History)-1]
	terms := &listingTerms{
		seller: c.parsePlayer(source.Seller), item: c.parseAmount(source.Item), currency: c.findAssetID(source.Currency), unitPrice: source.UnitPrice,
		auction: source.Auction, askingPrice: cmp.Or(source.Auction.GetStartingBid(), created.GetPrice()*created.GetQuantity()),
		initial: c.summarizeListing(source).listingState, isInitial: true,
	}
	terms.deposit = applyRate(c.rules[0].ListingDeposit, terms.askingPrice)
	c.defineListing(source.ListingId, terms)
}

// explainedRejections are the codes whose truth follows from a listing's terms and state.
var explainedRejections = []command.Code{
	command.CodeListingNotFound, command.CodeListingClosed, command.CodeListingHasBids, command.CodePriceTooHigh,
	command.CodeInsufficientQuantity, command.CodeBidTooLow,
}

func (c *checker) addListingRequest(decided operation, id uint64, request listingRequest) {
	request.Call, request.player = decided.Call, decided.player
	request.timestamp, request.cellTime, request.charged = hlc.Timestamp(decided.Response.Timestamp), getCellTime(decided.Response), decided.Response.Price
	request.refundedDeposit = decided.Response.Deposit
	if !decided.isOK {
		if request.code = protocol.FindCode(decided.Response.Error.GetCode()); !slices.Contains(explainedRejections, request.code) {
			return
		}
	}
	c.listings.update(id, func(target *listing) {
		if decided.isOK {
			target.accepted = append(target.accepted, request)
		} else {
			target.rejected = append(target.rejected, request)
		}
	})
}

func (c *checker) isListingSampled(id uint64) bool {
	return history.HashObject(id)%c.samplingInterval == 0
}

func (c *checker) addOwnListings(query *sunreachv1.ListPlayerListingsRequest, read history.Read) {
	for _, shown := range read.Response.GetListingPage().GetListings() {
		if shown.GetSeller() != query.GetPlayer() {
			c.addViolation(Rules, "the listings of player=%s include {%v}", query.GetPlayer(), shown)
		}
		c.addListingRead(shown.GetListingId(), shown, read)
	}
}

// addListingRead adds source, which is nil if read has an error, as the state of listing id.
func (c *checker) addListingRead(id uint64, source *sunreachv1.Listing, read history.Read) {
	if !c.isListingSampled(id) || source == nil && !hasCode(read.Response.Error, command.CodeListingNotFound) {
		return
	}
	view := c.summarizeListing(source)
	view.Call = read.Call
	c.listings.update(id, func(target *listing) { target.views = append(target.views, view) })
}
