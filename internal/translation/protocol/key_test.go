package protocol

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestOnlyAnotherSpellingOfAnOpaqueKeyHasACanonicalKey(t *testing.T) {
	translator := Translator{Layout: topology.Layout{{Name: "east", ShardCount: 1}}, Catalog: catalog.GetDefault()}
	for _, test := range []struct{ key, expectedCanonicalKey, expectedVariantKey string }{
		{"0192F0C1-7A2B-4CDE-8F01-23456789ABCD", "0192f0c1-7a2b-4cde-8f01-23456789abcd", ""},
		{"0192f0c1-7a2b-4cde-8f01-23456789abcd", "", "0192F0C1-7A2B-4CDE-8F01-23456789ABCD"},
		{"0192F0C1-7A2B-7CDE-8F01-23456789ABCD", "", ""},
		{"cafe\u0301", "caf\u00e9", ""},
		{"caf\u00e9", "", "cafe\u0301"},
		{`a"b`, "", `a\"b`},
		{"Order-1", "", ""},
	} {
		translated, failure := translator.TranslateWrite(&sunreachv1.WriteRequest{
			Player: "east:1", IdempotencyKey: test.key,
			Operation: &sunreachv1.WriteRequest_CreatePlayer{CreatePlayer: &sunreachv1.CreatePlayer{}},
		})
		if failure != nil {
			t.Fatalf("key=%q: %v", test.key, failure)
		}
		var expected command.KeyID
		if test.expectedCanonicalKey != "" {
			expected = command.NewKeyID(translated.Player, test.expectedCanonicalKey)
		}
		if translated.CanonicalKey != expected {
			t.Errorf("key=%q has CanonicalKey=%v, expected %v", test.key, translated.CanonicalKey, expected)
		}
		if expected = (command.KeyID{}); test.expectedVariantKey != "" {
			expected = command.NewKeyID(translated.Player, test.expectedVariantKey)
		}
		if translated.VariantKey != expected || translated.IsVariantKnown != !translated.Key.IsTimed() {
			t.Errorf("key=%q has VariantKey=%v and IsVariantKnown=%t, expected %v", test.key, translated.VariantKey, translated.IsVariantKnown, expected)
		}
	}
}
