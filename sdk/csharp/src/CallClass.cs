using System.Threading;

namespace Sunreach
{
    /// <summary>A kind of call that a node queues apart from the others.</summary>
    internal enum CallClass
    {
        Write,
        Read,
        Search,
        Scan,
    }

    /// <summary>Limits the calls of one class, so that an excess of them delays no call of another. See docs/overload.md.</summary>
    internal sealed class ClassState
    {
        /// <summary>Counts the calls that wait to retry after "overloaded".</summary>
        internal int RetryQueueLength;

        // The classes of reads divide 8,192 calls: the process must parse all their responses within one timeout.
        internal ClassState(CallClass callClass, CancellationToken lifetime) =>
            Backlog = new Backlog(lifetime, maxLiveCount: callClass switch { CallClass.Write => 8192, CallClass.Read => 4096, _ => 2048 });

        internal Backlog Backlog { get; }
        internal RetryBudget Budget { get; } = new RetryBudget();
    }
}
