package topology

import "testing"

func FuzzParseIDs(f *testing.F) {
	f.Add("europe:18446744073709551615")
	f.Add("oceania/5")
	layout := Layout{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 6}}
	f.Fuzz(func(t *testing.T, text string) {
		if player, err := layout.ParsePlayer(text); err == nil {
			if again, err := layout.ParsePlayer(layout.FormatPlayer(player)); err != nil || again != player || !layout.HasShard(layout.GetShardMap().GetPlayerShard(player)) {
				t.Errorf("player %v is %v after a round trip, error = %v", player, again, err)
			}
		}
		if shard, err := layout.ParseShard(text); err == nil {
			if again, err := layout.ParseShard(layout.FormatShard(shard)); err != nil || again != shard || !layout.HasShard(shard) {
				t.Errorf("shard %v is %v after a round trip, error = %v", shard, again, err)
			}
		}
	})
}
