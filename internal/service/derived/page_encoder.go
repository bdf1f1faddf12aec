package derived

import (
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

var (
	listingPageField = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("listing_page")
	listingsField    = grpccodec.GetFieldNumber[*sunreachv1.ListingPage]("listings")
	// unreachableSuffix sets the field in a document, because concatenated messages merge.
	unreachableSuffix, _ = (&sunreachv1.Listing{Unreachable: true}).MarshalVT()
)

// pageEncoder encodes one page of a search at a time, without allocating.
type pageEncoder struct {
	// envelope and fields have all but the listings. Their tokens alias pageToken and tokenText.
	envelope sunreachv1.ReadResponse
	fields   sunreachv1.ListingPage
	// tokenText is that of lastToken, which most pages of a batch share.
	pageToken, tokenText []byte
	lastToken            token.Token
	// results have their final documents, whose fields have rowsSizeBytes.
	results       []search.Result
	rowsSizeBytes int
}

// setResults takes over results, which are valid until the page is encoded.
func (e *pageEncoder) setResults(results []search.Result, view *indexView, assets *catalog.Catalog) {
	e.results, e.rowsSizeBytes = results, 0
	for index := range results {
		result := &results[index]
		result.Document = resolveAssetNames(result.Document, assets)
		if view.staleRegions != 0 && view.isShardStale(view.layout.GetShardMap().GetObjectShard(result.ListingID)) {
			result.Document = slices.Concat(result.Document, unreachableSuffix)
		}
		e.rowsSizeBytes += protowire.SizeTag(listingsField) + protowire.SizeBytes(len(result.Document))
	}
}

// setTokens takes over pageToken.
func (e *pageEncoder) setTokens(pageToken []byte, seen *token.Token) {
	if e.pageToken = pageToken; *seen != e.lastToken {
		e.lastToken, e.tokenText = *seen, seen.Append(e.tokenText[:0])
	}
	e.fields.NextPageToken, e.fields.ConsistencyToken = unsafe.String(unsafe.SliceData(pageToken), len(pageToken)), unsafe.String(unsafe.SliceData(e.tokenText), len(e.tokenText))
	e.envelope.ConsistencyToken = e.fields.GetConsistencyToken()
}

func (e *pageEncoder) appendRows(buffer []byte) []byte {
	for _, result := range e.results {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, listingsField, protowire.BytesType), result.Document)
	}
	return buffer
}

// appendResponse appends the encoding of the page's ReadResponse.
func (e *pageEncoder) appendResponse(buffer []byte) []byte {
	pageSizeBytes := e.rowsSizeBytes + e.fields.SizeVT()
	buffer = slices.Grow(buffer, e.envelope.SizeVT()+protowire.SizeTag(listingPageField)+protowire.SizeBytes(pageSizeBytes))
	buffer = protowire.AppendTag(grpccodec.AppendMessage(buffer, &e.envelope), listingPageField, protowire.BytesType)
	return grpccodec.AppendMessage(e.appendRows(protowire.AppendVarint(buffer, uint64(pageSizeBytes))), &e.fields)
}

// buildResponse returns the page with its listings as unknown fields, which marshal to the same bytes as its Listings would.
func (e *pageEncoder) buildResponse() *sunreachv1.ReadResponse {
	page := &sunreachv1.ListingPage{}
	_ = page.UnmarshalVT(grpccodec.AppendMessage(nil, &e.fields)) // It copies the strings, and cannot fail.
	page.ProtoReflect().SetUnknown(e.appendRows(make([]byte, 0, e.rowsSizeBytes)))
	return &sunreachv1.ReadResponse{ConsistencyToken: page.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_ListingPage{ListingPage: page}}
}
