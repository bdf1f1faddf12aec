using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>Holds the calls of a job that is submitted faster than the nodes serve it. New calls pass it. See docs/overload.md.</summary>
    internal sealed class Backlog
    {
        private const int PollIntervalMs = 5;
        // Bounds how often the whole backlog is searched for calls that have ended.
        private const int PollsPerSweep = 50;
        // Bounds the extensions of the default timeout.
        private static readonly TimeSpan MaxDefaultTimeout = TimeSpan.FromMinutes(15);
        // The age from which a refused call is retried as bulk work, so that new calls precede it.
        private static readonly TimeSpan MinBulkRetryAge = TimeSpan.FromMilliseconds(250);
        // From this age, or half of its timeout, a call that does not set Bulk competes as an equal again, because new calls would starve it.
        private static readonly TimeSpan MaxBulkRetryAge = TimeSpan.FromSeconds(5);
        // A class promotes one such attempt per interval, so that the retries do not prolong an overload.
        private static readonly TimeSpan PromotionInterval = TimeSpan.FromMilliseconds(10);
        // It promotes another per this many results of calls that have not waited, so that they keep a share of what a job's new calls get.
        private const int ResultsPerPromotion = 4;
        // A promotion may be early by the call's further age over this, so the oldest calls get them first.
        private const int PromotionLeadDivisor = 4;
        // For this long after such a result, a promoted attempt needs no token of the retry budget, which ignores age.
        private static readonly TimeSpan MaxResultAge = TimeSpan.FromSeconds(1);
        // A read that takes this long has waited behind other responses.
        private static readonly TimeSpan MinSlowReadDuration = TimeSpan.FromSeconds(2);

        private readonly object _mutex = new object();
        private readonly Window _live, _bulk;
        private readonly Queue<(Admission Admission, TaskCompletionSource<bool> Start)> _waiters = new Queue<(Admission, TaskCompletionSource<bool>)>();
        private readonly CancellationToken _lifetime;
        private bool _isPolling;
        // When a job's delayed call last got a result.
        private long _progressedAtTicks;
        // When a read that was not delayed and has taken MinSlowReadDuration last got a result.
        private long _slowReadAtTicks;
        private long _nextPromotionAtTicks, _tokenlessUntilTicks;
        // Is for the few calls that JobDetector finds in no job. A job's older calls would take all of their promotions and tokens.
        private long _nextIsolatedPromotionAtTicks;
        private readonly JobDetector _jobs = new JobDetector();

        /// <summary>Up to maxLiveCount calls start at once, and a quarter as many run as bulk work.</summary>
        internal Backlog(CancellationToken lifetime, int maxLiveCount = 8192) =>
            (_lifetime, _live, _bulk) = (lifetime, new Window(maxLiveCount, pollsPerReset: 40), new Window(maxLiveCount / 4, pollsPerReset: 200));

        /// <summary>Returns false if the call ends before it may start.</summary>
        internal ValueTask<bool> WaitForStartAsync(Admission admission)
        {
            lock (_mutex)
            {
                if (!admission.IsBulk) admission.Epoch = _jobs.GetEpoch(admission.SubmittedAt);
                if (!admission.IsBulk && _live.TryAdd(admission)) return new ValueTask<bool>(true);
                var start = new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
                admission.IsBulk = true;
                admission.MarkDelayed();
                _waiters.Enqueue((admission, start));
                if (!_isPolling) _ = Task.Run(PollAsync, CancellationToken.None);
                _isPolling = true;
                return new ValueTask<bool>(start.Task);
            }
        }

        /// <summary>Returns false if the call ends before it has a permit. One that waits is delayed, like a call in the backlog.</summary>
        internal async Task<bool> WaitForPermitAsync(SemaphoreSlim permits, Admission admission)
        {
            var holdsPermit = permits.Wait(0, CancellationToken.None);
            admission.WaitsForPermit = !holdsPermit;
            while (!holdsPermit && admission.GetRemainingTime() > TimeSpan.Zero && !admission.CancellationToken.IsCancellationRequested && !_lifetime.IsCancellationRequested)
            {
                using var timer = Timing.CreateTimeout(admission.GetRemainingTime(), admission.CancellationToken, _lifetime);
                try
                {
                    await permits.WaitAsync(timer.Token).ConfigureAwait(false);
                    holdsPermit = true;
                }
                catch (OperationCanceledException)
                {
                    // The call goes on waiting if its deadline is extended.
                }
                ExtendDeadline(admission);
            }
            return holdsPermit;
        }

        /// <summary>Is for a call that waits for capacity. If that is a job's, its default timeout counts from the last result of such a call.</summary>
        internal void ExtendDeadline(Admission admission)
        {
            admission.MarkDelayed();
            if (admission.IsJob) admission.RestartDefaultTimeout(Math.Max(Interlocked.Read(ref _progressedAtTicks), Interlocked.Read(ref _slowReadAtTicks)));
        }

        /// <summary>Is for a read whose response may wait behind those of other reads. A refusal shows that it does not.</summary>
        internal void ExtendReadDeadline(Admission admission)
        {
            if (admission.IsUnavailable) return;
            if (admission.IsJob) ExtendDeadline(admission);
            else if (!admission.IsDelayed) admission.RestartDefaultTimeout(Interlocked.Read(ref _slowReadAtTicks));
        }

        /// <summary>Returns whether the next attempt of a refused call starts now, and then decides whether it is bulk work.</summary>
        internal bool AdmitRetry(Admission admission, bool holdsToken)
        {
            var now = Timing.Now;
            var age = now - admission.SubmittedAt;
            var excessAgeTicks = age.Ticks - Math.Min(MaxBulkRetryAge.Ticks, (admission.Deadline - admission.SubmittedAt).Ticks / 2);
            var isIsolated = admission.Epoch != null && !admission.IsJob;
            ref var nextAtTicks = ref isIsolated ? ref _nextIsolatedPromotionAtTicks : ref _nextPromotionAtTicks;
            var dueAtTicks = Interlocked.Read(ref nextAtTicks);
            var isPromoted = !admission.SetsBulk && excessAgeTicks >= 0 && dueAtTicks <= now.Ticks + excessAgeTicks / PromotionLeadDivisor &&
                (isIsolated || holdsToken || now.Ticks < Interlocked.Read(ref _tokenlessUntilTicks)) &&
                Interlocked.CompareExchange(ref nextAtTicks, Math.Max(dueAtTicks, now.Ticks) + PromotionInterval.Ticks, dueAtTicks) == dueAtTicks;
            admission.IsBulk = !isPromoted && (admission.IsBulk || age >= MinBulkRetryAge);
            return isPromoted || holdsToken;
        }

        internal void FinishCall(Admission admission, bool hasResult)
        {
            admission.ReleaseSlot();
            if (!admission.IsDelayed && hasResult && Interlocked.Read(ref _nextPromotionAtTicks) > admission.SubmittedAt.Ticks)
            {
                Interlocked.Add(ref _nextPromotionAtTicks, -PromotionInterval.Ticks / ResultsPerPromotion);
                Interlocked.Exchange(ref _tokenlessUntilTicks, (admission.SubmittedAt + MaxResultAge).Ticks);
            }
            if (admission.IsDelayed && hasResult && admission.IsJob) Interlocked.Exchange(ref _progressedAtTicks, Timing.Now.Ticks);
            else if (!admission.IsDelayed && admission.IsPlainRead && hasResult && Timing.Now - admission.SubmittedAt >= MinSlowReadDuration)
            {
                admission.Epoch?.CountWait();
                Interlocked.Exchange(ref _slowReadAtTicks, Timing.Now.Ticks);
            }
        }

        private async Task PollAsync()
        {
            for (var pollCount = 1; PollWaiters(isSweep: pollCount % PollsPerSweep == 0); pollCount++)
            {
                await Task.Delay(PollIntervalMs, CancellationToken.None).ConfigureAwait(false);
            }
        }

        /// <summary>Returns whether calls still wait.</summary>
        private bool PollWaiters(bool isSweep)
        {
            var now = Timing.Now;
            bool EndIfExpired((Admission Admission, TaskCompletionSource<bool> Start) waiter)
            {
                ExtendDeadline(waiter.Admission);
                var hasEnded = now >= waiter.Admission.Deadline || waiter.Admission.CancellationToken.IsCancellationRequested || _lifetime.IsCancellationRequested;
                return hasEnded && waiter.Start.TrySetResult(false);
            }
            lock (_mutex)
            {
                _live.CountPoll();
                _bulk.CountPoll();
                for (var count = isSweep ? _waiters.Count : 0; count > 0; count--)
                {
                    var waiter = _waiters.Dequeue();
                    if (!EndIfExpired(waiter)) _waiters.Enqueue(waiter);
                }
                for (; _waiters.Count > 0; _waiters.Dequeue())
                {
                    if (EndIfExpired(_waiters.Peek())) continue;
                    if (!_bulk.TryAdd(_waiters.Peek().Admission)) return true;
                    _waiters.Peek().Start.SetResult(true);
                }
                _waiters.TrimExcess();
                return _isPolling = false;
            }
        }

        /// <summary>What the backlog needs to know of a call. Times are on the clock of Timing.Now.</summary>
        internal sealed class Admission
        {
            internal Admission(TimeSpan timeout, bool hasDefaultTimeout, bool isBulk, CancellationToken cancellationToken)
            {
                (Timeout, HasDefaultTimeout, IsBulk, CancellationToken) = (timeout, hasDefaultTimeout, isBulk, cancellationToken);
                SetsBulk = isBulk;
                Deadline = Timing.IsInfinite(timeout) ? TimeSpan.MaxValue : SubmittedAt + timeout;
            }

            internal TimeSpan SubmittedAt { get; set; } = Timing.Now;
            internal TimeSpan Timeout { get; }
            internal bool HasDefaultTimeout { get; }
            internal CancellationToken CancellationToken { get; }
            internal TimeSpan Deadline { get; set; }
            internal bool IsBulk { get; set; }
            internal bool WaitsForPermit { get; set; }
            internal bool IsJob => SetsBulk || WaitsForPermit || Epoch?.IsJob == true;
            /// <summary>Is set if JobDetector counts the call.</summary>
            internal JobDetector.Epoch? Epoch { get; set; }
            /// <summary>Is true if the latest refusal was not for lack of capacity.</summary>
            internal bool IsUnavailable { get; set; }
            internal bool SetsBulk { get; }
            /// <summary>Is true for a read that is no watch.</summary>
            internal bool IsPlainRead { get; set; }
            /// <summary>Whether the deadline may move while an attempt is outstanding.</summary>
            internal bool HasExtensibleAttempts => IsPlainRead && HasDefaultTimeout;
            /// <summary>Is true once the call has been in the backlog, or has waited for a permit or to retry after "overloaded".</summary>
            internal bool IsDelayed { get; set; }
            /// <summary>Counts the call while it runs.</summary>
            internal Slots? Slots { get; set; }

            /// <summary>Stops counting the call as running.</summary>
            internal void ReleaseSlot()
            {
                if (Slots != null) Interlocked.Decrement(ref Slots.UsedCount);
                Slots = null;
            }

            internal void MarkDelayed()
            {
                if (!IsDelayed) Epoch?.CountWait();
                IsDelayed = true;
            }

            internal void RestartDefaultTimeout(long startedAtTicks)
            {
                if (!HasDefaultTimeout) return;
                var ticks = Math.Min(startedAtTicks + Timeout.Ticks, (SubmittedAt + MaxDefaultTimeout).Ticks);
                if (ticks > Deadline.Ticks) Deadline = TimeSpan.FromTicks(ticks);
            }

            internal TimeSpan GetRemainingTime() => TimeSpan.FromTicks(Math.Max((Deadline - Timing.Now).Ticks, 0));
        }

        internal sealed class Slots
        {
            internal int UsedCount;
        }

        /// <summary>Bounds running calls. A full window forgets its calls periodically: they may wait for an election or another region.</summary>
        private sealed class Window
        {
            private readonly int _maxCount, _pollsPerReset;
            private Slots _slots = new Slots();
            private int _pollCount;

            internal Window(int maxCount, int pollsPerReset) => (_maxCount, _pollsPerReset) = (maxCount, pollsPerReset);

            private bool IsFull => Volatile.Read(ref _slots.UsedCount) >= _maxCount;

            internal bool TryAdd(Admission admission)
            {
                if (IsFull) return false;
                admission.Slots = _slots;
                Interlocked.Increment(ref _slots.UsedCount);
                return true;
            }

            internal void CountPoll()
            {
                _pollCount = IsFull ? _pollCount + 1 : 0;
                if (_pollCount >= _pollsPerReset) (_slots, _pollCount) = (new Slots(), 0);
            }
        }
    }
}
