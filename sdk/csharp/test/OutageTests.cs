namespace Sunreach.Tests;

internal static class OutageTests
{
    private const string NoRoute = """{"outcome":"OUTCOME_REFUSED","error":{"code":"unavailable","retry_after_ms":1000}}""";
    private const string Unreachable = """{"outcome":"OUTCOME_REFUSED","error":{"code":"region_unreachable","retry_after_ms":100}}""";

    public static async Task RetriesInAnOutageStayWithinABudgetAndResumeAtItsEnd()
    {
        const int callCount = 2000;
        foreach (var refusal in new[] { NoRoute, Unreachable })
        {
            var response = refusal;
            var nodes = new MockNodes(_ => Task.FromResult(Volatile.Read(ref response)));
            var startedAt = Timing.Now;
            var client = nodes.CreateClient(options => options.Endpoints.RemoveAt(1));
            var writes = Enumerable.Range(0, callCount).Select(_ => client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() })).ToList();
            while (nodes.WriteCount < callCount + 1000) await Task.Delay(10);
            await Task.Delay(500);
            // The bound grows with the time, so it holds on a slow machine too.
            var (attemptCount, seconds) = (nodes.WriteCount, (Timing.Now - startedAt).TotalSeconds);
            Volatile.Write(ref response, """{"outcome":"OUTCOME_OK"}""");
            ExpectEqual(attemptCount <= callCount * (1 + (int)(seconds / 8)) + 1000 + 100 * seconds, true);
            ExpectEqual((await Task.WhenAll(writes)).Count(result => result.Outcome == Outcome.Ok), callCount);
        }
    }

    public static async Task CallThatWaitsForTheEndOfAnOutagePushesNoOtherIntoTheBacklog()
    {
        const int pageLength = 250, callCount = 8500;
        var nodes = new MockNodes(NoRoute.Replace("1000", "3600000"));
        using var client = nodes.CreateClient(options => options.Endpoints.RemoveAt(1));
        for (var index = 1; index <= callCount; index++)
        {
            _ = client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() });
            while (index % pageLength == 0 && nodes.WriteCount < index) await Task.Delay(1);
        }
        ExpectEqual(nodes.Requests.Any(request => request.IsBulk), false);
    }

    public static void RetryNeedsNoTokenBeforeTheDeadlineOrAfterAServedOne()
    {
        var (limiter, delay) = (new OutageLimiter(), TimeSpan.FromSeconds(1));
        var attemptedAt = Timing.Now;
        while (limiter.AdmitRetry(Timing.Now, TimeSpan.MaxValue, delay)) { }
        bool AdmitsAll(TimeSpan lastAttemptAt, TimeSpan deadline) => Enumerable.Range(0, 2000).All(_ => limiter.AdmitRetry(lastAttemptAt, deadline, delay));
        ExpectEqual((AdmitsAll(attemptedAt, attemptedAt + delay), AdmitsAll(attemptedAt - 9 * delay, TimeSpan.MaxValue)), (true, true));
        ExpectEqual(limiter.RecordResult(AttemptResult.CreateUnknown("no response")), false);
        ExpectEqual(limiter.RecordResult(new AttemptResult(Outcome.Ok, null, null)), true);
        ExpectEqual(AdmitsAll(attemptedAt, TimeSpan.MaxValue), true);
    }
}
