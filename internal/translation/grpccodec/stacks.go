package grpccodec

import (
	"encoding/binary"
	"errors"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// An inventory's stacks are most of all rows that nodes send, so they bypass the generated code.
const (
	// AvailableField is the number of Player.available.
	AvailableField protowire.Number = 3

	// The fields of Amount.
	assetField    protowire.Number = 1
	quantityField protowire.Number = 2
)

// ErrMalformedStacks means that Player.packed_stacks is not in its format.
var ErrMalformedStacks = errors.New("packed_stacks is malformed")

// AppendStack appends an element of Player.available with a positive quantity.
func AppendStack(buffer []byte, assetName string, quantity int64) []byte {
	const tagSizeBytes = 1
	sizeBytes := 2*tagSizeBytes + protowire.SizeBytes(len(assetName)) + protowire.SizeVarint(uint64(quantity))
	buffer = binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(AvailableField, protowire.BytesType))), uint64(sizeBytes))
	buffer = binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(assetField, protowire.BytesType))), uint64(len(assetName)))
	buffer = append(append(buffer, assetName...), byte(protowire.EncodeTag(quantityField, protowire.VarintType)))
	return binary.AppendUvarint(buffer, uint64(quantity))
}

// AppendPackedStack appends to Player.packed_stacks a stack whose asset ID exceeds that of the previous one by idIncrease.
func AppendPackedStack(packed []byte, idIncrease uint32, quantity int64) []byte {
	if uint64(idIncrease)|uint64(quantity) < 1<<14 {
		// Whether a number takes one byte or two is unpredictable, so this has no branch on that.
		idBytes, idLength := encodeShortVarint(idIncrease)
		quantityBytes, quantityLength := encodeShortVarint(uint32(quantity))
		return binary.LittleEndian.AppendUint32(packed, idBytes|quantityBytes<<(8*idLength))[:len(packed)+int(idLength+quantityLength)]
	}
	return binary.AppendUvarint(binary.AppendUvarint(packed, uint64(idIncrease)), uint64(quantity))
}

// encodeShortVarint returns the little-endian bytes of the varint of a number below 2^14.
func encodeShortVarint(number uint32) (encoded, length uint32) {
	isLong := (number + 1<<14 - 1<<7) >> 14
	return number&0x7f | isLong<<7 | number>>7<<8, 1 + isLong
}

// AppendNamedStack is AppendPackedStack for an asset that the client's catalog lacks.
func AppendNamedStack(packed []byte, idIncrease uint32, assetName string, quantity int64) []byte {
	return binary.AppendUvarint(protowire.AppendString(AppendPackedStack(packed, idIncrease, 0), assetName), uint64(quantity))
}

// Stack is an entry of Player.packed_stacks.
type Stack struct {
	AssetID uint32
	// AssetName is empty if the client's catalog has it.
	AssetName string
	Quantity  int64
}

// DecodePackedStacks appends the entries of Player.packed_stacks to stacks.
func DecodePackedStacks(stacks []Stack, packed []byte) ([]Stack, error) {
	isMalformed := false
	readNumber := func(limit uint64) uint64 {
		number, length := binary.Uvarint(packed)
		isMalformed, packed = isMalformed || length <= 0 || number > limit, packed[max(length, 0):]
		return number
	}
	for assetID := uint32(0); len(packed) > 0 && !isMalformed; {
		assetID += uint32(readNumber(uint64(math.MaxUint32 - assetID)))
		stack := Stack{AssetID: assetID, Quantity: int64(readNumber(math.MaxInt64))}
		if stack.Quantity == 0 {
			name, length := protowire.ConsumeString(packed)
			isMalformed, packed = isMalformed || length < 0 || name == "", packed[max(length, 0):]
			stack.AssetName, stack.Quantity = name, int64(readNumber(math.MaxInt64))
		}
		stacks = append(stacks, stack)
	}
	if isMalformed {
		return nil, ErrMalformedStacks
	}
	return stacks, nil
}
