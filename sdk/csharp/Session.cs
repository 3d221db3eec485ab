#nullable enable
using System;
using System.Collections.Generic;
using System.Text;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Worldcut
{
    /// <summary>
    /// The client's side of the protocol, without I/O. It numbers one actor's actions and tracks
    /// each to its outcome, across connections. It is not thread-safe.
    /// </summary>
    internal sealed class Session
    {
        /// <summary>Half the gateway's limit on unacknowledged actions.</summary>
        private const int MaxSentActions = 8_192;
        private const int MaxUnfinishedActions = 16_384;
        private const int MaxInputBytes = 4 << 10;

        private readonly bool resubmitLost;
        private readonly bool affinity;
        /// <summary>By seq, from ackSeq + 1 on.</summary>
        private readonly Dictionary<long, ActionHandle> sent = new();
        private readonly LinkedList<ActionHandle> unsent = new();
        private readonly OutcomeLog outcomes;
        private readonly Subscriptions subscriptions;
        private long inputNumber;
        /// <summary>The newest input. It is sent again after each sync, and runs only if the world lacks it.</summary>
        private string? inputJson;
        private bool isInputDue;
        private long nextActionId;
        private Sync? lastSync;
        private Guid id = Guid.NewGuid();
        private string? resume;
        /// <summary>The last resume of the evicted session, until the next sync.</summary>
        private string? expiredResume;
        /// <summary>The generation of the last sync, while its connection is usable.</summary>
        private long? generation;
        /// <summary>The generation in which a move started, until the next sync.</summary>
        private long? moveGeneration;
        private long ackSeq;
        /// <summary>The highest snapshot of a durable frame since the last notice.</summary>
        private long durableEpoch;
        /// <summary>Whether the next Sync has to report a lost history.</summary>
        private bool isHistoryLost;
        /// <summary>The lowest epoch that the cluster can be in, given the frames so far.</summary>
        private long earliestEpoch;

        public Session(bool resubmitLost, bool affinity, OutcomeLog outcomes, Subscriptions subscriptions) =>
            (this.resubmitLost, this.affinity, this.outcomes, this.subscriptions) = (resubmitLost, affinity, outcomes, subscriptions);

        public long SetInput(string json)
        {
            if (Encoding.UTF8.GetByteCount(json) > MaxInputBytes)
            {
                throw new ArgumentException($"the input has over {MaxInputBytes} bytes");
            }
            (inputJson, isInputDue) = (json, true);
            return ++inputNumber;
        }

        public ActionHandle Submit(string json)
        {
            if (sent.Count + unsent.Count >= MaxUnfinishedActions)
            {
                throw new InvalidOperationException(
                    $"the session has {MaxUnfinishedActions} unfinished actions");
            }
            return unsent.AddLast(new ActionHandle(nextActionId++, json, outcomes)).Value;
        }

        /// <summary>Holds actions back until the next sync, and returns the hello frame.</summary>
        public string StartConnection(string token, int? location = null)
        {
            generation = null;
            var resumeField = resume == null ? "" : $",\"resume\":{Json.Quote(resume)}";
            if (expiredResume != null) resumeField = $",\"expired_resume\":{Json.Quote(expiredResume)}";
            var epochField = durableEpoch == 0 ? "" : $",\"durable_epoch\":{durableEpoch}";
            var affinityField = affinity ? ",\"affinity\":true" : "";
            var locationField = location == null ? "" : $",\"location\":{location}";
            return $"{{\"type\":\"hello\",\"token\":{Json.Quote(token)},\"session\":\"{id}\","
                + "\"binary_views\":true,\"view_fragments\":true,\"heartbeats\":true,"
                + $"\"ack_seq\":{ackSeq}{epochField}{resumeField}{affinityField}{locationField}}}";
        }

        /// <summary>Like StartConnection, for the gateway that a hint named.</summary>
        public string StartMove(string token, int location)
        {
            moveGeneration = generation;
            return StartConnection(token, location);
        }

        /// <summary>Continues on the connection from before StartMove.</summary>
        public void CancelMove() => (generation, moveGeneration) = (moveGeneration, null);

        /// <summary>Returns the next frame, if one may be sent now.</summary>
        public string? PollFrame() =>
            generation == null ? null : subscriptions.PollFrame(generation.Value) ?? PollAction() ?? PollInput();

        private string? PollInput()
        {
            if (!isInputDue || inputJson == null) return null;
            isInputDue = false;
            return $"{{\"type\":\"input\",\"generation\":{generation},\"number\":{inputNumber},\"input\":{inputJson}}}";
        }

        private string? PollAction()
        {
            if (unsent.Count == 0 || sent.Count >= MaxSentActions) return null;
            var (action, seq) = (unsent.First!.Value, ackSeq + sent.Count + 1);
            unsent.RemoveFirst();
            sent.Add(seq, action);
            (action.EarliestEpoch, action.WasSent) = (earliestEpoch, true);
            return $"{{\"type\":\"action\",\"generation\":{generation},\"seq\":{seq},"
                + $"\"ack_seq\":{ackSeq},\"action\":{action.Json}}}";
        }

        public Sync HandleSync(JObject frame)
        {
            var restored = (long?)frame["restored"];
            if (restored != null)
            {
                var revokedSeq = (long?)frame["revoked_seq"];
                ApplyNotice(restored);
                FinishSent(restored, (seq, action) => seq >= revokedSeq || action.EarliestEpoch > restored);
                earliestEpoch = restored.Value + 1;
            }
            var nextSeq = (long)frame["next_seq"]!;
            // Without a rollback, a move or a patch only overtook later actions, which never started.
            var next = (long)frame["generation"]!;
            var isPatch = (bool?)frame["lossless"] == true && (generation ?? moveGeneration) == next - 1;
            var isOvertaken = isPatch || moveGeneration == next;
            moveGeneration = null;
            var missing = new List<ActionHandle>();
            for (var seq = Math.Max(nextSeq, ackSeq + 1); sent.TryGetValue(seq, out var action); seq++)
            {
                missing.Add(action);
                sent.Remove(seq);
            }
            if (missing.RemoveAll(action => action.IsFinished) > 0) ApplyNotice(null);
            if (!resubmitLost && !isOvertaken) missing.ForEach(action => action.Finish(Status.Lost));
            else for (var index = missing.Count - 1; index >= 0; index--) unsent.AddFirst(missing[index]);
            generation = (long)frame["generation"]!;
            (resume, expiredResume) = ((string?)frame["resume"], null);
            subscriptions.HandleSync();
            isInputDue = true;
            var actor = (string)frame["actor"]!;
            var sync = new Sync { Generation = generation.Value, Actor = actor, Restored = restored };
            (sync.IsHistoryLost, isHistoryLost) = (isHistoryLost, false);
            return lastSync = sync;
        }

        /// <summary>Returns the notice of a lost history that the next sync would have carried.</summary>
        public Sync? TakePendingNotice()
        {
            if (!isHistoryLost || lastSync == null) return null;
            isHistoryLost = false;
            return new Sync { Generation = lastSync.Generation, Actor = lastSync.Actor, IsHistoryLost = true };
        }

        public void HandleResult(JObject frame)
        {
            var (value, error) = (frame["value"], frame["error"]);
            var result = new ActionResult
            {
                StartEpoch = (long)(frame["start_epoch"] ?? frame["epoch"]!),
                Epoch = (long)frame["epoch"]!,
                IsOk = (bool)frame["ok"]!,
                ValueJson = value?.ToString(Formatting.None),
                ErrorCode = (string?)error?["code"],
                ErrorMessage = (string?)error?["message"],
                ValueErrorCode = (string?)frame["value_error"]?["code"],
                ValueErrorMessage = (string?)frame["value_error"]?["message"],
            };
            earliestEpoch = Math.Max(earliestEpoch, result.Epoch);
            var seq = (long)frame["seq"]!;
            if (sent.TryGetValue(seq, out var action)) action.SetResult(result);
        }

        public void HandleDurable(JObject frame)
        {
            var snapshot = (long)frame["snapshot"]!;
            earliestEpoch = Math.Max(earliestEpoch, snapshot + 1);
            durableEpoch = Math.Max(durableEpoch, snapshot);
            foreach (var seq in frame["seqs"]!.Values<long>())
            {
                if (sent.TryGetValue(seq, out var action)) action.Finish(Status.Durable);
            }
            while (sent.TryGetValue(ackSeq + 1, out var oldest) && oldest.IsFinished)
            {
                sent.Remove(++ackSeq);
            }
        }

        /// <summary>Continues under a new id, because the cluster no longer knows the session.</summary>
        public void Restart(bool hasLostHistory = false)
        {
            if (hasLostHistory) ApplyNotice(null);
            FinishSent(null, (_, _) => false);
            expiredResume ??= resume;
            (id, generation, moveGeneration, resume) = (Guid.NewGuid(), null, null, null);
            // The cluster may now be in another history, whose epochs are lower.
            earliestEpoch = 0;
        }

        /// <summary>Finishes the sent actions as unknown, and the others as lost.</summary>
        public void Close()
        {
            Restart();
            foreach (var action in unsent) action.Finish(Status.Lost);
            unsent.Clear();
        }

        /// <summary>Applies the restore of snapshot restored, or a lost history if that is null.</summary>
        private void ApplyNotice(long? restored)
        {
            isHistoryLost |= restored == null;
            (durableEpoch, resume, expiredResume) = (0, null, null);
            outcomes.AddNotice(restored);
            // The world may have the first attempt of an action that waits for its resubmission.
            while (restored == null && unsent.First?.Value is { WasSent: true } action)
            {
                unsent.RemoveFirst();
                action.Finish(Status.Unknown);
            }
        }

        private void FinishSent(long? restored, Func<long, ActionHandle, bool> isRevoked)
        {
            for (var seq = ackSeq + 1; sent.TryGetValue(seq, out var action); seq++)
            {
                action.Finish(isRevoked(seq, action) ? Status.Revoked : Status.Unknown, restored);
            }
            sent.Clear();
            // The next session has no record of the input, and would run it again.
            (ackSeq, inputJson) = (0, null);
        }
    }
}
