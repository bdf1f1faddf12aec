package checker

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// maxAnnouncementError is how far the time of a shard that announces or ends a drop may be behind the clients'.
const maxAnnouncementError = time.Second

// drop is everything that the history says about one limited drop.
type drop struct {
	// terms is nil unless the history or the initial dump has the drop's creation.
	terms *sunreachv1.CreateDrop
	// creation is zero if the drop is older than the run.
	creation history.Call
	// initialSoldCount is the number of fixed-price copies sold before the run.
	initialSoldCount int
	isInitial        bool
	purchases        []operation
	reversals        []operation
	draw             drawRecord
	// listedWinners has the copies that reads have attributed to players.
	listedWinners  []soldCopy
	auctionWinners []topology.PlayerID
	// claims has the invocation times of the requests that may have been
	// admitted to a bucket with their funds.
	claims []hlc.Timestamp
	// firstSoldOut is the sold_out rejection that completed first.
	firstSoldOut *history.Write
	// soldCounts and versions have the reads. In versions, -1 is a drop_not_found.
	soldCounts, versions []observation
	// failedControls has the drop_not_found of controls, which also see an unannounced drop.
	failedControls []observation
	isCancelled    bool
	final          *sunreachv1.Drop
	// reschedules and endings have the successful reschedules, and the successful closes and cancellations.
	reschedules, endings []*history.Write
	// firstAnnounced is the read that first completed with the drop announced.
	firstAnnounced history.Call
}

// mayBeHidden reports whether call may find the drop unannounced.
func (c *checker) mayBeHidden(target *drop, call history.Call) bool {
	if target.terms.GetAnnouncesAt() == 0 {
		return false
	}
	// A reschedule moves only a pending announcement, so the final state has the time of the creator's.
	announcesAt := hlc.Timestamp(target.final.GetTerms().GetAnnouncesAt())
	if target.firstAnnounced.Completed != 0 && c.isBefore(target.firstAnnounced, call) {
		return false
	}
	// A gap defers the announcement, and a drop that ends meanwhile is never announced.
	if slices.Contains(c.final.ShardsWithGaps, topology.GetObjectCreator(target.final.GetDropId())) {
		return true
	}
	announcement := history.Call{Completed: announcesAt.Add(maxAnnouncementError)}
	hasEndedFirst := target.isInitial && target.final.GetUnannounced() ||
		slices.ContainsFunc(target.endings, func(ending *history.Write) bool { return !c.isBefore(announcement, ending.Call) })
	return hasEndedFirst || !c.isBefore(announcement, call)
}

// mayLackAuctions reports whether the announcement, at which a shard creates its auctions, may not have reached every shard by the end.
func (d *drop) mayLackAuctions() bool {
	return d.final.GetUnannounced() || d.terms.GetAnnouncesAt() != 0 && len(d.final.GetUnconfirmedRegions()) > 0
}

func (c *checker) addInitialDrop(source *sunreachv1.Drop) {
	c.drops.update(source.GetDropId(), func(target *drop) {
		target.terms, target.initialSoldCount, target.isInitial = source.GetTerms(), int(source.GetSoldCount()), true
		target.isCancelled = source.GetState() == "cancelled"
	})
}

func (c *checker) addDropWrite(decided operation) {
	request, response := decided.Request, decided.Response
	isSoldOut := hasCode(response.Error, command.CodeSoldOut)
	isClaim := decided.isOK || isSoldOut && !response.RejectedByFact || hasCode(response.Error, command.CodeDropClosed)
	isNotFound := hasCode(response.Error, command.CodeDropNotFound)
	if !isClaim && !isSoldOut && !isNotFound {
		return
	}
	c.drops.update(cmp.Or(request.GetBuyDrop().GetDropId(), request.GetEnterDraw().GetDropId(), request.GetControlDrop().GetDropId(), response.Id), func(target *drop) {
		switch action := request.GetControlDrop().GetAction(); {
		case isNotFound && request.GetControlDrop() != nil:
			target.failedControls = append(target.failedControls, observation{decided.Call, -1, -1})
		case isNotFound:
			target.versions = append(target.versions, observation{decided.Call, -1, -1})
		case request.GetBuyDrop() != nil:
			if isClaim {
				target.claims = append(target.claims, decided.Invoked)
			}
			if decided.isOK {
				target.purchases = append(target.purchases, decided)
			}
			if isSoldOut && (target.firstSoldOut == nil || decided.Completed < target.firstSoldOut.Completed) {
				target.firstSoldOut = decided.Write
			}
		case !decided.isOK:
		case request.GetCreateDrop() != nil:
			target.terms, target.creation = request.GetCreateDrop(), decided.Call
		default:
			target.isCancelled = target.isCancelled || action == sunreachv1.DropAction_DROP_ACTION_CANCEL
			switch action {
			case sunreachv1.DropAction_DROP_ACTION_RESCHEDULE:
				target.reschedules = append(target.reschedules, decided.Write)
			case sunreachv1.DropAction_DROP_ACTION_CLOSE, sunreachv1.DropAction_DROP_ACTION_CANCEL:
				target.endings = append(target.endings, decided.Write)
			}
		}
	})
}

func (c *checker) addDropRead(id uint64, read history.Read) {
	if hasCode(read.Response.Error, command.CodeDropNotFound) {
		c.drops.update(id, func(target *drop) { target.versions = append(target.versions, observation{read.Call, -1, -1}) })
	} else if view := read.Response.GetDrop(); view != nil {
		c.drops.update(id, func(target *drop) {
			target.draw.addView(view.GetDraw(), read.Call)
			if first := target.firstAnnounced; !view.Unannounced && (first.Completed == 0 || read.Completed < first.Completed) {
				target.firstAnnounced = read.Call
			}
			target.soldCounts = append(target.soldCounts, observation{read.Call, int64(view.SoldCount), int64(view.SoldCount)})
			target.versions = append(target.versions, observation{read.Call, int64(view.Version), int64(view.Version)})
		})
	}
}

// defineDropAuctions gives the auctioned copies their terms. Only their IDs and
// serials come from the dump.
func (c *checker) defineDropAuctions(id uint64, target *drop) {
	if target.terms == nil || target.final == nil {
		return
	}
	if len(target.final.AuctionListingIds) != int(target.terms.AuctionCount) {
		c.addViolation(ExactStock, "drop=%d has %d auctions, expected auction_count=%d", id, len(target.final.AuctionListingIds), target.terms.AuctionCount)
	}
	for index, listingID := range target.final.AuctionListingIds {
		c.listings.update(listingID, func(auction *listing) {
			if !target.isInitial {
				auction.terms = &listingTerms{
					creation: target.creation,
					item:     amount{c.findAssetID(target.terms.Item), target.final.FirstSerial + uint64(target.terms.StockCount) + uint64(index), 1},
					currency: c.findAssetID(target.terms.Currency), auction: target.terms.Auction, initial: listingState{phase: phaseOpen, quantity: 1},
				}
			}
			if auction.terms != nil && auction.final.serial != 0 && c.mayRenewAuctionSerial(target, listingID, auction.final.serial) {
				auction.terms.item.serial = auction.final.serial
			}
			if auction.terms != nil {
				auction.terms.drop = target
			}
		})
	}
}

func (c *checker) settleDrop(id uint64, target *drop) {
	switch {
	case target.terms == nil && (target.final != nil || len(target.purchases) > 0):
		c.addViolation(Conservation, "drop=%d has sales or a final state, but no request created it", id)
		return
	case target.terms == nil:
		return
	case target.final == nil:
		c.addViolation(Durability, "drop=%d is not in the final state", id)
		return
	}
	copies, isDetermined := c.settlePurchases(id, target), true
	if target.terms.Mode == sunreachv1.DropMode_DROP_MODE_DRAW {
		copies, isDetermined = c.settleDraw(id, target)
	} else if len(target.draw.entries) > 0 {
		c.addViolation(Rules, "drop=%d accepted an entry, but is not a draw", id)
	}
	c.settleReversals(id, target, copies, isDetermined)
	if !isDetermined {
		return
	}
	c.checkBuyers(id, target, copies)
	stockCount, soldCount := int(target.terms.StockCount), target.initialSoldCount+len(copies)
	if !target.isInitial {
		atomic.AddInt64(&c.coverage.DropStockCount, int64(stockCount)+int64(target.terms.AuctionCount))
		atomic.AddInt64(&c.coverage.DropSoldCount, int64(soldCount+len(target.auctionWinners)))
	}
	if soldCount > stockCount || int(target.final.SoldCount) > soldCount {
		c.addViolation(ExactStock, "drop=%d has stock_count=%d, %d purchases and final sold_count=%d", id, stockCount, soldCount, target.final.SoldCount)
	}
	if rejection := target.firstSoldOut; rejection != nil {
		claimCount := target.initialSoldCount
		for _, invoked := range target.claims {
			if !c.isBefore(rejection.Call, history.Call{Invoked: invoked}) {
				claimCount++
			}
		}
		if !rejection.Response.RejectedByFact {
			claimCount-- // The rejected request does not count against itself.
		}
		if claimCount < stockCount || soldCount < stockCount && !target.isCancelled {
			c.addViolation(ExactStock, "drop=%d with stock_count=%d answered sold_out after %d claims, and sold %d in the end: %s",
				id, stockCount, claimCount, soldCount, describeWrite(rejection))
		}
	}
	c.checkOrder("sold_count of drop", id, target.soldCounts)
	target.versions = slices.DeleteFunc(target.versions, func(read observation) bool { return read.upper < 0 && c.mayBeHidden(target, read.Call) })
	c.checkOrder("version of drop", id, slices.Concat(target.versions, target.failedControls, []observation{{target.creation, 0, -1}}))
}

// soldCopy is a fixed-price copy and its buyer.
type soldCopy struct {
	player topology.PlayerID
	serial uint64
}

func (c *checker) deliverCopy(terms *sunreachv1.CreateDrop, sold soldCopy) {
	c.creditPlayer(sold.player, amount{c.findAssetID(terms.Item), sold.serial, 1}, amount{asset: c.findAssetID(terms.Currency), quantity: -terms.Price})
}

func (c *checker) settlePurchases(id uint64, target *drop) (copies []soldCopy) {
	terms, serials := target.terms, map[uint64]bool{}
	for _, purchase := range target.purchases {
		response := purchase.Response
		if !target.isFixedPrice(response.Serial) && !c.mayRenewSerial(target, purchase) || serials[response.Serial] {
			c.addViolation(ExactStock, "drop=%d sold a serial twice or one outside its stock: %s", id, describeWrite(purchase.Write))
		}
		if response.Price != terms.Price || len(target.reschedules) == 0 && int64(getCellTime(response)) < terms.OpensAt || terms.Mode == sunreachv1.DropMode_DROP_MODE_DRAW {
			c.addViolation(Rules, "drop=%d with price=%d and opens_at=%d broke its terms: %s", id, terms.Price, terms.OpensAt, describeWrite(purchase.Write))
		}
		serials[response.Serial], copies = true, append(copies, soldCopy{purchase.player, response.Serial})
		c.deliverCopy(terms, copies[len(copies)-1])
	}
	return copies
}
