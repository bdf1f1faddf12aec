using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>One logical stream of ledger batches, over its successive connections.</summary>
    internal sealed class LedgerStream
    {
        private const uint ReconnectDelayMs = 80;
        // Allows for a stream's start and for two lost heartbeats.
        internal static readonly TimeSpan SilenceTimeout = TimeSpan.FromSeconds(3);

        private readonly Transport _transport;
        private readonly JsonObject _request;
        private readonly TimeSpan _maxOutage;
        private TimeSpan _outageStartedAt = Timing.Now;
        private bool _hasRefreshedToken;
        private Connection _connection = new Connection();

        private LedgerStream(Transport transport, JsonObject request, TimeSpan maxOutage) =>
            (_transport, _request, _maxOutage) = (transport, request, maxOutage);

        internal static async IAsyncEnumerable<LedgerBatch> ReadBatchesAsync(
            Transport transport, Route route, JsonObject request, TimeSpan? timeout, [EnumeratorCancellation] CancellationToken cancellationToken)
        {
            using var lifetime = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken, transport.Lifetime);
            var stream = new LedgerStream(transport, request.CopyFields(), timeout ?? transport.Options.Timeout);
            while (true)
            {
                using var exchange = new HttpExchange(transport, () => route.BuildTarget(stream._request), SilenceTimeout);
                using var prober = new LedgerProber(transport, exchange.EndpointIndex, () => route.BuildTarget(stream._request), lifetime.Token);
                AttemptResult? failure = null;
                while (failure == null)
                {
                    var result = await ReadMessageUnlessStalledAsync(exchange, lifetime.Token).ConfigureAwait(false);
                    lifetime.Token.ThrowIfCancellationRequested();
                    if (result.Outcome != Outcome.Ok)
                    {
                        // A node ends a stream whose token has expired; the next one may have a fresh token.
                        failure = exchange.StreamError is { Code: not "unauthenticated" } detail ? AttemptResult.FromDetail(detail) : result;
                        break;
                    }
                    var batch = Codecs.LedgerBatch.Decode(result.Body!);
                    var isLast = batch.IsLast == true;
                    stream.RecordProgress(batch);
                    if (prober.ObserveBatch(batch) is int betterIndex)
                    {
                        transport.Endpoints.SelectEndpoint(betterIndex);
                        failure = AttemptResult.CreateUnknown($"the node has no answer from the regions {string.Join(", ", batch.MissingRegions)}");
                    }
                    yield return batch;
                    if (isLast) yield break;
                }
                exchange.RecordResult(failure);
                await Task.Delay(stream.PrepareReconnection(failure), lifetime.Token).ConfigureAwait(false);
            }
        }

        private static async Task<AttemptResult> ReadMessageUnlessStalledAsync(HttpExchange exchange, CancellationToken cancellationToken)
        {
            using var stall = exchange.StallWatcher.Subscribe();
            using var cancellation = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken);
            var message = exchange.ReadMessageAsync(SilenceTimeout, cancellation.Token);
            if (await Task.WhenAny(message, stall.Task).ConfigureAwait(false) != message) cancellation.Cancel();
            return await message.ConfigureAwait(false);
        }

        private void RecordProgress(LedgerBatch batch)
        {
            // Any node sends a first batch, even one that then fails at each attempt.
            _connection.HasProgressed = _connection.HasReceived || batch.Cursor != _request.GetString("cursor");
            (_connection.HasReceived, _hasRefreshedToken, _request["cursor"]) = (true, false, batch.Cursor);
            _request.Remove("after_versions"); // The cursor includes them, and they would start those players again.
        }

        /// <summary>Returns the delay before the next connection, or throws if the stream must end.</summary>
        private TimeSpan PrepareReconnection(AttemptResult failure)
        {
            // The time to detect a silence is not part of the outage.
            if (_connection.HasProgressed) _outageStartedAt = Timing.Now;
            _connection = new Connection();
            var needsToken = failure.Code == "unauthenticated" && _transport.Options.TokenProvider != null && !_hasRefreshedToken;
            _hasRefreshedToken |= needsToken;
            if (failure.Outcome == Outcome.Error && !needsToken || !Timing.IsInfinite(_maxOutage) && Timing.Now - _outageStartedAt >= _maxOutage)
            {
                throw new SunreachException(failure.Outcome, failure.Detail, "", failure.Detail);
            }
            return Timing.AddJitter(Math.Max(failure.Detail?.RetryAfterMs ?? 0, ReconnectDelayMs));
        }

        private sealed class Connection
        {
            internal bool HasReceived { get; set; }
            internal bool HasProgressed { get; set; }
        }
    }
}
