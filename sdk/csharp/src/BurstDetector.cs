using System;

namespace Sunreach
{
    /// <summary>Recognizes a job that does not set Bulk by the rate of its submissions, which an overload does not change. It is not thread-safe.</summary>
    internal sealed class BurstDetector
    {
        // The submissions of one epoch are a burst if they exceed MinBurstCount plus BurstFactor times their usual number.
        private const double EpochDurationMs = 100, MinBurstCount = 256, BurstFactor = 2;
        // The time constant of the usual number.
        private const double UsualCountEpochCount = 8;

        private long _epoch, _count;
        private double _usualCount;

        /// <summary>Returns whether the submission is part of a burst.</summary>
        internal bool CountSubmission(TimeSpan now)
        {
            var (maxCount, epochCount) = (MinBurstCount + BurstFactor * _usualCount, (long)(now.TotalMilliseconds / EpochDurationMs) - _epoch);
            if (epochCount > 0)
            {
                // The mean covers the empty epochs too, and the start of a job must not count as usual.
                _usualCount += (Math.Min(_count, maxCount) / epochCount - _usualCount) * Math.Min(epochCount / UsualCountEpochCount, 1);
                (_epoch, _count) = (_epoch + epochCount, 0);
            }
            return ++_count > maxCount;
        }
    }
}
