package jsonoutput

import (
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// denseNumberCount bounds the table that finds a field by its number without hashing.
const denseNumberCount = 512

// messageSchema has what a descriptor says about a message, without its interface calls.
type messageSchema struct {
	// fields are in the order of their declaration, which is that of the JSON.
	fields     []fieldSchema
	descriptor protoreflect.MessageDescriptor
	// indexes has each field's index plus one, by field number.
	indexes []uint16
}

type fieldSchema struct {
	// key is the quoted name and a colon.
	key                        string
	kind                       protoreflect.Kind
	wireType                   protowire.Type
	isList, isMap, hasPresence bool
	// message is also set for a map, whose entries are messages.
	message *messageSchema
	enum    protoreflect.EnumValueDescriptors
}

// findField returns -1 for an unknown number.
func (m *messageSchema) findField(number protowire.Number) int {
	if int(number) < len(m.indexes) {
		return int(m.indexes[number]) - 1
	}
	if field := m.descriptor.Fields().ByNumber(number); field != nil {
		return field.Index()
	}
	return -1
}

// schemas has a *messageSchema for each protoreflect.MessageDescriptor that Append has got.
var schemas sync.Map

func getSchema(descriptor protoreflect.MessageDescriptor) *messageSchema {
	schema, exists := schemas.Load(descriptor)
	if !exists {
		schema, _ = schemas.LoadOrStore(descriptor, buildSchema(descriptor, map[protoreflect.MessageDescriptor]*messageSchema{}))
	}
	return schema.(*messageSchema)
}

func buildSchema(descriptor protoreflect.MessageDescriptor, built map[protoreflect.MessageDescriptor]*messageSchema) *messageSchema {
	if schema := built[descriptor]; schema != nil {
		return schema
	}
	schema := &messageSchema{descriptor: descriptor, fields: make([]fieldSchema, descriptor.Fields().Len())}
	built[descriptor] = schema
	for index := range schema.fields {
		source, field := descriptor.Fields().Get(index), &schema.fields[index]
		*field = fieldSchema{
			key: strconv.Quote(source.TextName()) + ":", kind: source.Kind(), wireType: getWireType(source.Kind()),
			isList: source.IsList(), isMap: source.IsMap(), hasPresence: source.HasPresence(),
		}
		if source.Message() != nil {
			field.message = buildSchema(source.Message(), built)
		} else if source.Enum() != nil {
			field.enum = source.Enum().Values()
		}
		if number := int(source.Number()); number < denseNumberCount {
			schema.indexes = append(schema.indexes, make([]uint16, max(0, number+1-len(schema.indexes)))...)
			schema.indexes[number] = uint16(index + 1)
		}
	}
	return schema
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	default:
		return protowire.VarintType
	}
}
