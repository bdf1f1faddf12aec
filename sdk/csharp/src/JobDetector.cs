using System;

namespace Sunreach
{
    /// <summary>Recognizes the calls of a job that does not set Bulk: those of a burst, of a closed loop, and of a class that overflows its limit.</summary>
    internal sealed class JobDetector
    {
        // The submissions of one epoch are a burst if they exceed MinBurstCount plus BurstFactor times their usual number.
        private const double EpochDurationMs = 100, MinBurstCount = 256, BurstFactor = 2;
        // The time constant of the usual number.
        private const double UsualCountEpochCount = 8;
        // The longest pause within a burst, such as one for garbage collection.
        private const double MaxBurstGapMs = 500;
        // A class is in a closed loop if, in one interval, its peak of outstanding calls changes by at most LoopTolerance,
        // at most as many fail, LoopTurnover are replaced, and LoopDelayedShare are delayed. An overload from
        // independent arrivals raises the peak until its calls fail, and its end lowers the peak.
        private const double LoopIntervalMs = 1000, LoopTolerance = 1.0 / 64, LoopTurnover = 1.0 / 16, LoopDelayedShare = 1.0 / 4;
        // A class has an outage while over this many calls of one interval are refused for another cause than capacity.
        private const int MaxUnavailableCount = 256;

        private readonly object _mutex = new object();
        private Epoch _epoch = new Epoch(), _previousEpoch = new Epoch();
        private double _usualCount;
        // The time of the last submission in a burst, and one interval after the last one of a closed loop or the last overflow.
        private double _burstAtMs = double.NegativeInfinity, _loopUntilMs = double.NegativeInfinity;
        // One interval after the last refusal of an outage.
        private double _outageUntilMs = double.NegativeInfinity;
        // Is true from an overflow until the submissions change their rate or no longer wait.
        private bool _isOverflowing;
        private long _outstandingCount, _delayedCount, _previousSubmissionCount;
        // These are of the current interval.
        private double _intervalEndsAtMs;
        private long _peakCount, _previousPeakCount, _submissionCount, _failureCount, _unavailableCount;

        /// <summary>isOverflow is true if the call exceeds the limit of live calls.</summary>
        internal void CountSubmission(Backlog.Admission admission, bool isOverflow)
        {
            var nowMs = admission.SubmittedAt.TotalMilliseconds;
            lock (_mutex)
            {
                var (maxCount, index) = (MinBurstCount + BurstFactor * _usualCount, (long)(nowMs / EpochDurationMs));
                if (index - _epoch.Index is var epochCount && epochCount > 0)
                {
                    // The mean covers the empty epochs too, and the start of a job must not count as usual.
                    _usualCount += (Math.Min(_epoch.Count, maxCount) / epochCount - _usualCount) * Math.Min(epochCount / UsualCountEpochCount, 1);
                    (_previousEpoch, _epoch) = (_epoch, new Epoch { Index = index, IsBurst = nowMs - _burstAtMs < EpochDurationMs });
                }
                admission.Epoch = _epoch;
                // A long job's rate becomes the usual one.
                if (++_epoch.Count > maxCount || (isOverflow && nowMs - _burstAtMs < MaxBurstGapMs))
                {
                    (_burstAtMs, _epoch.IsBurst) = (nowMs, true);
                    _previousEpoch.IsBurst |= index - _previousEpoch.Index <= MaxBurstGapMs / EpochDurationMs;
                }
                if (isOverflow && nowMs >= _outageUntilMs)
                {
                    // A job at a steady rate shows in no other way. In an outage, the calls that wait for its end are what exceeds the limit.
                    // A burst covers its own further calls, and those after it are not the job's.
                    (_loopUntilMs, _isOverflowing) = (Math.Max(_loopUntilMs, _burstAtMs == nowMs ? nowMs : nowMs + LoopIntervalMs), true);
                }
                if (nowMs >= _intervalEndsAtMs) FinishInterval(nowMs);
                _submissionCount++;
                _peakCount = Math.Max(_peakCount, ++_outstandingCount);
            }
        }

        /// <summary>Returns whether the call sets Bulk, has waited for a permit, was submitted in a burst, or has been outstanding in a closed loop or at an overflow.</summary>
        internal bool IsJob(Backlog.Admission admission)
        {
            if (admission.IsJob || admission.Epoch == null) return admission.IsJob;
            lock (_mutex) return admission.IsJob = admission.Epoch.IsBurst || admission.SubmittedAt.TotalMilliseconds < _loopUntilMs;
        }

        /// <summary>Sets admission.IsUnavailable.</summary>
        internal void CountRefusal(Backlog.Admission admission, bool isUnavailable, TimeSpan now)
        {
            if (isUnavailable && !admission.IsUnavailable && admission.Epoch != null)
            {
                lock (_mutex)
                {
                    if (++_unavailableCount > MaxUnavailableCount) _outageUntilMs = now.TotalMilliseconds + LoopIntervalMs;
                }
            }
            admission.IsUnavailable = isUnavailable;
        }

        internal void MarkDelayed(Backlog.Admission admission)
        {
            if (!admission.IsDelayed && admission.Epoch != null)
            {
                lock (_mutex) _delayedCount++;
            }
            admission.IsDelayed = true;
        }

        internal void CountCompletion(Backlog.Admission admission, bool hasResult)
        {
            if (admission.Epoch == null) return;
            lock (_mutex)
            {
                _outstandingCount--;
                if (admission.IsDelayed) _delayedCount--;
                if (!hasResult) _failureCount++;
            }
        }

        private void FinishInterval(double nowMs)
        {
            var isSteady = Math.Max(Math.Abs(_peakCount - _previousPeakCount), _failureCount) <= _peakCount * LoopTolerance;
            var isSaturated = _delayedCount >= Math.Max(MinBurstCount, _peakCount * LoopDelayedShare);
            var keepsRate = nowMs <= _intervalEndsAtMs + MaxBurstGapMs &&
                Math.Min(_submissionCount, _previousSubmissionCount) >= Math.Max(MinBurstCount, Math.Max(_submissionCount, _previousSubmissionCount) / 2);
            _intervalEndsAtMs = nowMs + LoopIntervalMs;
            // The next overflow may come only after the job's last call, so the job lasts while its rate does.
            _isOverflowing &= isSaturated && keepsRate && nowMs >= _outageUntilMs;
            if (_isOverflowing || (isSteady && isSaturated && _submissionCount >= _peakCount * LoopTurnover)) _loopUntilMs = _intervalEndsAtMs;
            _previousSubmissionCount = _submissionCount;
            (_previousPeakCount, _peakCount, _submissionCount, _failureCount, _unavailableCount) = (_peakCount, 0, 0, 0, 0);
        }

        /// <summary>Is shared by the calls of one epoch, because a burst is recognized after its first calls have started.</summary>
        internal sealed class Epoch
        {
            internal long Index { get; set; }
            internal long Count { get; set; }
            internal bool IsBurst { get; set; }
        }
    }
}
