package topology

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Region is the immutable description of one region.
type Region struct {
	Name       string `toml:"name" json:"name"`
	ShardCount int    `toml:"shard_count" json:"shard_count"`
	// IsAdded is set for a region that the world did not have at init.
	IsAdded bool `toml:"added,omitempty" json:"added,omitempty"`
}

// Layout has a world's regions, indexed by RegionID. It changes only by an appended
// region, and is the only topology that the state machine depends on.
type Layout []Region

// GetInitial returns the regions that the world had at init. Whatever derives a
// permanent owner from a hash over the world uses them, so that AddRegion moves nothing.
func (l Layout) GetInitial() Layout {
	for len(l) > 0 && l[len(l)-1].IsAdded {
		l = l[:len(l)-1]
	}
	return l
}

// Extends reports whether l is earlier with any number of added regions.
func (l Layout) Extends(earlier Layout) bool {
	return len(l) >= len(earlier) && slices.Equal(l[:len(earlier)], earlier) && len(l.GetInitial()) <= len(earlier)
}

// CountShards returns the number of shards of all regions.
func (l Layout) CountShards() (count int) {
	for _, region := range l {
		count += region.ShardCount
	}
	return count
}

// ListRegionShards returns the shards of region in ascending order.
func (l Layout) ListRegionShards(region RegionID) []ShardID {
	shards := make([]ShardID, l[region].ShardCount)
	for index := range shards {
		shards[index] = NewShardID(region, index)
	}
	return shards
}

// HasShard reports whether shard exists.
func (l Layout) HasShard(shard ShardID) bool {
	return int(shard.Region()) < len(l) && shard.Index() < l[shard.Region()].ShardCount
}

// ListShards returns every shard of the world in ascending order.
func (l Layout) ListShards() []ShardID {
	var shards []ShardID
	for region := range RegionID(len(l)) {
		shards = append(shards, l.ListRegionShards(region)...)
	}
	return shards
}

// FindRegion returns the ID of the region with the given name.
func (l Layout) FindRegion(name string) (RegionID, bool) {
	for index := range l {
		if l[index].Name == name {
			return RegionID(index), true
		}
	}
	return 0, false
}

// ErrUnknownRegion is the cause of a failure that a Layout with an added region may not have.
var ErrUnknownRegion = errors.New("unknown region")

// ParsePlayer parses the API form of a player ID, such as "europe:42".
func (l Layout) ParsePlayer(text string) (PlayerID, error) {
	regionName, accountText, hasSeparator := strings.Cut(text, ":")
	if !hasSeparator {
		return PlayerID{}, fmt.Errorf("%q is not of the form region:account", text)
	}
	region, found := l.FindRegion(regionName)
	if !found {
		return PlayerID{}, fmt.Errorf("%q names %w %q", text, ErrUnknownRegion, regionName)
	}
	account, err := strconv.ParseUint(accountText, 10, 64)
	if err != nil {
		return PlayerID{}, fmt.Errorf("%q has account %q, which is not an unsigned 64-bit integer", text, accountText)
	}
	return PlayerID{Region: region, Account: account}, nil
}

// FormatPlayer returns the API form of player.
func (l Layout) FormatPlayer(player PlayerID) string {
	var buffer [64]byte
	return string(l.AppendPlayer(buffer[:0], player))
}

// AppendPlayer appends the API form of player.
func (l Layout) AppendPlayer(buffer []byte, player PlayerID) []byte {
	return strconv.AppendUint(append(append(buffer, l[player.Region].Name...), ':'), player.Account, 10)
}

// FormatShard returns the operator's form of shard, such as "europe/3".
func (l Layout) FormatShard(shard ShardID) string {
	return l[shard.Region()].Name + "/" + strconv.Itoa(shard.Index())
}

// ParseShard parses the result of FormatShard.
func (l Layout) ParseShard(text string) (ShardID, error) {
	regionName, indexText, _ := strings.Cut(text, "/")
	region, found := l.FindRegion(regionName)
	index, err := strconv.Atoi(indexText)
	if !found || err != nil || index < 0 || index >= l[region].ShardCount {
		return 0, fmt.Errorf("shard %q does not exist; expected region/index, such as %q", text, l.FormatShard(0))
	}
	return NewShardID(region, index), nil
}
