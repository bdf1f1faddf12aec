package protocol

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The gRPC codec takes any bytes as a string, but JSON and other implementations of protobuf need UTF-8.

// HasInvalidText reports whether a string of message is not UTF-8.
func HasInvalidText(message proto.Message) bool {
	_, err := proto.Marshal(message) // That is its only failure in proto3.
	return err != nil
}

// RepairText makes every string of message, whose maps have UTF-8 keys and no string values, UTF-8.
func RepairText(message proto.Message) {
	_ = protorange.Range(message.ProtoReflect(), func(path protopath.Values) error { // Only the function could fail.
		last := path.Index(-1)
		text, isString := last.Value.Interface().(string)
		if !isString || utf8.ValidString(text) {
			return nil
		}
		repaired, parent := protoreflect.ValueOfString(convertToUTF8(text)), path.Index(-2).Value
		if last.Step.Kind() == protopath.ListIndexStep {
			parent.List().Set(last.Step.ListIndex(), repaired)
		} else {
			parent.Message().Set(last.Step.FieldDescriptor(), repaired)
		}
		return nil
	})
}

// convertToUTF8 decodes text that has a byte order mark, as a catalog file may. It writes any other invalid byte as \xNN.
func convertToUTF8(text string) string {
	if decoded, _, err := transform.String(unicode.BOMOverride(transform.Nop), text); err == nil {
		text = decoded
	}
	var converted strings.Builder
	for len(text) > 0 {
		character, sizeBytes := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && sizeBytes == 1 {
			fmt.Fprintf(&converted, `\x%02x`, text[0])
		} else {
			converted.WriteRune(character)
		}
		text = text[sizeBytes:]
	}
	return converted.String()
}
