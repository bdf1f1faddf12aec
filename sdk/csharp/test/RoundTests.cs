namespace Sunreach.Tests;

internal static class RoundTests
{
    public static void BatchesAreDueBeforeEachAnnouncedRound()
    {
        var rounds = new RoundSchedule();
        int? GetDelay(int nowMs) => rounds.GetSendDelayMs(TimeSpan.FromMilliseconds(nowMs));
        ExpectEqual(GetDelay(1000), null);
        rounds.ObserveMessage(new JsonObject { ["round_interval_us"] = "12500", ["send_delay_us"] = "7000" }, TimeSpan.FromSeconds(1));
        ExpectEqual((GetDelay(1000), GetDelay(1006), GetDelay(1250)), (5, 11, null));
        rounds.ObserveMessage(new JsonObject(), TimeSpan.FromSeconds(1));
        ExpectEqual(GetDelay(1000), null);
    }
}
