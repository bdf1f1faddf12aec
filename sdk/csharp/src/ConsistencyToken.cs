using System;
using System.Linq;

namespace Sunreach
{
    /// <summary>One base-36 timestamp per region, joined by ".". It is immutable.</summary>
    internal sealed class ConsistencyToken
    {
        internal const string FieldName = "consistency_token";
        private const int MaxRegionCount = 16;
        private const int MaxDigitCount = 13;

        internal static readonly ConsistencyToken Empty = new ConsistencyToken(Array.Empty<string>());

        /// <summary>In lower case and without leading zeros, so that the longer number is the greater.</summary>
        private readonly string[] _elements;

        private ConsistencyToken(string[] elements) => _elements = elements;

        /// <summary>Returns null if text is malformed.</summary>
        internal static ConsistencyToken? ParseOrNull(string text)
        {
            var elements = text.ToLowerInvariant().Split('.');
            var isValid = elements.Length <= MaxRegionCount && elements.All(element =>
                element.Length <= MaxDigitCount && element.All(digit => digit is >= '0' and <= '9' or >= 'a' and <= 'z'));
            return isValid ? new ConsistencyToken(Array.ConvertAll(elements, element => element.TrimStart('0'))) : null;
        }

        /// <summary>Returns the elementwise maximum with those elements of other that exceed the ones of untrusted.</summary>
        internal ConsistencyToken Merge(ConsistencyToken other, ConsistencyToken? untrusted = null)
        {
            var merged = new string[Math.Max(_elements.Length, other._elements.Length)];
            for (var region = 0; region < merged.Length; region++)
            {
                var isNewer = other.IsNewer(this, region) && other.IsNewer(untrusted ?? Empty, region);
                merged[region] = (isNewer ? other : this).GetElement(region);
            }
            return new ConsistencyToken(merged);
        }

        public override string ToString() => string.Join(".", _elements);

        private string GetElement(int region) => region < _elements.Length ? _elements[region] : "";

        private bool IsNewer(ConsistencyToken other, int region)
        {
            var (left, right) = (GetElement(region), other.GetElement(region));
            return left.Length == right.Length ? string.CompareOrdinal(left, right) > 0 : left.Length > right.Length;
        }
    }
}
