package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// These bound the requests whose messages a writeDecoder keeps. Validation bounds the number of a valid one's messages.
const maxReusedWriteSizeBytes, maxReusedInvalidWriteSizeBytes = maxSmallRequestSizeBytes, 1024

var (
	exchangeField      = grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("exchange")
	mintField          = grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("mint")
	sinkField          = grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("sink")
	createListingField = grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("create_listing")
	cancelListingField = grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("cancel_listing")
)

// writeDecoder decodes one write at a time into emptied messages of the frequent operations, so that those allocate nothing.
type writeDecoder struct {
	request       sunreachv1.WriteRequest
	transfer      keptOperation[sunreachv1.WriteRequest_Transfer, sunreachv1.Transfer]
	exchange      keptOperation[sunreachv1.WriteRequest_Exchange, sunreachv1.Exchange]
	mint          keptOperation[sunreachv1.WriteRequest_Mint, sunreachv1.Mint]
	sink          keptOperation[sunreachv1.WriteRequest_Sink, sunreachv1.Sink]
	createListing keptOperation[sunreachv1.WriteRequest_CreateListing, sunreachv1.CreateListing]
	cancelListing keptOperation[sunreachv1.WriteRequest_CancelListing, sunreachv1.CancelListing]
	buy           keptOperation[sunreachv1.WriteRequest_Buy, sunreachv1.Buy]
	bid           keptOperation[sunreachv1.WriteRequest_Bid, sunreachv1.Bid]
	buyDrop       keptOperation[sunreachv1.WriteRequest_BuyDrop, sunreachv1.BuyDrop]
}

type keptOperation[Wrapper, Message any] struct {
	wrapper Wrapper
	message Message
}

// decodeRequest returns a request that aliases encoded, and is valid until releaseRequest.
func (d *writeDecoder) decodeRequest(encoded []byte) (*sunreachv1.WriteRequest, error) {
	d.request = sunreachv1.WriteRequest{}
	for rest := encoded; len(rest) > 0 && d.request.Operation == nil; {
		var field protowire.Number
		field, _, rest = consumeField(rest)
		d.prepareOperation(field)
	}
	return &d.request, d.request.UnmarshalVTUnsafe(encoded)
}

// prepareOperation sets the emptied message into which decoding merges field, if that is a frequent operation.
func (d *writeDecoder) prepareOperation(field protowire.Number) {
	switch field {
	case transferField:
		d.transfer.message.ResetVT()
		d.request.Operation, d.transfer.wrapper.Transfer = &d.transfer.wrapper, &d.transfer.message
	case exchangeField:
		d.exchange.message.ResetVT()
		d.request.Operation, d.exchange.wrapper.Exchange = &d.exchange.wrapper, &d.exchange.message
	case mintField:
		d.mint.message.ResetVT()
		d.request.Operation, d.mint.wrapper.Mint = &d.mint.wrapper, &d.mint.message
	case sinkField:
		d.sink.message.ResetVT()
		d.request.Operation, d.sink.wrapper.Sink = &d.sink.wrapper, &d.sink.message
	case createListingField:
		d.createListing.message.Reset()
		d.request.Operation, d.createListing.wrapper.CreateListing = &d.createListing.wrapper, &d.createListing.message
	case cancelListingField:
		d.cancelListing.message.Reset()
		d.request.Operation, d.cancelListing.wrapper.CancelListing = &d.cancelListing.wrapper, &d.cancelListing.message
	case buyField:
		d.buy.message.Reset()
		d.request.Operation, d.buy.wrapper.Buy = &d.buy.wrapper, &d.buy.message
	case bidField:
		d.bid.message.Reset()
		d.request.Operation, d.bid.wrapper.Bid = &d.bid.wrapper, &d.bid.message
	case buyDropField:
		d.buyDrop.message.Reset()
		d.request.Operation, d.buyDrop.wrapper.BuyDrop = &d.buyDrop.wrapper, &d.buyDrop.message
	}
}

// releaseRequest drops the messages of a large request, which may be fifty times its size.
func (d *writeDecoder) releaseRequest(sizeBytes int, isValid bool) {
	if sizeBytes > maxReusedWriteSizeBytes || !isValid && sizeBytes > maxReusedInvalidWriteSizeBytes {
		*d = writeDecoder{}
	}
}
