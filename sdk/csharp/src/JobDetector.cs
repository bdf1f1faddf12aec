using System;
using System.Runtime.CompilerServices;
using System.Threading;

namespace Sunreach
{
    /// <summary>Recognizes the calls of a job that does not set Bulk. Its owner serializes GetEpoch. See journal/default-timeout.md.</summary>
    internal sealed class JobDetector
    {
        // A call belongs to a job if over MaxIsolatedCount calls of its own epoch and of the two adjacent ones have had to wait.
        private const int EpochDurationMs = 500, MaxIsolatedCount = 32;

        private Epoch? _epoch;

        internal Epoch GetEpoch(TimeSpan submittedAt)
        {
            var index = (long)(submittedAt.TotalMilliseconds / EpochDurationMs);
            if (_epoch == null || index > _epoch.Index) _epoch = new Epoch(index, _epoch);
            return _epoch;
        }

        /// <summary>Is shared by the calls that are submitted in one EpochDurationMs.</summary>
        internal sealed class Epoch
        {
            // These count the calls that have had to wait, of the previous epoch, this one and the next. Adjacent epochs share them.
            private readonly StrongBox<int> _previous = new StrongBox<int>(), _own = new StrongBox<int>(), _next = new StrongBox<int>();

            internal Epoch(long index, Epoch? latest)
            {
                Index = index;
                if (latest?.Index == index - 1) (_previous, _own) = (latest._own, latest._next);
            }

            internal long Index { get; }
            internal bool IsJob => Volatile.Read(ref _previous.Value) + Volatile.Read(ref _own.Value) + Volatile.Read(ref _next.Value) > MaxIsolatedCount;

            /// <summary>Takes each call at most once.</summary>
            internal void CountWait() => Interlocked.Increment(ref _own.Value);
        }
    }
}
