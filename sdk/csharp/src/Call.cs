using System;

namespace Sunreach
{
    /// <summary>One logical request, which all of its attempts share.</summary>
    internal sealed class Call
    {
        // A node refuses a longer wait, so a retry must not shorten it.
        private static readonly TimeSpan MaxWatchWait = TimeSpan.FromSeconds(30);

        private readonly Route _route;
        private readonly JsonObject _request;

        internal Call(Route route, JsonObject request, TimeSpan serverWait)
        {
            IsBulk = request.Remove("bulk"); // A node of an earlier release rejects the field, and ignores its header.
            (_route, _request, Target, ServerWait, IsWrite) = (route, request, route.BuildTarget(request), serverWait, route == Route.Write);
            Key = IsWrite ? request.GetString("idempotency_key") : "";
            BatchElement = IsWrite ? request : route.QueryField == null ? null : new JsonObject { [route.QueryField] = request };
        }

        internal HttpTarget Target { get; }
        /// <summary>How long a node may wait before it answers.</summary>
        internal TimeSpan ServerWait { get; }
        internal bool IsWrite { get; }
        internal bool IsWatch => !IsWrite && ServerWait > TimeSpan.Zero;
        internal bool IsLeaderboard => _route == Route.GetLeaderboard;
        internal bool IsBulk { get; }
        internal CallClass Class => _route.QueryField switch
        {
            "search_listings" => CallClass.Search,
            "list_ledger_entries" or "get_item_history" or "get_leaderboard" or "get_price_history" => CallClass.Scan,
            _ => IsWrite ? CallClass.Write : CallClass.Read,
        };
        internal string Key { get; }
        /// <summary>The request as an element of a batch, if it can be one.</summary>
        internal JsonObject? BatchElement { get; }

        /// <summary>Returns whether the node has refused a write or a read because it cannot reach the call's shard.</summary>
        internal bool NeedsDetour(AttemptResult result) => BatchElement != null && result.IsNoRouteRefusal;

        /// <summary>Returns the call to send after elapsed. A watch has only its remaining wait, because its timeout allows for one.</summary>
        internal Call CreateRetry(TimeSpan elapsed)
        {
            if (!IsWatch || ServerWait > MaxWatchWait) return this;
            var waitMs = (uint)Math.Max(1, (ServerWait - elapsed).TotalMilliseconds); // Zero would select the default.
            var request = _request.CopyFields();
            request.Set("wait_ms", Codecs.UInt32, waitMs);
            return new Call(_route, request, TimeSpan.FromMilliseconds(waitMs));
        }
    }
}
