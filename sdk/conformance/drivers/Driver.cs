// Runs the C# SDK under the conformance suite; see ../harness.py.

#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Text.Json;
using System.Text.Json.Nodes;
using System.Threading;
using System.Threading.Tasks;
using Worldcut;

var config = JsonNode.Parse(args[0])!;
var framePeriodMs = (int?)config["frame_period_ms"];
var mayRecord = new ManualResetEventSlim(true);
var options = new ClientOptions
{
    Gateways = config["gateways"]!.AsArray().Select(url => new Uri((string)url!)).ToList(),
    Token = (string)config["token"]!,
    ResubmitLost = (bool)config["resubmit_lost"]!,
    OnOutcome = RecordOutcome,
    OnSync = sync =>
    {
        if (sync.IsHistoryLost) ReportCallback(new { @event = "history_lost" });
        ReportCallback(new { @event = "sync", generation = sync.Generation, restored = sync.Restored });
    },
    OnUpdate = text =>
    {
        ReportCallback(new { @event = "update", update = JsonNode.Parse(text) });
        if (text.Contains("throw_exception")) throw new InvalidOperationException(text);
    },
};
if (config["has_infinite_timeouts"] != null)
    (options.ConnectTimeout, options.SilenceTimeout) = (Timeout.InfiniteTimeSpan, TimeSpan.MaxValue);
if (framePeriodMs == null) await RunClientAsync();
else FrameContext.RunFrames(RunClientAsync, framePeriodMs.Value);

async Task RunClientAsync()
{
    try
    {
        using var client = await Client.ConnectAsync(options);
        _ = client.Closed.ContinueWith(task => ReportClosure(task.Result));
        await Task.Run(() => SubmitLines(client));
    }
    catch (ClientException error)
    {
        ReportClosure(error);
    }
}

void SubmitLines(Client client)
{
    // The tasks are stored at the submission, so `reread` shows that they follow a revocation.
    (ActionHandle Handle, Task<ActionResult?> Result, Task<Outcome> Outcome) last = (null!, null!, null!);
    var subscriptions = new Dictionary<int, Subscription>();
    for (var id = 0; Console.ReadLine() is string line; id++)
    {
        try
        {
            if (line is "pause" or "resume") FrameContext.IsPaused = line == "pause";
            else if (line == "reread") Report(new
            {
                @event = "reread",
                status = FormatStatus(last.Outcome.Result),
                has_result = last.Result.Result is { IsRevoked: false } || last.Handle.Result.Result != null,
            });
            else if (line == "block") mayRecord.Reset();
            else if (line == "unblock") mayRecord.Set();
            else if (line.StartsWith("input ")) Report(new { @event = "input", id, number = client.SendInput(line[6..]) });
            else if (line.StartsWith("subscribe ")) subscriptions[id] = Subscribe(client, id, JsonNode.Parse(line[10..])!);
            else if (line.StartsWith("unsubscribe ")) subscriptions[int.Parse(line[12..])].Dispose();
            else if (line.StartsWith("forget ")) client.ForgetOutcomesBefore(long.Parse(line.Split(' ')[1]));
            else
            {
                var handle = client.Submit(line);
                last = (handle, handle.Result, handle.Outcome);
                _ = FollowActionAsync(id, handle);
            }
        }
        catch (ArgumentException)
        {
            Report(new { @event = "rejected", id });
        }
    }
}

Subscription Subscribe(Client client, int id, JsonNode fields)
{
    static object ParseRows(IReadOnlyDictionary<ulong, string> rows) =>
        rows.ToDictionary(row => row.Key, row => JsonNode.Parse(row.Value));

    // Without a context, the first callback can precede the return of Subscribe.
    var source = new TaskCompletionSource<Subscription>();
    source.SetResult(client.Subscribe(new SubscriptionOptions
    {
        Name = (string)fields["name"]!,
        Object = (string?)fields["object"],
        FirstKey = (ulong?)fields["first_key"] ?? 0,
        LastKey = (ulong?)fields["last_key"] ?? ulong.MaxValue,
        OnChanges = ReportChanges,
    }));
    return source.Task.Result;

    void ReportChanges(Changes changes)
    {
        ReportCallback(new
        {
            @event = "changes",
            id,
            rows = ParseRows(changes.Rows),
            removed = changes.Removed.Select(key => $"{key}"),
            messages = changes.Messages.Select(json => JsonNode.Parse(json)),
            has_gap = changes.HasGap,
            all_rows = ParseRows(source.Task.Result.Rows),
            error = changes.ErrorCode,
        });
        if (changes.Messages.Contains("\"throw_exception\"")) throw new InvalidOperationException("OnChanges");
    }
}

void ReportCallback(object line)
{
    if (framePeriodMs != null && SynchronizationContext.Current is not FrameContext)
    {
        throw new InvalidOperationException("a callback ran outside the FrameContext");
    }
    Report(line);
}

static void Report(object line) => Console.WriteLine(JsonSerializer.Serialize(line));

static void ReportClosure(ClientException error)
{
    Console.Error.WriteLine(error);
    Report(new { @event = "closed", code = error.Code, retry_after_ms = error.RetryAfter?.TotalMilliseconds });
}

static object? DescribeResult(ActionResult? result) => result == null
    ? null
    : new { value = JsonNode.Parse(result.ValueJson ?? "null"), error = result.ErrorCode };

static string FormatStatus(Outcome outcome) => outcome.Status.ToString().ToLowerInvariant();

void RecordOutcome(OutcomeEvent outcomeEvent)
{
    if (!mayRecord.IsSet) Report(new { @event = "blocked" });
    mayRecord.Wait();
    ReportCallback(new
    {
        @event = "stream",
        action_id = outcomeEvent.ActionId,
        status = FormatStatus(outcomeEvent.Outcome),
        result = DescribeResult(outcomeEvent.Outcome.Result),
        restored = outcomeEvent.Restored,
    });
}

static async Task FollowActionAsync(int id, ActionHandle handle)
{
    Report(new { @event = "result", id, action_id = handle.Id, result = DescribeResult(await handle.Result) });
    var outcome = await handle.Outcome;
    var status = FormatStatus(outcome);
    Report(new { @event = "outcome", id, status, result = DescribeResult(outcome.Result) });
    if (outcome.Result is not { } result) return;
    Report(new { @event = "details", id, start_epoch = result.StartEpoch, value_error = result.ValueErrorCode });
}
