#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;

namespace Worldcut
{
    /// <summary>
    /// Runs OnSync and OnUpdate in order, on the synchronization context of its creator. The
    /// connection never waits for that context, which in Unity runs once per frame, or not at all
    /// while a scene loads.
    /// </summary>
    internal sealed class Callbacks : IDisposable
    {
        /// <summary>Further updates are dropped, as a gateway drops those of a slow reader.</summary>
        private const int MaxQueuedCharCount = 4 << 20;

        private readonly SynchronizationContext? context = SynchronizationContext.Current;
        private readonly ClientOptions options;
        /// <summary>Also the lock for queuedCharCount and isScheduled.</summary>
        private readonly Queue<Action> queue = new();
        private int queuedCharCount;
        private bool isScheduled;
        private volatile bool isDisposed;

        public Callbacks(ClientOptions options) => this.options = options;

        public void PostSync(Sync sync) => PostCallback(() => options.OnSync?.Invoke(sync), 0);

        public void PostUpdate(string text) =>
            PostCallback(() => options.OnUpdate?.Invoke(text), text.Length);

        /// <summary>Cancels the callbacks that have not started.</summary>
        public void Dispose() => isDisposed = true;

        private void PostCallback(Action callback, int charCount)
        {
            lock (queue)
            {
                if (charCount > 0 && queuedCharCount >= MaxQueuedCharCount) return;
                queue.Enqueue(callback);
                queuedCharCount += charCount;
                if (isScheduled) return;
                isScheduled = true;
            }
            ScheduleBatch();
        }

        private void ScheduleBatch()
        {
            if (context == null) RunBatch();
            else context.Post(_ => RunBatch(), null);
        }

        private void RunBatch()
        {
            Action[] batch;
            lock (queue)
            {
                (batch, queuedCharCount) = (queue.ToArray(), 0);
                queue.Clear();
            }
            foreach (var callback in batch)
            {
                try
                {
                    if (!isDisposed) callback();
                }
                catch (Exception error)
                {
                    Console.Error.WriteLine($"a worldcut callback has failed: {error}");
                }
            }
            lock (queue)
            {
                isScheduled = queue.Count > 0;
                if (!isScheduled) return;
            }
            ScheduleBatch();
        }
    }
}
