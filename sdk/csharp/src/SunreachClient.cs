using System;
using System.Collections.Generic;
using System.Threading;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>A connection to one region of a world, for a whole process. It is thread-safe, and is also the default session.</summary>
    public sealed class SunreachClient : Session, IDisposable
    {
        /// <summary>Creates a client, which connects on its first call.</summary>
        /// <exception cref="ArgumentException">options is invalid.</exception>
        public SunreachClient(ClientOptions options) : base(new Caller(new Transport(options.CopyValidated()))) { }

        /// <summary>Returns a session with a consistency token of its own.</summary>
        public Session CreateSession() => new Session(this);

        /// <summary>
        /// Yields each new ledger entry of the request's players, once and in order, and resumes on another node after a failure.
        /// A batch may be empty. It throws a SunreachException if the request is invalid or no node has served it for timeout.
        /// </summary>
        public IAsyncEnumerable<LedgerBatch> StreamEventsAsync(
            StreamEventsRequest request, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
            LedgerStream.ReadBatchesAsync(Caller.Transport, Route.StreamEvents, request.ToJson(), timeout, cancellationToken);

        /// <summary>Like StreamEventsAsync for all retained entries. Unless Follow is set, it ends after the last one.</summary>
        public IAsyncEnumerable<LedgerBatch> ExportLedgerAsync(
            ExportLedgerRequest request, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
            LedgerStream.ReadBatchesAsync(Caller.Transport, Route.ExportLedger, request.ToJson(), timeout, cancellationToken);

        /// <summary>Closes the connections. Outstanding calls end as if they had timed out, and streams as if cancelled.</summary>
        public void Dispose() => Caller.Transport.Dispose();
    }
}
