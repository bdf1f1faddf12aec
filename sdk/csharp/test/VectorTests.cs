using System.Text.Json.Nodes;

namespace Sunreach.Tests;

internal static class VectorTests
{
    public static void DerivedKeysMatch()
    {
        foreach (var vector in LoadVectors("derived_keys"))
        {
            var eventTime = DateTimeOffset.FromUnixTimeMilliseconds((long)vector["event_time_ms"]!);
            ExpectEqual(IdempotencyKeys.DeriveKey(eventTime, (string)vector["event_id"]!), (string)vector["key"]!);
        }
    }

    public static void MergedTokensMatch()
    {
        foreach (var vector in LoadVectors("token_merges"))
        {
            var session = new MockNodes().CreateClient().CreateSession();
            session.MergeToken((string)vector["first"]!);
            session.MergeToken((string)vector["second"]!);
            ExpectEqual(session.Token, (string)vector["merged"]!);
        }
    }

    private static IEnumerable<JsonNode> LoadVectors(string name)
    {
        var vectors = JsonNode.Parse(File.ReadAllText(Path.Combine(AppContext.BaseDirectory, "test-vectors.json")))![name]!.AsArray();
        ExpectEqual(vectors.Count > 0, true);
        return vectors!;
    }
}
