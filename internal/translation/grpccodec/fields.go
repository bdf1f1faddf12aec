package grpccodec

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// GetFieldNumber returns the number of the field of a Message with the given name, which must exist.
func GetFieldNumber[Message proto.Message](name protoreflect.Name) protowire.Number {
	var message Message
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// AppendField appends value as a field of an encoded message.
func AppendField(message []byte, field protowire.Number, value Message) []byte {
	sizeBytes := value.SizeVT()
	return appendSizedMessage(protowire.AppendVarint(protowire.AppendTag(message, field, protowire.BytesType), uint64(sizeBytes)), value, sizeBytes)
}

// CutField splits an encoded message around its first length-delimited field with the given number.
// value is nil if no such field precedes the end or a malformed field.
func CutField(message []byte, field protowire.Number) (before, value, after []byte) {
	for rest := message; len(rest) > 0; {
		number, wireType, tagLength := protowire.ConsumeTag(rest)
		if tagLength < 0 {
			break
		}
		length := protowire.ConsumeFieldValue(number, wireType, rest[tagLength:])
		if length < 0 {
			break
		}
		if number == field && wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(rest[tagLength:])
			return message[:len(message)-len(rest)], value, rest[tagLength+length:]
		}
		rest = rest[tagLength+length:]
	}
	return message, nil, nil
}
