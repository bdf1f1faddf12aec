package economy

import (
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// The types of the modules that State's methods and Output return.
type (
	// Holding is a quantity of value and where it is.
	Holding = holdings.Holding
	// Location says where a Holding is.
	Location = holdings.Location
	// Totals are a shard's running totals of one asset.
	Totals = holdings.Totals
	// Sum is an unsigned 128-bit total of quantities.
	Sum = holdings.Sum
	// ScoreChange is a change to one score of one player.
	ScoreChange = holdings.ScoreChange
	// Completion is the final result of a request that was pending.
	Completion = holds.Completion
	// Listing is the public part of a fixed-price offer or an auction.
	Listing = market.Listing
	// ListingImage is a Listing with the attributes of its unique item.
	ListingImage = market.Image
)

// The values of those types' enumerations.
const (
	LocationAvailable = holdings.LocationAvailable
	LocationClaimable = holdings.LocationClaimable
	LocationListing   = holdings.LocationListing
	LocationDeposit   = holdings.LocationDeposit
	LocationBid       = holdings.LocationBid
	LocationWaitlist  = holdings.LocationWaitlist
	LocationTrade     = holdings.LocationTrade
	LocationOrder     = holdings.LocationOrder
	LocationMail      = holdings.LocationMail
	LocationMessage   = holdings.LocationMessage

	ScoreBalance = holdings.ScoreBalance
	ScoreSales   = holdings.ScoreSales

	ListingOpen      = market.StateOpen
	ListingSold      = market.StateSold
	ListingCancelled = market.StateCancelled
	ListingExpired   = market.StateExpired
)
