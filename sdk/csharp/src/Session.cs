using System;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>
    /// A scope of monotonic reads and read-your-writes, typically one player. It carries the consistency token from responses
    /// to later searches, and is thread-safe. Each method returns the RPC's response or throws a <see cref="SunreachException"/>.
    /// </summary>
    public partial class Session
    {
        private const uint DefaultWriteWaitMs = 2000, DefaultWatchWaitMs = 1000;

        private readonly object _mutex = new object();
        // A session that unrelated callers share does not adopt a request's own token, which may be forged.
        private readonly bool _isShared;
        private readonly AssetNameCache _assetNames;
        private volatile ConsistencyToken _token = ConsistencyToken.Empty;
        // Merges only the leaderboards' tokens. With that of a write, a leaderboard would wait for its next update.
        private volatile ConsistencyToken _leaderboardToken = ConsistencyToken.Empty;

        /// <summary>Creates the session that a client's callers share.</summary>
        internal Session(Caller caller)
        {
            (Caller, _isShared) = (caller, true);
            _assetNames = new AssetNameCache(pageToken => ListAssetsAsync(new ListAssetsRequest { PageToken = pageToken, NamesOnly = true }));
        }

        /// <summary>Creates another session of the client of shared.</summary>
        internal Session(Session shared) => (Caller, _assetNames) = (shared.Caller, shared._assetNames);

        /// <summary>The session's consistency token, to hand to another process.</summary>
        public string Token => _token.ToString();

        private protected Caller Caller { get; }

        /// <summary>Makes later reads of the session at least as recent as token.</summary>
        /// <exception cref="FormatException">token is malformed.</exception>
        public void MergeToken(string token) =>
            MergeToken(ConsistencyToken.ParseOrNull(token) ?? throw new FormatException($"consistency token \"{token}\" is malformed"), null);

        /// <summary>
        /// Executes request and waits for its final result, retrying with the same key. It generates a key if request has none,
        /// and does not modify request. With WaitMs = 0 it throws Outcome.Pending instead of waiting.
        /// </summary>
        /// <exception cref="SunreachException">The outcome is not Ok. A cancelled write throws this too, because it may still take effect.</exception>
        public async Task<WriteResponse> WriteAsync(WriteRequest request, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
        {
            // The caller may modify request once this has returned, so a repetition uses json.
            var (json, wait) = (request.ToJson(), TimeSpan.FromMilliseconds(request.WaitMs ?? DefaultWriteWaitMs));
            // AbandonKey needs the key of another write, so the node reports a missing one.
            if (!string.IsNullOrEmpty(request.IdempotencyKey) || request.AbandonKey != null)
            {
                return await SendWriteAsync(json, wait, null, timeout, cancellationToken).ConfigureAwait(false);
            }
            var (transport, clockOffset, startedAt) = (Caller.Transport, Caller.Transport.ClockOffset, Timing.Now);
            try
            {
                return await SendWriteAsync(json, wait, clockOffset, timeout, cancellationToken).ConfigureAwait(false);
            }
            // These codes say that no attempt has taken effect, and their response has corrected the offset.
            catch (SunreachException exception) when (exception.Code is "key_in_future" or "key_expired" && transport.ClockOffset != clockOffset)
            {
                if (!transport.Options.HasDefaultTimeout) timeout ??= transport.Options.Timeout;
                if (timeout is TimeSpan limit && !Timing.IsInfinite(limit)) timeout = TimeSpan.FromTicks(Math.Max(0, (limit - (Timing.Now - startedAt)).Ticks));
                return await SendWriteAsync(json, wait, transport.ClockOffset, timeout, cancellationToken).ConfigureAwait(false);
            }
        }

        /// <summary>Generates a key, dated by clockOffset, unless that is null.</summary>
        private async Task<WriteResponse> SendWriteAsync(JsonObject request, TimeSpan wait, TimeSpan? clockOffset, TimeSpan? timeout, CancellationToken cancellationToken)
        {
            var json = request.CopyFields();
            if (clockOffset != null) json["idempotency_key"] = IdempotencyKeys.GenerateKey(DateTimeOffset.UtcNow + clockOffset.Value);
            var call = new Call(Route.Write, json, wait);
            var body = await ExecuteAsync(call, null, timeout, cancellationToken).ConfigureAwait(false);
            return Codecs.WriteResponse.Decode(body);
        }

        private async Task<T> ReadAsync<T>(Route route, Message request, Codec<T> codec, TimeSpan? timeout, CancellationToken cancellationToken)
        {
            var json = request.ToJson();
            // A malformed token stays as it is, for the node to reject.
            var requestToken = ConsistencyToken.ParseOrNull(json.GetString(ConsistencyToken.FieldName));
            if (route.TakesToken && requestToken != null)
            {
                var sessionToken = route == Route.GetLeaderboard ? _leaderboardToken : _token;
                json.Set(ConsistencyToken.FieldName, Codecs.String, sessionToken.Merge(requestToken).ToString());
            }
            var wait = TimeSpan.FromMilliseconds(request is WatchRequest watch ? (watch.WaitMs == 0 ? DefaultWatchWaitMs : watch.WaitMs) : 0);
            var defaultTimeout = Caller.Transport.Options.Timeout;
            if (wait > TimeSpan.Zero) timeout ??= Timing.IsInfinite(defaultTimeout) ? defaultTimeout : defaultTimeout + wait;
            // A caller with a catalog of its own unpacks the stacks itself.
            var unpacksStacks = request is GetPlayerRequest { KnownNameChecksum: 0 };
            var names = unpacksStacks ? _assetNames.Names : null;
            if (names != null) json.Set("known_name_checksum", Codecs.UInt64, names.Checksum);
            var call = new Call(route, json, wait);
            var response = codec.Decode(await ExecuteAsync(call, _isShared ? requestToken : null, timeout, cancellationToken).ConfigureAwait(false));
            if (unpacksStacks && response is Player player) _assetNames.UnpackStacks(player, names);
            return response;
        }

        private async Task<JsonObject> ExecuteAsync(Call call, ConsistencyToken? untrusted, TimeSpan? timeout, CancellationToken cancellationToken)
        {
            var result = await Caller.ExecuteAsync(call, timeout, cancellationToken).ConfigureAwait(false);
            if (result.Body!.GetValue(ConsistencyToken.FieldName) is string text && ConsistencyToken.ParseOrNull(text) is { } observed)
            {
                MergeToken(observed, untrusted);
                if (call.IsLeaderboard)
                {
                    lock (_mutex) _leaderboardToken = _leaderboardToken.Merge(observed, untrusted);
                }
            }
            return result.Outcome == Outcome.Ok ? result.Body : throw new SunreachException(result.Outcome, result.Detail, call.Key, result.Detail);
        }

        private void MergeToken(ConsistencyToken observed, ConsistencyToken? untrusted)
        {
            lock (_mutex) _token = _token.Merge(observed, untrusted);
        }
    }
}
