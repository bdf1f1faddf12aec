using System.Diagnostics;

namespace Sunreach.Tests;

/// <summary>Covers the responses that internal/lab/conformance cannot get from a real world on demand.</summary>
internal static class RetryTests
{
    private const string Success = """{"outcome":"OUTCOME_OK","price":"75"}""";
    private static readonly string Unauthenticated = FormatFailure("ERROR", "unauthenticated");
    private static readonly string QuotaExceeded = FormatFailure("REFUSED", "quota_exceeded");
    private static readonly WriteRequest Purchase = new() { Player = "europe:1", Buy = new() { ListingId = 7 } };

    public static async Task OutcomeReflectsEveryAttemptOfOneKey()
    {
        foreach (var (responses, outcome, code) in new (string[], Outcome, string)[]
        {
            ([FormatFailure("REFUSED", "overloaded"), QuotaExceeded], Outcome.Refused, "quota_exceeded"),
            (["<html>Bad Gateway</html>", QuotaExceeded], Outcome.Unknown, "unknown"),
            (["{}", Unauthenticated], Outcome.Unknown, "unknown"),
            (["""{"outcome":"OUTCOME_PENDING"}""", "{", QuotaExceeded], Outcome.Pending, ""),
            (["{}", FormatFailure("REJECTED", "sold_out")], Outcome.Rejected, "sold_out"),
        })
        {
            var nodes = new MockNodes(responses);
            var exception = await ExpectOutcomeAsync(nodes.CreateClient().WriteAsync(Purchase), outcome, code);
            ExpectEqual(nodes.WriteCount, responses.Length);
            ExpectEqual(nodes.Requests.Select(request => request.Body.GetString("idempotency_key")).Distinct().Single(), exception.Key);
        }
    }

    public static async Task DenialOfPossiblyResentWriteIsUnknown()
    {
        var client = new MockNodes(Unauthenticated).CreateClient(options => options.ResendsRequests = true);
        var exception = await ExpectOutcomeAsync(client.WriteAsync(Purchase), Outcome.Unknown, "unknown");
        ExpectEqual(exception.LastAttemptDetail?.Code, "unauthenticated");
    }

    public static async Task ExpiredTokenIsReplacedOnce()
    {
        var (nodes, tokenCount) = (new MockNodes(Unauthenticated), 0);
        var client = nodes.CreateClient(options => options.TokenProvider = _ => Task.FromResult($"{++tokenCount}"));
        await ExpectOutcomeAsync(client.WriteAsync(Purchase), Outcome.Error, "unauthenticated");
        ExpectEqual(string.Join(",", nodes.Requests.Select(request => request.Token)), "1,2");
    }

    public static async Task LateResponseCompletesCallAfterFailover()
    {
        var firstResponse = new TaskCompletionSource<string>();
        var nodes = new MockNodes(index =>
        {
            if (index == 1) firstResponse.SetResult(Success);
            return index == 0 ? firstResponse.Task : new TaskCompletionSource<string>().Task;
        });
        var client = nodes.CreateClient(options => options.AttemptTimeout = TimeSpan.FromMilliseconds(20));
        ExpectEqual((await client.WriteAsync(Purchase)).Price, 75);
        ExpectEqual(CountHosts(nodes), 2);
    }

    public static async Task ImpairedNodeIsAvoided()
    {
        var nodes = new MockNodes(Success);
        var client = nodes.CreateClient();
        foreach (var (isImpaired, expectedHostCount) in new[] { (false, 1), (true, 1), (false, 2) })
        {
            nodes.IsImpaired = isImpaired;
            await client.WriteAsync(Purchase);
            ExpectEqual(CountHosts(nodes), expectedHostCount);
        }
    }

    public static async Task ConcurrentWritesShareRequests()
    {
        var response = new TaskCompletionSource<string>();
        var nodes = new MockNodes(_ => response.Task);
        var client = nodes.CreateClient();
        var writes = Enumerable.Range(0, 2000).Select(_ => client.WriteAsync(Purchase)).ToList();
        response.SetResult(Success);
        await Task.WhenAll(writes);
        ExpectEqual(nodes.WriteCount, writes.Count);
        ExpectEqual(nodes.Requests.Max(request => request.Body.GetList("writes").Count) is > 1 and <= 256, true);
    }

    public static async Task BatchOmitsWritesThatEndedDuringTheWaitForAToken()
    {
        // The first write leaves alone, so the others share a batch unless the send window ends between them.
        for (var hasBatched = false; !hasBatched;)
        {
            var (nodes, token, tokenRequests) = (new MockNodes(Success), new TaskCompletionSource<string>(), new SemaphoreSlim(0));
            var client = nodes.CreateClient(options => options.TokenProvider = _ =>
            {
                tokenRequests.Release();
                return token.Task;
            });
            using var cancellation = new CancellationTokenSource();
            var (first, ended, live) = (client.WriteAsync(Purchase), client.WriteAsync(Purchase, null, cancellation.Token), client.WriteAsync(Purchase));
            await tokenRequests.WaitAsync();
            await tokenRequests.WaitAsync();
            cancellation.Cancel();
            await ExpectExceptionAsync<SunreachException>(ended);
            token.SetResult("token");
            await Task.WhenAll(first, live);
            ExpectEqual(nodes.WriteCount, 2);
            hasBatched = nodes.Requests.Any(request => request.Body.ContainsKey("writes"));
        }
    }

    public static void WatchRetryShortensOnlyAValidWait()
    {
        foreach (var (waitMs, elapsedMs, expectedWaitMs) in new[] { (30_000u, 20_000, 10_000), (30_000u, 30_500, 1), (30_005u, 20_000, 30_005) })
        {
            var call = new Call(Route.WatchDrop, new WatchRequest { Id = 7, WaitMs = waitMs }.ToJson(), TimeSpan.FromMilliseconds(waitMs));
            ExpectEqual(call.CreateRetry(TimeSpan.FromMilliseconds(elapsedMs)).Target.Path, $"/v1/drops/7/watch?wait_ms={expectedWaitMs}");
        }
    }

    public static async Task ConcurrentTokenRequestsAreBounded()
    {
        const int RequestLimit = 64, CallCount = 500;
        var (response, limitReached) = (new TaskCompletionSource<string>(), new TaskCompletionSource());
        var nodes = new MockNodes(index =>
        {
            if (index == RequestLimit - 1) limitReached.SetResult();
            return response.Task;
        });
        var (client, request) = (nodes.CreateClient(), new IssuePlayerTokenRequest { Player = "europe:1" });
        var calls = Enumerable.Range(0, CallCount).Select(_ => client.IssuePlayerTokenAsync(request)).ToList();
        await limitReached.Task;
        await ExpectOutcomeAsync(client.IssuePlayerTokenAsync(request, TimeSpan.FromMilliseconds(50)), Outcome.Refused, "unavailable");
        using var cancellation = new CancellationTokenSource(50);
        await ExpectExceptionAsync<OperationCanceledException>(client.IssuePlayerTokenAsync(request, null, cancellation.Token));
        ExpectEqual(nodes.Requests.Count, RequestLimit);
        response.SetResult("""{"token":"issued"}""");
        await Task.WhenAll(calls);
        ExpectEqual(nodes.Requests.Count, CallCount);
    }

    public static async Task RetriesOfOverloadedWritesStayWithinBudget()
    {
        const int CallCount = 2000;
        var (nodes, clock) = (new MockNodes(FormatFailure("REFUSED", "overloaded")), Stopwatch.StartNew());
        var client = nodes.CreateClient();
        await Task.WhenAll(Enumerable.Range(0, CallCount)
            .Select(_ => ExpectExceptionAsync<SunreachException>(client.WriteAsync(Purchase, TimeSpan.FromSeconds(1)))));
        var (retryCount, budget) = (nodes.WriteCount - CallCount, 1000 + (int)(100 * clock.Elapsed.TotalSeconds));
        ExpectEqual(Math.Max(retryCount, budget), budget);
    }

    public static async Task DisposeEndsOutstandingWriteAsUnknown()
    {
        var client = new MockNodes(_ => new TaskCompletionSource<string>().Task).CreateClient();
        var write = client.WriteAsync(Purchase);
        client.Dispose();
        await ExpectOutcomeAsync(write, Outcome.Unknown, "unknown");
        await ExpectExceptionAsync<ObjectDisposedException>(client.WriteAsync(Purchase));
    }

    private static int CountHosts(MockNodes nodes) => nodes.Requests.Select(request => request.Url.Host).Distinct().Count();

    private static string FormatFailure(string outcome, string code) => $$$"""{"outcome":"OUTCOME_{{{outcome}}}","error":{"code":"{{{code}}}"}}""";
}
