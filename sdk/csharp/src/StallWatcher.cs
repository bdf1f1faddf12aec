using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>Asks another node whether one endpoint is stalled while that owes a response, with at most one request at a time.</summary>
    internal sealed class StallWatcher
    {
        // Most responses come sooner, and a cell needs longer for its verdict.
        private static readonly TimeSpan WatchDelay = TimeSpan.FromMilliseconds(30);
        // Follows a watch that has failed, so that a node that is down gets few.
        private static readonly TimeSpan FailureDelay = TimeSpan.FromMilliseconds(250);
        // Exceeds the node's default wait.
        private static readonly TimeSpan WatchTimeout = TimeSpan.FromSeconds(2);

        private readonly Transport _transport;
        private readonly int _endpointIndex;
        // Oldest first. It is also the mutex of the fields below.
        private readonly LinkedList<Subscription> _subscriptions = new LinkedList<Subscription>();
        private uint _nodeId;
        private bool _isRunning;

        internal StallWatcher(Transport transport, int endpointIndex) => (_transport, _endpointIndex) = (transport, endpointIndex);

        /// <summary>Records the endpoint's Sunreach-Node header. An endpoint without one is never watched.</summary>
        internal void RecordNodeId(uint nodeId)
        {
            lock (_subscriptions) _nodeId = nodeId;
        }

        /// <summary>Returns a subscription that completes once the endpoint is stalled or silent, unless it has been disposed of.</summary>
        internal Subscription Subscribe()
        {
            var subscription = new Subscription(this);
            lock (_subscriptions)
            {
                subscription.ListNode = _subscriptions.AddLast(subscription);
                if (!_isRunning && _nodeId != 0) (_isRunning, _) = (true, Task.Run(WatchEndpointAsync));
            }
            return subscription;
        }

        /// <summary>Returns whether the endpoint responds. Any response will do, so a player token may be denied.</summary>
        internal async Task<bool> ProbeEndpointAsync()
        {
            var target = Route.WatchNode.BuildTarget(new WatchNodeRequest { NodeId = uint.MaxValue, WaitMs = 1 }.ToJson());
            using var timeout = Timing.CreateTimeout(WatchTimeout, _transport.Lifetime);
            using var exchange = new HttpExchange(_transport, () => target, Timeout.InfiniteTimeSpan, _endpointIndex);
            await exchange.ReadResponseAsync(isWrite: false, timeout.Token).ConfigureAwait(false);
            return exchange.HasResponse;
        }

        private async Task WatchEndpointAsync()
        {
            while (true)
            {
                TimeSpan delay;
                uint nodeId;
                lock (_subscriptions)
                {
                    if (!(_isRunning = _subscriptions.Count > 0 && !_transport.Lifetime.IsCancellationRequested)) return;
                    (delay, nodeId) = (_subscriptions.First!.Value.StartedAt + WatchDelay - Timing.Now, _nodeId);
                }
                if (delay > TimeSpan.Zero) await Task.Delay(delay + TimeSpan.FromMilliseconds(1), CancellationToken.None).ConfigureAwait(false);
                else if (await WatchNodeAsync(nodeId).ConfigureAwait(false)) ReportStall();
            }
        }

        private async Task<bool> WatchNodeAsync(uint nodeId)
        {
            var otherIndex = _transport.Endpoints.DrawOtherIndex(_endpointIndex);
            var target = Route.WatchNode.BuildTarget(new WatchNodeRequest { NodeId = nodeId }.ToJson());
            using var timeout = Timing.CreateTimeout(WatchTimeout, _transport.Lifetime);
            using var exchange = new HttpExchange(_transport, () => target, Timeout.InfiniteTimeSpan, otherIndex);
            var result = await exchange.ReadResponseAsync(isWrite: false, timeout.Token).ConfigureAwait(false);
            if (result.Outcome == Outcome.Ok) return result.Body!.GetValue("stalled") is true;
            await Task.Delay(FailureDelay, CancellationToken.None).ConfigureAwait(false);
            return false;
        }

        private void ReportStall()
        {
            _transport.Endpoints.AvoidEndpoint(_endpointIndex);
            NotifySubscribers();
        }

        internal void NotifySubscribers()
        {
            List<Subscription> ended;
            lock (_subscriptions)
            {
                ended = _subscriptions.ToList();
                _subscriptions.Clear();
            }
            ended.ForEach(subscription => subscription.SetResult(AttemptResult.CreateUnknown("the node is stalled")));
        }

        internal sealed class Subscription : TaskCompletionSource<AttemptResult>, IDisposable
        {
            private readonly StallWatcher _watcher;

            internal Subscription(StallWatcher watcher) : base(TaskCreationOptions.RunContinuationsAsynchronously) => _watcher = watcher;

            internal TimeSpan StartedAt { get; } = Timing.Now;
            internal LinkedListNode<Subscription>? ListNode { get; set; }

            public void Dispose()
            {
                lock (_watcher._subscriptions) ListNode?.List?.Remove(ListNode);
            }
        }
    }
}
