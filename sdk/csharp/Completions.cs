#nullable enable
using System;
using System.Threading;
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>
    /// Completes the tasks of actions, and runs no continuation on the caller's thread. Without a
    /// synchronization context nothing orders those, so it tracks them, and a notice can wait for them.
    /// </summary>
    internal sealed class Completions
    {
        /// <summary>A continuation may block for as long as its program runs.</summary>
        private static readonly TimeSpan ContinuationTimeout = TimeSpan.FromSeconds(1);

        /// <summary>The wait of 1 s is counted in steps, so that a pause of the process does not use it up.</summary>
        private const int ReaderStepMs = 10, ReaderStepCount = 100;

        private readonly bool hasContext = SynchronizationContext.Current != null;
        private int runningCount;

        /// <summary>The highest epoch of a durable outcome. Only the connection's reader uses it.</summary>
        public long MaxDurableEpoch { get; set; }

        public TaskCompletionSource<T> CreateSource<T>() =>
            new(hasContext ? TaskCreationOptions.RunContinuationsAsynchronously : TaskCreationOptions.None);

        public void CompleteSource<T>(TaskCompletionSource<T> source, Func<T> getValue)
        {
            if (hasContext)
            {
                source.TrySetResult(getValue());
                return;
            }
            Interlocked.Increment(ref runningCount);
            Task.Run(() =>
            {
                source.TrySetResult(getValue());
                Interlocked.Decrement(ref runningCount);
            });
        }

        /// <summary>
        /// Waits for the code that may have read an outcome which notice revokes. A thread that blocks
        /// on a task, or polls it, gives no signal once it has recorded the outcome, and gets 1 s.
        /// </summary>
        public void WaitForReaders(Sync notice)
        {
            var hasReaders = MaxDurableEpoch > (notice.IsHistoryLost ? 0 : notice.Restored);
            for (var index = 0; hasReaders && index < ReaderStepCount; index++) Thread.Sleep(ReaderStepMs);
            WaitForContinuations();
        }

        public void WaitForContinuations() =>
            SpinWait.SpinUntil(() => Volatile.Read(ref runningCount) == 0, ContinuationTimeout);
    }
}
