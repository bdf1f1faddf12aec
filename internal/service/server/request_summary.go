package server

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// keyField is the field that names the player of a write, the recipient, listing
// or drop of its operation, and the subject of a query.
const keyField protowire.Number = 1

var (
	transferField   = getWriteField("transfer")
	buyField        = getWriteField("buy")
	bidField        = getWriteField("bid")
	buyDropField    = getWriteField("buy_drop")
	enterDrawField  = getWriteField("enter_draw")
	abandonKeyField = getWriteField("abandon_key")
	operatorFields  = listOperatorFields()
)

func listOperatorFields() (numbers []protowire.Number) {
	for _, operation := range command.ListOperations() {
		if operation.IsOperator() {
			numbers = append(numbers, getWriteField(protoreflect.Name(operation.String())))
		}
	}
	return numbers
}

func getWriteField(name protoreflect.Name) protowire.Number {
	return new(sunreachv1.WriteRequest).ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// requestSummary is what load shedding knows of a request.
type requestSummary struct {
	keys       [2][]byte
	isOperator bool
}

// keyHashes has zero for an absent key.
type keyHashes [2]uint64

func (s requestSummary) hashKeys() (hashes keyHashes) {
	for index, key := range s.keys {
		if key != nil {
			hashes[index] = xxhash.Sum64(key)
		}
	}
	return hashes
}

// peekRequest summarizes an encoded request without decoding it. It does not
// validate: a malformed or unusually ordered request only has fewer keys.
func peekRequest(kind grpccodec.Kind, encoded []byte) (summary requestSummary) {
	for len(encoded) > 0 {
		var number protowire.Number
		var value []byte
		switch number, value, encoded = consumeField(encoded); {
		case kind == grpccodec.KindRead, number == transferField, number == buyField, number == bidField, number == buyDropField, number == enterDrawField:
			if number, key, _ := consumeField(value); number == keyField {
				summary.keys[1] = key
			}
		case number == keyField:
			summary.keys[0] = value
		case slices.Contains(operatorFields, number):
			summary.isOperator = true
		case number == abandonKeyField:
			// The command line starts a switch with an abandon_key under account 0.
			summary.isOperator = bytes.HasSuffix(summary.keys[0], []byte(":0"))
		}
	}
	return summary
}

// consumeField splits off the first field of message, or returns zeros.
func consumeField(message []byte) (number protowire.Number, value, rest []byte) {
	number, wireType, tagLength := protowire.ConsumeTag(message)
	if tagLength < 0 {
		return 0, nil, nil
	}
	message = message[tagLength:]
	length := -1
	switch wireType {
	case protowire.BytesType:
		value, length = protowire.ConsumeBytes(message)
	case protowire.VarintType:
		_, length = protowire.ConsumeVarint(message)
		value = message[:max(0, length)]
	}
	if length < 0 {
		return 0, nil, nil
	}
	return number, value, message[length:]
}
