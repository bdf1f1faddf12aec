package grpccodec

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// The limits that servers enforce and clients stay within.
const (
	// MaxMessageSizeBytes bounds one message to a server.
	MaxMessageSizeBytes = 4 << 20
	// MaxBatchRequestCount bounds the requests in one BatchRequest.
	MaxBatchRequestCount = 8192
)

// ErrMalformedBatch means that a frame is not in the protobuf wire format.
var ErrMalformedBatch = errors.New("batch is not a valid protobuf message")

// Kind selects the writes or the reads of a batch.
type Kind uint8

// The kinds of element.
const (
	KindWrite Kind = iota
	KindRead
	kindCount
)

// BatchRequest and BatchResponse both have the IDs of a kind in field
// 2*kind+1, and its elements in the next field.
func (k Kind) getIDField() protowire.Number { return protowire.Number(2*k + 1) }

// AppendElement adds an encoded request or response to an encoded batch.
func AppendElement(batch []byte, kind Kind, id uint64, element []byte) []byte {
	return append(appendElementHeader(batch, kind, id, len(element)), element...)
}

// AppendElementMessage adds a request or response to an encoded batch.
func AppendElementMessage(batch []byte, kind Kind, id uint64, element Message) []byte {
	sizeBytes := element.SizeVT()
	return appendSizedMessage(appendElementHeader(batch, kind, id, sizeBytes), element, sizeBytes)
}

func appendElementHeader(batch []byte, kind Kind, id uint64, sizeBytes int) []byte {
	batch = append(batch, byte(protowire.EncodeTag(kind.getIDField(), protowire.VarintType)))
	batch = binary.AppendUvarint(batch, id)
	batch = append(batch, byte(protowire.EncodeTag(kind.getIDField()+1, protowire.BytesType)))
	return binary.AppendUvarint(batch, uint64(sizeBytes))
}

// Batch is a BatchRequest or BatchResponse whose elements are still encoded.
// IDs and Elements are parallel lists, indexed by Kind.
type Batch struct {
	IDs      [kindCount][]uint64
	Elements [kindCount][][]byte
	// OtherFields is the encoding of the message's remaining fields.
	OtherFields []byte
}

// Len returns the number of elements of both kinds.
func (b *Batch) Len() int { return len(b.Elements[KindWrite]) + len(b.Elements[KindRead]) }

// Decode replaces b with the contents of data, which Elements then alias. It
// fails if data has more than maxCount elements.
func (b *Batch) Decode(data []byte, maxCount int) error {
	for kind := range kindCount {
		b.IDs[kind], b.Elements[kind] = b.IDs[kind][:0], b.Elements[kind][:0]
	}
	b.OtherFields = b.OtherFields[:0]
	for len(data) > 0 {
		length := b.decodeField(data, maxCount)
		if length < 0 {
			return ErrMalformedBatch
		}
		if b.Len() > maxCount || len(b.IDs[KindWrite])+len(b.IDs[KindRead]) > maxCount {
			return fmt.Errorf("batch exceeds the limit of %d requests", maxCount)
		}
		data = data[length:]
	}
	for kind, name := range [kindCount]string{"write", "read"} {
		if len(b.IDs[kind]) != len(b.Elements[kind]) {
			return fmt.Errorf("batch has %d %s_ids for %d %ss", len(b.IDs[kind]), name, len(b.Elements[kind]), name)
		}
	}
	return nil
}

// decodeField consumes one field and returns its length, or a negative value.
func (b *Batch) decodeField(data []byte, maxCount int) int {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	if tagLength < 0 {
		return tagLength
	}
	value, length := data[tagLength:], -1
	kind, isID := (number-1)/2, number%2 == 1
	switch {
	case kind >= protowire.Number(kindCount):
		if length = protowire.ConsumeFieldValue(number, wireType, value); length >= 0 {
			b.OtherFields = append(b.OtherFields, data[:tagLength+length]...)
		}
	case isID && wireType == protowire.VarintType:
		var id uint64
		id, length = protowire.ConsumeVarint(value)
		b.IDs[kind] = append(b.IDs[kind], id)
	case isID && wireType == protowire.BytesType:
		value, length = protowire.ConsumeBytes(value)
		for len(value) > 0 && len(b.IDs[kind]) <= maxCount {
			id, idLength := protowire.ConsumeVarint(value)
			if idLength < 0 {
				return idLength
			}
			b.IDs[kind], value = append(b.IDs[kind], id), value[idLength:]
		}
	case wireType == protowire.BytesType:
		value, length = protowire.ConsumeBytes(value)
		b.Elements[kind] = append(b.Elements[kind], value)
	}
	if length < 0 {
		return length
	}
	return tagLength + length
}
