using System.Collections.Generic;
using System.Linq;
using System.Security.Cryptography;
using System.Threading;

namespace Sunreach
{
    /// <summary>
    /// Chooses another node for a call whose shard the client's node cannot reach, as during a cut between cells.
    /// The other calls stay, because the other node probably cannot reach theirs.
    /// </summary>
    internal sealed class DetourSelector
    {
        private const int NoIndex = -1;

        private readonly EndpointSelector _endpoints;
        // Bounds the search for an endpoint that serves such a call, because none can reach a cell that is down.
        private readonly RetryBudget _budget = new RetryBudget();
        // The endpoint that has last served one.
        private int _preferredIndex = NoIndex;

        internal DetourSelector(EndpointSelector endpoints) => _endpoints = endpoints;

        /// <summary>Returns the index of an endpoint that is not among refusingIndexes, if the call may be retried there at once.</summary>
        internal int? SelectDetour(List<int> refusingIndexes)
        {
            var preferredIndex = Volatile.Read(ref _preferredIndex);
            if (preferredIndex != NoIndex && !refusingIndexes.Contains(preferredIndex)) return preferredIndex;
            var candidates = _endpoints.ListRespondingIndexes().Except(refusingIndexes).ToList();
            return candidates.Count > 0 && _budget.TryTakeToken() ? candidates[RandomNumberGenerator.GetInt32(candidates.Count)] : (int?)null;
        }

        /// <summary>Takes the result of an attempt at a detour, and returns whether the call's next attempt goes there too.</summary>
        internal bool RecordResult(int index, AttemptResult result)
        {
            if (!result.IsUnserved) Volatile.Write(ref _preferredIndex, index);
            else if (!result.IsNoRouteRefusal) Interlocked.CompareExchange(ref _preferredIndex, NoIndex, index);
            return !result.IsUnserved;
        }
    }
}
