#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;

namespace Worldcut
{
    /// <summary>
    /// Runs the game's callbacks in order, on the synchronization context of its creator. The
    /// connection never waits for that context, which in Unity runs once per frame, or not at all while a
    /// scene loads. Without a context, RunQueued runs them.
    /// </summary>
    internal sealed class Callbacks : IDisposable
    {
        /// <summary>Further updates are dropped, as a gateway drops those of a slow reader.</summary>
        private const int MaxQueuedCharCount = 4 << 20;

        private readonly SynchronizationContext? context = SynchronizationContext.Current;
        private readonly ClientOptions options;
        /// <summary>Each batch has been posted once. Also the lock for the next three fields.</summary>
        private readonly Queue<List<(Action Callback, int CharCount)>> batches = new();
        /// <summary>The last of batches, until it starts.</summary>
        private List<(Action Callback, int CharCount)>? openBatch;
        private int queuedCharCount;
        /// <summary>Whether a thread is running a batch in RunQueued.</summary>
        private bool isRunning;
        /// <summary>Keeps the batches in order on a context with several threads.</summary>
        private readonly object runLock = new();
        private volatile bool isDisposed;

        public Callbacks(ClientOptions options) => this.options = options;

        public void PostOutcome(OutcomeEvent outcomeEvent) =>
            PostCallback(() => options.OnOutcome?.Invoke(outcomeEvent), 0, startsBatch: false);

        /// <summary>An earlier batch would run before the continuations of the outcomes that sync revokes.</summary>
        public void PostSync(Sync sync) =>
            PostCallback(() => InvokeUnlessDisposed(options.OnSync, sync), 0, startsBatch: sync.RevokesActions);

        public void PostUpdate(string text) =>
            PostCallback(() => InvokeUnlessDisposed(options.OnUpdate, text), text.Length, startsBatch: false);

        /// <summary>A subscription has at most one of these queued.</summary>
        public void PostChanges(Action deliverChanges) =>
            PostCallback(() => InvokeUnlessDisposed(deliver => deliver(), deliverChanges), 0, startsBatch: false);

        /// <summary>Cancels the calls of OnSync, OnUpdate and OnChanges that have not started. No outcome is dropped.</summary>
        public void Dispose() => isDisposed = true;

        /// <summary>
        /// Without a context, runs the queued callbacks, unless another call is doing so. The caller must
        /// hold no lock of the client.
        /// </summary>
        public void RunQueued()
        {
            while (context == null)
            {
                lock (batches)
                {
                    if (isRunning || batches.Count == 0) return;
                    isRunning = true;
                }
                RunBatch();
                lock (batches) isRunning = false;
            }
        }

        /// <summary>Logs an exception of callback, so that later callbacks still run.</summary>
        public static void RunCallback(Action callback)
        {
            try
            {
                callback();
            }
            catch (Exception error)
            {
                Console.Error.WriteLine($"a worldcut callback has failed: {error}");
            }
        }

        private void InvokeUnlessDisposed<T>(Action<T>? callback, T argument)
        {
            if (!isDisposed) callback?.Invoke(argument);
        }

        private void PostCallback(Action callback, int charCount, bool startsBatch)
        {
            lock (batches)
            {
                if (charCount > 0 && queuedCharCount >= MaxQueuedCharCount) return;
                startsBatch |= openBatch == null;
                if (startsBatch) batches.Enqueue(openBatch = new());
                openBatch!.Add((callback, charCount));
                queuedCharCount += charCount;
            }
            if (startsBatch) context?.Post(_ => RunBatch(), null);
        }

        private void RunBatch()
        {
            lock (runLock)
            {
                foreach (var (callback, _) in TakeBatch()) RunCallback(callback);
            }
        }

        private List<(Action Callback, int CharCount)> TakeBatch()
        {
            lock (batches)
            {
                var batch = batches.Dequeue();
                if (batch == openBatch) openBatch = null;
                foreach (var (_, charCount) in batch) queuedCharCount -= charCount;
                return batch;
            }
        }
    }
}
