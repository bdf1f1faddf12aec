package worker

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// maxCatalogPartSizeBytes bounds a response, which shares a link with live traffic.
const maxCatalogPartSizeBytes = 64 << 10

// catalogImage is a catalog's encoding and its checksum, computed on first use.
type catalogImage struct {
	source *catalog.Catalog
	get    func() (encoded []byte, checksum uint64)
}

// queryCatalog answers off the event loop, because a catalog may have megabytes.
func (q *readQueue) queryCatalog(source *catalog.Catalog, request *sunreachv1.ReadCatalogRequest) queries.DiskQuery {
	if q.catalog.source != source {
		q.catalog = catalogImage{source, sync.OnceValues(func() ([]byte, uint64) {
			encoded := source.Append(nil)
			return encoded, xxhash.Sum64(encoded)
		})}
	}
	getImage := q.catalog.get
	return func(kv.Reader) (*sunreachv1.ReadResponse, error) {
		encoded, checksum := getImage()
		part := &sunreachv1.CatalogPart{Checksum: checksum, SizeBytes: uint64(len(encoded))}
		if checksum != request.GetKnownChecksum() {
			rest := encoded[min(request.GetOffset(), part.GetSizeBytes()):]
			part.Data = rest[:min(len(rest), maxCatalogPartSizeBytes)]
		}
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_CatalogPart{CatalogPart: part}}, nil
	}
}
