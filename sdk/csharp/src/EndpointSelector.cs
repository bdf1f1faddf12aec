using System;
using System.Collections.Generic;
using System.Linq;
using System.Security.Cryptography;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>Chooses the one node that gets the client's requests.</summary>
    internal sealed class EndpointSelector
    {
        // The client then returns to a node that was impaired, which evens the load again.
        private static readonly TimeSpan AvoidanceDuration = TimeSpan.FromSeconds(30);
        // A new endpoint that has not responded for this long makes the client probe all endpoints.
        private static readonly TimeSpan ProbeDelay = TimeSpan.FromMilliseconds(200);
        private static readonly TimeSpan MinProbeInterval = TimeSpan.FromSeconds(1);
        // An endpoint is silent if its probe takes this much longer than the fastest, whose time counts for a handshake too.
        private static readonly TimeSpan ProbeMargin = TimeSpan.FromMilliseconds(250);
        // An endpoint counts as responding for this long after a response.
        private static readonly TimeSpan MaxResponseAge = TimeSpan.FromSeconds(3);
        private const int HandshakeRoundTripCount = 3;

        private readonly object _mutex = new object();
        private readonly Endpoint[] _endpoints;
        private readonly Func<int, Task<bool>> _sendProbe;
        private readonly Action<int> _onSilence;
        private int _index;
        private (int Index, TimeSpan Until)? _avoided;
        // When the first request since the current endpoint's last response is late. It outlives a cancelled call, whose timer does not.
        private TimeSpan? _silenceDeadline;
        // The current endpoint is confirmed once it has responded since it was selected.
        private bool _isConfirmed, _isConfirming;

        /// <summary>sendProbe sends a request that a node answers at once, calls RecordResponse, and returns whether there was one.</summary>
        internal EndpointSelector(int endpointCount, Func<int, Task<bool>> sendProbe, Action<int> onSilence)
        {
            _endpoints = Enumerable.Range(0, endpointCount).Select(_ => new Endpoint()).ToArray();
            (_index, _sendProbe, _onSilence) = (RandomNumberGenerator.GetInt32(endpointCount), sendProbe, onSilence);
        }

        internal int GetIndex()
        {
            lock (_mutex)
            {
                if (_avoided is var (index, until) && Timing.Now >= until)
                {
                    _avoided = null;
                    SelectEndpoint(_endpoints[index].IsSilent ? _index : index);
                }
                else if (Timing.Now >= _silenceDeadline)
                {
                    LeaveEndpoint();
                }
                return _index;
            }
        }

        /// <summary>Leaves the endpoint after timeout, unless it has responded to any request by then.</summary>
        internal void RecordRequest(int index, TimeSpan timeout)
        {
            if (Timing.IsInfinite(timeout)) return;
            var deadline = Timing.Now + timeout;
            lock (_mutex)
            {
                if (index == _index && !(_silenceDeadline <= deadline)) _silenceDeadline = deadline;
            }
        }

        internal void RecordResponse(int index, bool isImpaired)
        {
            lock (_mutex)
            {
                (_endpoints[index].IsSilent, _endpoints[index].HasResponded, _endpoints[index].RespondedAt) = (false, true, Timing.Now);
                if (index == _index) (_silenceDeadline, _isConfirmed) = (null, true);
            }
            if (isImpaired) AvoidEndpoint(index);
        }

        /// <summary>Leaves an impaired or stalled endpoint for a random one, because the next one would get all of its clients.</summary>
        internal void AvoidEndpoint(int index)
        {
            lock (_mutex)
            {
                if (index != _index || _endpoints.Length == 1) return;
                _avoided ??= (index, Timing.Now + AvoidanceDuration);
                SelectEndpoint(DrawAlternative(index) ?? index);
            }
        }

        /// <summary>Leaves an endpoint that could not answer, once however many calls failed on it, unless the others are silent.</summary>
        internal void RecordResult(int index, AttemptResult result)
        {
            if (!result.IsUnserved) return;
            lock (_mutex)
            {
                if (index == _index) LeaveEndpoint();
            }
        }

        /// <summary>Returns another index than the given one, if possible of an endpoint that is not silent. fraction is its position among those, or null for a random one.</summary>
        internal int DrawOtherIndex(int index, double? fraction = null)
        {
            lock (_mutex) return DrawAlternative(index, fraction) ?? (index + RandomNumberGenerator.GetInt32(1, _endpoints.Length)) % _endpoints.Length;
        }

        /// <summary>Returns the indexes of the endpoints that have responded lately, and probes the others.</summary>
        internal List<int> ListRespondingIndexes()
        {
            var indexes = new List<int>();
            lock (_mutex)
            {
                for (var index = 0; index < _endpoints.Length; index++)
                {
                    if (Timing.Now - _endpoints[index].RespondedAt < MaxResponseAge) indexes.Add(index);
                    else _ = ProbeEndpoint(index);
                }
            }
            return indexes;
        }

        internal void SelectEndpoint(int index)
        {
            lock (_mutex)
            {
                // An endpoint that stays selected may have failed after its last response.
                (_index, _silenceDeadline, _isConfirmed) = (index, null, false);
                ListSilentIndexes().ForEach(silentIndex => ProbeEndpoint(silentIndex));
                if (_endpoints.Length > 1 && !_isConfirming) (_isConfirming, _) = (true, Task.Run(ConfirmSelectionAsync));
            }
        }

        private void LeaveEndpoint() => SelectEndpoint(ListAlternatives(_index).DefaultIfEmpty(_index).First());

        private int? DrawAlternative(int index, double? fraction = null)
        {
            var alternatives = ListAlternatives(index).ToList();
            return alternatives.Count == 0 ? (int?)null : alternatives[(int?)(fraction * alternatives.Count) ?? RandomNumberGenerator.GetInt32(alternatives.Count)];
        }

        /// <summary>Returns the indexes of the other endpoints that are not silent, starting after the given one.</summary>
        private IEnumerable<int> ListAlternatives(int index) =>
            Enumerable.Range(index + 1, _endpoints.Length - 1).Select(other => other % _endpoints.Length).Where(other => !_endpoints[other].IsSilent);

        private List<int> ListSilentIndexes() => Enumerable.Range(0, _endpoints.Length).Where(index => _endpoints[index].IsSilent).ToList();

        private Task<bool> ProbeEndpoint(int index)
        {
            var endpoint = _endpoints[index];
            if (endpoint.Probe == null || Timing.Now - endpoint.ProbedAt >= MinProbeInterval)
            {
                (endpoint.HasResponded, endpoint.ProbedAt) = (false, Timing.Now);
                endpoint.Probe = Task.Run(() => _sendProbe(index));
            }
            return endpoint.Probe;
        }

        /// <summary>Finds all silent endpoints at once if the selected one does not respond, because a cell's or a zone's fail together.</summary>
        private async Task ConfirmSelectionAsync()
        {
            await Task.Delay(ProbeDelay).ConfigureAwait(false);
            List<Task<bool>> probes;
            lock (_mutex)
            {
                if (!(_isConfirming = !_isConfirmed)) return;
                probes = Enumerable.Range(0, _endpoints.Length).Select(ProbeEndpoint).ToList();
            }
            var hasResponse = await WaitForProbesAsync(probes).ConfigureAwait(false);
            List<int> silentIndexes;
            lock (_mutex)
            {
                // If no endpoint responds, the fault may be the client's, and none counts as silent.
                foreach (var endpoint in _endpoints) endpoint.IsSilent = hasResponse && !endpoint.HasResponded;
                (_isConfirming, silentIndexes) = (false, ListSilentIndexes());
                if (_endpoints[_index].IsSilent) SelectEndpoint(DrawOtherIndex(_index));
            }
            silentIndexes.ForEach(_onSilence);
        }

        /// <summary>Returns true a margin after the first response, or false once all probes have failed.</summary>
        private static async Task<bool> WaitForProbesAsync(List<Task<bool>> probes)
        {
            for (var startedAt = Timing.Now; probes.Count > 0;)
            {
                var probe = await Task.WhenAny(probes).ConfigureAwait(false);
                probes.Remove(probe);
                if (!probe.Result) continue;
                await Task.Delay(ProbeMargin + HandshakeRoundTripCount * (Timing.Now - startedAt)).ConfigureAwait(false);
                return true;
            }
            return false;
        }

        private sealed class Endpoint
        {
            /// <summary>Lasts from a failed probe until the next response.</summary>
            internal bool IsSilent { get; set; }
            /// <summary>Whether it has responded to anything since its last probe started.</summary>
            internal bool HasResponded { get; set; }
            internal TimeSpan? RespondedAt { get; set; }
            internal TimeSpan ProbedAt { get; set; }
            internal Task<bool>? Probe { get; set; }
        }
    }
}
