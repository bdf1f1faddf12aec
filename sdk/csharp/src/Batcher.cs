using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>Sends concurrent writes, or reads, in one HTTP request, which costs both sides far less than one each.</summary>
    internal sealed class Batcher
    {
        private const int MaxPathLength = 8000;
        private const int MaxBatchLength = 256;
        // A character has at most six bytes, and a node accepts 4 MiB.
        private const int MaxBatchTextLength = 256 << 10;
        private const int SendWindowMs = 1;
        // The first message also takes a connection, a token and the upload.
        private static readonly TimeSpan OpenTimeout = TimeSpan.FromSeconds(3);
        // A node sends a message every 100 ms.
        private static readonly TimeSpan SilenceTimeout = TimeSpan.FromSeconds(1);

        private readonly Transport _transport;
        private readonly bool _isWrite, _isBulk;
        // The index of the endpoint that gets the attempts instead of the selected one.
        private readonly int? _detourIndex;
        private readonly string _idsField, _elementsField;
        private readonly object _mutex = new object();
        private readonly RoundSchedule _rounds = new RoundSchedule();
        private List<Attempt> _queue = new List<Attempt>();
        private int _outstandingCount;
        // False once a node has denied a batch, as it does for a player token.
        private volatile bool _isPermitted = true;

        internal Batcher(Transport transport, bool isWrite, bool isBulk, int? detourIndex)
        {
            (_transport, _isWrite, _isBulk, _detourIndex) = (transport, isWrite, isBulk, detourIndex);
            (_idsField, _elementsField) = isWrite ? ("write_ids", "writes") : ("read_ids", "reads");
        }

        /// <summary>Sends call once. A call with none other outstanding leaves without waiting for the send window.</summary>
        internal async Task<AttemptResult> SendAsync(Call call, CancellationToken cancellationToken)
        {
            var attempt = new Attempt(call, cancellationToken);
            if ((Interlocked.Increment(ref _outstandingCount) == 1 && !HasLongPath(call)) || call.BatchElement == null || !_isPermitted)
            {
                _ = SendAloneAsync(attempt);
            }
            else
            {
                lock (_mutex)
                {
                    _queue.Add(attempt);
                    if (_queue.Count == 1)
                    {
                        var delayMs = Math.Max(SendWindowMs, _rounds.GetSendDelayMs(Timing.Now) ?? 0);
                        _ = Task.Delay(delayMs, CancellationToken.None).ContinueWith(_ => FlushQueue(), TaskScheduler.Default);
                    }
                }
            }
            var result = await attempt.Task.ConfigureAwait(false);
            Interlocked.Decrement(ref _outstandingCount);
            return result;
        }

        /// <summary>Such a read is sent in a batch even if it is alone, because servers and proxies limit URLs.</summary>
        private static bool HasLongPath(Call call) => call.Target.Path.Length > MaxPathLength;

        private void FlushQueue()
        {
            List<Attempt> attempts;
            lock (_mutex) (attempts, _queue) = (_queue, new List<Attempt>());
            attempts.RemoveAll(attempt => attempt.CompleteIfEnded());
            for (var start = 0; start < attempts.Count;)
            {
                var batch = SelectBatch(attempts, start);
                start += batch.Count;
                _ = batch.Count == 1 && !HasLongPath(batch[0].Call) ? SendAloneAsync(batch[0]) : SendBatchAsync(batch);
            }
        }

        /// <summary>Returns the attempt at start, and as many more as fit in a batch.</summary>
        private static List<Attempt> SelectBatch(List<Attempt> attempts, int start)
        {
            var (count, textLength) = (0, 0L);
            for (; count < Math.Min(MaxBatchLength, attempts.Count - start); count++)
            {
                textLength += JsonObject.EstimateLength(attempts[start + count].Call.BatchElement);
                if (count > 0 && textLength > MaxBatchTextLength) break;
            }
            return attempts.GetRange(start, count);
        }

        private async Task SendAloneAsync(Attempt attempt)
        {
            using var exchange = new HttpExchange(_transport, () => attempt.Call.Target, _transport.GetAttemptTimeout(attempt.Call), _detourIndex) { IsBulk = _isBulk };
            var result = await exchange.ReadResponseAsync(_isWrite, attempt.CancellationToken).ConfigureAwait(false);
            attempt.Complete(exchange, result);
        }

        private async Task SendBatchAsync(List<Attempt> attempts)
        {
            using var exchange = new HttpExchange(_transport, () => BuildBatchTarget(attempts), OpenTimeout, _detourIndex) { IsBulk = _isBulk };
            var failure = await ReceiveAnswersAsync(exchange, attempts).ConfigureAwait(false);
            // After an error nothing was executed. Alone, only the request at fault fails.
            var needsSplit = failure.Code is "invalid_argument" or "permission_denied";
            if (failure.Code == "permission_denied") _isPermitted = false;
            foreach (var attempt in attempts)
            {
                if (needsSplit && !attempt.Task.IsCompleted) _ = SendAloneAsync(attempt);
                else attempt.Complete(exchange, failure);
            }
        }

        /// <summary>An attempt's ID is its index. Those that have ended during the wait for a token are not sent.</summary>
        private HttpTarget BuildBatchTarget(List<Attempt> attempts)
        {
            var ids = Enumerable.Range(0, attempts.Count).Where(id => !attempts[id].CompleteIfEnded()).ToList();
            return Route.SendBatch.BuildTarget(new JsonObject
            {
                [_idsField] = ids.Select(Codecs.Int32.Encode).ToList<object?>(),
                [_elementsField] = ids.Select(id => attempts[id].Call.BatchElement).ToList<object?>(),
            });
        }

        /// <summary>Completes the attempts that get an answer, and returns the result of the others.</summary>
        private async Task<AttemptResult> ReceiveAnswersAsync(HttpExchange exchange, List<Attempt> attempts)
        {
            for (var timeout = OpenTimeout; ; timeout = SilenceTimeout)
            {
                var result = await exchange.ReadMessageAsync(timeout, _transport.Lifetime).ConfigureAwait(false);
                if (result.Outcome != Outcome.Ok) return result;
                try
                {
                    _rounds.ObserveMessage(result.Body!, Timing.Now);
                    var (ids, responses) = (result.Body!.GetList(_idsField), result.Body.GetList(_elementsField));
                    for (var index = 0; index < ids.Count; index++)
                    {
                        var response = (JsonObject)responses[index]!;
                        var answer = _isWrite ? AttemptResult.FromResponse(response) : AttemptResult.FromReadResponse(response);
                        attempts[Codecs.Int32.Decode(ids[index]!)].Complete(exchange, answer);
                    }
                }
                catch (SystemException exception)
                {
                    return AttemptResult.CreateUnknown($"the batch response is malformed: {exception.Message}");
                }
                // A fully answered stream is read to its end, so that its connection is reused.
                if (!attempts.Exists(attempt => attempt.IsAwaited) && attempts.Exists(attempt => !attempt.Task.IsCompleted))
                {
                    return AttemptResult.CreateUnknown("the call ended before its response");
                }
            }
        }

        private sealed class Attempt : TaskCompletionSource<AttemptResult>
        {
            internal Attempt(Call call, CancellationToken cancellationToken) : base(TaskCreationOptions.RunContinuationsAsynchronously) =>
                (Call, CancellationToken) = (call, cancellationToken);

            internal Call Call { get; }
            internal CancellationToken CancellationToken { get; }
            internal bool IsAwaited => !Task.IsCompleted && !CancellationToken.IsCancellationRequested;

            /// <summary>Returns whether the call has ended, in which case the attempt must not be sent.</summary>
            internal bool CompleteIfEnded() => CancellationToken.IsCancellationRequested && TrySetResult(AttemptResult.CreateUnsent());

            internal void Complete(HttpExchange exchange, AttemptResult result)
            {
                if (IsAwaited && !Call.NeedsDetour(result)) exchange.RecordResult(result);
                TrySetResult(result);
            }
        }
    }
}
