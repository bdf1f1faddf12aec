using System.Net;

namespace Sunreach.Tests;

/// <summary>Covers the responses that internal/lab/conformance cannot get from a real world on demand.</summary>
internal static class StreamTests
{
    private const string FirstBatch = """{"result":{"cursor":"1","is_last":false}}""" + "\n";
    private const string LastBatch = """{"result":{"cursor":"last","is_last":true}}""" + "\n";

    public static async Task LeaderboardGetsOnlyTheTokensOfEarlierLeaderboards()
    {
        var nodes = new ScriptedStreams("""{"consistency_token":"5"}""");
        var client = nodes.CreateClient();
        client.MergeToken("z");
        await client.GetLeaderboardAsync(new() { Kind = "richest" });
        await client.GetLeaderboardAsync(new() { Kind = "richest" });
        ExpectEqual(string.Join(",", nodes.Requests.Select(request => request.Url.Query)), ",?consistency_token=5");
    }

    public static async Task FinalErrorAfterFirstBatchIsReported()
    {
        string[] details = ["""{"code":"unavailable","retry_after_ms":1""", """{"code":"unauthenticated" """, """{"code":"cursor_expired" """];
        var nodes = new ScriptedStreams([
            .. details.Select(detail => FirstBatch + $$$"""{"error":{"details":[{{{detail}}},"@type":"type.googleapis.com/sunreach.v1.Error"}]}}""" + "\n"),
            LastBatch]);
        await ExpectOutcomeAsync(ListCursorsAsync(nodes.CreateClient().ExportLedgerAsync(new())), Outcome.Error, "cursor_expired");
        ExpectEqual(nodes.Requests.Count, details.Length);
    }

    public static async Task ExportThatAlwaysFailsAfterItsFirstBatchEnds()
    {
        var batches = new ScriptedStreams(FirstBatch).CreateClient().ExportLedgerAsync(new(), TimeSpan.FromMilliseconds(200));
        await ExpectOutcomeAsync(ListCursorsAsync(batches), Outcome.Unknown, "unknown");
    }

    public static async Task TimeoutStartsWhenAConnectionThatHasProgressedEnds()
    {
        var nodes = new ScriptedStreams(FirstBatch, LastBatch) { StaysOpen = true };
        // The first connection is silent for longer than this timeout.
        ExpectEqual(await ListCursorsAsync(nodes.CreateClient().ExportLedgerAsync(new(), TimeSpan.FromSeconds(1))), "1,last");
    }

    public static async Task CancellationDoesNotChangeTheNode()
    {
        var nodes = new ScriptedStreams(FirstBatch, LastBatch) { StaysOpen = true };
        var client = nodes.CreateClient();
        using var cancellation = new CancellationTokenSource();
        await ExpectExceptionAsync<OperationCanceledException>(
            ListCursorsAsync(client.ExportLedgerAsync(new(), null, cancellation.Token), cancellation.Cancel));
        await ListCursorsAsync(client.ExportLedgerAsync(new()));
        ExpectEqual(nodes.Requests[1].Url.Host, nodes.Requests[0].Url.Host);
    }

    public static async Task DeniedTokenIsReplacedOnce()
    {
        var nodes = new ScriptedStreams("""{"outcome":"OUTCOME_ERROR","error":{"code":"unauthenticated"}}""") { Status = HttpStatusCode.Unauthorized };
        await ExpectOutcomeAsync(ListCursorsAsync(nodes.CreateClient().ExportLedgerAsync(new())), Outcome.Error, "unauthenticated");
        ExpectEqual(string.Join(",", nodes.Requests.Select(request => request.Token)), "1,2");
    }

    private static async Task<string> ListCursorsAsync(IAsyncEnumerable<LedgerBatch> batches, Action? onBatch = null)
    {
        var cursors = new List<string>();
        await foreach (var batch in batches)
        {
            cursors.Add(batch.Cursor);
            onBatch?.Invoke();
        }
        return string.Join(",", cursors);
    }

    /// <summary>Two endpoints that answer each request with the next of bodies, whose last repeats.</summary>
    private sealed class ScriptedStreams(params string[] bodies) : HttpMessageHandler
    {
        internal List<MockRequest> Requests { get; } = [];
        internal HttpStatusCode Status { get; init; } = HttpStatusCode.OK;
        /// <summary>Whether a response is silent after its body, instead of ending.</summary>
        internal bool StaysOpen { get; init; }

        internal SunreachClient CreateClient() => new(new ClientOptions
        {
            Endpoints = { "https://a.invalid", "https://b.invalid" },
            TokenProvider = _ => Task.FromResult($"{Requests.Count + 1}"),
            HttpHandler = this,
            Timeout = Timeout.InfiniteTimeSpan,
        });

        protected override async Task<HttpResponseMessage> SendAsync(HttpRequestMessage request, CancellationToken cancellationToken)
        {
            if (request.RequestUri!.AbsolutePath.StartsWith("/v1/nodes/", StringComparison.Ordinal)) throw new HttpRequestException("probes that all fail change nothing");
            var body = System.Text.Encoding.UTF8.GetBytes(bodies[Math.Min(Requests.Count, bodies.Length - 1)]);
            var text = request.Content == null ? "{}" : await request.Content.ReadAsStringAsync(cancellationToken);
            Requests.Add(new(request.RequestUri!, request.Headers.Authorization!.Parameter!, JsonParser.ParseObject(text)));
            return new HttpResponseMessage(Status) { Content = new StreamContent(StaysOpen ? new EndlessStream(body) : new MemoryStream(body)) };
        }
    }

    private sealed class EndlessStream(byte[] content) : MemoryStream(content)
    {
        public override async Task<int> ReadAsync(byte[] buffer, int offset, int count, CancellationToken cancellationToken)
        {
            if (Position == Length) await Task.Delay(Timeout.Infinite, cancellationToken);
            return Read(buffer, offset, count);
        }
    }
}
