// Runs the C# SDK under the conformance suite; see ../harness.py.

#nullable enable
using System;
using System.Linq;
using System.Text.Json;
using System.Text.Json.Nodes;
using System.Threading.Tasks;
using Worldcut;

var config = JsonNode.Parse(args[0])!;
var options = new ClientOptions
{
    Gateways = config["gateways"]!.AsArray().Select(url => new Uri((string)url!)).ToList(),
    Token = (string)config["token"]!,
    ResubmitLost = (bool)config["resubmit_lost"]!,
    OnSync = sync =>
        Report(new { @event = "sync", generation = sync.Generation, restored = sync.Restored }),
    OnUpdate = text => Report(new { @event = "update", update = JsonNode.Parse(text) }),
};
try
{
    using var client = await Client.ConnectAsync(options);
    _ = client.Closed.ContinueWith(task => ReportClosure(task.Result));
    for (var id = 0; Console.ReadLine() is string line; id++)
    {
        _ = FollowActionAsync(id, client.Submit(line));
    }
}
catch (ClientException error)
{
    ReportClosure(error);
}

static void Report(object line) => Console.WriteLine(JsonSerializer.Serialize(line));

static void ReportClosure(ClientException error)
{
    Console.Error.WriteLine(error);
    Report(new { @event = "closed", code = error.Code });
}

static object? DescribeResult(ActionResult? result) => result == null
    ? null
    : new { value = JsonNode.Parse(result.ValueJson ?? "null"), error = result.ErrorCode };

static async Task FollowActionAsync(int id, ActionHandle handle)
{
    Report(new { @event = "result", id, result = DescribeResult(await handle.Result) });
    var outcome = await handle.Outcome;
    var status = outcome.Status.ToString().ToLowerInvariant();
    Report(new { @event = "outcome", id, status, result = DescribeResult(outcome.Result) });
}
