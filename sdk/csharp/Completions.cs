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

        private readonly bool hasContext = SynchronizationContext.Current != null;
        private int runningCount;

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

        public void WaitForContinuations() =>
            SpinWait.SpinUntil(() => Volatile.Read(ref runningCount) == 0, ContinuationTimeout);
    }
}
