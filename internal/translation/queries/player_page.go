package queries

import (
	"bytes"
	"cmp"
	"math"
	"strconv"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// playerCursor has the first key of a page in each list of a Player. It is zero on the first page.
// A page token is a playerCursor, optionally followed by versionSeparator and the player's version on the first page.
type playerCursor [cursorCount]uint64

const (
	cursorAvailable = iota
	cursorClaimable
	// cursorPortion counts the entries of the first claimable asset that earlier
	// pages had. A sum above the greatest int64 has several.
	cursorPortion
	cursorPending
	cursorListings
	cursorBids
	cursorOffers
	cursorEntries
	cursorOrders
	cursorMail
	cursorCount

	// endKey follows the keys of every list.
	endKey = math.MaxUint64

	versionSeparator          = "v"
	typicalPageTokenSizeBytes = 32
)

// playerPosition is a parsed page token of get_player.
type playerPosition struct {
	cursor playerCursor
	// firstVersion is the player's version on the first page, or zero if the token has none.
	firstVersion uint64
}

// parsePlayerPosition reads a value written by formatToken.
func parsePlayerPosition(token string) (position playerPosition, failure *sunreachv1.ReadResponse) {
	if token == "" {
		return position, nil
	}
	rest, versionText, hasVersion := strings.Cut(token, versionSeparator)
	if hasVersion {
		var err error
		if position.firstVersion, err = strconv.ParseUint(versionText, 10, 64); err != nil || rest == "" {
			return position, buildPageTokenError(token)
		}
	}
	cursor := &position.cursor
	for index := range cursor {
		var field string
		var err error
		if field, rest, _ = strings.Cut(rest, "."); field == "" {
			cursor[index] = endKey
		} else if cursor[index], err = strconv.ParseUint(field, 10, 64); err != nil {
			return position, buildPageTokenError(token)
		}
	}
	if rest != "" {
		return position, buildPageTokenError(token)
	}
	return position, nil
}

// formatToken joins the keys with periods, and omits those of complete lists.
func (p *playerPosition) formatToken(buffer *[typicalPageTokenSizeBytes]byte) []byte {
	token := buffer[:0]
	for _, key := range p.cursor {
		if key != endKey {
			token = strconv.AppendUint(token, key, 10)
		}
		token = append(token, '.')
	}
	if token = bytes.TrimRight(token, "."); len(token) > 0 && p.firstVersion != 0 {
		token = strconv.AppendUint(append(token, versionSeparator...), p.firstVersion, 10)
	}
	return token
}

func (r *Reader) fillPlayer(response *sunreachv1.Player, owner *holdings.Player, filter []catalog.AssetID, position playerPosition, request *sunreachv1.GetPlayerRequest) {
	cursor, value, pageSize := position.cursor, &owner.Value, int(cmp.Or(request.GetPageSize(), DefaultInventoryPageSize))
	response.Player = r.arena.formatPlayer(r.Layout, r.GetPlayerID(owner.Key))
	response.Version, response.Frozen, response.LeaseEpoch = value.Version, value.IsFrozen, value.LeaseEpoch
	response.SystemAccount = r.Holdings.GetAccount(owner).IsSystem
	for _, predecessor := range r.Holdings.ListPredecessors(owner) {
		response.PreviousPlayers = append(response.PreviousPlayers, r.Layout.FormatPlayer(predecessor))
	}
	response.ChangedSinceFirstPage = position.firstVersion != 0 && position.firstVersion != value.Version
	if cursor == (playerCursor{}) {
		if !r.Superseded.OmitsVersionInPageTokens {
			position.firstVersion = value.Version
		}
		for _, debt := range r.Holdings.ListDebts(owner) {
			response.Debts = append(response.Debts, r.getTemporaryFormatter().buildAmount(debt))
		}
		for currency, sum := range r.Holdings.HeldFunds(owner) {
			for quantity := range sum.Portions {
				response.Held = r.arena.appendAmount(response.Held, r.getTemporaryFormatter().buildAmount(command.Amount{Asset: currency, Quantity: quantity}))
			}
		}
	}
	next := playerCursor{endKey, endKey, endKey, endKey, endKey, endKey, endKey, endKey, endKey, endKey}
	next[cursorAvailable] = r.fillInventoryPage(response, owner, filter, cursor[cursorAvailable], pageSize, request.GetKnownNameChecksum())
	budget := newPageBudget(min(pageSize, defaultPageSize))
	response.Claimable = r.buildClaimable(owner, &cursor, &next, newPageBudget(pageSize))
	if len(filter) == 0 {
		response.PendingRequests, next[cursorPending] = r.buildPendingRequests(owner, cursor[cursorPending], budget)
		if !request.GetIncludeListings() {
			cursor[cursorListings], cursor[cursorOrders], cursor[cursorMail] = endKey, endKey, endKey // A busy seller has thousands, and most reads are of busy players.
		}
		r.encodeEscrow(owner, &cursor, &next, budget)
	}
	if len(r.inventory.rows) > 0 {
		response.ProtoReflect().SetUnknown(r.arena.retainBytes(r.inventory.rows))
	}
	position.cursor = next
	var buffer [typicalPageTokenSizeBytes]byte
	response.NextPageToken = r.arena.copyText(position.formatToken(&buffer))
}

// scanIndex calls visit, which adds one row to budget, for the IDs from firstKey on, until budget is full. It returns the next ID, or endKey.
func (r *Reader) scanIndex(owner *holdings.Player, index holdings.Index, firstKey uint64, budget *pageBudget, visit func(id uint64)) uint64 {
	ids, nextKey := r.listIndexedIDs(owner, index, firstKey, max(budget.rowCount, 0))
	for position, id := range ids {
		if budget.isFull() {
			return id
		}
		if position%rowPrefetchCount == 0 {
			r.prefetchRows(index, ids[position:min(position+rowPrefetchCount, len(ids))])
		}
		visit(id)
	}
	return nextKey
}

// listIndexedIDs returns the first maxCount IDs from firstKey on, which are valid until its next call, and the next ID or endKey.
func (r *Reader) listIndexedIDs(owner *holdings.Player, index holdings.Index, firstKey uint64, maxCount int) (ids []uint64, nextKey uint64) {
	if firstKey == endKey || r.Holdings.CountIndexedIDs(owner, index) == 0 {
		return nil, endKey
	}
	if r.scannedIDs = r.Holdings.AppendIndexedIDs(r.scannedIDs[:0], owner, index, firstKey, maxCount+1); len(r.scannedIDs) > maxCount {
		return r.scannedIDs[:maxCount], r.scannedIDs[maxCount]
	}
	return r.scannedIDs, endKey
}

const rowPrefetchCount = 128

// prefetchRows overlaps the cache misses of the records that ids name, level by level.
func (r *Reader) prefetchRows(index holdings.Index, ids []uint64) {
	if len(ids) < 2 {
		return
	}
	visitLevel := func(addAddresses func(id uint64)) {
		for _, id := range ids {
			addAddresses(id)
		}
		r.PrefetchQueue.Flush()
	}
	switch index {
	case holdings.IndexPendingHolds, holdings.IndexLeadingHolds:
		visitLevel(r.Holds.PrefetchSlot)
		visitLevel(r.Holds.PrefetchRow)
	case holdings.IndexSerials, holdings.IndexClaimableSerials:
		visitLevel(r.Holdings.PrefetchItemSlot)
		visitLevel(r.Holdings.PrefetchItemRow)
	case holdings.IndexListings:
		visitLevel(r.Listings.PrefetchSlot)
		visitLevel(func(id uint64) { r.Listings.PrefetchRow(id) })
		visitLevel(func(id uint64) {
			prefetch.AddLine(&r.PrefetchQueue, r.Catalog.GetAsset(r.Listings.PrefetchRow(id).Value.Asset))
		})
	default:
	}
}

// buildClaimable has the order and the keys of fillInventoryPage.
func (r *Reader) buildClaimable(owner *holdings.Player, cursor, next *playerCursor, budget pageBudget) (amounts []*sunreachv1.Amount) {
	appendAmount := func(source command.Amount) {
		amounts = r.arena.appendAmount(amounts, r.getTemporaryFormatter().buildAmount(source))
		budget.addRow(getTextSize(amounts[len(amounts)-1]))
	}
	firstKey := cursor[cursorClaimable]
	for asset, sum := range r.Holdings.ClaimableStacksFrom(owner, catalog.AssetID(min(firstKey, math.MaxUint32))) {
		var portionIndex uint64
		for quantity := range sum.Portions {
			switch {
			case uint64(asset) < firstKey || uint64(asset) == firstKey && portionIndex < cursor[cursorPortion]:
			case budget.isFull():
				next[cursorClaimable], next[cursorPortion] = uint64(asset), portionIndex
				return amounts
			default:
				appendAmount(command.Amount{Asset: asset, Quantity: quantity})
			}
			portionIndex++
		}
	}
	next[cursorClaimable] = r.scanIndex(owner, holdings.IndexClaimableSerials, firstKey, &budget, func(serial uint64) {
		appendAmount(r.Holdings.ReadItem(serial, nil))
	})
	return amounts
}

func (r *Reader) buildPendingRequests(owner *holdings.Player, firstKey uint64, budget pageBudget) ([]*sunreachv1.PendingRequest, uint64) {
	var requests []*sunreachv1.PendingRequest
	nextKey := r.scanIndex(owner, holdings.IndexPendingHolds, firstKey, &budget, func(holdID uint64) {
		held, request := &r.Holds.Find(holdID).Value, r.arena.newPendingRequest()
		request.Operation, request.TargetId, request.Held = held.Operation.String(), held.Target, r.buildHeldAmount(held)
		request.Timestamp, request.OwnerShard = int64(held.CreatedAt), uint32(held.Decider)
		if objectid.IsShardTarget(held.Target) {
			request.TargetId = 0
		}
		request.OwnerRegion, requests = r.Layout[held.Decider.Region()].Name, r.arena.appendPendingRequest(requests, request)
		budget.addRow(0)
	})
	return requests, nextKey
}
