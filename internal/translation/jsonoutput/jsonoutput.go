// Package jsonoutput converts encoded protobuf messages to the JSON that protojson prints with the schema's field names.
//
// A node has its responses as bytes. Decoding them for protojson costs ten times as much as this
// conversion, and was most of the cost of a batch over HTTP. See journal/interface-gaps.md.
package jsonoutput

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxPooledValueCount bounds the memory that an idle converter keeps.
const maxPooledValueCount = 1 << 14

// value is one occurrence of a field in an encoded message.
type value struct {
	fieldIndex int32
	// isPacked says that data has several elements of a list of numbers.
	isPacked bool
	number   uint64
	data     []byte
}

type converter struct {
	// values is a stack with those of each message that is being converted.
	values []value
	err    error
}

var converters = sync.Pool{New: func() any { return new(converter) }}

// Append appends the JSON of an encoded message of the given type. A field may occur anywhere
// in encoded, also more than once, but only one member of a oneof may. Invalid UTF-8 becomes U+FFFD.
func Append(buffer []byte, descriptor protoreflect.MessageDescriptor, encoded []byte) ([]byte, error) {
	c := converters.Get().(*converter)
	buffer = c.appendMessage(buffer, getSchema(descriptor), encoded)
	err := c.err
	if c.err = nil; cap(c.values) <= maxPooledValueCount {
		converters.Put(c)
	}
	return buffer, err
}

// pushValues returns the known fields of encoded, in the order of the schema.
func (c *converter) pushValues(schema *messageSchema, encoded []byte) []value {
	start, isSorted, previousIndex := len(c.values), true, 0
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		var next value
		if length >= 0 {
			switch encoded = encoded[length:]; wireType {
			case protowire.VarintType:
				next.number, length = protowire.ConsumeVarint(encoded)
			case protowire.BytesType:
				next.data, length = protowire.ConsumeBytes(encoded)
			case protowire.Fixed64Type:
				next.number, length = protowire.ConsumeFixed64(encoded)
			default:
				length = protowire.ConsumeFieldValue(number, wireType, encoded)
			}
		}
		if length < 0 {
			c.err = fmt.Errorf("the encoded %s is malformed: %w", schema.descriptor.Name(), protowire.ParseError(length))
			break
		}
		encoded = encoded[length:]
		index := schema.findField(number)
		if index < 0 {
			continue
		}
		field := &schema.fields[index]
		if next.isPacked = wireType != field.wireType; next.isPacked && (wireType != protowire.BytesType || !field.isList || len(next.data) == 0) {
			continue // As for protobuf, a value of another wire type is an unknown field.
		}
		next.fieldIndex, isSorted, previousIndex = int32(index), isSorted && index >= previousIndex, index
		c.values = append(c.values, next)
	}
	values := c.values[start:]
	if !isSorted {
		slices.SortStableFunc(values, func(a, b value) int { return cmp.Compare(a.fieldIndex, b.fieldIndex) })
	}
	return values
}

func (c *converter) popValues(count int) {
	clear(c.values[len(c.values)-count:])
	c.values = c.values[:len(c.values)-count]
}

func (c *converter) appendMessage(buffer []byte, schema *messageSchema, encoded []byte) []byte {
	values := c.pushValues(schema, encoded)
	buffer = append(buffer, '{')
	for start, end := 0, 0; start < len(values); start = end {
		for end++; end < len(values) && values[end].fieldIndex == values[start].fieldIndex; {
			end++
		}
		field, last := &schema.fields[values[start].fieldIndex], &values[end-1]
		switch {
		case field.isMap:
			buffer = c.appendMap(append(buffer, field.key...), field.message, values[start:end])
		case field.isList:
			buffer = c.appendList(append(buffer, field.key...), field, values[start:end])
		case field.message != nil:
			buffer = c.appendMessage(append(buffer, field.key...), field.message, joinData(values[start:end]))
		case field.hasPresence || last.number != 0 || len(last.data) > 0:
			buffer = c.appendValue(append(buffer, field.key...), field, last)
		default:
			continue
		}
		buffer = append(buffer, ',')
	}
	c.popValues(len(values))
	return closeContainer(buffer, '}')
}

// joinData merges the occurrences of a message.
func joinData(values []value) []byte {
	joined := slices.Clip(values[0].data)
	for _, part := range values[1:] {
		joined = append(joined, part.data...)
	}
	return joined
}

// closeContainer replaces the comma after the last element, if there is one.
func closeContainer(buffer []byte, delimiter byte) []byte {
	if buffer[len(buffer)-1] == ',' {
		buffer = buffer[:len(buffer)-1]
	}
	return append(buffer, delimiter)
}

func (c *converter) appendList(buffer []byte, field *fieldSchema, values []value) []byte {
	buffer = append(buffer, '[')
	for index := range values {
		if !values[index].isPacked {
			buffer = append(c.appendValue(buffer, field, &values[index]), ',')
			continue
		}
		consume := protowire.ConsumeVarint
		if field.wireType == protowire.Fixed64Type {
			consume = protowire.ConsumeFixed64
		}
		for rest := values[index].data; len(rest) > 0; {
			number, length := consume(rest)
			if length < 0 {
				c.err = fmt.Errorf("the encoded list %s is malformed: %w", field.key, protowire.ParseError(length))
				break
			}
			buffer, rest = append(c.appendValue(buffer, field, &value{number: number}), ','), rest[length:]
		}
	}
	return closeContainer(buffer, ']')
}

// appendMap takes entries with distinct keys that are strings, and sorts them.
func (c *converter) appendMap(buffer []byte, entrySchema *messageSchema, values []value) []byte {
	const keyIndex, valueIndex = 0, 1
	entries := make([][2]value, len(values))
	for index := range values {
		parts := c.pushValues(entrySchema, values[index].data)
		for _, part := range parts {
			entries[index][part.fieldIndex] = part
		}
		c.popValues(len(parts))
	}
	slices.SortFunc(entries, func(a, b [2]value) int { return bytes.Compare(a[keyIndex].data, b[keyIndex].data) })
	buffer = append(buffer, '{')
	for index := range entries {
		buffer = append(appendString(buffer, entries[index][keyIndex].data), ':')
		buffer = append(c.appendValue(buffer, &entrySchema.fields[valueIndex], &entries[index][valueIndex]), ',')
	}
	return closeContainer(buffer, '}')
}

func (c *converter) appendValue(buffer []byte, field *fieldSchema, source *value) []byte {
	switch number := source.number; field.kind {
	case protoreflect.StringKind:
		return appendString(buffer, source.data)
	case protoreflect.MessageKind:
		return c.appendMessage(buffer, field.message, source.data)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return append(strconv.AppendUint(append(buffer, '"'), number, 10), '"')
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(buffer, '"'), int64(number), 10), '"')
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(buffer, uint64(uint32(number)), 10)
	case protoreflect.Int32Kind:
		return strconv.AppendInt(buffer, int64(int32(number)), 10)
	case protoreflect.BoolKind:
		return strconv.AppendBool(buffer, number != 0)
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), source.data), '"')
	case protoreflect.EnumKind:
		if named := field.enum.ByNumber(protoreflect.EnumNumber(number)); named != nil {
			return append(append(append(buffer, '"'), named.Name()...), '"')
		}
		return strconv.AppendInt(buffer, int64(int32(number)), 10)
	case protoreflect.DoubleKind:
		return appendDouble(buffer, math.Float64frombits(number))
	default:
		c.err = fmt.Errorf("the field %s has the unsupported kind %s", field.key, field.kind)
		return buffer
	}
}

func appendDouble(buffer []byte, number float64) []byte {
	switch {
	case math.IsNaN(number):
		return append(buffer, `"NaN"`...)
	case math.IsInf(number, 1):
		return append(buffer, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(buffer, `"-Infinity"`...)
	}
	return strconv.AppendFloat(buffer, number, 'g', -1, 64)
}

// shortEscapes has the letter after the backslash, for the characters that have one.
var shortEscapes = [utf8.RuneSelf]byte{'"': '"', '\\': '\\', '\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't'}

func appendString(buffer, text []byte) []byte {
	buffer = append(buffer, '"')
	start := 0
	for index := 0; index < len(text); index++ {
		character := text[index]
		if character >= ' ' && character < utf8.RuneSelf && character != '"' && character != '\\' {
			continue
		}
		buffer = append(buffer, text[start:index]...)
		switch {
		case character >= utf8.RuneSelf:
			decoded, length := utf8.DecodeRune(text[index:])
			buffer, index = utf8.AppendRune(buffer, decoded), index+length-1
		case shortEscapes[character] != 0:
			buffer = append(buffer, '\\', shortEscapes[character])
		default:
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		}
		start = index + 1
	}
	return append(append(buffer, text[start:]...), '"')
}
