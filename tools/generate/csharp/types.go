package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// typeSet has the messages and enums that the client's RPCs can reach.
type typeSet map[protoreflect.FullName]bool

func (s typeSet) addMessage(message *protogen.Message) {
	if message == nil || s[message.Desc.FullName()] {
		return
	}
	s[message.Desc.FullName()] = true
	for _, field := range message.Fields {
		s.addMessage(field.Message)
		if field.Enum != nil {
			s[field.Enum.Desc.FullName()] = true
		}
	}
}

// valueType is a C# type, with its member of Codecs. initializer is empty if the default value is right.
type valueType struct{ name, codec, initializer string }

var scalarTypes = map[protoreflect.Kind]valueType{
	protoreflect.BoolKind:   {"bool", "Boolean", ""},
	protoreflect.Int32Kind:  {"int", "Int32", ""},
	protoreflect.Uint32Kind: {"uint", "UInt32", ""},
	protoreflect.Int64Kind:  {"long", "Int64", ""},
	protoreflect.Uint64Kind: {"ulong", "UInt64", ""},
	protoreflect.StringKind: {"string", "String", ` = "";`},
	protoreflect.BytesKind:  {"byte[]", "Bytes", " = System.Array.Empty<byte>();"},
}

// getValueType returns the type of a field's value, or of the elements of a list or a map.
func getValueType(field *protogen.Field) (valueType, error) {
	switch scalar, isScalar := scalarTypes[field.Desc.Kind()]; {
	case field.Desc.IsMap() && field.Desc.MapKey().Kind() == protoreflect.StringKind:
		return getValueType(field.Message.Fields[1])
	case isScalar:
		return scalar, nil
	case field.Enum != nil:
		return valueType{name: field.Enum.GoIdent.GoName, codec: field.Enum.GoIdent.GoName}, nil
	case field.Message != nil && !field.Desc.IsMap():
		return valueType{name: field.Message.GoIdent.GoName, codec: field.Message.GoIdent.GoName}, nil
	}
	return valueType{}, fmt.Errorf("field %s has the unsupported type %s, or is a map whose keys are not strings", field.Desc.FullName(), field.Desc.Kind())
}

func generateTypes(plugin *protogen.Plugin, file *protogen.File, types typeSet) error {
	enums := slices.DeleteFunc(slices.Clone(file.Enums), func(enum *protogen.Enum) bool { return !types[enum.Desc.FullName()] })
	messages := slices.DeleteFunc(slices.Clone(file.Messages), func(message *protogen.Message) bool { return !types[message.Desc.FullName()] })
	if len(enums)+len(messages) == 0 {
		return nil
	}
	output := createFile(plugin, file.Desc.Path())
	output.P("using System.Collections.Generic;\nusing Sunreach.V1;\n\nnamespace Sunreach.V1\n{")
	for _, enum := range enums {
		printEnum(output, enum)
	}
	for _, message := range messages {
		if err := printMessage(output, message); err != nil {
			return err
		}
	}
	output.P("}\n\nnamespace Sunreach\n{\n    internal static partial class Codecs\n    {")
	const declaration = "        internal static readonly Codec<%s> %[1]s = %s;"
	for _, enum := range enums {
		var members []string
		for _, value := range enum.Values {
			members = append(members, fmt.Sprintf("(V1.%s.%s, %q)", enum.Desc.Name(), getMemberName(value), value.Desc.Name()))
		}
		output.P(fmt.Sprintf(declaration, enum.Desc.Name(), "CreateEnumCodec("+strings.Join(members, ", ")+")"))
	}
	for _, message := range messages {
		output.P(fmt.Sprintf(declaration, message.Desc.Name(), "CreateMessageCodec(() => new "+message.Desc.Name()+"())"))
	}
	output.P("    }\n}")
	return nil
}

// getMemberName returns the name of value without the prefix that repeats its enum's name.
func getMemberName(value *protogen.EnumValue) string {
	return strings.TrimPrefix(convertToPascalCase(string(value.Desc.Name())), string(value.Parent.Desc.Name()))
}

func printEnum(output *protogen.GeneratedFile, enum *protogen.Enum) {
	printSummary(output, "    ", enum.Comments)
	output.P("    public enum ", enum.Desc.Name(), "\n    {")
	for _, value := range enum.Values {
		printSummary(output, "        ", value.Comments)
		output.P("        ", getMemberName(value), " = ", value.Desc.Number(), ",")
	}
	output.P("    }\n")
}

func printMessage(output *protogen.GeneratedFile, message *protogen.Message) error {
	name := string(message.Desc.Name())
	printSummary(output, "    ", message.Comments)
	output.P("    public sealed class ", name, " : Message\n    {")
	for _, oneof := range message.Oneofs {
		if !oneof.Desc.IsSynthetic() {
			output.P("        private (int FieldNumber, object? Value) _", oneof.Desc.Name(), ";")
		}
	}
	var writes, reads strings.Builder
	for _, field := range message.Fields {
		fieldType, err := getValueType(field)
		if err != nil {
			return err
		}
		property := field.GoName
		if property == name {
			property += "Id" // A member cannot have the name of its class.
		}
		declaration, accessor := declareProperty(field, fieldType, property)
		printSummary(output, "        ", field.Comments)
		output.P("        public ", declaration)
		fmt.Fprintf(&writes, "            json.Set%s(%q, Codecs.%s, %s);\n", accessor, field.Desc.Name(), fieldType.codec, property)
		fmt.Fprintf(&reads, "                case %q: %s = Codecs.%s.Decode%s(value); break;\n",
			field.Desc.Name(), property, fieldType.codec, strings.TrimPrefix(accessor, "Optional"))
	}
	output.P("\n        /// <summary>Parses the JSON that ToString returns.</summary>")
	output.P("        public static ", name, " Parse(string json) => Codecs.", name, ".Decode(JsonParser.ParseObject(json));")
	if len(message.Fields) > 0 {
		output.P("\n        internal override void WriteFields(JsonObject json)\n        {\n", writes.String(), "        }")
		output.P("\n        internal override void ReadField(string name, object value)\n        {\n            switch (name)\n            {\n",
			reads.String(), "            }\n        }")
	}
	output.P("    }\n")
	return nil
}

// declareProperty also returns the suffix of the JsonObject.Set method that encodes the property.
func declareProperty(field *protogen.Field, fieldType valueType, property string) (declaration, accessor string) {
	switch {
	case field.Desc.IsMap():
		return fmt.Sprintf("Dictionary<string, %s> %s { get; set; } = new Dictionary<string, %[1]s>();", fieldType.name, property), "Map"
	case field.Desc.IsList():
		return fmt.Sprintf("List<%s> %s { get; set; } = new List<%[1]s>();", fieldType.name, property), "List"
	case field.Oneof != nil && !field.Oneof.Desc.IsSynthetic():
		// Setting a member replaces the others. Setting it to null clears only itself.
		return fmt.Sprintf("%s? %s { get => _%s.FieldNumber == %d ? (%[1]s?)_%[3]s.Value : null; "+
			"set { if (value != null || _%[3]s.FieldNumber == %[4]d) _%[3]s = (%[4]d, value); } }",
			fieldType.name, property, field.Oneof.Desc.Name(), field.Desc.Number()), "Optional"
	case field.Desc.HasPresence():
		return fmt.Sprintf("%s? %s { get; set; }", fieldType.name, property), "Optional"
	default:
		return fmt.Sprintf("%s %s { get; set; }%s", fieldType.name, property, fieldType.initializer), ""
	}
}
