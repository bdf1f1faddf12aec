using System;
using System.Buffers.Binary;
using System.Security.Cryptography;
using System.Text;

namespace Sunreach
{
    /// <summary>Creates UUIDv7 idempotency keys.</summary>
    public static class IdempotencyKeys
    {
        /// <summary>Returns a random key dated now. Persist it before sending a write that must survive a crash of the caller.</summary>
        public static string NewKey() => GenerateKey(DateTimeOffset.UtcNow);

        internal static string GenerateKey(DateTimeOffset time)
        {
            var bytes = new byte[16];
            RandomNumberGenerator.Fill(bytes);
            return FormatKey(time, bytes);
        }

        /// <summary>
        /// Returns the key of a game event. The same eventTime (to the millisecond) and eventId give the same key in every
        /// Sunreach client. An event that causes several writes for one player needs an eventId for each.
        /// </summary>
        public static string DeriveKey(DateTimeOffset eventTime, string eventId)
        {
            if (eventTime < DateTimeOffset.UnixEpoch)
            {
                throw new ArgumentOutOfRangeException(nameof(eventTime), eventTime, "eventTime must not be before 1970");
            }
            using var hash = SHA256.Create();
            return FormatKey(eventTime, hash.ComputeHash(Encoding.UTF8.GetBytes(eventId)));
        }

        /// <summary>Overwrites the timestamp, version and variant fields of the first 16 bytes as RFC 9562 specifies.</summary>
        private static string FormatKey(DateTimeOffset time, ReadOnlySpan<byte> bytes)
        {
            var high = (ulong)time.ToUnixTimeMilliseconds() << 16 | 0x7000 | BinaryPrimitives.ReadUInt64BigEndian(bytes) & 0x0fff;
            var low = 1UL << 63 | BinaryPrimitives.ReadUInt64BigEndian(bytes[8..]) & (1UL << 62) - 1;
            return Guid.ParseExact($"{high:x16}{low:x16}", "N").ToString();
        }
    }
}
