package server

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// keyField is the field that names the player of a write, the recipient or
// listing of its operation, and the subject of a query.
const keyField protowire.Number = 1

var (
	transferField   = getWriteField("transfer")
	buyField        = getWriteField("buy")
	bidField        = getWriteField("bid")
	buyDropField    = getWriteField("buy_drop")
	enterDrawField  = getWriteField("enter_draw")
	abandonKeyField = getWriteField("abandon_key")
	operatorFields  = listOperatorFields()
	// bulkField has the same number in a read.
	bulkField = getWriteField("bulk")

	listLedgerEntriesField = getReadField("list_ledger_entries")
	sharedReadFields       = []protowire.Number{getReadField("get_drop"), getReadField("watch_drop"), getReadField("watch_listing")}
)

func getReadField(name protoreflect.Name) protowire.Number {
	return grpccodec.GetFieldNumber[*sunreachv1.ReadRequest](name)
}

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
	keys [2][]byte
	// class is what the request's operation or query implies.
	class  scheduler.Class
	isBulk bool
}

// classify returns the request's class, given the hashes of the hot keys.
func (s requestSummary) classify(hotKeys []uint64) scheduler.Class {
	if len(hotKeys) > 0 && (s.class == scheduler.ClassWrite || s.class == scheduler.ClassRead) {
		if hashes := s.hashKeys(); slices.Contains(hotKeys, hashes[0]) || slices.Contains(hotKeys, hashes[1]) {
			return scheduler.ClassHot
		}
	}
	return s.class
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
	if summary.class = scheduler.ClassWrite; kind == grpccodec.KindRead {
		summary.class = scheduler.ClassRead
	}
	for len(encoded) > 0 {
		var number protowire.Number
		var value []byte
		switch number, value, encoded = consumeField(encoded); {
		case number == bulkField:
			summary.isBulk = len(value) > 0 && value[0] != 0
		case kind == grpccodec.KindRead && number == listLedgerEntriesField:
			summary.class = scheduler.ClassScan
		case kind == grpccodec.KindRead && number == searchListingsField:
			summary.class = scheduler.ClassSearch
		case kind == grpccodec.KindRead && slices.Contains(sharedReadFields, number):
			summary.class = scheduler.ClassExempt
		case kind == grpccodec.KindRead, number == transferField, number == buyField, number == bidField:
			if number, key, _ := consumeField(value); number == keyField {
				summary.keys[1] = key
			}
		case number == keyField:
			summary.keys[0] = value
		case number == buyDropField, number == enterDrawField:
			summary.class = scheduler.ClassDrop
		// The command line starts a switch with an abandon_key under account 0.
		case slices.Contains(operatorFields, number), number == abandonKeyField && bytes.HasSuffix(summary.keys[0], []byte(":0")):
			summary.class = scheduler.ClassOperator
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
