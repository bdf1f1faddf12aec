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

        internal ClassState(CancellationToken lifetime) => Backlog = new Backlog(lifetime);

        internal Backlog Backlog { get; }
        internal RetryBudget Budget { get; } = new RetryBudget();
    }
}
