// Package jsoninput decodes the JSON and the URL parameters that callers write.
//
// It is protojson with three differences. An integer that may have been rounded to a double is
// refused, because it could name another object. An empty object and an empty array stand for
// each other, because Lua has one empty table for both. Every error names its field and value.
package jsoninput

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// minInexactMagnitude is the least double that several integers are rounded to.
const minInexactMagnitude = 1 << 53

// Unmarshal replaces message with the JSON object in data. An error is a *protocol.Error with the code
// invalid_argument. If that has SparesRetry, released binaries accept data, and message is what they decode.
func Unmarshal(data []byte, message proto.Message) error { return Options{}.Unmarshal(data, message) }

// Options relaxes Unmarshal.
type Options struct {
	// AcceptsRoundedIDs accepts every integer literal as an ID, for a world that still issues all of them.
	AcceptsRoundedIDs bool
}

// Unmarshal is the function of that name, with the options.
func (o Options) Unmarshal(data []byte, message proto.Message) error {
	isValid := protojson.Unmarshal(data, message) == nil
	if isValid && !mayHaveInexactLiteral(data) {
		return nil
	}
	document := newDocument(data, !isValid)
	document.Options = o
	if failure := document.check(message.ProtoReflect()); failure != nil {
		failure.SparesRetry = isValid
		return failure
	}
	if !isValid && protojson.Unmarshal(document.normalized, message) != nil {
		return newErrorf("the JSON is not a valid %s", message.ProtoReflect().Descriptor().Name())
	}
	return nil
}

// NormalizeParameter returns the value of a path or query parameter, with an integer in plain decimal digits. Its error is as that of Unmarshal.
func NormalizeParameter(field protoreflect.FieldDescriptor, text string) (string, error) {
	var err error
	switch bitCount, isSigned := getIntegerType(field); {
	case field.Kind() == protoreflect.BoolKind:
		_, err = strconv.ParseBool(text)
	case bitCount == 0:
	case isInexactLiteral(strings.ReplaceAll(text, " ", "+")): // A query string decodes the plus sign of an exponent as a space.
		return "", newInexactError(field.TextName(), text)
	case isSigned:
		var value int64
		if value, err = strconv.ParseInt(text, 10, bitCount); err == nil {
			return strconv.FormatInt(value, 10), nil
		}
	default:
		var value uint64
		if value, err = strconv.ParseUint(text, 10, bitCount); err == nil {
			return strconv.FormatUint(value, 10), nil
		}
	}
	if err != nil {
		return "", newErrorf("%s=%.64q is not %s", field.TextName(), text, describeType(field))
	}
	return text, nil
}

// mayHaveInexactLiteral is false for nearly all requests, which are then decoded only once. An escape may hide a literal in a string.
func mayHaveInexactLiteral(data []byte) bool {
	for word := range bytes.FieldsFuncSeq(data, func(c rune) bool {
		return c <= ' ' || c == '"' || c == ',' || c == ':' || c == '[' || c == ']' || c == '}'
	}) {
		if (word[0] == '-' || '0' <= word[0] && word[0] <= '9') && len(bytes.Trim(word, "0123456789+-.eE")) == 0 &&
			(isInexactLiteral(string(word)) || mayOmitDigits(string(word)) || mayBeRoundedID(string(word))) {
			return true
		}
	}
	return bytes.Contains(data, []byte(`\u00`))
}

// isInexactLiteral reports whether text is a floating-point literal that is too large to identify one integer.
func isInexactLiteral(text string) bool {
	if !strings.ContainsAny(text, ".eE") {
		return false
	}
	value, err := strconv.ParseFloat(text, 64)
	return err == nil && math.Abs(value) >= minInexactMagnitude
}

// mayOmitDigits reports whether text is a multiple of 10 with an exponent. An encoder with a limited precision,
// such as the 14 digits of Lua's, prints every longer integer in that form.
func mayOmitDigits(text string) bool {
	if !strings.ContainsAny(text, "eE") {
		return false
	}
	value, err := strconv.ParseFloat(text, 64)
	return err == nil && value != 0 && math.Mod(value, 10) == 0
}

func isIDField(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.Uint64Kind && (field.Name() == "serial" || strings.HasSuffix(field.TextName(), "_id"))
}

// mayBeRoundedID reports whether text is what an encoder prints for a rounded ID. An object has such an ID
// only if it is one of a long consecutive range, or precedes cluster version 4. A string then names it.
func mayBeRoundedID(text string) bool {
	id, err := strconv.ParseUint(text, 10, 64)
	return err == nil && objectid.MayBeRounded(id)
}

func newInexactError(path, value string) *protocol.Error {
	return newErrorf("%s=%.64s is a floating-point number of magnitude 2^53 or more, which may have been rounded; send the exact integer as a string of digits", path, value)
}

func newErrorf(format string, arguments ...any) *protocol.Error {
	failure := protocol.NewErrorf(command.CodeInvalidArgument, format, arguments...)
	failure.Message = strings.ToValidUTF8(failure.Message, "?")
	return failure
}

// getIntegerType returns a bitCount of zero if field is not an integer.
func getIntegerType(field protoreflect.FieldDescriptor) (bitCount int, isSigned bool) {
	switch field.Kind() {
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return 32, true
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return 64, true
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return 32, false
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return 64, false
	default:
		return 0, false
	}
}

// describeType completes "is not" for one scalar value of field.
func describeType(field protoreflect.FieldDescriptor) string {
	switch bitCount, isSigned := getIntegerType(field); {
	case bitCount > 0 && isSigned:
		return "an integer from " + strconv.FormatInt(-1<<(bitCount-1), 10) + " to " + strconv.FormatUint(1<<(bitCount-1)-1, 10)
	case bitCount > 0:
		return "an integer from 0 to " + strconv.FormatUint(math.MaxUint64>>(64-bitCount), 10)
	case field.Kind() == protoreflect.BoolKind:
		return "true or false"
	case field.Kind() == protoreflect.StringKind:
		return "a string of valid UTF-8"
	case field.Kind() == protoreflect.BytesKind:
		return "a string in base64"
	case field.Kind() == protoreflect.EnumKind:
		var names []string
		for index := range field.Enum().Values().Len() {
			names = append(names, string(field.Enum().Values().Get(index).Name()))
		}
		return "one of " + strings.Join(names, ", ")
	default:
		return "a number"
	}
}
