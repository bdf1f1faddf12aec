// Exposes the installed package to the cases of internal/lab/conformance, whose driver_test.go defines the protocol.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Sunreach;
using Sunreach.V1;

Console.InputEncoding = Console.OutputEncoding = new UTF8Encoding();
var queuedTokens = new ConcurrentQueue<string>();
using var client = new SunreachClient(new ClientOptions
{
    TokenProvider = _ => Task.FromResult(queuedTokens.TryDequeue(out var token) ? token : args[0]),
    Endpoints = args.Skip(1).ToList(),
});
var sessions = new ConcurrentDictionary<string, Session> { [""] = client };
var cancellations = new ConcurrentDictionary<string, CancellationTokenSource>();
while (Console.ReadLine()?.Split('\t') is { } fields)
{
    _ = RunCommandAsync(fields[0], fields[1], sessions.GetOrAdd(fields[2], _ => client.CreateSession()),
        TimeSpan.FromMilliseconds(int.Parse(fields[3])), bool.Parse(fields[4]), fields[5]);
}

async Task RunCommandAsync(string id, string name, Session session, TimeSpan timeout, bool isCancelled, string payload)
{
    void SendReply(Outcome outcome, object text, string code = "", string key = "") =>
        Console.WriteLine(string.Join("\t", id, (int)outcome, code, key, session.Token, text.ToString().Replace('\n', ' ')));
    var cancellation = cancellations.GetOrAdd(id, _ => new CancellationTokenSource());
    if (isCancelled) cancellation.Cancel();
    try
    {
        if (name == "QueueToken")
        {
            queuedTokens.Enqueue(payload);
            SendReply(Outcome.Ok, "");
        }
        else if (name == "MergeToken")
        {
            session.MergeToken(payload);
            SendReply(Outcome.Ok, "");
        }
        else if (name != "Cancel")
        {
            var method = session.GetType().GetMethod(name + "Async");
            var request = method.GetParameters()[0].ParameterType.GetMethod("Parse").Invoke(null, new object[] { payload });
            var result = method.Invoke(session, new[] { request, timeout, cancellation.Token });
            if (result is Task task)
            {
                await task;
                SendReply(Outcome.Ok, task.GetType().GetProperty("Result").GetValue(task));
                return;
            }
            await foreach (var batch in (IAsyncEnumerable<LedgerBatch>)result) SendReply(Outcome.Unspecified, batch);
            SendReply(Outcome.Ok, "");
        }
    }
    catch (SunreachException error)
    {
        SendReply(error.Outcome, error.Message, error.Code, error.Key);
    }
    catch (Exception error)
    {
        SendReply(Outcome.Error, error);
    }
}
