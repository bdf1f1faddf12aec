package backup

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// catalogSurvey finds the catalog with which a shard can join the others: one that all of them have, and that none has begun to replace.
type catalogSurvey struct {
	mutex              sync.Mutex
	oldest             *catalog.Catalog
	maxStartedRevision uint64
}

func (s *catalogSurvey) addState(state *economy.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.oldest == nil || state.GetCatalog().GetRevision() < s.oldest.GetRevision() {
		s.oldest = state.GetCatalog()
	}
	s.maxStartedRevision = max(s.maxStartedRevision, state.GetView().Settings.GetStartedCatalogRevision())
}

// addUnstartedShards writes a genesis for each shard of an added region that had no entry by the cut, and returns their states.
// The other shards' outboxes have the settings that such a shard needs, as after `topology add-region`.
func (w *cutWriter) addUnstartedShards(manifest *Manifest, catalogs *catalogSurvey, directory string) (states []*economy.State, err error) {
	var names []string
	for index, shard := range w.world.Regions.ListShards() {
		if index < len(manifest.Shards) && manifest.Shards[index].Shard == shard {
			continue
		}
		names = append(names, w.world.Regions.FormatShard(shard))
		if catalogs.maxStartedRevision > catalogs.oldest.GetRevision() {
			return nil, fmt.Errorf("at time=%s, shard %s had not started and catalog revision %d had not reached every other shard; choose a --time before or after that update",
				archive.FormatTime(w.cut.Timestamp), names[0], catalogs.maxStartedRevision)
		}
		records := kv.NewMemory()
		records.Apply(economy.NewGenesis(shard, w.world.Regions[:shard.Region()+1], catalogs.oldest))
		file := ShardFile{Shard: shard, DataFormatVersion: uint32(w.world.GetClusterVersion()), AppliedIndex: 1}
		if err := file.writeIncrement(directory, baseShard{}, func(visit func(key, value []byte) error) error { return kv.ScanRange(records, nil, nil, visit) }); err != nil {
			return nil, err
		}
		state, err := economy.Load(shard, records)
		if err != nil {
			return nil, err
		}
		manifest.Shards, states = slices.Insert(manifest.Shards, index, file), append(states, state.DetachChannels())
	}
	if len(names) > 0 {
		w.warn(fmt.Sprintf("the archive has no entry of the added shards %s by that time, so they are restored empty", strings.Join(names, ", ")))
	}
	return states, nil
}
