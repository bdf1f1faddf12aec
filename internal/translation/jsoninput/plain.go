package jsoninput

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxPlainDigitCount keeps a JSON number below 2^53, so that it cannot have been rounded.
	maxPlainDigitCount = 15
	maxPlainDepth      = 16
	// maxPlainFieldCount bounds the fields and oneofs of a message.
	maxPlainFieldCount = 128
)

// plainField has what a descriptor says about a field, without its interface calls.
type plainField struct {
	tag    uint64
	kind   protoreflect.Kind
	isList bool
	// exclusionIndex is the same for the fields of which a message may have only one.
	exclusionIndex int
	message        plainSchema
	enum           protoreflect.EnumValueDescriptors
}

// plainSchema has the fields of a message by both of their names. It omits maps.
type plainSchema map[string]*plainField

// plainSchemas has a plainSchema for each protoreflect.MessageDescriptor that AppendEncoded has got.
var plainSchemas sync.Map

func buildPlainSchema(descriptor protoreflect.MessageDescriptor, built map[protoreflect.MessageDescriptor]plainSchema) plainSchema {
	if schema := built[descriptor]; schema != nil {
		return schema
	}
	schema, fields := plainSchema{}, descriptor.Fields()
	built[descriptor] = schema
	for index := range fields.Len() {
		source, wireType := fields.Get(index), protowire.VarintType
		field := &plainField{kind: source.Kind(), isList: source.IsList(), exclusionIndex: index}
		if oneof := source.ContainingOneof(); oneof != nil {
			field.exclusionIndex = oneof.Fields().Get(0).Index()
		}
		switch {
		case source.IsMap() || index >= maxPlainFieldCount:
			continue
		case source.Message() != nil:
			field.message, wireType = buildPlainSchema(source.Message(), built), protowire.BytesType
		case source.Enum() != nil:
			field.enum = source.Enum().Values()
		case source.Kind() == protoreflect.StringKind:
			wireType = protowire.BytesType
		}
		field.tag = protowire.EncodeTag(source.Number(), wireType)
		schema[source.TextName()], schema[source.JSONName()] = field, field
	}
	return schema
}

// AppendEncoded appends the protobuf encoding of what Unmarshal would decode, at a tenth of its cost, if data is plain.
// Nearly all requests are. Plain JSON is valid, and has no escape, null, map, bytes, fraction, exponent or
// number of over 15 digits. For any other, Unmarshal decides what it means and what is wrong with it.
func AppendEncoded(buffer, data []byte, descriptor protoreflect.MessageDescriptor) (encoded []byte, isPlain bool) {
	schema, exists := plainSchemas.Load(descriptor)
	if !exists {
		schema, _ = plainSchemas.LoadOrStore(descriptor, buildPlainSchema(descriptor, map[protoreflect.MessageDescriptor]plainSchema{}))
	}
	parser := plainParser{rest: data, encoded: slices.Grow(buffer, len(data))}
	isPlain = parser.readMessage(schema.(plainSchema), 0)
	if parser.skipSpace(); !isPlain || len(parser.rest) > 0 {
		return buffer, false
	}
	return parser.encoded, true
}

// plainParser's methods report whether they have found what they expect.
type plainParser struct{ rest, encoded []byte }

func (p *plainParser) skipSpace() {
	for len(p.rest) > 0 && (p.rest[0] == ' ' || p.rest[0] == '\n' || p.rest[0] == '\t' || p.rest[0] == '\r') {
		p.rest = p.rest[1:]
	}
}

func (p *plainParser) skipDelimiter(delimiter byte) bool {
	if p.skipSpace(); len(p.rest) == 0 || p.rest[0] != delimiter {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *plainParser) readString() (text []byte, isPlain bool) {
	if !p.skipDelimiter('"') {
		return nil, false
	}
	var union byte
	for index, character := range p.rest {
		if character == '"' {
			text, p.rest = p.rest[:index], p.rest[index+1:]
			return text, union < utf8.RuneSelf || utf8.Valid(text)
		}
		if union |= character; character < ' ' || character == '\\' {
			break
		}
	}
	return nil, false
}

func (p *plainParser) readMessage(schema plainSchema, depth int) bool {
	if depth > maxPlainDepth || !p.skipDelimiter('{') {
		return false
	}
	var isSet [maxPlainFieldCount]bool
	for isFirst := true; !p.skipDelimiter('}'); isFirst = false {
		if !isFirst && !p.skipDelimiter(',') {
			return false
		}
		name, _ := p.readString()
		field := schema[string(name)]
		if field == nil || isSet[field.exclusionIndex] || !p.skipDelimiter(':') {
			return false
		}
		if isSet[field.exclusionIndex] = true; field.isList && !p.readList(field, depth) || !field.isList && !p.readValue(field, depth) {
			return false
		}
	}
	return true
}

func (p *plainParser) readList(field *plainField, depth int) bool {
	if !p.skipDelimiter('[') {
		return false
	}
	for isFirst := true; !p.skipDelimiter(']'); isFirst = false {
		if !isFirst && !p.skipDelimiter(',') || !p.readValue(field, depth) {
			return false
		}
	}
	return true
}

func (p *plainParser) readValue(field *plainField, depth int) bool {
	p.encoded = binary.AppendUvarint(p.encoded, field.tag)
	switch field.kind {
	case protoreflect.MessageKind:
		// One byte is reserved for the length, which is enough for most messages.
		p.encoded = append(p.encoded, 0)
		start := len(p.encoded)
		isPlain := p.readMessage(field.message, depth+1)
		var storage [binary.MaxVarintLen64]byte
		p.encoded = slices.Replace(p.encoded, start-1, start, binary.AppendUvarint(storage[:0], uint64(len(p.encoded)-start))...)
		return isPlain
	case protoreflect.StringKind:
		text, isPlain := p.readString()
		p.encoded = protowire.AppendBytes(p.encoded, text)
		return isPlain
	case protoreflect.EnumKind:
		name, _ := p.readString()
		named := field.enum.ByName(protoreflect.Name(name))
		if named != nil {
			p.encoded = binary.AppendUvarint(p.encoded, uint64(named.Number()))
		}
		return named != nil
	case protoreflect.BoolKind:
		return p.readBool()
	case protoreflect.Int32Kind, protoreflect.Uint32Kind:
		return p.readInteger(32, field.kind == protoreflect.Int32Kind)
	case protoreflect.Int64Kind, protoreflect.Uint64Kind:
		return p.readInteger(64, field.kind == protoreflect.Int64Kind)
	default:
		return false
	}
}

func (p *plainParser) readBool() bool {
	p.skipSpace()
	for number, literal := range [...]string{"false", "true"} {
		if rest, hasLiteral := bytes.CutPrefix(p.rest, []byte(literal)); hasLiteral {
			p.rest, p.encoded = rest, append(p.encoded, byte(number))
			return true
		}
	}
	return false
}

// readInteger takes a number that is not negative and has no leading zero, in quotes or not.
func (p *plainParser) readInteger(bitCount int, isSigned bool) bool {
	isQuoted, length := p.skipDelimiter('"'), 0
	for length < len(p.rest) && '0' <= p.rest[length] && p.rest[length] <= '9' {
		length++
	}
	if isSigned {
		bitCount--
	}
	if length == 0 || length > 1 && p.rest[0] == '0' || !isQuoted && length > maxPlainDigitCount {
		return false
	}
	number, err := strconv.ParseUint(unsafe.String(&p.rest[0], length), 10, bitCount)
	if p.rest, p.encoded = p.rest[length:], binary.AppendUvarint(p.encoded, number); isQuoted {
		p.rest, isQuoted = bytes.CutPrefix(p.rest, []byte{'"'})
		return isQuoted && err == nil
	}
	return err == nil
}
