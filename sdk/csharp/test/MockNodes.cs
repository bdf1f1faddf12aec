using System.Collections.Concurrent;
using System.Text;

namespace Sunreach.Tests;

internal sealed record MockRequest(Uri Url, string Token, JsonObject Body, bool IsBulk = false);

/// <summary>Two endpoints that answer the write with each index, alone or in a batch, as answerWrite says.</summary>
internal sealed class MockNodes(Func<int, Task<string>> answerWrite) : HttpMessageHandler
{
    private int _writeCount;

    /// <summary>The last of responses repeats.</summary>
    internal MockNodes(params string[] responses) : this(index => Task.FromResult(responses[Math.Min(index, responses.Length - 1)])) { }

    internal ConcurrentQueue<MockRequest> Requests { get; } = new();
    internal int WriteCount => _writeCount;
    internal bool IsImpaired { get; set; }

    internal SunreachClient CreateClient(Action<ClientOptions>? configure = null)
    {
        var options = new ClientOptions
        {
            Endpoints = { "https://a.invalid", "https://b.invalid" },
            Token = "token",
            HttpHandler = this,
            Timeout = Timeout.InfiniteTimeSpan,
            AttemptTimeout = TimeSpan.MaxValue,
        };
        configure?.Invoke(options);
        return new SunreachClient(options);
    }

    protected override async Task<HttpResponseMessage> SendAsync(HttpRequestMessage request, CancellationToken cancellationToken)
    {
        if (request.Content == null) throw new HttpRequestException("probes that all fail change nothing");
        var body = JsonParser.ParseObject(await request.Content!.ReadAsStringAsync(cancellationToken));
        Requests.Enqueue(new(request.RequestUri!, request.Headers.Authorization!.Parameter!, body, request.Headers.Contains("Sunreach-Bulk")));
        var text = new StringBuilder(body.ContainsKey("writes") ? "" : await AnswerNextWriteAsync());
        foreach (var id in body.GetList("write_ids"))
        {
            text.Append($$$"""{"result":{"write_ids":["{{{id}}}"],"writes":[{{{await AnswerNextWriteAsync()}}}]}}""").Append('\n');
        }
        var response = new HttpResponseMessage { Content = new StringContent(text.ToString()) };
        if (IsImpaired) response.Headers.Add("Sunreach-Impaired", "true");
        return response;
    }

    private Task<string> AnswerNextWriteAsync() => answerWrite(Interlocked.Increment(ref _writeCount) - 1);
}
