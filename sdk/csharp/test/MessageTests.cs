using System.Text.Json;

namespace Sunreach.Tests;

internal static class MessageTests
{
    public static void MapKeepsAllBits()
    {
        var json = new StreamEventsRequest { AfterVersions = { ["europe:1"] = ulong.MaxValue, ["europe:2"] = 0 } }.ToString();
        ExpectEqual(json, """{"after_versions":{"europe:1":"18446744073709551615","europe:2":"0"}}""");
        ExpectEqual(StreamEventsRequest.Parse(json).ToString(), json);
    }

    public static void EveryCharacterAgreesWithSystemTextJson()
    {
        var text = string.Concat(Enumerable.Range(0, 0x11000).Where(System.Text.Rune.IsValid).Select(char.ConvertFromUtf32));
        var encoded = new Amount { Attributes = text }.ToString();
        ExpectEqual(JsonDocument.Parse(encoded).RootElement.GetProperty("attributes").GetString(), text);
        ExpectEqual(Amount.Parse(encoded).Attributes, text);
        ExpectEqual(Amount.Parse(JsonSerializer.Serialize(new { attributes = text })).Attributes, text);
    }

    public static async Task MalformedJsonIsFormatException()
    {
        const string Valid = """{"asset": "a\u00e9\n", "added": [1.5e3, true, null, {}], "quantity": "-9223372036854775808"}""";
        ExpectEqual(Amount.Parse(Valid).Quantity, long.MinValue);
        string[] others = [Valid + "x", """{"a":1,}""", """{"a":[1 2]}""", """{"a":"\x"}""", """{"a":""" + new string('[', 100_000)];
        foreach (var text in Enumerable.Range(0, Valid.Length).Select(length => Valid[..length]).Concat(others))
        {
            await ExpectExceptionAsync<FormatException>(Task.Run(() => Amount.Parse(text)));
        }
    }

    public static void UnknownEnumMemberIsUnspecified() =>
        ExpectEqual(Listing.Parse("""{"state":"LISTING_STATE_ADDED_LATER"}""").State, ListingState.Unspecified);

    public static void RequestHasOnlyItsLastOperation() =>
        ExpectEqual(new WriteRequest { Mint = new(), Buy = new(), Sink = null }.ToString(), """{"buy":{}}""");
}
