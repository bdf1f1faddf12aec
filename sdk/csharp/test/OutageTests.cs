namespace Sunreach.Tests;

internal static class OutageTests
{
    private const string NoRoute = """{"outcome":"OUTCOME_REFUSED","error":{"code":"unavailable","retry_after_ms":1000}}""";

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
}
