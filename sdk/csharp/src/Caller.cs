using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>Retries calls by the rules of the outcomes.</summary>
    internal sealed class Caller
    {
        private const double MinBackoffMs = 10, MaxBackoffMs = 80;
        // After "region_unreachable", the first retries find a healed link, and a long cut draws few.
        private const double UnreachableBackoffStepMs = 25, MaxUnreachableBackoffMs = 500;
        // Bounds the interval at which a call polls an empty retry budget.
        private const double MaxBudgetBackoffMs = 1000;
        // Bounds the calls of a class that wait to retry after "overloaded". Others join the backlog, or fail.
        private const int MaxRetryQueueLength = 16_384;
        // Bounds the running calls that cannot be batched, such as IssuePlayerToken, because each occupies a connection.
        private const int MaxUnbatchedCallCount = 64;
        private const int AttemptTimeoutFactor = 4;

        // Writes have batches of their own, so that large responses never delay them.
        private readonly ConcurrentDictionary<(bool IsWrite, bool IsBulk, int? DetourIndex), Batcher> _batchers = new ConcurrentDictionary<(bool, bool, int?), Batcher>();
        private readonly DetourSelector _detours;
        // Is indexed by CallClass.
        private readonly ClassState[] _classes;
        private readonly SemaphoreSlim _unbatchedCalls = new SemaphoreSlim(MaxUnbatchedCallCount);

        internal Caller(Transport transport)
        {
            Transport = transport;
            _classes = Enum.GetNames(typeof(CallClass)).Select((_, index) => new ClassState((CallClass)index, transport.Lifetime)).ToArray();
            _detours = new DetourSelector(transport.Endpoints);
        }

        internal Transport Transport { get; }

        internal ClassState GetClassState(CallClass callClass) => _classes[(int)callClass];

        /// <summary>Returns a result that is Ok or Rejected, and throws for every other outcome.</summary>
        internal async Task<AttemptResult> ExecuteAsync(Call call, TimeSpan? timeout, CancellationToken cancellationToken)
        {
            if (Transport.Lifetime.IsCancellationRequested) throw new ObjectDisposedException(nameof(SunreachClient));
            var admission = new Backlog.Admission(
                timeout ?? Transport.Options.Timeout, timeout == null && Transport.Options.HasDefaultTimeout, call.IsBulk, cancellationToken);
            admission.IsPlainRead = call.BatchElement != null && !call.IsWrite && !call.IsWatch;
            var backlog = GetClassState(call.Class).Backlog;
            // A watch waits without load.
            var isStarted = call.BatchElement == null
                ? await backlog.WaitForPermitAsync(_unbatchedCalls, admission).ConfigureAwait(false)
                : call.IsWatch || await backlog.WaitForStartAsync(admission).ConfigureAwait(false);
            var timeLimit = !isStarted ? TimeSpan.Zero : admission.HasExtensibleAttempts ? Timeout.InfiniteTimeSpan : admission.GetRemainingTime();
            using var lifetime = Timing.CreateTimeout(timeLimit, cancellationToken, Transport.Lifetime);
            var execution = new Execution(this, call, admission, lifetime);
            var last = await (call.BatchElement == null && isStarted ? RunUnbatchedAsync(execution) : execution.RunAttemptsAsync()).ConfigureAwait(false);
            backlog.FinishCall(admission, last.IsFinal || IsExpectedAnswer(last.Outcome, call.ServerWait));
            lifetime.Cancel(); // Ends the superseded attempts.
            if (last.IsFinal) return last;
            if (!call.IsWrite) cancellationToken.ThrowIfCancellationRequested();
            throw execution.CreateException(last);
        }

        /// <summary>Returns whether an outcome that is not final ends a call before its timeout, and so counts as progress of a job.</summary>
        internal static bool IsExpectedAnswer(Outcome outcome, TimeSpan serverWait) =>
            outcome == Outcome.Error || (outcome == Outcome.Pending && serverWait == TimeSpan.Zero);

        /// <summary>Runs a call that holds a permit, and releases that.</summary>
        private async Task<AttemptResult> RunUnbatchedAsync(Execution execution)
        {
            try
            {
                return await execution.RunAttemptsAsync().ConfigureAwait(false);
            }
            finally
            {
                _unbatchedCalls.Release();
            }
        }

        /// <summary>The state of one call over its attempts.</summary>
        private sealed class Execution
        {
            private readonly Caller _caller;
            private Call _call;
            private readonly Backlog.Admission _admission;
            // Is true if the attempt retries a refusal from the retry budget.
            private bool _holdsToken;
            private readonly CancellationTokenSource _timer;
            // _lifetime also ends at the call's timeout.
            private readonly CancellationToken _lifetime, _cancellationToken;
            // The first final result of an attempt that a retry has superseded.
            private readonly TaskCompletionSource<AttemptResult> _lateResult = new TaskCompletionSource<AttemptResult>();
            private double _timeoutFactor = 1;
            // The index of the endpoint that gets the next attempt instead of the selected one.
            private int? _detourIndex;
            // The endpoints that have had no route to the call's shard since its last wait.
            private List<int>? _refusingIndexes;
            // Once an attempt of a write may have taken effect, only a final result replaces this.
            private Outcome? _uncertainOutcome;

            internal Execution(Caller caller, Call call, Backlog.Admission admission, CancellationTokenSource timer) =>
                (_caller, _call, _admission, _timer, _lifetime, _cancellationToken) = (caller, call, admission, timer, timer.Token, admission.CancellationToken);

            private ClassState ClassState => _caller.GetClassState(_call.Class);

            /// <summary>Returns a final result, or else that of the last attempt.</summary>
            internal async Task<AttemptResult> RunAttemptsAsync()
            {
                var result = AttemptResult.CreateUnsent();
                var (firstCall, startedAt) = (_call, Timing.Now);
                var mayRefreshToken = _caller.Transport.Options.TokenProvider != null;
                for (var attemptCount = 1; !_lifetime.IsCancellationRequested; attemptCount++)
                {
                    var endpointIndex = _detourIndex ?? _caller.Transport.Endpoints.GetIndex();
                    var latest = await RunAttemptAsync(endpointIndex).ConfigureAwait(false);
                    // The answer to the previous attempt says more than one that has ended unsent.
                    if (attemptCount > 1 && latest.Outcome == Outcome.Refused && latest.Body == null && _lifetime.IsCancellationRequested) break;
                    result = latest;
                    var startsDetour = UpdateDetour(endpointIndex, result);
                    if (result.Body != null) ClassState.Budget.RecordAnswer(result.Code == "overloaded", _holdsToken);
                    _holdsToken = false;
                    if (result.IsFinal) return result;
                    if (result.Outcome == Outcome.Refused) _admission.IsUnavailable = result.Code != "overloaded";
                    if (_call.IsWrite) RecordUncertainty(result);
                    var isRetryable = result.Outcome switch
                    {
                        Outcome.Error => result.Code == "unauthenticated" && mayRefreshToken,
                        Outcome.Pending => _call.ServerWait > TimeSpan.Zero,
                        _ => result.Code != "quota_exceeded", // A quota outlasts a call's timeout.
                    };
                    mayRefreshToken &= result.Outcome != Outcome.Error;
                    if (!isRetryable || !await (startsDetour ? TrySleepAsync(1) : WaitForRetryAsync(result, attemptCount)).ConfigureAwait(false)) break;
                    _call = firstCall.CreateRetry(Timing.Now - startedAt);
                }
                return _lateResult.Task.IsCompleted ? _lateResult.Task.Result : result;
            }

            /// <summary>An unknown or pending write never has the code of its last attempt's denial.</summary>
            internal SunreachException CreateException(AttemptResult last)
            {
                var cause = _cancellationToken.IsCancellationRequested ? new OperationCanceledException(_cancellationToken) : null;
                var outcome = _uncertainOutcome ?? (cause != null ? Outcome.Unknown : last.Outcome);
                var detail = outcome switch
                {
                    Outcome.Pending => null,
                    Outcome.Unknown when cause != null => AttemptResult.CreateUnknown("the call was cancelled").Detail,
                    Outcome.Unknown when last.Outcome != outcome => AttemptResult.CreateUnknown(
                        $"an earlier attempt may take effect; the last one got {last.Code}: {last.Detail?.Message}").Detail,
                    _ => last.Detail,
                };
                return new SunreachException(outcome, detail, _call.Key, last.Detail, cause);
            }

            /// <summary>Chooses the endpoint of the next attempt, and returns whether that is a new detour, which needs no wait.</summary>
            private bool UpdateDetour(int endpointIndex, AttemptResult result)
            {
                if (_detourIndex != null && !_caller._detours.RecordResult(endpointIndex, result)) _detourIndex = null;
                if (!_call.NeedsDetour(result)) return false;
                (_refusingIndexes ??= new List<int>()).Add(endpointIndex);
                _detourIndex = _caller._detours.SelectDetour(_refusingIndexes);
                if (_detourIndex == null) _refusingIndexes.Clear();
                return _detourIndex != null;
            }

            private void RecordUncertainty(AttemptResult result)
            {
                // These denials can answer the second copy of a request whose first copy took effect.
                var mayAnswerResentCopy = _caller.Transport.Options.ResendsRequests && result.Body != null &&
                    (result.Outcome == Outcome.Refused || result.Code is "unauthenticated" or "internal");
                if (result.Outcome == Outcome.Pending) _uncertainOutcome = Outcome.Pending;
                else if (result.Outcome == Outcome.Unknown || mayAnswerResentCopy) _uncertainOutcome ??= Outcome.Unknown;
            }

            /// <summary>After its timeout the attempt stays outstanding, and counts as unknown only if the budget allows a retry or its node stalls.</summary>
            private async Task<AttemptResult> RunAttemptAsync(int endpointIndex)
            {
                var batcher = _caller._batchers.GetOrAdd(
                    (_call.IsWrite, _admission.IsBulk, _detourIndex), (key, transport) => new Batcher(transport, key.IsWrite, key.IsBulk, key.DetourIndex), _caller.Transport);
                var attempt = batcher.SendAsync(_call, _lifetime);
                using var stall = _caller.Transport.Stalls[endpointIndex].Subscribe();
                var first = Task.WhenAny(_lateResult.Task, attempt, stall.Task);
                var timeout = _caller.Transport.GetAttemptTimeout(_call, _timeoutFactor);
                do
                {
                    if (await TryWaitAsync(first, timeout).ConfigureAwait(false)) break;
                } while (!_lifetime.IsCancellationRequested && !ClassState.Budget.TryTakeToken());
                var isLate = !first.IsCompleted;
                if (isLate || first.Result == stall.Task)
                {
                    _ = attempt.ContinueWith(late => late.Result.IsFinal && _lateResult.TrySetResult(late.Result), TaskScheduler.Default);
                    if (isLate) _timeoutFactor *= AttemptTimeoutFactor; // A stall says nothing about how long the call takes.
                }
                var result = isLate ? AttemptResult.CreateUnknown("no response before the timeout") : first.Result.Result;
                // Calls whose timeout is shorter than the attempt timeout leave a silent node too.
                if (!_cancellationToken.IsCancellationRequested && !_call.NeedsDetour(result)) _caller.Transport.Endpoints.RecordResult(endpointIndex, result);
                return result;
            }

            /// <summary>Returns false if the call ends before its retry may start.</summary>
            private async Task<bool> WaitForRetryAsync(AttemptResult result, int attemptCount)
            {
                var backoffMs = result.Code == "region_unreachable"
                    ? Math.Min(attemptCount * UnreachableBackoffStepMs, MaxUnreachableBackoffMs)
                    : Math.Min(MinBackoffMs * Math.Pow(2, attemptCount - 1), MaxBackoffMs);
                var delayMs = Math.Max(result.Detail?.RetryAfterMs ?? 0, backoffMs);
                // A call that waits for the end of an outage must not push those for running cells into the backlog.
                // Bulk work stays counted, which paces its job.
                if (!_admission.IsBulk && (result.IsNoRouteRefusal || result.Code == "region_unreachable")) _admission.ReleaseSlot();
                if (result.Code != "overloaded") return await TrySleepAsync(delayMs).ConfigureAwait(false);
                if (Volatile.Read(ref ClassState.RetryQueueLength) >= MaxRetryQueueLength) return await WaitInBacklogAsync().ConfigureAwait(false);
                Interlocked.Increment(ref ClassState.RetryQueueLength);
                try
                {
                    for (ExtendDeadline(); await TrySleepAsync(delayMs).ConfigureAwait(false); delayMs = Math.Min(2 * delayMs, MaxBudgetBackoffMs))
                    {
                        ExtendDeadline();
                        _holdsToken = ClassState.Budget.TryTakeToken();
                        if (ClassState.Backlog.AdmitRetry(_admission, _holdsToken)) return true;
                    }
                    return false;
                }
                finally
                {
                    Interlocked.Decrement(ref ClassState.RetryQueueLength);
                }
            }

            /// <summary>Is for a refused call beyond the retry queue. Returns false if it ends first, or has a timeout of the caller's.</summary>
            private async Task<bool> WaitInBacklogAsync()
            {
                if (!_admission.HasDefaultTimeout || _call.BatchElement == null || _call.IsWatch) return false;
                // The backlog enforces the deadline, which it may extend.
                _timer.CancelAfter(Timeout.InfiniteTimeSpan);
                ClassState.Backlog.ExtendDeadline(_admission);
                // The call counts as running meanwhile, which limits the rate of refusals.
                var delay = TimeSpan.FromMilliseconds(Math.Min(MaxBudgetBackoffMs, _admission.GetRemainingTime().TotalMilliseconds));
                if (!await TrySleepAsync(delay).ConfigureAwait(false)) return false;
                _admission.ReleaseSlot();
                _admission.IsBulk = true;
                if (!await ClassState.Backlog.WaitForStartAsync(_admission).ConfigureAwait(false)) return false;
                ExtendDeadline();
                return true;
            }

            private void ExtendDeadline()
            {
                ClassState.Backlog.ExtendDeadline(_admission);
                if (_admission.HasDefaultTimeout && !_admission.HasExtensibleAttempts) _timer.CancelAfter(_admission.GetRemainingTime());
            }

            /// <summary>Is Timing.TryWaitAsync within the call's lifetime. It enforces the deadline of a call with extensible attempts, which has no timer.</summary>
            private async Task<bool> TryWaitAsync(Task task, TimeSpan timeout)
            {
                var endsAt = Timing.IsInfinite(timeout) ? TimeSpan.MaxValue : Timing.Now + timeout;
                while (_admission.HasExtensibleAttempts && _admission.Deadline <= endsAt && !_lifetime.IsCancellationRequested)
                {
                    if (await Timing.TryWaitAsync(task, _admission.GetRemainingTime(), _lifetime).ConfigureAwait(false)) return true;
                    ClassState.Backlog.ExtendReadDeadline(_admission);
                    if (_admission.GetRemainingTime() == TimeSpan.Zero) _timer.Cancel();
                }
                return await Timing.TryWaitAsync(task, TimeSpan.FromTicks(Math.Max(0, (endsAt - Timing.Now).Ticks)), _lifetime).ConfigureAwait(false);
            }

            private Task<bool> TrySleepAsync(double delayMs) => TrySleepAsync(Timing.AddJitter(delayMs));

            private async Task<bool> TrySleepAsync(TimeSpan delay) =>
                !await TryWaitAsync(_lateResult.Task, delay).ConfigureAwait(false) &&
                !_lifetime.IsCancellationRequested;
        }
    }
}
