package client_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// loadVectors returns one section of the file that docs/writing-a-client.md describes.
func loadVectors[Vector any](t *testing.T, section string) (vectors []Vector) {
	t.Helper()
	var sections map[string]json.RawMessage
	content, err := os.ReadFile("../sdk/test-vectors.json")
	if err == nil {
		err = json.Unmarshal(content, &sections)
	}
	if err == nil {
		err = json.Unmarshal(sections[section], &vectors)
	}
	if err != nil || len(vectors) == 0 {
		t.Fatalf("section %q has no vectors: %v", section, err)
	}
	return vectors
}

func TestDerivedKeysMatchTheVectors(t *testing.T) {
	t.Parallel()
	for _, vector := range loadVectors[struct {
		EventTimeMs int64  `json:"event_time_ms"`
		EventID     string `json:"event_id"`
		Key         string
	}](t, "derived_keys") {
		if key := client.DeriveKey(time.UnixMilli(vector.EventTimeMs), vector.EventID); key != vector.Key {
			t.Errorf("key=%s, expected %+v", key, vector)
		}
	}
}

func TestMergedTokensMatchTheVectors(t *testing.T) {
	t.Parallel()
	for _, vector := range loadVectors[struct{ First, Second, Merged string }](t, "token_merges") {
		var merged token.Token
		for _, text := range []string{vector.First, vector.Second} {
			parsed, err := token.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			merged.Merge(parsed)
		}
		if merged.String() != vector.Merged {
			t.Errorf("merged=%s, expected %+v", merged.String(), vector)
		}
	}
}

func TestRoutingMatchesTheVectors(t *testing.T) {
	t.Parallel()
	var layout topology.Layout
	for _, region := range loadVectors[struct {
		Name       string
		ShardCount int `json:"shard_count"`
	}](t, "regions") {
		layout = append(layout, topology.Region{Name: region.Name, ShardCount: region.ShardCount})
	}
	type shardVector struct {
		Player string
		ID     uint64 `json:",string"`
		Shard  topology.ShardID
	}
	for _, vector := range append(loadVectors[shardVector](t, "player_shards"), loadVectors[shardVector](t, "object_shards")...) {
		key := routing.Key{ObjectID: vector.ID}
		if vector.Player != "" {
			key = routing.NewPlayerKey(vector.Player)
		}
		if shard, exists := key.FindShard(layout); !exists || shard != vector.Shard {
			t.Errorf("shard=%d exists=%t, expected %+v", shard, exists, vector)
		}
	}
}
