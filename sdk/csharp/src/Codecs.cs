using System;
using System.Collections.Generic;
using System.Linq;
using static System.Globalization.CultureInfo;

namespace Sunreach
{
    /// <summary>Converts between a field's type and a value of a JsonObject.</summary>
    internal sealed class Codec<T>
    {
        internal Codec(Func<T, object> encode, Func<object, T> decode) => (Encode, Decode) = (encode, decode);

        internal Func<T, object> Encode { get; }
        internal Func<object, T> Decode { get; }

        internal List<T> DecodeList(object json) => ((List<object>)json).Select(Decode).ToList();

        internal Dictionary<string, T> DecodeMap(object json) => ((JsonObject)json).ToDictionary(entry => entry.Key, entry => Decode(entry.Value!));
    }

    /// <summary>The codecs of scalars. Those of messages and enums are generated.</summary>
    internal static partial class Codecs
    {
        internal static readonly Codec<bool> Boolean = new Codec<bool>(value => value, json => (bool)json);
        internal static readonly Codec<string> String = new Codec<string>(value => value, json => (string)json);
        internal static readonly Codec<byte[]> Bytes =
            new Codec<byte[]>(Convert.ToBase64String, json => Convert.FromBase64String((string)json));
        internal static readonly Codec<int> Int32 = CreateIntegerCodec(int.Parse);
        internal static readonly Codec<uint> UInt32 = CreateIntegerCodec(uint.Parse);
        internal static readonly Codec<long> Int64 = CreateIntegerCodec(long.Parse);
        internal static readonly Codec<ulong> UInt64 = CreateIntegerCodec(ulong.Parse);

        private static Codec<T> CreateIntegerCodec<T>(Func<string, IFormatProvider, T> parse) where T : IFormattable =>
            new Codec<T>(value => value.ToString(null, InvariantCulture), json => parse((string)json, InvariantCulture));

        /// <summary>A member that a newer node has added decodes as Unspecified.</summary>
        private static Codec<T> CreateEnumCodec<T>(params (T Value, string Name)[] members) where T : struct => new Codec<T>(
            value => Array.Find(members, member => member.Value.Equals(value)).Name ?? value.ToString(),
            json => Array.Find(members, member => member.Name.Equals(json)).Value);

        /// <summary>A field that a newer node has added is ignored.</summary>
        private static Codec<T> CreateMessageCodec<T>(Func<T> create) where T : Message =>
            new Codec<T>(message => message.ToJson(), json =>
            {
                var message = create();
                foreach (var (name, value) in (JsonObject)json)
                {
                    if (value != null) message.ReadField(name, value);
                }
                return message;
            });
    }
}
