package client

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

var (
	getPlayerField         = grpccodec.GetFieldNumber[*sunreachv1.ReadRequest]("get_player")
	knownNameChecksumField = grpccodec.GetFieldNumber[*sunreachv1.GetPlayerRequest]("known_name_checksum")
	errorField             = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("error")
	consistencyTokenField  = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("consistency_token")
	relayedField           = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("relayed")
	playerField            = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("player")
	packedStacksField      = grpccodec.GetFieldNumber[*sunreachv1.Player]("packed_stacks")
)

// requestPackedStacks extends an encoded get_player, unless its caller unpacks the stacks itself. All attempts
// of the call have the same request, so call.assetNames decodes the response to any of them, from any node.
func (call *Call) requestPackedStacks(cache *assetNameCache) {
	if request := call.Read.GetGetPlayer(); request == nil || request.GetKnownNameChecksum() != 0 {
		return
	}
	if call.assetNameCache, call.assetNames = cache, cache.names.Load(); call.assetNames == nil {
		return
	}
	sizeBytes := protowire.SizeTag(knownNameChecksumField) + protowire.SizeVarint(call.assetNames.checksum)
	call.encoded = protowire.AppendVarint(protowire.AppendTag(call.encoded, getPlayerField, protowire.BytesType), uint64(sizeBytes))
	call.encoded = protowire.AppendVarint(protowire.AppendTag(call.encoded, knownNameChecksumField, protowire.VarintType), call.assetNames.checksum)
}

// stackBuffers are the temporary memory of decodeReadResponse.
type stackBuffers struct {
	stacks []grpccodec.Stack
	rows   []byte
	// sum keeps the compiler from removing the loads of unpackStacks.
	sum byte
}

var stackBufferPool = sync.Pool{New: func() any { return new(stackBuffers) }}

// unpackStacks sets b.stacks, with every name.
func (b *stackBuffers) unpackStacks(call *Call, packed []byte) (err error) {
	if b.stacks, err = grpccodec.DecodePackedStacks(b.stacks[:0], packed); err != nil {
		return err
	}
	namedCount := 0
	for index := range b.stacks {
		if stack := &b.stacks[index]; stack.AssetName == "" {
			stack.AssetName = call.assetNames.getName(stack.AssetID)
		} else {
			namedCount++
		}
	}
	call.assetNameCache.recordNamedBytes(namedCount * namedStackSizeBytes)
	return nil
}

// decodeReadResponse is the only code that sees packed stacks: it stores them as elements of available.
// The consistency token may alias data.
func (call *Call) decodeReadResponse(data []byte) (consistencyToken string, err error) {
	var beforePlayer, afterPlayer, beforeStacks, packed, afterStacks []byte
	if call.assetNameCache != nil {
		var player []byte
		beforePlayer, player, afterPlayer = grpccodec.CutField(data, playerField)
		if call.assetNames != nil {
			beforeStacks, packed, afterStacks = grpccodec.CutField(player, packedStacksField)
		}
		if packed == nil {
			call.assetNameCache.recordNamedBytes(len(player))
		}
	}
	if call.DiscardsResult {
		if call.envelope == nil {
			call.envelope = new(sunreachv1.ReadResponse)
		}
		call.ReadResponse, *call.envelope = call.envelope, sunreachv1.ReadResponse{}
		value, err := decodeReadEnvelope(call.envelope, data)
		return unsafe.String(unsafe.SliceData(value), len(value)), err
	}
	var buffers *stackBuffers
	if packed != nil {
		buffers = stackBufferPool.Get().(*stackBuffers)
		defer stackBufferPool.Put(buffers)
		if err := buffers.unpackStacks(call, packed); err != nil {
			return "", err
		}
	}
	if !call.KeepsResultEncoded {
		// One copy backs all strings of the response.
		call.ReadResponse = &sunreachv1.ReadResponse{}
		if err = call.ReadResponse.UnmarshalVTUnsafe(slices.Clone(data)); err == nil && packed != nil {
			err = buffers.prependStacks(call.ReadResponse.GetPlayer())
		}
		return call.ReadResponse.GetConsistencyToken(), err
	}
	if packed == nil {
		call.EncodedReadResponse = append(call.EncodedReadResponse[:0], data...)
	} else {
		rows := buffers.encodeStacks()
		encoded := protowire.AppendTag(append(append(call.EncodedReadResponse[:0], beforePlayer...), afterPlayer...), playerField, protowire.BytesType)
		encoded = binary.AppendUvarint(encoded, uint64(len(rows)+len(beforeStacks)+len(afterStacks)))
		call.EncodedReadResponse = append(append(append(encoded, rows...), beforeStacks...), afterStacks...)
	}
	// One allocation backs the response and a typical token.
	storage := new(struct {
		response sunreachv1.ReadResponse
		text     [56]byte
	})
	value, err := decodeReadEnvelope(&storage.response, data)
	text := append(storage.text[:0], value...)
	call.ReadResponse, storage.response.ConsistencyToken = &storage.response, unsafe.String(unsafe.SliceData(text), len(text))
	return storage.response.ConsistencyToken, err
}

func (b *stackBuffers) prependStacks(player *sunreachv1.Player) error {
	if player == nil {
		return errors.New("the response has a player and another result")
	}
	amounts, available := make([]sunreachv1.Amount, len(b.stacks)), make([]*sunreachv1.Amount, len(b.stacks), len(b.stacks)+len(player.Available))
	for index, stack := range b.stacks {
		amounts[index].Asset, amounts[index].Quantity, available[index] = stack.AssetName, stack.Quantity, &amounts[index]
	}
	player.Available, player.PackedStacks = append(available, player.Available...), nil
	return nil
}

// encodeStacks returns b.stacks as elements of Player.available.
func (b *stackBuffers) encodeStacks() []byte {
	// A large catalog's names are not in the cache. In this short loop their misses overlap.
	var sum byte
	for _, stack := range b.stacks {
		sum += stack.AssetName[0]
	}
	b.sum, b.rows = sum, b.rows[:0]
	for _, stack := range b.stacks {
		b.rows = grpccodec.AppendStack(b.rows, stack.AssetName, stack.Quantity)
	}
	return b.rows
}

// decodeReadEnvelope stores all of an encoded ReadResponse but its result and its consistency token, which it returns.
func decodeReadEnvelope(response *sunreachv1.ReadResponse, data []byte) (consistencyToken []byte, err error) {
	for len(data) > 0 && err == nil {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		switch field := data[:length]; {
		case number == consistencyTokenField && wireType == protowire.BytesType:
			_, consistencyToken, _ = grpccodec.CutField(field, number)
		case number == errorField || number == relayedField:
			err = response.UnmarshalVT(field)
		}
		data = data[length:]
	}
	return consistencyToken, err
}
