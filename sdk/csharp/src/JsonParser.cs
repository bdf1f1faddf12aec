using System;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Sunreach
{
    /// <summary>Parses JSON, because neither .NET Standard 2.1 nor Unity ships System.Text.Json.</summary>
    internal sealed class JsonParser
    {
        private const int MaxDepth = 64;

        private readonly string _text;
        private int _offset;

        private JsonParser(string text) => _text = text;

        /// <exception cref="FormatException">text is not exactly one JSON object.</exception>
        internal static JsonObject ParseObject(string text)
        {
            var parser = new JsonParser(text);
            parser.ExpectToken("{");
            var result = parser.ReadFields(0);
            parser.SkipWhitespace();
            return parser._offset == text.Length ? result : throw parser.CreateError("the end of the text");
        }

        private object? ReadValue(int depth)
        {
            if (depth > MaxDepth) throw CreateError($"at most {MaxDepth} levels of nesting");
            if (AcceptToken("\"")) return ReadString();
            if (AcceptToken("{")) return ReadFields(depth);
            if (AcceptToken("[")) return ReadElements(depth);
            if (AcceptToken("true")) return true;
            if (AcceptToken("false")) return false;
            if (AcceptToken("null")) return null;
            var start = _offset;
            SkipCharacters("+-.0123456789Ee");
            return _offset > start ? _text[start.._offset] : throw CreateError("a value");
        }

        private JsonObject ReadFields(int depth)
        {
            var fields = new JsonObject();
            while (!AcceptToken("}"))
            {
                if (fields.Count > 0) ExpectToken(",");
                ExpectToken("\"");
                var name = ReadString();
                ExpectToken(":");
                fields[name] = ReadValue(depth + 1);
            }
            return fields;
        }

        private List<object?> ReadElements(int depth)
        {
            var elements = new List<object?>();
            while (!AcceptToken("]"))
            {
                if (elements.Count > 0) ExpectToken(",");
                elements.Add(ReadValue(depth + 1));
            }
            return elements;
        }

        private string ReadString()
        {
            for (StringBuilder? prefix = null; ;)
            {
                var remainder = _text.AsSpan(_offset);
                var length = remainder.IndexOfAny('"', '\\');
                if (length < 0) throw CreateError("a closing quote");
                _offset += length + 1;
                if (remainder[length] == '"')
                {
                    return prefix?.Append(remainder[..length]).ToString() ?? remainder[..length].ToString();
                }
                (prefix ??= new StringBuilder()).Append(remainder[..length]).Append(ReadEscape());
            }
        }

        private char ReadEscape()
        {
            var remainder = _text.AsSpan(_offset++);
            if (remainder.Length > 4 && remainder[0] == 'u')
            {
                _offset += 4;
                return (char)ushort.Parse(remainder[1..5], NumberStyles.AllowHexSpecifier, CultureInfo.InvariantCulture);
            }
            var index = remainder.IsEmpty ? -1 : "\"\\/bfnrt".IndexOf(remainder[0]);
            return index >= 0 ? "\"\\/\b\f\n\r\t"[index] : throw CreateError("an escape sequence");
        }

        private bool AcceptToken(string token)
        {
            SkipWhitespace();
            var isPresent = _text.AsSpan(_offset).StartsWith(token.AsSpan());
            _offset += isPresent ? token.Length : 0;
            return isPresent;
        }

        private void ExpectToken(string token)
        {
            if (!AcceptToken(token)) throw CreateError(token);
        }

        private void SkipWhitespace() => SkipCharacters(" \t\r\n");

        private void SkipCharacters(string characters)
        {
            while (_offset < _text.Length && characters.IndexOf(_text[_offset]) >= 0) _offset++;
        }

        private FormatException CreateError(string expected) =>
            new FormatException($"invalid JSON at offset={_offset}: expected {expected}");
    }
}
