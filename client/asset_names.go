package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// The client fetches the catalog once it has received this many bytes of inventories by name, which
	// a copy would have saved. The threshold doubles after each fetch that fails or finds no new names.
	minFetchThresholdBytes = 256 << 10
	maxFetchThresholdBytes = 64 << 20
	// namedStackSizeBytes is about what the name of a stack adds to a response.
	namedStackSizeBytes = 24
	minFetchInterval    = time.Second
	// denseAssetIDCount bounds the table that resolves small asset IDs without hashing.
	denseAssetIDCount = 1 << 18
)

var errCatalogChanged = errors.New("the catalog's names changed between two pages")

// assetNames is an immutable copy of the IDs and names in one catalog.
type assetNames struct {
	checksum uint64
	// text has the names of the IDs below denseAssetIDCount. That of ID n ends at ends[n], and starts where the previous one ends.
	text       string
	ends       []uint32
	bySparseID map[uint32]string
}

// getName returns what a node would for an asset that only a later catalog defines.
func (n *assetNames) getName(id uint32) (name string) {
	if id > 0 && id < uint32(len(n.ends)) {
		name = n.text[n.ends[id-1]:n.ends[id]]
	} else {
		name = n.bySparseID[id]
	}
	if name == "" {
		return "#" + strconv.FormatUint(uint64(id), 10)
	}
	return name
}

// assetNameCache lets the client ask for inventories by asset ID, at about a tenth of their size. journal/encoded-responses.md has the design.
type assetNameCache struct {
	// names is nil until the first fetch.
	names                          atomic.Pointer[assetNames]
	namedSizeBytes, thresholdBytes atomic.Int64
	fetchSignal                    chan struct{}
}

// recordNamedBytes takes the size of what a current copy of the catalog might have shortened.
func (c *assetNameCache) recordNamedBytes(sizeBytes int) {
	if sizeBytes > 0 && c.namedSizeBytes.Add(int64(sizeBytes)) >= max(c.thresholdBytes.Load(), minFetchThresholdBytes) {
		select {
		case c.fetchSignal <- struct{}{}:
		default:
		}
	}
}

// refreshAssetNames runs until the client closes. Reads do not wait for it, and work without it.
func (c *Client) refreshAssetNames() {
	cache := &c.assetNameCache
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-cache.fetchSignal:
		}
		previous := cache.names.Load()
		if names, err := c.fetchAssetNames(previous); err == nil && names != previous {
			cache.names.Store(names)
			cache.thresholdBytes.Store(int64(len(names.text)))
		} else {
			cache.thresholdBytes.Store(min(2*max(cache.thresholdBytes.Load(), minFetchThresholdBytes), maxFetchThresholdBytes))
		}
		cache.namedSizeBytes.Store(0)
		select {
		case <-cache.fetchSignal:
		default:
		}
		sleep(c.lifetime, minFetchInterval)
	}
}

// fetchAssetNames returns previous if that is current, or if the world does not pack stacks.
func (c *Client) fetchAssetNames(previous *assetNames) (*assetNames, error) {
	nodes := c.routes.Load().localNodes
	connection, err := Dial(nodes[rand.IntN(len(nodes))].address, c.options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	names, request := &assetNames{ends: []uint32{0}, bySparseID: map[uint32]string{}}, &sunreachv1.ListAssetsRequest{NamesOnly: true}
	var text strings.Builder
	for {
		ctx, cancel := context.WithTimeout(c.lifetime, connectTimeout)
		page, err := sunreachv1.NewEconomyServiceClient(connection).ListAssets(ctx, request)
		cancel()
		switch checksum := page.GetNameChecksum(); {
		case err != nil:
			return nil, err
		case checksum == 0 || previous != nil && checksum == previous.checksum:
			return previous, nil
		case names.checksum != 0 && checksum != names.checksum:
			return nil, errCatalogChanged
		}
		names.checksum = page.GetNameChecksum()
		for _, asset := range page.GetAssets() {
			if asset.GetId() >= denseAssetIDCount {
				names.bySparseID[asset.GetId()] = asset.GetName()
				continue
			}
			for len(names.ends) < int(asset.GetId()) {
				names.ends = append(names.ends, uint32(text.Len()))
			}
			text.WriteString(asset.GetName())
			names.ends = append(names.ends, uint32(text.Len()))
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			names.text = text.String()
			return names, nil
		}
	}
}
