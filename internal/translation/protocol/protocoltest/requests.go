// Package protocoltest builds one valid request of every kind, so that a test
// of "every operation" covers an operation as soon as the schema has it.
package protocoltest

import (
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
)

const gold = `{asset: "gold" quantity: 5}`

var operationTexts = map[string]string{
	"transfer":           `recipient: "europe:2" amounts ` + gold,
	"exchange":           `reason: "craft" sink ` + gold + ` mint {asset: "sunblade" quantity: 1 attributes: "+3"}`,
	"mint":               `reason: "loot" amounts ` + gold,
	"sink":               `reason: "repair" amounts {asset: "sunblade" serial: 1}`,
	"create_listing":     `item {asset: "copper_ore" quantity: 2} currency: "gold" auction {starting_bid: 3} duration_ms: 1000`,
	"cancel_listing":     `listing_id: 1`,
	"buy":                `listing_id: 1 quantity: 1 currency: "gold" max_unit_price: 3`,
	"bid":                `listing_id: 1 currency: "gold" amount: 3`,
	"buy_drop":           `drop_id: 1`,
	"create_player":      ``,
	"claim_deliveries":   ``,
	"abandon_key":        ``,
	"acquire_lease":      ``,
	"open_trade":         `counterparty: "oceania:2" duration_ms: 1000 amounts ` + gold,
	"offer_trade":        `trade_id: 1 amounts ` + gold,
	"confirm_trade":      `trade_id: 1 offer_version: 1`,
	"cancel_trade":       `trade_id: 1`,
	"create_order":       `side: ORDER_SIDE_BUY asset: "copper_ore" quantity: 5 currency: "gold" limit_unit_price: 3 duration_ms: 1000`,
	"cancel_order":       `order_id: 1`,
	"redeem_receipt":     `receipt_id: "store:1" reason: "store" amounts ` + gold,
	"reverse_receipt":    `receipt_id: "store:1" reason: "chargeback" shortfall_policy: SHORTFALL_POLICY_DEBT`,
	"claw_back":          `reason: "exploit" shortfall_policy: SHORTFALL_POLICY_PARTIAL amounts ` + gold,
	"send_mail":          `recipient: "europe:2" currency: "gems" price: 1 text: "For you" duration_ms: 1000 attachments ` + gold,
	"accept_mail":        `mail_id: 1`,
	"return_mail":        `mail_id: 1`,
	"set_system_account": `enabled: true`,
	"move_player":        `new_player: "oceania:2"`,
	"erase_player":       ``,
	"enter_draw":         `drop_id: 1`,
	"reverse_drop_sale":  `drop_id: 1 serial: 1`,
	"create_drop":        `item: "sunblade" currency: "gold" price: 3 stock_count: 2`,
	"control_drop":       `drop_id: 1 action: DROP_ACTION_RESCHEDULE opens_at: 5`,
	"freeze_player":      `frozen: true`,
	"remove_listing":     `listing_id: 1`,
	"set_switch":         `feature: FEATURE_MINT_REASON reason: "loot"`,
	"compensate":         `corrected_entry_id: 1 reason: "refund" mint ` + gold,
	"update_catalog":     `catalog_toml: ` + strconv.QuoteToASCII(string(catalog.GetDefaultFile())),
	"discard_deliveries": `amounts ` + gold,
}

// BuildWrites returns a valid write by player for each operation, by field
// name. It fails the test if the schema has an operation without an example.
func BuildWrites(t testing.TB, player string) map[string]*sunreachv1.WriteRequest {
	requests := map[string]*sunreachv1.WriteRequest{}
	fields := (&sunreachv1.WriteRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		name, request := string(fields.Get(index).Name()), &sunreachv1.WriteRequest{}
		text, found := operationTexts[name]
		if err := prototext.Unmarshal([]byte(name+"{"+text+"}"), request); err != nil || !found {
			t.Fatalf("operation %s has no valid example: %v", name, err)
		}
		if request.IdempotencyKey = name; name != "update_catalog" {
			request.Player = player
		}
		requests[name] = request
	}
	return requests
}

// BuildReads returns a read of each query, by field name, filled in by FillRequest.
func BuildReads(player string) map[string]*sunreachv1.ReadRequest {
	requests := map[string]*sunreachv1.ReadRequest{}
	fields := (&sunreachv1.ReadRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("query").Fields()
	for index := range fields.Len() {
		request := &sunreachv1.ReadRequest{}
		FillRequest(request.ProtoReflect().Mutable(fields.Get(index)).Message(), player)
		requests[string(fields.Get(index).Name())] = request
	}
	return requests
}

// FillRequest sets the fields of a read that name a player, a key or an object.
func FillRequest(message protoreflect.Message, player string) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Name() == "player":
			message.Set(field, protoreflect.ValueOfString(player))
		case field.Name() == "players":
			message.Mutable(field).List().Append(protoreflect.ValueOfString(player))
		case message.Descriptor().Name() == "GetOrderBookRequest" && field.Kind() == protoreflect.StringKind:
			message.Set(field, protoreflect.ValueOfString(map[protoreflect.Name]string{"asset": "copper_ore", "currency": "gold"}[field.Name()]))
		case field.Name() == "idempotency_key", field.Name() == "receipt_id":
			message.Set(field, protoreflect.ValueOfString("key"))
		case field.Kind() == protoreflect.Uint64Kind && (strings.HasSuffix(string(field.Name()), "_id") || field.Name() == "serial"):
			message.Set(field, protoreflect.ValueOfUint64(1))
		}
	}
}
