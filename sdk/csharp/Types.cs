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
        private readonly Completions completions;
        /// <summary>The session's notices of revoked actions. Also the lock for itself.</summary>
        private readonly List<Sync> notices;
        private readonly TaskCompletionSource<ActionResult?> resultSource;
        private readonly TaskCompletionSource<Outcome> outcomeSource;
        private ActionResult? provisional;
        private volatile Outcome? outcome;
        /// <summary>How many of notices preceded outcome.</summary>
        private int noticeCount;
        private readonly int submissionNoticeCount;

        /// <summary>The first result, which a rollback can still undo. Null if none, or if a notice has taken it back.</summary>
        public Task<ActionResult?> Result => IsResultRevoked() ? Task.FromResult<ActionResult?>(null) : resultSource.Task;

        /// <summary>How the action ended. A restore that has revoked it since then counts.</summary>
        public Task<Outcome> Outcome
        {
            get
            {
                var task = outcomeSource.Task;
                if (!IsFinished) return task;
                var revised = ReviseOutcome();
                return task.IsCompleted && task.Result.Status == revised.Status ? task : Task.FromResult(revised);
            }
        }

        internal string Json { get; }
        /// <summary>The action cannot have started in an earlier epoch.</summary>
        internal long EarliestEpoch { get; set; }
        internal bool IsFinished => outcome != null;

        internal ActionHandle(string json, Completions completions, List<Sync> notices)
        {
            (Json, this.completions, this.notices) = (json, completions, notices);
            lock (notices) submissionNoticeCount = notices.Count;
            resultSource = completions.CreateSource<ActionResult?>();
            outcomeSource = completions.CreateSource<Outcome>();
        }

        internal void SetResult(ActionResult result)
        {
            if (provisional == null && !IsFinished)
            {
                completions.CompleteSource(resultSource, () => IsResultRevoked() ? null : result);
            }
            provisional = result;
        }

        /// <summary>Only the first outcome counts.</summary>
        internal void Finish(Status status)
        {
            if (IsFinished) return;
            if (provisional == null) completions.CompleteSource(resultSource, () => null);
            lock (notices) noticeCount = notices.Count;
            outcome = new Outcome { Status = status, Result = status == Status.Durable ? provisional : null };
            completions.CompleteSource(outcomeSource, ReviseOutcome);
        }

        private bool IsResultRevoked()
        {
            lock (notices)
            {
                return notices.Count > submissionNoticeCount && IsFinished && ReviseOutcome().Status != Status.Durable;
            }
        }

        /// <summary>
        /// Applies the later notices, which the game may have handled already. Only the newest can
        /// revoke the action, since a later restore may undo an earlier one.
        /// </summary>
        private Outcome ReviseOutcome()
        {
            var first = outcome!;
            lock (notices)
            {
                var isUndoPossible = first.Status == Status.Revoked && notices.Count > noticeCount + 1;
                if (isUndoPossible) return new Outcome { Status = Status.Unknown };
                if (first.Result is not { } result) return first;
                foreach (var notice in notices.GetRange(noticeCount, notices.Count - noticeCount))
                {
                    if (result.StartEpoch > notice.Restored && notice == notices[notices.Count - 1])
                    {
                        return new Outcome { Status = Status.Revoked };
                    }
                    if (notice.IsHistoryLost || result.Epoch > notice.Restored)
                    {
                        return new Outcome { Status = Status.Unknown };
                    }
                }
            }
            return first;
        }
    }
}
