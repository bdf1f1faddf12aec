namespace Sunreach.Tests;

internal static class BacklogTests
{
    private const string Success = """{"outcome":"OUTCOME_OK"}""";

    public static async Task ExcessOfAJobIsSentAsBulkWork()
    {
        const int jobLength = 12_000;
        var isSubmitted = new TaskCompletionSource<string>();
        var nodes = new MockNodes(_ => isSubmitted.Task);
        var client = nodes.CreateClient();
        var writes = Enumerable.Range(0, jobLength).Select(_ => client.WriteAsync(new() { Player = "europe:1", Bulk = true, CreatePlayer = new() })).ToList();
        isSubmitted.SetResult(Success);
        ExpectEqual((await Task.WhenAll(writes)).Count(response => response.Outcome == Outcome.Ok), jobLength);
        ExpectEqual(nodes.Requests.Where(request => request.Body.ContainsKey("writes")).Select(request => request.IsBulk).Distinct().Single(), true);
    }

    public static async Task LargeBulkWritesMakeSmallBatchesWithAHeaderInsteadOfTheField()
    {
        var isSubmitted = new TaskCompletionSource<string>();
        var nodes = new MockNodes(_ => isSubmitted.Task);
        var (client, reason) = (nodes.CreateClient(), new string('r', 60_000));
        var writes = Enumerable.Range(0, 100).Select(_ => client.WriteAsync(new() { Player = "europe:1", Bulk = true, Mint = new() { Reason = reason } })).ToList();
        isSubmitted.SetResult(Success);
        await Task.WhenAll(writes);
        foreach (var (text, isBulk) in nodes.Requests.Select(request => (request.Body.ToString(), request.IsBulk)))
        {
            ExpectEqual((text.Length < 300_000, text.Contains("\"bulk\""), isBulk), (true, false, true));
        }
    }

    public static async Task WriteDoesNotJoinTheBacklogOfSearches()
    {
        var nodes = new MockNodes(Success);
        // No search is sent, because none gets its token. They fill the window of their class.
        var token = new TaskCompletionSource<string>();
        var client = nodes.CreateClient(options => (options.Token, options.TokenProvider) = (null, _ => token.Task));
        using var searching = new CancellationTokenSource();
        var searches = Enumerable.Range(0, 8192).Select(_ => client.SearchListingsAsync(new(), cancellationToken: searching.Token)).ToList();
        var write = client.WriteAsync(new() { Player = "europe:1", CreatePlayer = new() });
        searching.Cancel();
        await ExpectExceptionAsync<OperationCanceledException>(Task.WhenAll(searches));
        token.SetResult("token");
        ExpectEqual(((await write).Outcome, nodes.Requests.Single(request => request.Url.AbsolutePath == "/v1/write").IsBulk), (Outcome.Ok, false));
    }

    public static void ClassesOfReadsTogetherStartAsManyCallsAsWrites()
    {
        // The backlog ends each call that has not started at once.
        var lifetime = new CancellationToken(canceled: true);
        int CountStartedCalls(CallClass callClass)
        {
            var (backlog, startedCount) = (new ClassState(callClass, lifetime).Backlog, 0);
            for (; ; startedCount++)
            {
                var admission = new Backlog.Admission(TimeSpan.FromMinutes(1), hasDefaultTimeout: false, isBulk: false, CancellationToken.None);
                _ = backlog.WaitForStartAsync(admission).AsTask();
                if (admission.IsBulk) return startedCount;
            }
        }
        ExpectEqual((CountStartedCalls(CallClass.Write), new[] { CallClass.Read, CallClass.Search, CallClass.Scan }.Sum(CountStartedCalls)), (8192, 8192));
    }

    public static void EachKindOfCallHasItsClass()
    {
        foreach (var (route, expected) in new[]
        {
            (Route.Write, CallClass.Write), (Route.SearchListings, CallClass.Search), (Route.GetPlayer, CallClass.Read), (Route.GetItemHistory, CallClass.Scan),
        })
        {
            ExpectEqual(new Call(route, new JsonObject { ["player"] = "europe:1", ["serial"] = "1" }, TimeSpan.Zero).Class, expected);
        }
    }

    public static async Task CallBeyondTheWindowWaitsUntilItsTimeout()
    {
        var backlog = new Backlog(CancellationToken.None);
        Backlog.Admission CreateAdmission(TimeSpan timeout) => new(timeout, hasDefaultTimeout: false, isBulk: false, CancellationToken.None);
        for (var index = 0; index < 8192; index++) ExpectEqual(await backlog.WaitForStartAsync(CreateAdmission(TimeSpan.Zero)), true);
        ExpectEqual(await backlog.WaitForStartAsync(CreateAdmission(TimeSpan.Zero)), false);
    }

    public static async Task WaitForAPermitExtendsTheDefaultTimeout()
    {
        var backlog = new Backlog(CancellationToken.None);
        using var permits = new SemaphoreSlim(0);
        Backlog.Admission CreateAdmission(TimeSpan timeout) => new(timeout, hasDefaultTimeout: true, isBulk: false, CancellationToken.None);
        ExpectEqual(await backlog.WaitForPermitAsync(permits, CreateAdmission(TimeSpan.FromMilliseconds(1))), false);
        var (first, second) = (CreateAdmission(TimeSpan.FromMinutes(10)), CreateAdmission(TimeSpan.FromMinutes(10)));
        var (deadline, firstWait) = (second.Deadline, backlog.WaitForPermitAsync(permits, first));
        permits.Release();
        ExpectEqual(await firstWait, true);
        var secondWait = backlog.WaitForPermitAsync(permits, second);
        Thread.Sleep(2);
        backlog.FinishCall(first, hasResult: true);
        permits.Release();
        ExpectEqual(await secondWait && second.Deadline > deadline, true);
    }

    public static void RefusedCallKeepsItsTimeoutDuringAJobAndDoesNotStarve()
    {
        var backlog = new Backlog(CancellationToken.None);
        Backlog.Admission CreateAdmission(bool isBulk) => new(TimeSpan.FromMilliseconds(1), hasDefaultTimeout: true, isBulk, CancellationToken.None) { IsDelayed = true };
        var (refused, job) = (CreateAdmission(isBulk: false), CreateAdmission(isBulk: true));
        var deadline = refused.Deadline;
        Thread.Sleep(300);
        backlog.FinishCall(job, hasResult: true);
        backlog.ExtendDeadline(refused);
        backlog.AdmitRetry(job, holdsToken: true);
        backlog.AdmitRetry(refused, holdsToken: true);
        ExpectEqual((refused.Deadline, refused.IsBulk, job.IsBulk), (deadline, false, true));
    }

    public static void RetriesKeepAShareOfTheResultsOfNewCalls()
    {
        var backlog = new Backlog(CancellationToken.None);
        Backlog.Admission CreateAdmission() => new(TimeSpan.FromMilliseconds(1), hasDefaultTimeout: false, isBulk: false, CancellationToken.None);
        var (refused, served) = (CreateAdmission(), CreateAdmission());
        Thread.Sleep(300);
        ExpectEqual((backlog.AdmitRetry(refused, holdsToken: false), refused.IsBulk), (false, true));
        for (var promotionCount = 0; promotionCount < 1000; promotionCount++)
        {
            ExpectEqual((backlog.AdmitRetry(refused, holdsToken: true), refused.IsBulk), (true, false));
            for (var resultCount = 0; resultCount < 4; resultCount++) backlog.FinishCall(served, hasResult: true);
        }
    }

    private static Backlog.Admission CreateExpiredAdmission(int submittedAtMs) =>
        new(TimeSpan.FromSeconds(10), hasDefaultTimeout: true, isBulk: false, CancellationToken.None)
        {
            SubmittedAt = TimeSpan.FromMilliseconds(submittedAtMs),
            Deadline = TimeSpan.Zero,
        };

    private static Backlog.Admission SubmitExpiredCall(Backlog backlog, int submittedAtMs)
    {
        var admission = CreateExpiredAdmission(submittedAtMs);
        _ = backlog.WaitForStartAsync(admission).AsTask();
        return admission;
    }

    private static bool IsDeadlineExtended(Backlog backlog, Backlog.Admission admission)
    {
        backlog.ExtendDeadline(admission);
        return admission.Deadline > TimeSpan.Zero;
    }

    public static void WaitingCallsAreAJobWithoutBulkUnlessTheyAreFew()
    {
        foreach (var intervalMs in new[] { 0, 2, 25, 50 })
        {
            var backlog = new Backlog(CancellationToken.None);
            var earlier = SubmitExpiredCall(backlog, 0);
            var calls = Enumerable.Range(0, 2000).Select(index => SubmitExpiredCall(backlog, 1000 + index * intervalMs)).ToList();
            var later = SubmitExpiredCall(backlog, 2000 + 2000 * intervalMs);
            calls.ForEach(backlog.ExtendDeadline);
            ExpectEqual(calls.Select(admission => IsDeadlineExtended(backlog, admission)).Distinct().Single(), intervalMs < 50);
            ExpectEqual((IsDeadlineExtended(backlog, earlier), IsDeadlineExtended(backlog, later)), (false, false));
        }
    }

    public static void CallsOfAClosedLoopOutlastTheDefaultTimeoutWhileOthersOfThemSucceed()
    {
        // The clock cannot be mocked, so each call starts with an expired deadline, which only a result can extend.
        const int outstandingCount = 2000, resultIntervalMs = 10;
        var backlog = new Backlog(CancellationToken.None);
        Backlog.Admission SubmitRefusedCall(int elapsedMs)
        {
            var admission = SubmitExpiredCall(backlog, elapsedMs);
            admission.MarkDelayed();
            return admission;
        }
        var outstanding = new Queue<Backlog.Admission>(Enumerable.Range(0, outstandingCount).Select(_ => SubmitRefusedCall(0)));
        for (var index = 1; index <= 3 * outstandingCount; index++)
        {
            var finishedAt = Timing.Now;
            backlog.FinishCall(outstanding.Dequeue(), hasResult: true);
            outstanding.Enqueue(SubmitRefusedCall(index * resultIntervalMs));
            backlog.ExtendDeadline(outstanding.Peek());
            ExpectEqual(outstanding.Peek().Deadline >= finishedAt + TimeSpan.FromSeconds(10), true);
        }
    }

    public static async Task RefusedCallBeyondTheRetryQueueJoinsTheBacklog()
    {
        var nodes = new MockNodes("""{"outcome":"OUTCOME_REFUSED","error":{"code":"overloaded"}}""", Success);
        var options = new ClientOptions { Endpoints = { "https://a.invalid" }, Token = "token", HttpHandler = nodes, AttemptTimeout = TimeSpan.MaxValue };
        var caller = new Caller(new Transport(options.CopyValidated()));
        caller.GetClassState(CallClass.Write).RetryQueueLength = 16_384;
        var response = await new Session(caller).WriteAsync(new() { Player = "europe:1", CreatePlayer = new() });
        ExpectEqual((response.Outcome, nodes.Requests.Last().IsBulk), (Outcome.Ok, true));
    }

    public static void IsolatedRetryIsPromotedWithoutAToken()
    {
        foreach (var callCount in new[] { 1, 100 })
        {
            var backlog = new Backlog(CancellationToken.None);
            var calls = Enumerable.Range(0, callCount).Select(_ => SubmitExpiredCall(backlog, -6000)).ToList();
            calls.ForEach(backlog.ExtendDeadline);
            ExpectEqual(backlog.AdmitRetry(calls[0], holdsToken: false), callCount == 1);
        }
    }

    public static void RefusedReadIsAJobsBesideSlowReads()
    {
        foreach (var isPlainRead in new[] { true, false })
        {
            var backlog = new Backlog(CancellationToken.None);
            var calls = Enumerable.Range(0, 100).Select(_ => SubmitExpiredCall(backlog, -3000)).ToList();
            foreach (var slow in calls.Skip(1))
            {
                slow.IsPlainRead = isPlainRead;
                backlog.FinishCall(slow, hasResult: true);
            }
            ExpectEqual(IsDeadlineExtended(backlog, calls[0]), isPlainRead);
        }
    }

    public static void SlowReadsDoNotExtendTheTimeoutOfARefusedRead()
    {
        foreach (var (isUnavailable, isDelayed) in new[] { (false, false), (true, false), (false, true) })
        {
            var backlog = new Backlog(CancellationToken.None);
            Backlog.Admission CreateAdmission() => new(TimeSpan.FromSeconds(10), hasDefaultTimeout: true, isBulk: false, CancellationToken.None) { IsPlainRead = true };
            var (slow, read) = (CreateAdmission(), CreateAdmission());
            (slow.SubmittedAt, read.IsUnavailable, read.IsDelayed) = (slow.SubmittedAt - TimeSpan.FromSeconds(3), isUnavailable, isDelayed);
            var deadline = read.Deadline;
            Thread.Sleep(2);
            backlog.FinishCall(slow, hasResult: true);
            backlog.ExtendReadDeadline(read);
            ExpectEqual(read.Deadline > deadline, !isUnavailable && !isDelayed);
        }
    }

    public static void PendingIsProgressOnlyIfTheWriteDoesNotWait()
    {
        ExpectEqual(Caller.IsExpectedAnswer(Outcome.Pending, TimeSpan.Zero), true);
        ExpectEqual(Caller.IsExpectedAnswer(Outcome.Pending, TimeSpan.FromMilliseconds(100)), false);
        ExpectEqual(Caller.IsExpectedAnswer(Outcome.Refused, TimeSpan.Zero), false);
    }

    public static void OnlyTheDefaultTimeoutCountsFromTheLastResultOfADelayedCall()
    {
        foreach (var hasDefaultTimeout in new[] { true, false })
        {
            var backlog = new Backlog(CancellationToken.None);
            var admission = new Backlog.Admission(TimeSpan.FromSeconds(10), hasDefaultTimeout, isBulk: true, CancellationToken.None) { IsDelayed = true };
            var deadline = admission.Deadline;
            Thread.Sleep(2);
            backlog.FinishCall(admission, hasResult: true);
            backlog.ExtendDeadline(admission);
            ExpectEqual(admission.Deadline > deadline, hasDefaultTimeout);
        }
    }
}
