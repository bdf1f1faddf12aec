using System;
using System.Diagnostics;
using System.Security.Cryptography;
using System.Threading;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>The monotonic clock, timeouts and jitter.</summary>
    internal static class Timing
    {
        private static readonly Stopwatch Clock = Stopwatch.StartNew();

        internal static TimeSpan Now => Clock.Elapsed;

        /// <summary>A timer accepts about 24 days at most, so longer durations, such as TimeSpan.MaxValue, are infinite too.</summary>
        internal static bool IsInfinite(TimeSpan duration) =>
            duration == Timeout.InfiniteTimeSpan || duration.TotalMilliseconds > int.MaxValue;

        /// <summary>Returns a source that is cancelled with parent or after timeout, and at once if timeout has expired.</summary>
        internal static CancellationTokenSource CreateTimeout(TimeSpan timeout, CancellationToken parent, CancellationToken otherParent = default)
        {
            var source = CancellationTokenSource.CreateLinkedTokenSource(parent, otherParent);
            if (IsInfinite(timeout)) return source;
            if (timeout > TimeSpan.Zero) source.CancelAfter(timeout);
            else source.Cancel();
            return source;
        }

        /// <summary>Returns whether task has completed before timeout and cancellation. It does not throw.</summary>
        internal static async Task<bool> TryWaitAsync(Task task, TimeSpan timeout, CancellationToken cancellationToken)
        {
            using var timer = CreateTimeout(timeout, cancellationToken);
            var expiry = new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
            using var registration = timer.Token.Register(() => expiry.SetResult(true));
            await Task.WhenAny(task, expiry.Task).ConfigureAwait(false);
            return task.IsCompleted;
        }

        /// <summary>Stops waiting for an operation that ignores its cancellation token, as Mono's reads do.</summary>
        internal static async Task<T> WaitAsync<T>(Task<T> task, CancellationToken cancellationToken)
        {
            if (await TryWaitAsync(task, Timeout.InfiniteTimeSpan, cancellationToken).ConfigureAwait(false))
            {
                return await task.ConfigureAwait(false);
            }
            _ = task.ContinueWith(abandoned => abandoned.Exception, TaskScheduler.Default); // Avoids UnobservedTaskException.
            throw new OperationCanceledException(cancellationToken);
        }

        /// <summary>Adds up to a quarter, which spreads the retries of requests that failed together.</summary>
        internal static TimeSpan AddJitter(double delayMs) =>
            TimeSpan.FromMilliseconds(delayMs * (1 + RandomNumberGenerator.GetInt32(250) / 1000.0));
    }
}
