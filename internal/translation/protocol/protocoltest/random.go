package protocoltest

import (
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// ListMessageTypes returns every message of the API.
func ListMessageTypes() (types []protoreflect.MessageType) {
	apiPackage := sunreachv1.File_sunreach_v1_common_proto.Package()
	protoregistry.GlobalTypes.RangeMessages(func(candidate protoreflect.MessageType) bool {
		if candidate.Descriptor().ParentFile().Package() == apiPackage {
			types = append(types, candidate)
		}
		return true
	})
	return types
}

// DrawMessage returns a message in which each field is set with the probability fieldShare, often to an extreme value.
func DrawMessage(random *rand.Rand, messageType protoreflect.MessageType, fieldShare float64) proto.Message {
	message := messageType.New()
	fillMessage(random, message, fieldShare)
	return message.Interface()
}

func fillMessage(random *rand.Rand, message protoreflect.Message, fieldShare float64) {
	const maxLength = 3
	fields := message.Descriptor().Fields()
	for _, index := range random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case random.Float64() >= fieldShare:
		case field.IsMap():
			for entries, count := message.Mutable(field).Map(), random.IntN(maxLength+1); count > 0; count-- {
				entries.Set(drawValue(random, field.MapKey(), nil, 0).MapKey(), drawValue(random, field.MapValue(), entries.NewValue, fieldShare))
			}
		case field.IsList():
			for list, count := message.Mutable(field).List(), random.IntN(maxLength+1); count > 0; count-- {
				list.Append(drawValue(random, field, list.NewElement, fieldShare))
			}
		default:
			message.Set(field, drawValue(random, field, func() protoreflect.Value { return message.NewField(field) }, fieldShare))
		}
	}
}

func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, newValue func() protoreflect.Value, fieldShare float64) protoreflect.Value {
	number := []uint64{0, 1, 300, 300, random.Uint64N(1 << 31), random.Uint64N(1 << 31), random.Uint64(), math.MaxUint64}[random.IntN(8)]
	text := []string{"", "gold", "europe:1", "1e20", "é 金 \U0001f5e1 \u2028 <&>", "\"\\/\b\f\n\r\t\x00\x1f\x7f"}[random.IntN(6)]
	switch field.Kind() {
	case protoreflect.MessageKind:
		value := newValue()
		fillMessage(random, value.Message(), fieldShare)
		return value
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(text)
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte(text))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(number%2 == 1)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(random.IntN(field.Enum().Values().Len() + 1)))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64([]float64{0, 0.25, -3e-9, 1e25, math.Inf(1), math.Inf(-1), math.NaN()}[random.IntN(7)])
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(number))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	default:
		return protoreflect.ValueOfUint64(number)
	}
}
