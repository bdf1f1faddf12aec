using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;

namespace Sunreach
{
    /// <summary>
    /// A JSON object. A value is a JsonObject, a List of values, a bool, a string or null. Numbers are strings too,
    /// which protobuf's JSON mapping permits and which keeps all 64 bits.
    /// </summary>
    internal sealed class JsonObject : Dictionary<string, object?>
    {
        internal object? GetValue(string name) => TryGetValue(name, out var value) ? value : null;

        internal string GetString(string name) => GetValue(name) as string ?? "";

        internal List<object?> GetList(string name) => GetValue(name) as List<object?> ?? new List<object?>();

        /// <summary>Returns a shallow copy.</summary>
        internal JsonObject CopyFields()
        {
            var copy = new JsonObject();
            foreach (var (name, value) in this) copy[name] = value;
            return copy;
        }

        /// <summary>Sets a field unless value is the default of its type.</summary>
        internal void Set<T>(string name, Codec<T> codec, T value)
        {
            if (!EqualityComparer<T>.Default.Equals(value, default!) && value is not ("" or byte[] { Length: 0 }))
            {
                this[name] = codec.Encode(value);
            }
        }

        internal void SetOptional<T>(string name, Codec<T> codec, object? value)
        {
            if (value is T present)
            {
                this[name] = codec.Encode(present);
            }
        }

        internal void SetList<T>(string name, Codec<T> codec, List<T>? values)
        {
            if (values?.Count > 0)
            {
                this[name] = values.Select(codec.Encode).ToList<object?>();
            }
        }

        internal void SetMap<T>(string name, Codec<T> codec, Dictionary<string, T>? values)
        {
            if (values?.Count > 0)
            {
                var entries = new JsonObject();
                foreach (var (key, value) in values) entries[key] = codec.Encode(value);
                this[name] = entries;
            }
        }

        public override string ToString() => AppendValue(new StringBuilder(), this).ToString();

        /// <summary>Returns about the length of the text of value, without its escapes.</summary>
        internal static long EstimateLength(object? value) => value switch
        {
            JsonObject fields => 2 + fields.Sum(field => field.Key.Length + 3 + EstimateLength(field.Value)),
            List<object?> elements => 2 + elements.Sum(EstimateLength),
            string text => text.Length + 3,
            _ => 6,
        };

        private static StringBuilder AppendValue(StringBuilder text, object? value)
        {
            var separator = "";
            switch (value)
            {
                case JsonObject fields:
                    text.Append('{');
                    foreach (var (name, field) in fields)
                    {
                        AppendValue(AppendString(text.Append(separator), name).Append(':'), field);
                        separator = ",";
                    }
                    return text.Append('}');
                case List<object?> elements:
                    text.Append('[');
                    foreach (var element in elements)
                    {
                        AppendValue(text.Append(separator), element);
                        separator = ",";
                    }
                    return text.Append(']');
                case string characters:
                    return AppendString(text, characters);
                default:
                    return text.Append(value == null ? "null" : (bool)value ? "true" : "false");
            }
        }

        private static StringBuilder AppendString(StringBuilder text, string value)
        {
            text.Append('"');
            foreach (var character in value)
            {
                // UTF-8 encoding would replace an unpaired surrogate, and so make different keys equal.
                if (character is < ' ' or '"' or '\\' || char.IsSurrogate(character))
                {
                    text.Append("\\u").Append(((int)character).ToString("x4", CultureInfo.InvariantCulture));
                }
                else
                {
                    text.Append(character);
                }
            }
            return text.Append('"');
        }
    }
}
