package apibench

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

// benchmarkCase is one operation. Its texts are requests in the protobuf text
// format, in which $player, $other, $new, $fresh, $id, $serial, $entry and
// $count are replaced.
type benchmarkCase struct {
	name string
	// text is the timed request: a read if isRead, and a write otherwise.
	text   string
	isRead bool
	// setup is a write that runs before the timed ones, and gives $id and $serial
	// their values: once for each, or once for all if isSetupShared.
	setup         string
	isSetupShared bool
	// purchase is a write that follows each setup, and replaces its $serial.
	purchase string
	// isAwaited says that a read fails until its setup has run its course.
	isAwaited bool
	// isLarge makes $player the player with the large inventory.
	isLarge bool
	// maxCount, if positive, limits the requests of an operation that is slow by design.
	maxCount int
}

const (
	oneGold       = `{asset: "gold" quantity: 1}`
	allGems       = `{asset: "gems" quantity: 1000000000000000}`
	mintGems      = `mint {reason: "seed" amounts ` + allGems + `}`
	listingFields = `item {asset: "copper_ore" quantity: 1} currency: "gold" duration_ms: 3600000`
	createListing = `create_listing {` + listingFields + ` unit_price: 100}`
	otherAuction  = `player: "$other" create_listing {` + listingFields + ` auction {starting_bid: 100}}`
	openTrade     = `open_trade {counterparty: "$other" duration_ms: 3600000 amounts ` + oneGold + `}`
	createDrop    = `create_drop {item: "phoenix_mount" currency: "gold" price: 1 stock_count: $count player_limit: $count}`
	createDraw    = `create_drop {item: "phoenix_mount" currency: "gold" price: 1 stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 3600000}`
	orderFields   = `asset: "copper_ore" currency: "gold" quantity: 1 `
	sellOrder     = `create_order {side: ORDER_SIDE_SELL ` + orderFields + `limit_unit_price: 100 duration_ms: 3600000}`
	mintUnique    = `mint {reason: "loot" amounts {asset: "sunblade" quantity: 1 attributes: "level=7"}}`
	redeemReceipt = `redeem_receipt {receipt_id: "store:$fresh" reason: "store" amounts ` + oneGold + `}`
	mintForFresh  = `player: "europe:1$fresh" mint {reason: "loot" amounts ` + oneGold + `}`
	otherMail     = `player: "$other" send_mail {recipient: "$player" text: "For you" currency: "gold" price: 1 duration_ms: 3600000 attachments ` + oneGold + `}`
	own           = `player: "$player" `
	operatorCount = 200
)

func listPlayerWrites() []benchmarkCase {
	return []benchmarkCase{
		{name: "transfer", text: own + `transfer {recipient: "$other" amounts ` + oneGold + `}`},
		{name: "transfer/unique", setup: own + mintUnique, text: own + `transfer {recipient: "$other" amounts {asset: "sunblade" serial: $serial}}`},
		{name: "exchange", text: own + `exchange {reason: "vendor" sink {asset: "copper_ore" quantity: 1} mint ` + oneGold + `}`},
		{name: "exchange/update", setup: own + mintUnique, text: own + `exchange {reason: "enchant" sink ` + oneGold + ` update {serial: $serial properties {key: "level" value: 8}}}`},
		{name: "mint", text: own + `mint {reason: "loot" amounts ` + oneGold + `}`},
		{name: "sink", text: own + `sink {reason: "repair" amounts ` + oneGold + `}`},
		{name: "create_listing", text: own + createListing},
		{name: "cancel_listing", setup: own + createListing, text: own + `cancel_listing {listing_id: $id}`},
		{name: "buy", setup: `player: "$other" ` + createListing, text: own + `buy {listing_id: $id quantity: 1 currency: "gold" max_unit_price: 100}`},
		{name: "bid", setup: otherAuction, text: own + `bid {listing_id: $id currency: "gold" amount: 100}`},
		{name: "buy_drop", maxCount: operatorCount, setup: createDrop, isSetupShared: true, text: own + `buy_drop {drop_id: $id}`},
		{name: "enter_draw", maxCount: operatorCount, setup: createDraw, text: own + `enter_draw {drop_id: $id}`},
		{name: "create_order/resting", text: own + strings.Replace(sellOrder, "100", "200", 1)},
		{name: "create_order", setup: `player: "$other" ` + sellOrder, text: own + `create_order {side: ORDER_SIDE_BUY ` + orderFields + `limit_unit_price: 200}`},
		{name: "cancel_order", setup: own + sellOrder, text: own + `cancel_order {order_id: $id}`},
		{name: "send_mail", text: own + `send_mail {recipient: "$other" text: "For you" duration_ms: 3600000 attachments ` + oneGold + `}`},
		{name: "accept_mail", setup: otherMail, text: own + `accept_mail {mail_id: $id}`},
		{name: "return_mail", setup: otherMail, text: own + `return_mail {mail_id: $id}`},
		{name: "redeem_receipt", text: own + redeemReceipt},
		{name: "reverse_receipt", setup: own + redeemReceipt, text: own + `reverse_receipt {receipt_id: "store:$fresh" reason: "chargeback" shortfall_policy: SHORTFALL_POLICY_DEBT}`},
		{name: "claim_deliveries", text: own + `claim_deliveries {}`},
		{name: "discard_deliveries", isLarge: true, text: own + `discard_deliveries {amounts {asset: "gems" quantity: 1}}`},
		{name: "abandon_key", text: own + `idempotency_key: "` + fundingKey + `" abandon_key {}`},
		{name: "acquire_lease", text: own + `acquire_lease {}`},
		{name: "open_trade", text: own + openTrade},
		{name: "offer_trade", setup: own + openTrade, text: `player: "$other" offer_trade {trade_id: $id amounts ` + oneGold + `}`},
		{name: "confirm_trade", setup: own + openTrade, text: own + `confirm_trade {trade_id: $id offer_version: 1}`},
		{name: "cancel_trade", setup: own + openTrade, text: own + `cancel_trade {trade_id: $id}`},
	}
}

func listOtherWrites() []benchmarkCase {
	return []benchmarkCase{
		{name: "transfer/256_amounts", maxCount: 1000, text: own + `transfer {recipient: "$other" ` + strings.Repeat("amounts "+oneGold, 256) + `}`},
		{name: "create_player", text: `player: "$new" create_player {}`},
		{name: "set_system_account", text: own + `set_system_account {enabled: false}`},
		{name: "move_player", setup: mintForFresh, text: `player: "europe:1$fresh" move_player {new_player: "europe:2$fresh"}`},
		{name: "erase_player", setup: mintForFresh, text: `player: "europe:1$fresh" erase_player {}`},
		{name: "create_drop", maxCount: operatorCount, text: createDrop},
		{name: "control_drop", maxCount: operatorCount, setup: createDrop, text: `control_drop {drop_id: $id action: DROP_ACTION_CANCEL}`},
		{
			name: "reverse_drop_sale", maxCount: 20, setup: createDrop, purchase: own + `buy_drop {drop_id: $id}`,
			text: own + `reverse_drop_sale {drop_id: $id serial: $serial}`,
		},
		{name: "freeze_player", text: own + `freeze_player {frozen: false}`},
		{name: "claw_back", text: own + `claw_back {reason: "exploit" shortfall_policy: SHORTFALL_POLICY_PARTIAL amounts ` + oneGold + `}`},
		{name: "remove_listing", setup: own + createListing, text: `remove_listing {listing_id: $id}`},
		{name: "set_switch", maxCount: operatorCount, text: `set_switch {feature: FEATURE_TRADING enabled: true}`},
		{name: "compensate", isLarge: true, text: own + `compensate {corrected_entry_id: $entry additional: true reason: "refund" mint ` + oneGold + `}`},
		{name: "update_catalog", maxCount: 20, text: `update_catalog {catalog_toml: ` + strconv.QuoteToASCII(string(catalog.GetDefaultFile())) + `}`},
	}
}

func listReads() []benchmarkCase {
	reads := []benchmarkCase{
		{name: "get_player", text: `get_player {player: "$player"}`},
		{name: "get_player/large/one_asset", isLarge: true, text: `get_player {player: "$player" assets: "gold"}`},
		{name: "get_player/large/page_1000", isLarge: true, maxCount: 200, text: `get_player {player: "$player"}`},
		{name: "get_player/large/page_10000", isLarge: true, maxCount: 20, text: `get_player {player: "$player" page_size: 10000}`},
		{name: "get_request_status", text: `get_request_status {player: "$player" idempotency_key: "` + fundingKey + `"}`},
		{name: "get_listing", setup: own + createListing, isSetupShared: true, text: `get_listing {listing_id: $id}`},
		{name: "get_drop", setup: createDrop, isSetupShared: true, text: `get_drop {drop_id: $id}`},
		{name: "list_drops", maxCount: 200, text: `list_drops {}`},
		{name: "get_switches", maxCount: 200, text: `get_switches {}`},
		{name: "list_operator_actions", maxCount: 200, text: `list_operator_actions {page_size: 20}`},
		{name: "list_drop_winners", maxCount: 200, setup: createDrop, isSetupShared: true, text: `list_drop_winners {drop_id: $id}`},
		{name: "list_draw_entries", maxCount: 200, setup: strings.Replace(createDraw, "3600000", "1", 1), isSetupShared: true, isAwaited: true, text: `list_draw_entries {drop_id: $id}`},
		{name: "get_trade", setup: own + openTrade, isSetupShared: true, text: `get_trade {trade_id: $id}`},
		{name: "get_order", setup: own + sellOrder, isSetupShared: true, text: `get_order {order_id: $id}`},
		{name: "list_player_orders", setup: own + sellOrder, text: `list_player_orders {player: "$player" page_size: 20}`, maxCount: 1000},
		{name: "get_order_book", setup: own + sellOrder, isSetupShared: true, text: `get_order_book {asset: "copper_ore" currency: "gold"}`},
		{name: "list_player_mail", setup: otherMail, text: `list_player_mail {player: "$player" page_size: 20}`, maxCount: 1000},
		{name: "list_trade_invitations", setup: own + openTrade, text: `list_trade_invitations {player: "$other" page_size: 20}`, maxCount: 1000},
		{name: "get_receipt", setup: own + redeemReceipt, text: `get_receipt {receipt_id: "store:$fresh"}`, maxCount: 1000},
		{name: "list_player_listings", text: `list_player_listings {player: "$player" page_size: 20}`},
		{name: "list_player_bids", text: `list_player_bids {player: "$player" page_size: 20}`},
		{name: "list_ledger_entries", text: `list_ledger_entries {player: "$player" page_size: 20}`},
		{name: "list_ledger_entries/large", isLarge: true, text: `list_ledger_entries {player: "$player" page_size: 20}`},
		{name: "get_item_history", maxCount: 200, setup: own + mintUnique, isSetupShared: true, text: `get_item_history {serial: $serial}`},
		{name: "search_listings", text: `search_listings {assets: "copper_ore" currency: "gold" page_size: 20}`},
		{name: "get_price_history", text: `get_price_history {asset: "copper_ore" currency: "gold"}`},
		{name: "get_leaderboard", text: `get_leaderboard {kind: "richest" currency: "gold" limit: 20}`},
		{name: "watch_listing", setup: own + createListing, isSetupShared: true, text: `watch_listing {id: $id}`},
		{name: "watch_drop", maxCount: 200, setup: createDrop, isSetupShared: true, text: `watch_drop {id: $id}`},
	}
	for index := range reads {
		reads[index].isRead = true
	}
	return reads
}

// listCases returns the reads first, so that they see only the seeded world.
func listCases() []benchmarkCase {
	cases := append(append(listReads(), listPlayerWrites()...), listOtherWrites()...)
	for _, large := range listPlayerWrites() {
		large.name, large.isLarge = fmt.Sprint(large.name, "/large"), true
		cases = append(cases, large)
	}
	return cases
}
