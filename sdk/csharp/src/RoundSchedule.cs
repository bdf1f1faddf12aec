using System;

namespace Sunreach
{
    /// <summary>The commit rounds that a busy node has announced. A request waits for the next one anyway, so it waits here for others.</summary>
    internal sealed class RoundSchedule
    {
        // An announcement outlasts a few of a node's heartbeats.
        private const double LifetimeMs = 250, MaxIntervalMs = 100;
        // The node's delay suits a stream to the shard's leader. An HTTP request takes longer to decode, and may be forwarded.
        private const double LeadMs = 2;

        private readonly object _mutex = new object();
        private double _sendAtMs, _intervalMs, _expiresAtMs;

        /// <summary>Takes a BatchResponse that has arrived at now, on the clock of Timing.Now.</summary>
        internal void ObserveMessage(JsonObject message, TimeSpan now)
        {
            var (intervalMs, delayMs) = (GetMilliseconds(message, "round_interval_us"), GetMilliseconds(message, "send_delay_us"));
            lock (_mutex)
            {
                (_intervalMs, _sendAtMs) = (intervalMs, now.TotalMilliseconds + delayMs - LeadMs);
                _expiresAtMs = intervalMs > 0 && intervalMs <= MaxIntervalMs ? now.TotalMilliseconds + LifetimeMs : 0;
            }
        }

        /// <summary>Returns the time until the next batch is due, rounded down, or null if the node announces no rounds.</summary>
        internal int? GetSendDelayMs(TimeSpan now)
        {
            lock (_mutex)
            {
                if (now.TotalMilliseconds >= _expiresAtMs) return null;
                return (int)(((_sendAtMs - now.TotalMilliseconds) % _intervalMs + _intervalMs) % _intervalMs);
            }
        }

        private static double GetMilliseconds(JsonObject message, string field) =>
            message.GetValue(field) is { } value ? Codecs.UInt32.Decode(value) / 1000.0 : 0;
    }
}
