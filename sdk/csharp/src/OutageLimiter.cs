using System;
using System.Threading;

namespace Sunreach
{
    /// <summary>
    /// Bounds the retries of the calls for cells, or for regions, that are down. The retries within its budget are probes
    /// for all of these calls, and the others are skipped until one is served.
    /// </summary>
    internal sealed class OutageLimiter
    {
        // Bounds the time between two attempts of a call with a long timeout.
        private static readonly TimeSpan MaxSkipDuration = TimeSpan.FromSeconds(10);
        // A retry that is due within this time of the deadline may be too late, so the one before it counts as the last too.
        private static readonly TimeSpan DeadlineMargin = TimeSpan.FromMilliseconds(250);

        private readonly RetryBudget _budget = new RetryBudget();
        // When an attempt of such a call last reached its shard.
        private long _servedAtTicks = long.MinValue;

        /// <summary>Takes the result of a later attempt of such a call, and returns whether that has reached its shard.</summary>
        internal bool RecordResult(AttemptResult result)
        {
            if (result.IsUnserved || result.Code == "region_unreachable") return false;
            Interlocked.Exchange(ref _servedAtTicks, Timing.Now.Ticks);
            return true;
        }

        /// <summary>Returns whether a retry that is due starts. The last one before the deadline does, so no call fails for a skip.</summary>
        internal bool AdmitRetry(TimeSpan attemptedAt, TimeSpan deadline, TimeSpan nextDelay)
        {
            var nextRetryAt = Timing.Now + nextDelay;
            return Interlocked.Read(ref _servedAtTicks) >= attemptedAt.Ticks || nextRetryAt >= deadline - DeadlineMargin ||
                nextRetryAt >= attemptedAt + MaxSkipDuration || _budget.TryTakeToken();
        }
    }
}
