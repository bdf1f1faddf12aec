package command

// Outcome says what became of an attempt. The values equal the API's.
type Outcome uint8

// The outcomes.
const (
	OutcomeOK Outcome = iota + 1
	// OutcomeRejected is final and committed under the key.
	OutcomeRejected
	// OutcomeRefused means that this attempt has no effect, now or later.
	OutcomeRefused
	OutcomePending
	OutcomeUnknown
	// OutcomeError means that the attempt was not executed and its key is not consumed.
	OutcomeError
)

// Code is a stable result code. The values are part of the stored format, so
// new codes go at the end. Zero is not a code.
type Code uint8

// The codes, each with the fields of Result that explain it.
const (
	CodeOK Code = iota + 1
	CodePending
	CodeUnknown
	CodeOverloaded
	CodeUnavailable
	CodeRegionUnreachable // Region
	CodeOutboxFull
	CodeNeedsLookup // internal: the engine repeats the command with evidence. Reference: the target of a drop lookup
	CodeRateLimited
	CodeInvalidArgument
	CodeUnauthenticated
	CodePermissionDenied
	CodeKeyConflict
	CodeKeyExpired
	CodeKeyInFuture
	CodeKeyNotFound
	CodeStaleLease   // Reference: the current epoch
	CodeUnknownAsset // Asset
	CodeInternal
	CodePlayerNotFound
	CodePlayerExists
	CodePlayerFrozen
	CodeVersionMismatch   // Version
	CodeInsufficientFunds // Asset, Value: the available quantity
	CodeInsufficientItems // Asset, Value: the available quantity, Reference: the serial
	CodeBalanceLimit      // Asset, Value: the limit
	CodeAmountOverflow
	CodeSelfTransfer
	CodeNotTradable // Asset, Reference: the serial, if only that item is soulbound
	CodeFeatureDisabled
	CodeListingNotFound
	CodeListingClosed
	CodeWrongListingKind
	CodeOwnListing
	CodeNotSeller
	CodeListingHasBids
	CodeCurrencyMismatch     // Asset: the listing's currency
	CodePriceTooHigh         // Value: the unit price
	CodeInsufficientQuantity // Value: the remaining quantity
	CodeBidTooLow            // Value: a lower bound of the least acceptable bid
	CodeDropNotFound
	CodeDropNotOpen // Value: opens_at
	CodeDropPaused
	CodeDropClosed
	CodeDropAlreadyOpen
	CodeSoldOut
	CodePlayerLimit // Value: the limit
	CodeTradeNotFound
	CodeTradeClosed
	CodeNotTradeParty
	CodeOfferChanged // Value: the current version
	CodeInvalidCatalog
	CodeInvalidDuration // Value: the maximum in milliseconds
	CodeItemNotFound
	CodeCursorExpired
	CodeEntryNotFound
	CodeUpgradeNotFinalized // Value: the cluster version that the request needs
	CodeIDRateLimited
	CodeKeyAbandoned
	CodeKeyRedirect // internal: the engine repeats the command under the key in Reference and Value
	CodeAlreadyCompensated
	CodePartyFrozen
	CodeEscrowChanged
	CodeNotClaimable // Asset, Value: the claimable quantity
	CodeInventoryFull
	CodeWrongDropMode
	CodeNotEligible // Asset: the eligibility asset, unless the region is excluded
	CodeSaleNotFound
	CodeDrawNotDecided
	CodeQuotaExceeded // Reference: the Quota, Value: its limit
	CodeListingSuspended
	CodeItemVersionMismatch // Asset, Reference: the serial, Value: its version
	CodeTooManyProperties   // Asset, Reference: the serial, Value: the limit
	CodeOrderNotFound
	CodeOrderClosed
	CodeSelfTrade
	CodeOrderPending
	CodeReceiptRedeemed // see NewPlayerResult
	CodeReceiptReversed
	CodeReceiptNotFound
	CodeMailNotFound
	CodePlayerBusy // see NewBusyResult
	CodePlayerMoving
	CodePlayerMoved // see NewPlayerResult
	CodePlayerErased
	CodeNeedsKeyProbe // internal: see KeyProbe, and NewPlayerResult
	CodeKeyIsUnused   // internal: see KeyProbe
	// CodeCount exceeds every code.
	CodeCount
)

type codeDescription struct {
	name    string
	outcome Outcome
	message string
}

var codeDescriptions = [CodeCount]codeDescription{
	0:                        {"unspecified", OutcomeUnknown, "the result has no known code"},
	CodeOK:                   {"ok", OutcomeOK, "the write is committed"},
	CodePending:              {"pending", OutcomePending, "the request is recorded and its owner's decision has not come back"},
	CodeUnknown:              {"unknown", OutcomeUnknown, "the attempt may or may not take effect"},
	CodeOverloaded:           {"overloaded", OutcomeRefused, "too many requests are queued for this key, or its shard's disks are nearly full"},
	CodeUnavailable:          {"unavailable", OutcomeRefused, "the shard has no leader, or has yet to receive something that the request needs"},
	CodeRegionUnreachable:    {"region_unreachable", OutcomeRefused, "the region that must decide is unreachable"},
	CodeOutboxFull:           {"outbox_full", OutcomeRefused, "too many transfers are queued for delivery"},
	CodeNeedsLookup:          {"needs_lookup", OutcomeRefused, "the request needs a lookup of its idempotency key on disk, or of its drop at the creator"},
	CodeRateLimited:          {"rate_limited", OutcomeRefused, "the token's request rate is exceeded"},
	CodeQuotaExceeded:        {"quota_exceeded", OutcomeRefused, "the tokens of the player have reached a quota"},
	CodeInvalidArgument:      {"invalid_argument", OutcomeError, "a field is invalid"},
	CodeUnauthenticated:      {"unauthenticated", OutcomeError, "the token is missing, expired or invalid"},
	CodePermissionDenied:     {"permission_denied", OutcomeError, "the token does not permit the operation"},
	CodeKeyConflict:          {"key_conflict", OutcomeError, "the idempotency key was used with other parameters"},
	CodeKeyExpired:           {"key_expired", OutcomeError, "the idempotency key is older than the retention"},
	CodeKeyInFuture:          {"key_in_future", OutcomeError, "the idempotency key's time is too far in the future"},
	CodeKeyAbandoned:         {"key_abandoned", OutcomeRejected, "no write was executed under the idempotency key, and none will be; a service finds one of a player token only with include_player_writes"},
	CodeKeyRedirect:          {"key_redirect", OutcomeRefused, "the request is recorded under another ID of its idempotency key"},
	CodeKeyNotFound:          {"key_not_found", OutcomeError, "no request is recorded under the idempotency key"},
	CodeStaleLease:           {"stale_lease", OutcomeError, "lease_epoch is not the player's current epoch"},
	CodeUnknownAsset:         {"unknown_asset", OutcomeError, "the asset is not in the catalog, or is of the wrong kind"},
	CodeInternal:             {"internal", OutcomeError, "the server failed to read its data"},
	CodePlayerNotFound:       {"player_not_found", OutcomeRejected, "the player does not exist"},
	CodePlayerExists:         {"player_exists", OutcomeRejected, "the player already exists"},
	CodePlayerFrozen:         {"player_frozen", OutcomeRejected, "the player is frozen"},
	CodeVersionMismatch:      {"version_mismatch", OutcomeRejected, "expected_version is not the player's version"},
	CodeInsufficientFunds:    {"insufficient_funds", OutcomeRejected, "the player has too little of a currency"},
	CodeInsufficientItems:    {"insufficient_items", OutcomeRejected, "the player does not have the items"},
	CodeBalanceLimit:         {"balance_limit", OutcomeRejected, "the balance would exceed the asset's limit"},
	CodeAmountOverflow:       {"amount_overflow", OutcomeRejected, "quantity times price exceeds 2^63-1"},
	CodeSelfTransfer:         {"self_transfer", OutcomeRejected, "the counterparty is the acting player"},
	CodeNotTradable:          {"not_tradable", OutcomeRejected, "the asset is soulbound"},
	CodeFeatureDisabled:      {"feature_disabled", OutcomeRejected, "an operator has switched the operation off"},
	CodeListingNotFound:      {"listing_not_found", OutcomeRejected, "the listing does not exist"},
	CodeListingClosed:        {"listing_closed", OutcomeRejected, "the listing is sold, cancelled or expired"},
	CodeWrongListingKind:     {"wrong_listing_kind", OutcomeRejected, "buy needs a fixed-price listing, and bid needs an auction"},
	CodeOwnListing:           {"own_listing", OutcomeRejected, "a seller cannot buy or bid on their own listing"},
	CodeNotSeller:            {"not_seller", OutcomeRejected, "only the seller can cancel the listing"},
	CodeListingHasBids:       {"listing_has_bids", OutcomeRejected, "an auction with a bid cannot be cancelled by its seller"},
	CodeCurrencyMismatch:     {"currency_mismatch", OutcomeRejected, "the listing is priced in another currency"},
	CodePriceTooHigh:         {"price_too_high", OutcomeRejected, "the listing's unit price exceeds max_unit_price"},
	CodeInsufficientQuantity: {"insufficient_quantity", OutcomeRejected, "the listing, or the order book within the limit, has fewer units than requested"},
	CodeBidTooLow:            {"bid_too_low", OutcomeRejected, "the bid is below the least acceptable bid"},
	CodeDropNotFound:         {"drop_not_found", OutcomeRejected, "the drop does not exist"},
	CodeDropNotOpen:          {"drop_not_open", OutcomeRejected, "the drop has not opened yet"},
	CodeDropPaused:           {"drop_paused", OutcomeRejected, "the drop is paused"},
	CodeDropClosed:           {"drop_closed", OutcomeRejected, "the drop is closed or cancelled"},
	CodeDropAlreadyOpen:      {"drop_already_open", OutcomeRejected, "a drop cannot be rescheduled after it has opened, or postponed in the last second before that"},
	CodeSoldOut:              {"sold_out", OutcomeRejected, "every copy is sold or claimed by a funded request"},
	CodePlayerLimit:          {"player_limit", OutcomeRejected, "the player has reached the drop's per-player limit"},
	CodeTradeNotFound:        {"trade_not_found", OutcomeRejected, "the trade does not exist"},
	CodeTradeClosed:          {"trade_closed", OutcomeRejected, "the trade is committed, cancelled or expired"},
	CodeNotTradeParty:        {"not_trade_party", OutcomeRejected, "the player is not a party to the trade"},
	CodeOfferChanged:         {"offer_changed", OutcomeRejected, "offer_version is not the trade's current version"},
	CodeInvalidCatalog:       {"invalid_catalog", OutcomeRejected, "the catalog removes or redefines an existing asset"},
	CodeInvalidDuration:      {"invalid_duration", OutcomeRejected, "the duration, with an auction's max_extension_ms, exceeds the catalog's max_listing_duration"},
	CodeItemNotFound:         {"item_not_found", OutcomeError, "no unique item has the serial"},
	CodeCursorExpired:        {"cursor_expired", OutcomeError, "the ledger entries that follow the cursor are no longer retained"},
	CodeAlreadyCompensated:   {"already_compensated", OutcomeRejected, "corrected_entry_id has a compensation; set additional to add to it"},
	CodeEntryNotFound:        {"entry_not_found", OutcomeRejected, "corrected_entry_id is not in the player's ledger"},
	CodePartyFrozen:          {"party_frozen", OutcomeRejected, "value in escrow belongs to a frozen player"},
	CodeEscrowChanged:        {"escrow_changed", OutcomeRejected, "the leading bid or trade offer that the request adds to was replaced first"},
	CodeNotClaimable:         {"not_claimable", OutcomeRejected, "the amount is not among the player's claimable deliveries"},
	CodeInventoryFull:        {"inventory_full", OutcomeRejected, "the inventory has too few free slots"},
	CodeIDRateLimited:        {"id_rate_limited", OutcomeRefused, "the shard was restored too recently to issue that many IDs"},
	CodeWrongDropMode:        {"wrong_drop_mode", OutcomeRejected, "buy_drop needs a first-come drop, and enter_draw needs a draw"},
	CodeNotEligible:          {"not_eligible", OutcomeRejected, "the drop excludes the player's region, or the player lacks its eligibility asset"},
	CodeSaleNotFound:         {"sale_not_found", OutcomeRejected, "the player did not get that copy from the drop, or its sale is already reversed"},
	CodeDrawNotDecided:       {"draw_not_decided", OutcomeError, "the drop is not a draw whose winners have been decided"},
	CodeListingSuspended:     {"listing_suspended", OutcomeRejected, "closes_at has passed, and the auction's shard is checking whether trading was off during its downtime"},
	CodeItemVersionMismatch:  {"item_version_mismatch", OutcomeRejected, "expected_item_version is not the item's version"},
	CodeTooManyProperties:    {"too_many_properties", OutcomeRejected, "the update would give the item too many properties"},
	CodeOrderNotFound:        {"order_not_found", OutcomeRejected, "the player has no order with that ID"},
	CodeOrderClosed:          {"order_closed", OutcomeRejected, "the order is filled, cancelled or expired"},
	CodeSelfTrade:            {"self_trade", OutcomeRejected, "the order would rest at a price that crosses another order of the player"},
	CodeOrderPending:         {"order_pending", OutcomeRefused, "the book has yet to decide the order's creation"},
	CodeReceiptRedeemed:      {"receipt_redeemed", OutcomeRejected, "the receipt has been redeemed"},
	CodeReceiptReversed:      {"receipt_reversed", OutcomeRejected, "the receipt has been reversed"},
	CodeReceiptNotFound:      {"receipt_not_found", OutcomeError, "the receipt has been neither redeemed nor reversed"},
	CodeMailNotFound:         {"mail_not_found", OutcomeRejected, "the mail is not in the player's mailbox: it has not arrived, or is accepted, returned or expired"},
	CodePlayerBusy:           {"player_busy", OutcomeRejected, "the player has something that must end first"},
	CodePlayerMoving:         {"player_moving", OutcomeRefused, "the player's move has not finished"},
	CodePlayerMoved:          {"player_moved", OutcomeRejected, "the player has moved to another ID"},
	CodePlayerErased:         {"player_erased", OutcomeRejected, "the player has been erased"},
	CodeNeedsKeyProbe:        {"needs_key_probe", OutcomeRefused, "the idempotency key may have a result under the player's previous ID"},
	CodeKeyIsUnused:          {"key_is_unused", OutcomeRefused, "the idempotency key has no result under the player's previous IDs"},
	CodeUpgradeNotFinalized:  {"upgrade_not_finalized", OutcomeError, "the request needs a later cluster version; an operator must run `sunreach upgrade finalize`"},
}

func (c Code) getDescription() *codeDescription {
	if c >= CodeCount {
		c = 0
	}
	return &codeDescriptions[c]
}

// String returns the code's name in the API.
func (c Code) String() string { return c.getDescription().name }

// Outcome returns the outcome of a write that has this code.
func (c Code) Outcome() Outcome { return c.getDescription().outcome }

// Message explains the code, without the values of a particular request.
func (c Code) Message() string { return c.getDescription().message }
