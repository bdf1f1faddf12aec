package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// singleShardExporter is the ExportGroup of one process that exports one shard.
type singleShardExporter struct {
	soleExporter
	shard topology.ShardID
}

func (e singleShardExporter) OwnsShard(shard topology.ShardID) bool { return shard == e.shard }

// GetCatalogShard returns the shard that executes catalog updates, and so has each before any other shard.
func GetCatalogShard(layout topology.Layout) topology.ShardID {
	return settings.GetCatalogShard(layout)
}

// ReadShardCatalog returns a catalog with every update that shard had applied before the call, whereas GetCatalog
// returns a node's copy of any age. It exports the shard at a cut, which nodes of every cluster version support.
func (c *Client) ReadShardCatalog(ctx context.Context, world *topology.World, shard topology.ShardID) (current *catalog.Catalog, err error) {
	errFound := errors.New("the catalog records have been read")
	_, err = c.ExportWorld(ctx, world, ExportOptions{Group: singleShardExporter{shard: shard}}, func(export *ShardExport) error {
		err := export.ReadRecords(func(key, value []byte) (err error) {
			if bytes.HasPrefix(key, settings.CatalogKey) {
				current, err = settings.ApplyCatalogRecord(current, key, value)
			} else if current != nil {
				return errFound
			}
			return err
		})
		if errors.Is(err, errFound) {
			return nil
		} else if err == nil && current == nil {
			return errors.New("the catalog record is missing")
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the current catalog: %w", err)
	}
	return current, nil
}
