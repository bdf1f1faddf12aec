using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>
    /// A node that is cut off from the others still sends heartbeats. So while a connection's batches have missing regions,
    /// this opens the same stream on another node, and compares the two. The connection goes on meanwhile.
    /// </summary>
    internal sealed class LedgerProber : IDisposable
    {
        // The wait before a probe doubles while the other nodes miss regions too, as during a cut between regions.
        private const double MinMissingTimeoutMs = 2000, MaxMissingTimeoutMs = 16_000;
        // A cell's nodes are usually consecutive. So the first probe goes halfway through the list, and each further one this far beyond.
        private const double ProbeStride = 0.618;
        private const int ShardIdShift = 48;
        // Exceeds the time that a node takes to report a silent shard.
        private static readonly TimeSpan CompleteConnectionAge = TimeSpan.FromSeconds(5);
        // How much later than a probe a working connection may deliver a shard's entries.
        private static readonly TimeSpan MaxEntryLag = TimeSpan.FromSeconds(1.5);
        // How long after its last entry a shard counts as served by the connection.
        private static readonly TimeSpan ServedShardDuration = TimeSpan.FromSeconds(30);

        private readonly Transport _transport;
        private readonly int _endpointIndex;
        private readonly Func<HttpTarget> _buildTarget;
        private readonly CancellationTokenSource _lifetime;
        // The time of each shard's last entry since _missingRegionCount changed. It is its own mutex.
        private readonly Dictionary<ulong, TimeSpan> _deliveredAt = new Dictionary<ulong, TimeSpan>();
        private volatile int _missingRegionCount;
        private TimeSpan _waitStartedAt = Timing.Now, _missingTimeout = TimeSpan.FromMilliseconds(MinMissingTimeoutMs);
        private Task<int?>? _probe;
        private int _probeCount;

        internal LedgerProber(Transport transport, int endpointIndex, Func<HttpTarget> buildTarget, CancellationToken cancellationToken) =>
            (_transport, _endpointIndex, _buildTarget, _lifetime) =
                (transport, endpointIndex, buildTarget, CancellationTokenSource.CreateLinkedTokenSource(cancellationToken));

        /// <summary>Returns the index of an endpoint that serves more than the connection's, once a probe has found one.</summary>
        internal int? ObserveBatch(LedgerBatch batch)
        {
            lock (_deliveredAt)
            {
                if (batch.MissingRegions.Count != _missingRegionCount) _deliveredAt.Clear();
                _missingRegionCount = batch.MissingRegions.Count;
                foreach (var entry in batch.Entries.Where(_ => _missingRegionCount > 0)) _deliveredAt[entry.Id >> ShardIdShift] = Timing.Now;
            }
            if (_probe is { IsCompleted: true } finished)
            {
                (_probe, _waitStartedAt) = (null, Timing.Now);
                _missingTimeout = Timing.AddJitter(Math.Min(2 * _missingTimeout.TotalMilliseconds, MaxMissingTimeoutMs));
                return finished.IsCompletedSuccessfully && _missingRegionCount > 0 ? finished.Result : null;
            }
            if (_probe != null) return null;
            if (_missingRegionCount == 0)
            {
                (_waitStartedAt, _missingTimeout, _probeCount) = (Timing.Now, TimeSpan.FromMilliseconds(MinMissingTimeoutMs), 0);
            }
            else if (_transport.Options.Endpoints.Count > 1 && Timing.Now - _waitStartedAt >= _missingTimeout)
            {
                var index = _transport.Endpoints.DrawOtherIndex(_endpointIndex, (0.5 + _probeCount++ * ProbeStride) % 1);
                _probe = CompareEndpointAsync(index, _buildTarget(), _lifetime.Token);
            }
            return null;
        }

        public void Dispose()
        {
            _lifetime.Cancel();
            _lifetime.Dispose();
        }

        /// <summary>
        /// Returns index if its endpoint misses fewer regions, or as many and has entries of more shards. Each side of a cut has
        /// shards that the other lacks. A connection without any entry is left as soon as the endpoint has one.
        /// </summary>
        private async Task<int?> CompareEndpointAsync(int index, HttpTarget target, CancellationToken cancellationToken)
        {
            using var exchange = new HttpExchange(_transport, () => target, LedgerStream.SilenceTimeout, index);
            var firstEntryTimes = new Dictionary<ulong, TimeSpan>();
            for (TimeSpan? openedAt = null; ;)
            {
                var result = await exchange.ReadMessageAsync(LedgerStream.SilenceTimeout, cancellationToken).ConfigureAwait(false);
                if (result.Outcome != Outcome.Ok || cancellationToken.IsCancellationRequested) return null;
                var (batch, now) = (Codecs.LedgerBatch.Decode(result.Body!), Timing.Now);
                openedAt ??= now;
                foreach (var entry in batch.Entries) firstEntryTimes.TryAdd(entry.Id >> ShardIdShift, now);
                int shardCount = firstEntryTimes.Values.Count(time => now - time >= MaxEntryLag), servedCount;
                lock (_deliveredAt) servedCount = _deliveredAt.Values.Count(time => now - time < ServedShardDuration);
                if (shardCount > 0 && servedCount == 0) return index;
                if (batch.IsLast != true && now - openedAt < CompleteConnectionAge) continue;
                var excessCount = batch.MissingRegions.Count - _missingRegionCount;
                return excessCount < 0 || (excessCount == 0 && shardCount > servedCount) ? index : (int?)null;
            }
        }
    }
}
