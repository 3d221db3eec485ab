#nullable enable
using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Worldcut
{
    public sealed class ClientOptions
    {
        /// <summary>ws:// or wss:// URLs, tried in turn from a random one.</summary>
        public IReadOnlyList<Uri> Gateways { get; set; } = Array.Empty<Uri>();
        /// <summary>Read at each reconnect. Replace it before it expires.</summary>
        public string Token { get; set; } = "";
        /// <summary>Whether a lost action is sent again instead of finishing as Lost.</summary>
        public bool ResubmitLost { get; set; }
        /// <summary>A gateway that is silent for this long, despite a ping, is abandoned.</summary>
        public TimeSpan SilenceTimeout { get; set; } = TimeSpan.FromSeconds(2);
        /// <summary>How long ConnectAsync tries. Later reconnects have no limit.</summary>
        public TimeSpan ConnectTimeout { get; set; } = TimeSpan.FromSeconds(30);
        /// <summary>Called after each connect and each rollback.</summary>
        public Action<Sync>? OnSync { get; set; }
        /// <summary>Called with the JSON text of each update frame.</summary>
        public Action<string>? OnUpdate { get; set; }
    }

    /// <summary>Why a client stopped.</summary>
    public sealed class ClientException : Exception
    {
        /// <summary>The gateway's error code, or "unreachable", or "closed".</summary>
        public string Code { get; }

        internal ClientException(string code, string message, Exception? cause = null)
            : base($"{code}: {message}", cause) => Code = code;
    }

    public sealed class Sync
    {
        public long Generation { get; internal set; }
        public string Actor { get; internal set; } = "";
        /// <summary>
        /// A durable result is revoked if its StartEpoch is above this, and unknown if only its Epoch is.
        /// </summary>
        public long? Restored { get; internal set; }
        /// <summary>The world may lack any of the actions that were reported as durable.</summary>
        public bool IsHistoryLost { get; internal set; }
    }

    /// <summary>What an action returned.</summary>
    public sealed class ActionResult
    {
        /// <summary>Restoring an earlier snapshot revokes the action.</summary>
        public long StartEpoch { get; internal set; }
        /// <summary>The epoch in which the action finished.</summary>
        public long Epoch { get; internal set; }
        public bool IsOk { get; internal set; }
        /// <summary>The value as JSON text, if IsOk.</summary>
        public string? ValueJson { get; internal set; }
        public string? ErrorCode { get; internal set; }
        public string? ErrorMessage { get; internal set; }
        /// <summary>The action succeeded, but this error has replaced its value by null.</summary>
        public string? ValueErrorCode { get; internal set; }
        public string? ValueErrorMessage { get; internal set; }
    }

    public enum Status
    {
        /// <summary>A complete snapshot holds the result, which may be a failure.</summary>
        Durable,
        /// <summary>The action has no effect, now or later. It is safe to submit again.</summary>
        Lost,
        /// <summary>The world has gone back to a snapshot from before the action started.</summary>
        Revoked,
        /// <summary>The action may have taken effect, at most once.</summary>
        Unknown,
    }

    /// <summary>How an action ended.</summary>
    public sealed class Outcome
    {
        public Status Status { get; internal set; }
        /// <summary>Present if Status is Durable.</summary>
        public ActionResult? Result { get; internal set; }
    }

    /// <summary>Follows one action. Neither task fails.</summary>
    public sealed class ActionHandle
    {
        private readonly TaskCompletionSource<ActionResult?> firstResult =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly TaskCompletionSource<Outcome> outcome =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private ActionResult? provisional;

        /// <summary>The first result, which a rollback can still undo, or null if none.</summary>
        public Task<ActionResult?> Result => firstResult.Task;
        public Task<Outcome> Outcome => outcome.Task;

        internal string Json { get; }
        /// <summary>The action cannot have started in an earlier epoch.</summary>
        internal long EarliestEpoch { get; set; }

        internal ActionHandle(string json) => Json = json;

        internal void SetResult(ActionResult result)
        {
            provisional = result;
            firstResult.TrySetResult(result);
        }

        /// <summary>Only the first outcome counts.</summary>
        internal void Finish(Status status)
        {
            var result = status == Status.Durable ? provisional : null;
            firstResult.TrySetResult(result);
            outcome.TrySetResult(new Outcome { Status = status, Result = result });
        }
    }
}
