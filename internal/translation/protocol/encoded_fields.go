package protocol

import "google.golang.org/protobuf/proto"

// The rows of an inventory and of a search are built as bytes, and kept as their message's unknown
// fields, which marshalling copies. That saves an allocation and two passes for each row.

type generatedMessage interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// DecodeRows turns the encoded rows of message, which may be nil, into fields, as JSON and callers in this process need them.
func DecodeRows(message generatedMessage) error {
	encoded := message.ProtoReflect().GetUnknown()
	if len(encoded) == 0 {
		return nil
	}
	message.ProtoReflect().SetUnknown(nil)
	return message.UnmarshalVT(encoded)
}
