package jsoninput

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

const plainWrite = `{"player":"europe:1","idempotency_key":"k","wait_ms":0,"transfer":{"recipient":"oceania:2","amounts":[{"asset":"gold","quantity":"5"},{"serial":7}]}}`

// requireAgreement returns whether text is plain. If so, Unmarshal must accept it with the same result.
func requireAgreement(t *testing.T, messageType protoreflect.MessageType, text []byte) (isPlain bool) {
	t.Helper()
	encoded, isPlain := AppendEncoded(nil, text, messageType.Descriptor())
	if !isPlain {
		return false
	}
	actual, expected := messageType.New().Interface(), messageType.New().Interface()
	if err := Unmarshal(text, expected); err != nil || proto.Unmarshal(encoded, actual) != nil || !proto.Equal(actual, expected) {
		t.Fatalf("the plain JSON %s is {%v}, expected {%v} with err=%v", text, actual, expected, err)
	}
	return true
}

func TestPlainJSONMeansWhatUnmarshalDecodes(t *testing.T) {
	t.Parallel()
	plainCount := 0
	for _, messageType := range protocoltest.ListMessageTypes() {
		random := rand.New(rand.NewPCG(1, 2))
		for index := range 20 {
			options := protojson.MarshalOptions{UseProtoNames: index%2 == 0, Multiline: index%3 == 0}
			text := []byte(options.Format(protocoltest.DrawMessage(random, messageType, 0.4)))
			if requireAgreement(t, messageType, text) {
				plainCount++
			}
		}
	}
	if plainCount < 1000 {
		t.Errorf("plain_count=%d, expected at least 1000", plainCount)
	}
}

func TestNoEditMakesPlainJSONMeanSomethingElse(t *testing.T) {
	t.Parallel()
	messageType := new(sunreachv1.WriteRequest).ProtoReflect().Type()
	if !requireAgreement(t, messageType, []byte(plainWrite)) {
		t.Fatal("a transfer is not plain")
	}
	insertions := []string{"", ",", "0", "-", ".", "e", "e1", " ", `"`, `\`, "{", "}", "[", "]", ":", "\x00", "\xff", "é", "null", "9007199254740992", "99999999999",
		`"player":"a",`, `"idempotencyKey":"a",`, `"mint":{},`}
	for offset := range len(plainWrite) {
		for _, insertion := range insertions {
			for deletedCount := range 2 {
				requireAgreement(t, messageType, slices.Replace([]byte(plainWrite), offset, offset+deletedCount, []byte(insertion)...))
			}
		}
	}
}

func FuzzPlainJSON(f *testing.F) {
	f.Add([]byte(`{"write_ids":[1],"writes":[` + plainWrite + `],"readIds":["2"],"reads":[{"get_player":{"player":"europe:1","include_listings":true}}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		requireAgreement(t, new(sunreachv1.BatchRequest).ProtoReflect().Type(), text)
	})
}

func BenchmarkTransfer(b *testing.B) {
	text, request := []byte(plainWrite), new(sunreachv1.WriteRequest)
	b.Run("plain", func(b *testing.B) {
		for encoded := []byte(nil); b.Loop(); {
			encoded, _ = AppendEncoded(encoded[:0], text, request.ProtoReflect().Descriptor())
		}
	})
	b.Run("protojson", func(b *testing.B) {
		for b.Loop() {
			_ = Unmarshal(text, request)
		}
	})
}
