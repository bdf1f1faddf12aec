package jsoninput

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var (
	write  proto.Message = (*sunreachv1.WriteRequest)(nil)
	batch  proto.Message = (*sunreachv1.BatchRequest)(nil)
	events proto.Message = (*sunreachv1.StreamEventsRequest)(nil)
)

func newMessage(example proto.Message) proto.Message { return example.ProtoReflect().New().Interface() }

var acceptedInputs = []struct {
	message proto.Message
	// expected is what protojson accepts for the same message.
	input, expected string
}{
	{write, `{"buy": {"listing_id": 1154328879490400409}}`, `{"buy": {"listing_id": "1154328879490400409"}}`},
	{write, `{"buy": {"listingId": 9.007199254740991e15, "quantity": 2.0}}`, `{"buy": {"listing_id": "9007199254740991", "quantity": 2}}`},
	{write, `{"idempotency_key": "1.5e18", "player": "\u0031e18"}`, `{"idempotency_key": "1.5e18", "player": "1e18"}`},
	{write, `{"buy": {"listing_id": "1154328879490400500", "quantity": 1000000000000000000}}`, `{"buy": {"listing_id": "1154328879490400500", "quantity": "1000000000000000000"}}`},
	{write, `{"create_player": [ ], "buy": null}`, `{"create_player": {}}`},
	{write, `{"claim_deliveries": {"amounts": {}}}`, `{"claim_deliveries": {}}`},
	{write, `[]`, `{}`},
	{batch, `{"write_ids": [1, 2], "writes": [{"acquire_lease": []}, []]}`, `{"write_ids": [1, 2], "writes": [{"acquire_lease": {}}, {}]}`},
	{events, `{"players": ["a:1"], "after_versions": []}`, `{"players": ["a:1"]}`},
}

func TestUnmarshalAcceptsExactIntegersAndEmptyTables(t *testing.T) {
	t.Parallel()
	for _, test := range acceptedInputs {
		decoded, expected := newMessage(test.message), newMessage(test.message)
		if err := errors.Join(Unmarshal([]byte(test.input), decoded), protojson.Unmarshal([]byte(test.expected), expected)); err != nil || !proto.Equal(decoded, expected) {
			t.Errorf("%s gives {%v} and error=%v, expected {%v}", test.input, decoded, err, expected)
		}
	}
}

func TestOptionAcceptsRoundedIDsButNoFloatingPointLiteral(t *testing.T) {
	t.Parallel()
	options, request := Options{AcceptsRoundedIDs: true}, &sunreachv1.WriteRequest{}
	if err := options.Unmarshal([]byte(`{"buy": {"listing_id": 1154328879490400500}}`), request); err != nil || request.GetBuy().GetListingId() != 1154328879490400500 {
		t.Errorf("request = {%v} and error = %v, expected the exact ID", request, err)
	}
	if err := options.Unmarshal([]byte(`{"buy": {"listing_id": 1.1543288794904005e+18}}`), request); err == nil {
		t.Error("a floating-point literal was accepted")
	}
}

var refusedInputs = []struct {
	message         proto.Message
	input, expected string
	sparesRetry     bool
}{
	{write, `{"buy": {"listing_id": 1.1543288794904005e+18}}`, `buy.listing_id=1.1543288794904005e+18 is a floating-point number`, true},
	{write, `{"buy": {"listing_id": 2.8147497671067e+14}}`, `buy.listing_id=2.8147497671067e+14 has an exponent`, true},
	{write, `{"sink": {"amounts": [{"serial": "2.81475E14"}]}}`, `sink.amounts[0].serial="2.81475E14" has an exponent`, true},
	{write, `{"buy":{"listingId":"1.1543288794904005E18"}}`, `buy.listing_id="1.1543288794904005E18" is a floating-point number`, true},
	{write, `{"buy": {"listing_id": "\u0031e18"}}`, `buy.listing_id="\u0031e18" is a floating-point number`, true},
	{write, `{"buy": {"listing_id": 9007199254740992.0}}`, `buy.listing_id=9007199254740992.0 is a floating-point number`, true},
	{write, `{"buy": {"listing_id": 1154328879490400500}}`, `buy.listing_id=1154328879490400500 is a JSON number that may be another ID`, true},
	{write, `{"sink": {"amounts": [{"serial": 1154328879490400512}]}}`, `sink.amounts[0].serial=1154328879490400512 is a JSON number`, true},
	{write, `{"compensate":{"correctedEntryId":1154328879490400500}}`, `compensate.corrected_entry_id=1154328879490400500 is a JSON number`, true},
	{write, `{"buy": {"quantity": -1e18}}`, `buy.quantity=-1e18 is a floating-point number`, true},
	{batch, `{"read_ids": [1,1e17]}`, `read_ids[1]=1e17 is a floating-point number`, true},
	{batch, `{"writes": [[], {"bid": {"listing_id": 1e18}}]}`, `writes[1].bid.listing_id=1e18 is a floating-point number`, false},
	{events, `{"after_versions": {"a:1": 1e18}}`, `after_versions["a:1"]=1e18 is a floating-point number`, true},
	{events, `{"after_versions": {"a:1": -1}}`, `after_versions["a:1"]=-1 is not an integer from 0 to 18446744073709551615`, false},
	{events, `{"after_versions": {"a:1": 1, "a:1": 2}}`, `after_versions["a:1"]=2 repeats the key`, false},
	{events, `{"players": "a:1"}`, `players="a:1" is not an array`, false},
	{events, `{"players": [null]}`, `players[0]=null is not a string`, false},
	{write, `{"buy": {"quantity": 1.5}}`, `buy.quantity=1.5 is not an integer from -9223372036854775808 to 9223372036854775807`, false},
	{write, `{"buy": {"quantity": {"a": 1}}}`, `buy.quantity={"a": 1} is not an integer`, false},
	{write, `{"wait_ms": 4294967296}`, `wait_ms=4294967296 is not an integer from 0 to 4294967295`, false},
	{write, `{"player": 7}`, `player=7 is not a string`, false},
	{write, "{\"player\": \"\xff\"}", `player="?" is not a string of valid UTF-8`, false},
	{write, `{"create_player": [1]}`, `create_player=[1] is not an object`, false},
	{write, `{"mint": {"amounts": [{"aset": "gold"}]}}`, `mint.amounts[0] has the unknown field "aset"`, false},
	{write, `{"wait_ms": 1, "waitMs": 2}`, `wait_ms=2 repeats the field`, false},
	{write, `{"buy": {}, "bid": {}}`, `buy and bid are both set; expected only one operation`, false},
	{write, `{"buy": {"quantity": x}}`, `buy.quantity is not valid JSON at ": x}}"`, false},
	{write, `{"player": `, `player is not valid JSON at ": ": unexpected EOF`, false},
	{write, `{} {}`, `unexpected data "{}" after the JSON object`, false},
	{write, `"text"`, `the request="text" is not an object`, false},
	{write, strings.Repeat("[", 1<<20), `the request=[ is not an object`, false},
}

func TestUnmarshalErrorsNameTheFieldAndTheValue(t *testing.T) {
	t.Parallel()
	for _, test := range refusedInputs {
		failure, _ := errors.AsType[*protocol.Error](Unmarshal([]byte(test.input), newMessage(test.message)))
		if failure == nil || failure.Code != command.CodeInvalidArgument || !strings.HasPrefix(failure.Message, test.expected) || failure.SparesRetry != test.sparesRetry {
			t.Errorf("%.100s gives %#v, expected invalid_argument with %q and spares_retry=%t", test.input, failure, test.expected, test.sparesRetry)
		}
	}
}

func TestNormalizeParameter(t *testing.T) {
	t.Parallel()
	fields := (&sunreachv1.WatchRequest{}).ProtoReflect().Descriptor().Fields()
	for _, test := range []struct {
		field          protoreflect.Name
		text, expected string
	}{
		{"id", "18446744073709551615", "18446744073709551615"},
		{"id", "010", "10"},
		{"id", "0x10", `invalid_argument: id="0x10" is not an integer from 0`},
		{"id", "1.15e 18", "invalid_argument: id=1.15e 18 is a floating-point number"},
		{"wait_ms", "-1", `invalid_argument: wait_ms="-1" is not an integer from 0 to 4294967295`},
		{"consistency_token", "1e18", "1e18"},
	} {
		result, err := NormalizeParameter(fields.ByName(test.field), test.text)
		if err == nil && result != test.expected || err != nil && !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("%s=%q gives %q and error=%v, expected %q", test.field, test.text, result, err, test.expected)
		}
	}
}

// FuzzUnmarshal checks that the walk finds every fault that protojson does, and no other but a number that may be rounded.
func FuzzUnmarshal(f *testing.F) {
	for _, test := range acceptedInputs {
		f.Add(test.input)
	}
	for _, test := range refusedInputs {
		f.Add(test.input[:min(len(test.input), 1000)])
	}
	f.Fuzz(func(t *testing.T, input string) {
		for _, example := range []proto.Message{write, batch, events} {
			decoded, expected := newMessage(example), newMessage(example)
			err, isValid := Unmarshal([]byte(input), decoded), protojson.Unmarshal([]byte(input), expected) == nil
			if err != nil && strings.Contains(err.Error(), "the JSON is not a valid") {
				t.Errorf("error = %v, expected one that names a field", err)
			}
			if isValid && (!proto.Equal(decoded, expected) || err != nil && !strings.Contains(err.Error(), "rounded")) {
				t.Errorf("message = {%v} and error = %v, expected {%v}", decoded, err, expected)
			}
		}
	})
}
