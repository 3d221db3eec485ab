#nullable enable
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>
    /// Reports the state of one action at the time when a property is read. Neither task fails. A game
    /// that keeps a record of outcomes writes it from ClientOptions.OnOutcome.
    /// </summary>
    public sealed class ActionHandle
    {
        private readonly OutcomeLog outcomes;
        private readonly TaskCompletionSource<ActionResult?> resultSource =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly TaskCompletionSource<Outcome> outcomeSource =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly int submissionNoticeCount;
        private ActionResult? provisional;

        /// <summary>The ActionId of the action's OutcomeEvents. A client numbers its actions from 0.</summary>
        public long Id { get; }

        /// <summary>The first result, which a rollback can still undo. Null if none, or if a notice has revoked it.</summary>
        public Task<ActionResult?> Result => IsResultRevoked() ? Task.FromResult<ActionResult?>(null) : resultSource.Task;

        /// <summary>Completes with the first outcome. Its value then follows every revision.</summary>
        public Task<Outcome> Outcome => outcomeSource.Task;

        internal string Json { get; }
        /// <summary>The action cannot have started in an earlier epoch.</summary>
        internal long EarliestEpoch { get; set; }
        internal bool WasSent { get; set; }
        internal bool IsFinished => outcomeSource.Task.IsCompleted;

        internal ActionHandle(long id, string json, OutcomeLog outcomes) =>
            (Id, Json, this.outcomes, submissionNoticeCount) = (id, json, outcomes, outcomes.NoticeCount);

        internal void SetResult(ActionResult result)
        {
            result.CheckRevocation = IsResultRevoked;
            resultSource.TrySetResult(provisional = result);
        }

        /// <summary>Only the first outcome counts.</summary>
        internal void Finish(Status status, long? restored = null)
        {
            if (IsFinished) return;
            var outcome = new Outcome(status, status == Status.Durable ? provisional : null);
            var noticeCount = outcomes.NoticeCount;
            resultSource.TrySetResult(null);
            outcomeSource.SetResult(new Outcome(() => outcomes.ReviseOutcome(outcome, noticeCount)));
            outcomes.AddEvent(Id, outcome, restored);
        }

        private bool IsResultRevoked() =>
            outcomes.NoticeCount > submissionNoticeCount && IsFinished && Outcome.Result.Status != Status.Durable;
    }
}
