using System;
using System.Security.Cryptography;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>Chooses the one node that gets the client's requests.</summary>
    internal sealed class EndpointSelector
    {
        // The client then returns to a node that was impaired, which evens the load again.
        private static readonly TimeSpan AvoidanceDuration = TimeSpan.FromSeconds(30);

        private readonly object _mutex = new object();
        private readonly int _endpointCount;
        private int _index;
        private (int Index, TimeSpan Until)? _avoided;
        // When the first request since the current endpoint's last response is late. It outlives a cancelled call, whose timer does not.
        private TimeSpan? _silenceDeadline;

        internal EndpointSelector(int endpointCount) =>
            (_endpointCount, _index) = (endpointCount, RandomNumberGenerator.GetInt32(endpointCount));

        internal int GetIndex()
        {
            lock (_mutex)
            {
                if (_avoided is var (index, until) && Timing.Now >= until)
                {
                    _avoided = null;
                    SelectEndpoint(index);
                }
                else if (Timing.Now >= _silenceDeadline)
                {
                    SelectEndpoint(_index + 1);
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
                if (index == _index) _silenceDeadline = null;
            }
            if (isImpaired) AvoidEndpoint(index);
        }

        /// <summary>Leaves an impaired or stalled endpoint for a random one, because the next one would get all of its clients.</summary>
        internal void AvoidEndpoint(int index)
        {
            lock (_mutex)
            {
                if (index != _index || _endpointCount == 1) return;
                _avoided ??= (index, Timing.Now + AvoidanceDuration);
                SelectEndpoint(index + RandomNumberGenerator.GetInt32(1, _endpointCount));
            }
        }

        /// <summary>Leaves an endpoint that could not answer, once however many calls failed on it.</summary>
        internal void RecordResult(int index, AttemptResult result)
        {
            if (result.Outcome != Outcome.Unknown && result.Code != "unavailable") return;
            lock (_mutex)
            {
                if (index == _index) SelectEndpoint(index + 1);
            }
        }

        private void SelectEndpoint(int index) => (_index, _silenceDeadline) = (index % _endpointCount, null);
    }
}
