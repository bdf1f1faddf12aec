package apiversion

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// KnownFields has the fields that this binary knows of one message type, by number.
type KnownFields struct {
	name   protoreflect.Name
	fields []knownField
}

type knownField struct {
	exists bool
	// message is nil unless the field's values are messages.
	message *KnownFields
}

// NewKnownFields returns those of the type of message, which must not be recursive.
func NewKnownFields(message proto.Message) *KnownFields {
	return buildKnownFields(message.ProtoReflect().Descriptor())
}

func buildKnownFields(descriptor protoreflect.MessageDescriptor) *KnownFields {
	known := &KnownFields{name: descriptor.Name()}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		known.fields = append(known.fields, make([]knownField, max(0, int(field.Number())+1-len(known.fields)))...)
		if known.fields[field.Number()].exists = true; field.Message() != nil {
			known.fields[field.Number()].message = buildKnownFields(field.Message())
		}
	}
	return known
}

// CheckMessage fails if encoded has an unknown field at any depth. It leaves malformed input to the decoder.
func (k *KnownFields) CheckMessage(encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return nil
		}
		if int(number) >= len(k.fields) || !k.fields[number].exists {
			return fmt.Errorf("%s has field_number=%d, which this node's release does not know; upgrade the world before its programs", k.name, number)
		}
		encoded = encoded[tagLength:]
		length := protowire.ConsumeFieldValue(number, wireType, encoded)
		if length < 0 {
			return nil
		}
		if nested := k.fields[number].message; nested != nil && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(encoded)
			if err := nested.CheckMessage(value); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}
