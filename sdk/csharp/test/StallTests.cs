using System.IO.Pipes;
using System.Text;
using Sunreach.V1;

namespace Sunreach.Tests;

internal static class StallTests
{
    public static async Task VerdictMovesOutstandingCall()
    {
        var hosts = new List<string>();
        using var client = CreateClient(async (host, cancellationToken) =>
        {
            hosts.Add(host);
            if (hosts.Count == 2) await Task.Delay(Timeout.Infinite, cancellationToken);
            return new StringContent("{}");
        });
        await client.GetPlayerAsync(new GetPlayerRequest { Player = "europe:1" });
        await client.GetPlayerAsync(new GetPlayerRequest { Player = "europe:1" });
        ExpectEqual(hosts[0] == hosts[1] && hosts[1] != hosts[2], true);
    }

    public static async Task VerdictMovesEventStreamThatHasHeartbeats()
    {
        using var lifetime = new CancellationTokenSource(TimeSpan.FromMinutes(1));
        using var client = CreateClient((host, _) =>
        {
            var writer = new AnonymousPipeServerStream();
            var content = new StreamContent(new AnonymousPipeClientStream(PipeDirection.In, writer.ClientSafePipeHandle));
            Task.Run(async () =>
            {
                for (; ; await Task.Delay(200)) writer.Write(Encoding.UTF8.GetBytes($$$"""{"result":{"cursor":"{{{host}}}"}}""" + "\n"));
            });
            return Task.FromResult<HttpContent>(content);
        });
        var hosts = new HashSet<string>();
        await foreach (var batch in client.StreamEventsAsync(new StreamEventsRequest(), cancellationToken: lifetime.Token))
        {
            if (hosts.Add(batch.Cursor) && hosts.Count == 2) break;
        }
        ExpectEqual(hosts.Count, 2);
    }

    private static SunreachClient CreateClient(Func<string, CancellationToken, Task<HttpContent>> answer) => new(new ClientOptions
    {
        Endpoints = { "https://a.invalid", "https://b.invalid" },
        Token = "token",
        HttpHandler = new StallingNodes(answer),
        Timeout = TimeSpan.FromMinutes(1),
        AttemptTimeout = TimeSpan.MaxValue,
    });

    /// <summary>Two nodes, of which the first to get a request is stalled according to the other.</summary>
    private sealed class StallingNodes(Func<string, CancellationToken, Task<HttpContent>> answer) : HttpMessageHandler
    {
        private string? _stalledHost;

        protected override async Task<HttpResponseMessage> SendAsync(HttpRequestMessage request, CancellationToken cancellationToken)
        {
            var (host, path) = (request.RequestUri!.Host, request.RequestUri.AbsolutePath);
            _stalledHost ??= host;
            if (!path.StartsWith("/v1/nodes/", StringComparison.Ordinal))
            {
                return new HttpResponseMessage { Content = await answer(host, cancellationToken), Headers = { { "Sunreach-Node", host == _stalledHost ? "1" : "2" } } };
            }
            if (host == _stalledHost || path != "/v1/nodes/1/watch") await Task.Delay(Timeout.Infinite, cancellationToken);
            return new HttpResponseMessage { Content = new StringContent("""{"stalled":true}""") };
        }
    }
}
