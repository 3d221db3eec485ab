// Prints what the C# SDK returns for each step of the vectors; see ../test_timeouts.py.

#nullable enable
using System;
using System.IO;
using System.Reflection;
using System.Text.Json;
using System.Text.Json.Nodes;
using Worldcut;

const BindingFlags Flags = BindingFlags.Public | BindingFlags.Instance | BindingFlags.IgnoreCase;
foreach (var vector in JsonNode.Parse(File.ReadAllText(args[0]))!.AsArray())
{
    var timeouts = new Timeouts((double)vector!["silence_timeout_ms"]!);
    foreach (var step in vector["steps"]!.AsArray())
    {
        var method = typeof(Timeouts).GetMethod(((string)step!["call"]!).Replace("_", ""), Flags)!;
        object?[] arguments = [(double?)step["now_ms"], (string?)step["kind"], (long?)step["byte_count"] ?? 0];
        Console.WriteLine(JsonSerializer.Serialize(method.Invoke(timeouts, arguments[..method.GetParameters().Length])));
    }
}
