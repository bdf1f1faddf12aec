package settings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A shard stores one revision of the catalog, and from format.Version4 the patches since. Once loading
// those would cost about as much as loading the catalog, a checkpoint replaces them with the current revision.
const (
	recordCatalog = 'c'
	// patchOverheadBytes is the cost of loading an empty patch, and assetSizeBytes that of one asset.
	patchOverheadBytes, assetSizeBytes = 4096, 64
	// stepAssetCount bounds one ContinueCheckpoint to about 0.3 ms.
	stepAssetCount = 4096
)

var (
	// CatalogKey is the key of a catalog.Catalog.Append, and the prefix of the catalog's other records.
	CatalogKey = []byte{kv.SpaceState, recordCatalog}
	// patchKeyPrefix precedes the revision of a patch.
	patchKeyPrefix = []byte{kv.SpaceState, recordCatalog, 'p'}
	partsKey       = []byte{kv.SpaceState, recordCatalog, 'r'}
)

// ApplyCatalogRecord returns the catalog after a record that has the prefix CatalogKey. current is
// the result for the record before it, in the order of keys, or nil.
func ApplyCatalogRecord(current *catalog.Catalog, key, value []byte) (*catalog.Catalog, error) {
	switch {
	case bytes.Equal(key, CatalogKey):
		return catalog.Decode(value)
	case current != nil && bytes.Equal(key, partsKey):
		return current, nil
	case current != nil && bytes.HasPrefix(key, patchKeyPrefix):
		if patched, _, err := current.ApplyPatch(value); patched != nil || err != nil {
			return patched, err
		}
	}
	return nil, errors.New("the record does not follow the catalog's earlier ones")
}

// catalogRecords is the records.Set of the catalog.
type catalogRecords struct {
	registers *Registers
	// unstoredPatches lead from the revision of the last checkpoint to the current one, unless needsRewrite.
	unstoredPatches [][]byte
	needsRewrite    bool
	// patchCostBytes is the cost of loading the stored and unstored patches.
	patchCostBytes int
	// encoder has the revision that running, the batch of the running checkpoint, still lacks.
	encoder *catalog.Encoder
	running *kv.Batch
}

// addPatch takes the patch that has led to the current catalog.
func (c *catalogRecords) addPatch(patch []byte) {
	c.patchCostBytes += len(patch) + patchOverheadBytes
	if c.registers.Superseded.OmitsStoredCatalogPatches || c.patchCostBytes > c.registers.Catalog.CountAssets()*assetSizeBytes {
		c.needsRewrite, c.unstoredPatches = true, nil
	} else if !c.needsRewrite {
		c.unstoredPatches = append(c.unstoredPatches, bytes.Clone(patch))
	}
}

func (c *catalogRecords) LoadRecord(key []byte, decoder *wire.Decoder) {
	if key = slices.Concat(CatalogKey, key); bytes.Equal(key, partsKey) {
		c.registers.loadParts(decoder)
		return
	}
	if len(key) > len(CatalogKey) {
		c.patchCostBytes += decoder.Len() + patchOverheadBytes
	}
	if loaded, err := ApplyCatalogRecord(c.registers.Catalog, key, decoder.ReadFixed(decoder.Len())); err == nil {
		c.registers.setCatalog(loaded)
	} else {
		decoder.Fail()
	}
}

func (c *catalogRecords) BeginCheckpoint(batch *kv.Batch) {
	current, parts := c.registers.Catalog, &c.registers.parts
	if c.needsRewrite {
		if !c.registers.Superseded.OmitsStoredCatalogPatches {
			batch.DeleteRange(patchKeyPrefix, kv.GetPrefixEnd(patchKeyPrefix))
		}
		c.encoder, c.running, c.patchCostBytes = current.NewEncoder(), batch, 0
	}
	for index, patch := range c.unstoredPatches {
		revision := current.GetRevision() - uint64(len(c.unstoredPatches)-1-index)
		batch.SetShared(binary.BigEndian.AppendUint64(slices.Clip(patchKeyPrefix), revision), patch)
	}
	if record := parts.appendRecord(nil); len(record) > 0 {
		batch.SetShared(partsKey, record)
	} else if parts.isDirty {
		batch.Delete(partsKey)
	}
	c.unstoredPatches, c.needsRewrite, parts.isDirty = nil, false, false
}

// ContinueCheckpoint does a bounded amount of work, and reports whether the running checkpoint has the catalog.
func (r *Registers) ContinueCheckpoint() bool {
	c := &r.stored
	if c.encoder == nil {
		return true
	}
	if encoded := c.encoder.EncodeAssets(stepAssetCount); encoded != nil {
		c.running.SetShared(CatalogKey, encoded)
		c.encoder, c.running = nil, nil
	}
	return c.encoder == nil
}

// VisitRecords visits the current revision instead of the stored patches, which depend on the times of a replica's checkpoints.
func (c *catalogRecords) VisitRecords(visit func(key, value []byte)) {
	visit(CatalogKey, c.registers.Catalog.Append(nil))
	if record := c.registers.parts.appendRecord(nil); len(record) > 0 {
		visit(partsKey, record)
	}
}
