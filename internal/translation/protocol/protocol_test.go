package protocol

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

var testLayout = topology.Layout{{Name: "europe", ShardCount: 6}, {Name: "oceania", ShardCount: 6}}

func newTranslator() *Translator {
	return &Translator{Layout: testLayout, Catalog: catalog.GetDefault()}
}

func TestEveryOperationTranslates(t *testing.T) {
	translator := newTranslator()
	for name, request := range protocoltest.BuildWrites(t, "europe:1") {
		translated, failure := translator.TranslateWrite(request)
		if failure != nil {
			t.Errorf("%s: %v", name, failure)
		} else if translated.Operation.String() != name || !translated.IsValid(testLayout) {
			t.Errorf("%s translated to %+v", name, translated)
		}
	}
}

func TestInvalidWriteNamesFieldAndValue(t *testing.T) {
	const gold = `{asset: "gold" quantity: 1}`
	translator := newTranslator()
	for operation, expected := range map[string]string{
		``: `operation is required`,
		`transfer {recipient: "europe" amounts ` + gold + `}`:                                                          `transfer.recipient="europe" is not of the form region:account`,
		`transfer {recipient: "europe:2"}`:                                                                             `transfer.amounts has 0 elements; expected 1 to 256`,
		`transfer {recipient: "europe:2" amounts ` + gold + ` amounts {asset: "gold" quantity: -1}}`:                   `transfer.amounts[1].quantity=-1 must be at least 1`,
		`sink {reason: "r" amounts {asset: "gold" quantity: -9223372036854775808}}`:                                    `sink.amounts[0].quantity=-9223372036854775808 must be at least 1`,
		`sink {reason: "r" amounts {asset: "Gold" quantity: 1}}`:                                                       `unknown_asset: sink.amounts[0].asset="Gold" is not in the catalog`,
		`sink {reason: "r" amounts {asset: "sunblade" quantity: 1}}`:                                                   `sink.amounts[0].serial is required`,
		`mint {amounts ` + gold + `}`:                                                                                  `mint.reason is required`,
		`mint {reason: "a\nb" amounts ` + gold + `}`:                                                                   `mint.reason="a\nb" contains a control character`,
		`mint {reason: "r" amounts {asset: "gold" quantity: 1 serial: 4}}`:                                             `mint.amounts[0].serial=4 is set`,
		`mint {reason: "r" amounts [{asset: "sunblade" quantity: 600}, {asset: "sunblade" quantity: 600}]}`:            `mint.amounts[1].quantity=600 exceeds the limit`,
		`exchange {reason: "r"}`:                                                                                       `exchange.sink and mint are both empty`,
		`create_listing {item ` + gold + ` currency: "copper_ore" unit_price: 1 duration_ms: 1}`:                       `create_listing.currency="copper_ore" is of kind stackable; expected currency`,
		`create_listing {currency: "gold" unit_price: 1 duration_ms: 1}`:                                               `create_listing.item.asset is required`,
		`create_listing {item ` + gold + ` currency: "gems" duration_ms: 1 auction {starting_bid: 5 buyout_price: 4}}`: `create_listing.auction.buyout_price=4 must be at least starting_bid=5`,
		`create_listing {item ` + gold + ` currency: "gems" duration_ms: 1 auction {starting_bid: 5 extension_ms: 4}}`: `create_listing.auction.max_extension_ms=0 must be at least 1`,
		`buy {listing_id: 1 quantity: 1 currency: "gold"}`:                                                             `buy.max_unit_price=0 must be at least 1`,
		`bid {listing_id: 18446744073709551615 currency: "gold" amount: 1}`:                                            `bid.listing_id=18446744073709551615 is not an ID of this world`,
		`create_drop {item: "sunblade" currency: "gold" price: 1 stock_count: 1 region_weights {region: "mars"}}`:      `create_drop.region_weights[0].region="mars" is unknown`,
		`control_drop {drop_id: 1 action: 257}`:                                                                        `control_drop.action=257 is not an action`,
		`update_catalog {catalog_toml: "bad = 1"}`:                                                                     `update_catalog.catalog_toml: line 1: unknown key "bad"`,
		`create_player {} wait_ms: 30001`:                                                                              `wait_ms=30001 must be at most 30000`,
	} {
		var request sunreachv1.WriteRequest
		if err := prototext.Unmarshal([]byte(`player: "europe:1" idempotency_key: "k" `+operation), &request); err != nil {
			t.Fatal(err)
		}
		if _, failure := translator.TranslateWrite(&request); failure == nil || !strings.Contains(failure.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", operation, failure, expected)
		}
	}
}

func TestWriteResponse(t *testing.T) {
	for expectedText, result := range map[string]command.Result{
		`outcome: OUTCOME_OK timestamp: 36 id: 7 deposit: 2 consistency_token: ".10"`: {
			Code: command.CodeOK, Operation: command.OperationCreateListing, Timestamp: 36, Reference: 7, Value: 2, Region: 1},
		`outcome: OUTCOME_OK version: 3 serial: 7 price: 2`: {
			Code: command.CodeOK, Operation: command.OperationBuyDrop, Version: 3, Reference: 7, Value: 2},
		`outcome: OUTCOME_PENDING`: {Code: command.CodePending, Operation: command.OperationBid, Reference: 7},
		`outcome: OUTCOME_REJECTED error {code: "insufficient_funds" asset: "gold" value: 4
			message: "the player has too little of a currency: asset=gold available=4"}`: {
			Code: command.CodeInsufficientFunds, Asset: 1, Value: 4},
		`outcome: OUTCOME_REFUSED error {code: "region_unreachable" region: "oceania" retry_after_ms: 100
			message: "the region that must decide is unreachable: region=oceania"}`: {
			Code: command.CodeRegionUnreachable, Operation: command.OperationBuy, Region: 1},
	} {
		var expected sunreachv1.WriteResponse
		if err := prototext.Unmarshal([]byte(expectedText), &expected); err != nil {
			t.Fatal(err)
		}
		if actual := BuildWriteResponse(&result, testLayout, catalog.GetDefault()); !proto.Equal(actual, &expected) {
			t.Errorf("response to %+v = %v, expected %v", result, actual, &expected)
		}
	}
}

// FuzzTranslateWrite checks that the state machine accepts whatever the API does.
func FuzzTranslateWrite(f *testing.F) {
	for _, request := range protocoltest.BuildWrites(f, "europe:1") {
		encoded, _ := request.MarshalVT()
		f.Add(encoded)
	}
	translator := newTranslator()
	f.Fuzz(func(t *testing.T, data []byte) {
		var request sunreachv1.WriteRequest
		if request.UnmarshalVT(data) != nil {
			return
		}
		translated, failure := translator.TranslateWrite(&request)
		if failure != nil {
			return
		}
		var decoded command.Command
		if err := decoded.Decode(translated.Append(nil)); err != nil || !decoded.IsValid(testLayout) {
			t.Fatalf("accepted request %v decodes to invalid command %+v (%v)", &request, decoded, err)
		}
	})
}

func FuzzValidateRead(f *testing.F) {
	for _, request := range protocoltest.BuildReads("europe:1") {
		encoded, _ := request.MarshalVT()
		f.Add(encoded)
	}
	translator := newTranslator()
	f.Fuzz(func(t *testing.T, data []byte) {
		var request sunreachv1.ReadRequest
		if request.UnmarshalVT(data) != nil {
			return
		}
		if shard, hasShard, failure := translator.ValidateRead(&request); failure == nil && hasShard && !testLayout.HasShard(shard) {
			t.Fatalf("request %v is routed to absent shard %v", &request, shard)
		}
	})
}

func TestCatalogUpdateNeitherResetsNorPrunesSilently(t *testing.T) {
	file := string(catalog.GetDefaultFile())
	onlyAssets, _, _ := strings.Cut(file, "[market]")
	shorter := strings.Replace(file, `"168h"`, `"1h"`, 1)
	for update, expected := range map[*sunreachv1.UpdateCatalog]string{
		{CatalogToml: onlyAssets, ConfirmPruning: true}: "market.sale_fee_basis_points: 500 -> 0",
		{CatalogToml: shorter}:                          "confirm with confirm_pruning",
		{CatalogToml: shorter, ConfirmPruning: true}:    "",
	} {
		translator := newTranslator()
		translated, failure := translator.TranslateWrite(&sunreachv1.WriteRequest{IdempotencyKey: "k", Operation: &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: update}})
		if failure != nil {
			t.Fatal(failure)
		}
		// The shard makes this comparison, with what the command carries.
		err := catalog.CheckChanges(translator.listCatalogChanges(translated), translated.IsPruningConfirmed, confirmationFieldName)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}
