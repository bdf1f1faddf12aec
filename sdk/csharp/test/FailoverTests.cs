using System.Globalization;
using System.IO.Pipes;
using System.Text;

namespace Sunreach.Tests;

/// <summary>Covers silent endpoints, streams with missing regions, slow reads and wrong clocks.</summary>
internal static class FailoverTests
{
    private const string Success = """{"outcome":"OUTCOME_OK"}""";

    public static async Task CallsThatARunningNodeCannotAnswerDoNotSendTheClientToSilentNodesAgain()
    {
        string? runningHost = null;
        var (silentWriteCount, unknownCount) = (0, 0);
        using var client = CreateClient(6, async (request, cancellationToken) =>
        {
            var (host, isWrite) = (request.RequestUri!.Host, request.RequestUri.AbsolutePath == "/v1/write");
            if (host != (runningHost ??= host))
            {
                if (isWrite) silentWriteCount++;
                await Task.Delay(Timeout.Infinite, cancellationToken);
            }
            return new() { Content = new StringContent(isWrite && ++unknownCount <= 10 ? """{"outcome":"OUTCOME_UNKNOWN"}""" : Success) };
        });
        // No attempt times out, so only a probe can release the write from a silent node.
        await client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() }, TimeSpan.FromSeconds(30));
        ExpectEqual(silentWriteCount, 1);
    }

    public static async Task StreamLeavesItsNodeOnlyForOneThatServesMore()
    {
        var results = await Task.WhenAll(
            FollowMissingRegionsAsync("""{"cursor":"other","missing_regions":["europe"]}"""),
            FollowMissingRegionsAsync("""{"cursor":"other"}"""),
            FollowMissingRegionsAsync("""{"cursor":"other","missing_regions":["europe"],"entries":[{"id":"1"}]}"""),
            // The sides of a cut have entries of different shards.
            FollowMissingRegionsAsync("""{"cursor":"other","missing_regions":["europe"],"entries":[{"id":"1"}]}""", """{"id":"281474976710657"}"""),
            FollowMissingRegionsAsync("""{"cursor":"other","missing_regions":["europe"],"entries":[{"id":"1"},{"id":"562949953421313"}]}""", """{"id":"281474976710657"}"""));
        ExpectEqual(string.Join(",", results), "first,other,other,first,other");
    }

    public static async Task OnlyTheCallsForTheOtherSideOfACutGoToAnotherNode()
    {
        string? firstHost = null;
        var refusedPlayers = new List<string>();
        // The first node reaches only europe:1, and the others only europe:2.
        using var client = CreateClient(3, async (request, cancellationToken) =>
        {
            if (request.RequestUri!.AbsolutePath != "/v1/write") return new() { Content = new StringContent("{}") };
            var (host, player) = (request.RequestUri.Host, JsonParser.ParseObject(await request.Content!.ReadAsStringAsync(cancellationToken)).GetString("player"));
            if (host == (firstHost ??= host) == (player == "europe:1")) return new() { Content = new StringContent(Success) };
            refusedPlayers.Add(player);
            return new() { Content = new StringContent("""{"outcome":"OUTCOME_REFUSED","error":{"code":"unavailable","retry_after_ms":1000}}""") };
        });
        for (var index = 0; index < 6; index++)
        {
            await client.WriteAsync(new() { Player = $"europe:{1 + index % 2}", CreatePlayer = new() }, TimeSpan.FromSeconds(30));
        }
        ExpectEqual(refusedPlayers.Contains("europe:1"), false);
    }

    public static async Task RetryThatEndsUnsentLeavesTheCallItsLastRefusal()
    {
        var nodes = new MockNodes("""{"outcome":"OUTCOME_REFUSED","error":{"code":"region_unreachable"}}""");
        SunreachClient client = null!;
        // The client's end stands for the call's timeout.
        Task<string> GetTokenAsync(CancellationToken _)
        {
            if (nodes.WriteCount > 0) client.Dispose();
            return Task.FromResult("token");
        }
        client = nodes.CreateClient(options =>
        {
            (options.Token, options.TokenProvider) = (null, GetTokenAsync);
            options.Endpoints.RemoveAt(1);
        });
        await ExpectOutcomeAsync(client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() }), Outcome.Refused, "region_unreachable");
    }

    public static async Task GeneratedKeysFollowTheClockOfTheNodes()
    {
        foreach (var (offset, code) in new[] { (TimeSpan.FromHours(-1), "key_in_future"), (TimeSpan.FromDays(2), "key_expired") })
        {
            var requestCount = 0;
            SunreachClient CreateSkewedClient() => CreateClient(1, async (request, cancellationToken) =>
            {
                requestCount++;
                var (key, now) = (JsonParser.ParseObject(await request.Content!.ReadAsStringAsync(cancellationToken)).GetString("idempotency_key"), DateTimeOffset.UtcNow + offset);
                var error = DateTimeOffset.FromUnixTimeMilliseconds(long.Parse(key.Replace("-", "")[..12], NumberStyles.HexNumber, CultureInfo.InvariantCulture)) - now;
                var body = error.Duration() < TimeSpan.FromMinutes(5) ? Success : $$$"""{"outcome":"OUTCOME_ERROR","error":{"code":"{{{code}}}"}}""";
                return new() { Content = new StringContent(body), Headers = { Date = now } };
            });
            using SunreachClient client = CreateSkewedClient(), other = CreateSkewedClient();
            for (var index = 0; index < 2; index++) await client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() });
            ExpectEqual(requestCount, 3);
            await ExpectOutcomeAsync(other.WriteAsync(new() { Player = "europe:1", IdempotencyKey = IdempotencyKeys.NewKey(), CreatePlayer = new() }), Outcome.Error, code);
        }
    }

    public static async Task WriteUnderANewKeyIsTheRequestAsItWasAtTheCall()
    {
        var (sent, isModified) = (new List<JsonObject>(), new TaskCompletionSource());
        using var client = CreateClient(1, async (request, cancellationToken) =>
        {
            await isModified.Task;
            sent.Add(JsonParser.ParseObject(await request.Content!.ReadAsStringAsync(cancellationToken)));
            var body = sent.Count == 1 ? """{"outcome":"OUTCOME_ERROR","error":{"code":"key_in_future"}}""" : Success;
            return new() { Content = new StringContent(body), Headers = { Date = DateTimeOffset.UtcNow.AddHours(-1) } };
        });
        var request = new WriteRequest { Player = "europe:1", Mint = new() { Reason = "first" } };
        var write = client.WriteAsync(request);
        (request.Player, request.Mint.Reason) = ("europe:2", "second");
        isModified.SetResult();
        await write;
        ExpectEqual(sent[0].GetString("idempotency_key") == sent[1].GetString("idempotency_key"), false);
        sent.ForEach(body => body.Remove("idempotency_key"));
        ExpectEqual(sent[1].ToString(), sent[0].ToString());
    }

    public static async Task StreamHasTheRequestAsItWasAtTheCall()
    {
        var queries = new List<string>();
        using var client = CreateClient(1, (request, _) =>
        {
            queries.Add(request.RequestUri!.Query);
            return Task.FromResult(new HttpResponseMessage { Content = new StringContent("""{"result":{"cursor":"1","is_last":true}}""" + "\n") });
        });
        var request = new ExportLedgerRequest { Regions = { "europe" } };
        var batches = client.ExportLedgerAsync(request);
        request.Regions[0] = "oceania";
        for (var index = 0; index < 2; index++)
        {
            await foreach (var _ in batches) { }
        }
        ExpectEqual(string.Concat(queries), "?regions=europe?regions=europe");
    }

    public static async Task ReadWithALongUrlIsSentInABatchOrIsInvalidAtOnce()
    {
        // Uri accepts only the shorter name.
        foreach (var (mayBatch, nameLength) in new[] { (true, 30_000), (false, 30_000), (false, 100_000) })
        {
            using var client = CreateClient(1, (request, _) =>
            {
                var (status, body) = request.RequestUri!.AbsolutePath != "/v1/batch" ? (431, "431 Request Header Fields Too Large")
                    : mayBatch ? (200, """{"result":{"read_ids":["0"],"reads":[{"listing_page":{}}]}}""" + "\n")
                    : (403, """{"outcome":"OUTCOME_ERROR","error":{"code":"permission_denied"}}""");
                return Task.FromResult(new HttpResponseMessage((System.Net.HttpStatusCode)status) { Content = new StringContent(body) });
            });
            var search = client.SearchListingsAsync(new() { Currency = "gold", Name = new string('x', nameLength) });
            await (mayBatch ? (Task)search : ExpectOutcomeAsync(search, Outcome.Error, "invalid_argument"));
        }
    }

    public static async Task DefaultTimeoutLastsWhileReadsGetSlowResponses()
    {
        var readCount = 0;
        using var client = CreateClient(1, async (request, cancellationToken) =>
        {
            if (request.RequestUri!.AbsolutePath == "/v1/batch") return new() { Content = new StringContent("""{"outcome":"OUTCOME_ERROR","error":{"code":"permission_denied"}}"""), StatusCode = System.Net.HttpStatusCode.Forbidden };
            await Task.Delay(Interlocked.Increment(ref readCount) * 5500, cancellationToken);
            return new() { Content = new StringContent("{}") };
        });
        await Task.WhenAll(client.GetListingAsync(new() { ListingId = 1 }), client.GetListingAsync(new() { ListingId = 2 }));
        ExpectEqual(readCount, 2);
    }

    /// <summary>Returns the cursor of the first batch from the second node, or of the batch that follows the end of a probe of that.</summary>
    private static async Task<string> FollowMissingRegionsAsync(string otherBatch, string firstEntry = "")
    {
        string? firstHost = null;
        var hasProbeEnded = false;
        using var client = CreateClient(2, (request, _) =>
        {
            var (pipe, isFirst) = (new AnonymousPipeServerStream(), request.RequestUri!.Host == (firstHost ??= request.RequestUri.Host));
            var batch = isFirst ? $$"""{"cursor":"first","missing_regions":["europe"],"entries":[{{firstEntry}}]}""" : otherBatch;
            var line = Encoding.UTF8.GetBytes($$"""{"result":{{batch}}}""" + "\n");
            var content = new StreamContent(new AnonymousPipeClientStream(PipeDirection.In, pipe.ClientSafePipeHandle));
            // A write fails once the client has closed the response.
            Task.Run(async () =>
            {
                for (; ; await Task.Delay(100)) pipe.Write(line);
            }, CancellationToken.None).ContinueWith(_ => hasProbeEnded |= !isFirst, TaskScheduler.Default);
            return Task.FromResult(new HttpResponseMessage { Content = content });
        });
        var laterBatchCount = 0;
        await foreach (var batch in client.StreamEventsAsync(new()))
        {
            if (batch.Cursor == "other" || hasProbeEnded && ++laterBatchCount > 10) return batch.Cursor;
        }
        return "";
    }

    private static SunreachClient CreateClient(int endpointCount, Func<HttpRequestMessage, CancellationToken, Task<HttpResponseMessage>> answer)
    {
        var options = new ClientOptions { Token = "token", HttpHandler = new DelegateHandler(answer), AttemptTimeout = TimeSpan.MaxValue };
        for (var index = 0; index < endpointCount; index++) options.Endpoints.Add($"https://n{index}.invalid");
        return new SunreachClient(options);
    }

    private sealed class DelegateHandler(Func<HttpRequestMessage, CancellationToken, Task<HttpResponseMessage>> answer) : HttpMessageHandler
    {
        protected override Task<HttpResponseMessage> SendAsync(HttpRequestMessage request, CancellationToken cancellationToken) => answer(request, cancellationToken);
    }
}
