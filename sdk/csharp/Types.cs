#nullable enable
using System;
using System.Collections.Generic;

namespace Worldcut
{
    public sealed class ClientOptions
    {
        /// <summary>ws:// or wss:// URLs, tried in a random order.</summary>
        public IReadOnlyList<Uri> Gateways { get; set; } = Array.Empty<Uri>();
        /// <summary>Read at each reconnect. Replace it before it expires.</summary>
        public string Token { get; set; } = "";
        /// <summary>Whether a lost action is sent again instead of finishing as Lost.</summary>
        public bool ResubmitLost { get; set; }
        /// <summary>A gateway that is silent for this long, despite a ping, is abandoned.</summary>
        public TimeSpan SilenceTimeout { get; set; } = TimeSpan.FromSeconds(2);
        /// <summary>How long ConnectAsync tries. Later reconnects have no limit.</summary>
        public TimeSpan ConnectTimeout { get; set; } = TimeSpan.FromSeconds(30);
        /// <summary>Called with each action's outcome and each revision of it, in order. Set it before ConnectAsync.</summary>
        public Action<OutcomeEvent>? OnOutcome { get; set; }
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
        /// <summary>With the code "full": how long to wait before the next login.</summary>
        public TimeSpan? RetryAfter { get; internal set; }

        internal ClientException(string code, string message, Exception? cause = null)
            : base($"{code}: {message}", cause) => Code = code;
    }

    public sealed class Sync
    {
        public long Generation { get; internal set; }
        public string Actor { get; internal set; } = "";
        /// <summary>The snapshot to which the world has gone back. OnOutcome has named the actions.</summary>
        public long? Restored { get; internal set; }
        /// <summary>The world may lack any durable action, and may have any lost or revoked one.</summary>
        public bool IsHistoryLost { get; internal set; }

        internal bool RevokesActions => Restored != null || IsHistoryLost;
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
        /// <summary>Whether a restore or a lost history has since made the action revoked or unknown.</summary>
        public bool IsRevoked => CheckRevocation?.Invoke() ?? false;

        internal Func<bool>? CheckRevocation { get; set; }
    }

    public enum Status
    {
        /// <summary>A complete snapshot holds the result, which may be a failure.</summary>
        Durable,
        /// <summary>The action has no effect, unless the history is lost later. It is safe to submit again.</summary>
        Lost,
        /// <summary>The world has gone back to a snapshot from before the action started.</summary>
        Revoked,
        /// <summary>The action may have taken effect, at most once.</summary>
        Unknown,
    }

    /// <summary>
    /// How an action ended. That of an ActionHandle accounts for later restores at each read of a property,
    /// because a stored Task cannot replace its value. That of an OutcomeEvent never changes.
    /// </summary>
    public sealed class Outcome
    {
        private readonly Status status;
        private readonly ActionResult? result;
        private readonly Func<Outcome>? getCurrent;

        public Status Status => (getCurrent?.Invoke() ?? this).status;
        /// <summary>Present if Status is Durable.</summary>
        public ActionResult? Result => (getCurrent?.Invoke() ?? this).result;

        internal Outcome(Status status, ActionResult? result = null) => (this.status, this.result) = (status, result);

        internal Outcome(Func<Outcome> getCurrent) => this.getCurrent = getCurrent;
    }

    /// <summary>An action's first outcome, or a revision of it. Its newest event is its current outcome.</summary>
    public sealed class OutcomeEvent
    {
        public long ActionId { get; }
        public Outcome Outcome { get; }
        /// <summary>The snapshot to which the world has gone back, if that caused this event.</summary>
        public long? Restored { get; }

        internal OutcomeEvent(long actionId, Outcome outcome, long? restored) =>
            (ActionId, Outcome, Restored) = (actionId, outcome, restored);
    }
}
