#nullable enable
using System;
using System.Collections.Generic;

namespace Worldcut
{
    /// <summary>
    /// Turns a session's first outcomes and notices into OutcomeEvents. Only NoticeCount and
    /// ReviseOutcome are thread-safe.
    /// </summary>
    internal sealed class OutcomeLog
    {
        private readonly Action<OutcomeEvent>? queueEvent;
        /// <summary>The snapshot of each restore, or null for a lost history. Also the lock for itself.</summary>
        private readonly List<long?> notices = new();
        /// <summary>In the order of the first outcomes. It stays empty without queueEvent.</summary>
        private List<(long ActionId, Status Status, (long Start, long End) Epochs)> revisable = new();

        public OutcomeLog(Action<OutcomeEvent>? queueEvent) => this.queueEvent = queueEvent;

        public int NoticeCount
        {
            get { lock (notices) return notices.Count; }
        }

        public void AddEvent(long actionId, Outcome outcome, long? restored)
        {
            if (queueEvent == null) return;
            if (IsRevisable(outcome)) revisable.Add((actionId, outcome.Status, GetEpochs(outcome)));
            queueEvent(new OutcomeEvent(actionId, outcome, restored));
        }

        /// <summary>Applies the restore of snapshot restored, or a lost history if that is null.</summary>
        public void AddNotice(long? restored)
        {
            lock (notices) notices.Add(restored);
            var previous = revisable;
            revisable = new();
            foreach (var (actionId, status, epochs) in previous)
            {
                if (ApplyNotice(status, epochs, restored) is { } outcome) AddEvent(actionId, outcome, restored);
                else revisable.Add((actionId, status, epochs));
            }
        }

        /// <summary>Returns the current state of an outcome that followed noticeCount notices.</summary>
        public Outcome ReviseOutcome(Outcome outcome, int noticeCount)
        {
            lock (notices)
            {
                for (var index = noticeCount; index < notices.Count && IsRevisable(outcome); index++)
                {
                    outcome = ApplyNotice(outcome.Status, GetEpochs(outcome), notices[index]) ?? outcome;
                }
            }
            return outcome;
        }

        public void ForgetOutcomesBefore(long actionId) => revisable.RemoveAll(entry => entry.ActionId < actionId);

        private static bool IsRevisable(Outcome outcome) => outcome.Status != Status.Unknown;

        /// <summary>Only a durable outcome has epochs.</summary>
        private static (long Start, long End) GetEpochs(Outcome outcome) =>
            outcome.Result is { } result ? (result.StartEpoch, result.Epoch) : default;

        /// <summary>Returns the revision of a revisable outcome, or null if it is unchanged.</summary>
        private static Outcome? ApplyNotice(Status status, (long Start, long End) epochs, long? restored)
        {
            // A revoked action becomes unknown, since a restore may undo an earlier one.
            if (status == Status.Revoked || restored == null) return new Outcome(Status.Unknown);
            if (status == Status.Lost || epochs.End <= restored) return null;
            return new Outcome(epochs.Start > restored ? Status.Revoked : Status.Unknown);
        }
    }
}
