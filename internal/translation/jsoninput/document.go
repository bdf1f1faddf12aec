package jsoninput

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// document walks a JSON text along its schema, to find the first fault and its field. It never descends
// below the schema, and leaves it to protojson whether a scalar is valid.
type document struct {
	Options
	// normalized is the text, with each empty object or array that has been walked in the form that its field has.
	normalized []byte
	decoder    *json.Decoder
	// checksScalars is false if protojson has accepted the text.
	checksScalars bool
}

// token is a JSON token, its text, and the offset of that.
type token struct {
	value  json.Token
	text   []byte
	offset int
}

func newDocument(data []byte, checksScalars bool) *document {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return &document{normalized: bytes.Clone(data), decoder: decoder, checksScalars: checksScalars}
}

func (d *document) check(message protoreflect.Message) *protocol.Error {
	first, failure := d.readToken("")
	if failure == nil {
		failure = d.checkMessage("", first, message.New())
	}
	if failure != nil {
		return failure
	}
	if rest := bytes.TrimLeft(d.normalized[d.decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return newErrorf("unexpected data %.32q after the JSON object", rest)
	}
	return nil
}

func describePath(path string) string { return cmp.Or(path, "the request") }

func (d *document) readToken(path string) (token, *protocol.Error) {
	start := d.decoder.InputOffset()
	value, err := d.decoder.Token()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return token{}, newErrorf("%s is not valid JSON at %.32q: %v", describePath(path), d.normalized[start:], err)
	}
	end := int(d.decoder.InputOffset())
	text := bytes.TrimLeft(d.normalized[start:end], ",: \t\r\n")
	return token{value, text, end - len(text)}, nil
}

// checkContainer calls checkElement with the first token of each element or key of the object or array that first opens.
// delimiters is "{}" or "[]", whichever is expected.
func (d *document) checkContainer(path string, first token, delimiters string, checkElement func(token) *protocol.Error) *protocol.Error {
	_, isContainer := first.value.(json.Delim)
	isExpected := first.value == json.Delim(delimiters[0])
	if !isContainer || !isExpected && d.decoder.More() {
		return newErrorf("%s=%s is not %s", describePath(path), d.formatValue(first), map[string]string{"{}": "an object", "[]": "an array"}[delimiters])
	}
	for d.decoder.More() {
		next, failure := d.readToken(path)
		if failure == nil {
			failure = checkElement(next)
		}
		if failure != nil {
			return failure
		}
	}
	last, failure := d.readToken(path)
	if failure == nil {
		d.normalized[first.offset], d.normalized[last.offset] = delimiters[0], delimiters[1]
	}
	return failure
}

// formatValue returns the start of the value whose first token is first.
func (d *document) formatValue(first token) string {
	text := json.RawMessage(first.text)
	if _, isContainer := first.value.(json.Delim); isContainer {
		_ = json.NewDecoder(bytes.NewReader(d.normalized[first.offset:])).Decode(&text) // After an error the text is the delimiter.
	}
	return fmt.Sprintf("%.64s", strings.Join(strings.Fields(string(text[:min(len(text), 256)])), " "))
}

func (d *document) checkMessage(path string, first token, message protoreflect.Message) *protocol.Error {
	fields := message.Descriptor().Fields()
	// seen has the name of each field so far, by its own name, and by that of its oneof unless it is null.
	seen := map[protoreflect.FullName]string{}
	return d.checkContainer(path, first, "{}", func(key token) *protocol.Error {
		name, _ := key.value.(string)
		field := cmp.Or(fields.ByJSONName(name), fields.ByTextName(name))
		if field == nil {
			return newErrorf("%s has the unknown field %.64q", describePath(path), name)
		}
		fieldPath := strings.TrimPrefix(path+"."+field.TextName(), ".")
		value, failure := d.readToken(fieldPath)
		if failure != nil {
			return failure
		}
		if seen[field.FullName()] != "" {
			return newErrorf("%s=%s repeats the field", fieldPath, d.formatValue(value))
		}
		if seen[field.FullName()] = fieldPath; value.value == nil {
			return nil
		}
		if oneof := field.ContainingOneof(); oneof != nil {
			if other := seen[oneof.FullName()]; other != "" {
				return newErrorf("%s and %s are both set; expected only one %s", other, fieldPath, oneof.Name())
			}
			seen[oneof.FullName()] = fieldPath
		}
		return d.checkField(fieldPath, value, message, field)
	})
}

func (d *document) checkField(path string, first token, parent protoreflect.Message, field protoreflect.FieldDescriptor) *protocol.Error {
	// checkValue gets the text of a parent with only this value, as the parts before and after it.
	checkValue := func(path string, first token, element protoreflect.FieldDescriptor, newElement func() protoreflect.Value, before, after string) *protocol.Error {
		if element.Message() != nil {
			return d.checkMessage(path, first, newElement().Message())
		}
		if bitCount, _ := getIntegerType(element); bitCount > 0 && isInexactLiteral(fmt.Sprint(first.value)) {
			return newInexactError(path, string(first.text))
		}
		if isIDField(element) && mayOmitDigits(fmt.Sprint(first.value)) {
			return newErrorf("%s=%.64s has an exponent, and may be another ID rounded to fewer digits; send IDs as strings of digits", path, first.text)
		}
		if number, isNumber := first.value.(json.Number); isNumber && !d.AcceptsRoundedIDs && isIDField(element) && mayBeRoundedID(string(number)) {
			return newErrorf("%s=%s is a JSON number that may be another ID rounded to a double; send IDs as strings of digits", path, number)
		}
		if d.checksScalars && protojson.Unmarshal(fmt.Appendf(nil, "{%q:%s%s%s}", field.TextName(), before, first.text, after), parent.Interface()) != nil {
			return newErrorf("%s=%s is not %s", path, d.formatValue(first), describeType(element))
		}
		return nil
	}
	switch {
	case field.IsList():
		index := -1
		return d.checkContainer(path, first, "[]", func(element token) *protocol.Error {
			index++
			return checkValue(fmt.Sprintf("%s[%d]", path, index), element, field, parent.NewField(field).List().NewElement, "[", "]")
		})
	case field.IsMap():
		seen := map[json.Token]bool{}
		return d.checkContainer(path, first, "{}", func(key token) *protocol.Error {
			keyPath := fmt.Sprintf("%s[%.64s]", path, key.text)
			value, failure := d.readToken(keyPath)
			if failure != nil {
				return failure
			}
			if seen[key.value] {
				return newErrorf("%s=%s repeats the key", keyPath, d.formatValue(value))
			}
			seen[key.value] = true
			return checkValue(keyPath, value, field.MapValue(), parent.NewField(field).Map().NewValue, "{"+string(key.text)+":", "}")
		})
	default:
		return checkValue(path, first, field, func() protoreflect.Value { return parent.NewField(field) }, "", "")
	}
}
