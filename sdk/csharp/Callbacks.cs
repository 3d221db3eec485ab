#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;

namespace Worldcut
{
    /// <summary>
    /// Runs OnSync and OnUpdate in order, on the synchronization context of its creator. The
    /// connection waits only for a notice of revoked actions, since in Unity that context runs once
    /// per frame, or not at all while a scene loads.
    /// </summary>
    internal sealed class Callbacks : IDisposable
    {
        /// <summary>Further updates are dropped, as a gateway drops those of a slow reader.</summary>
        private const int MaxQueuedCharCount = 4 << 20;
        /// <summary>The context's thread may be blocked on a later outcome.</summary>
        private static readonly TimeSpan NoticeTimeout = TimeSpan.FromSeconds(5);

        private readonly SynchronizationContext? context = SynchronizationContext.Current;
        private readonly ClientOptions options;
        /// <summary>Each batch has been posted once. Also the lock for the next two fields.</summary>
        private readonly Queue<List<(Action Callback, int CharCount)>> batches = new();
        /// <summary>The last of batches, until it starts.</summary>
        private List<(Action Callback, int CharCount)>? openBatch;
        private int queuedCharCount;
        /// <summary>Keeps the batches in order on a context with several threads.</summary>
        private readonly object runLock = new();
        private volatile bool isDisposed;

        public Callbacks(ClientOptions options) => this.options = options;

        /// <summary>
        /// A batch that was posted earlier would run before the outcomes that sync revokes. It waits for
        /// such a notice, since the game would apply that to a later outcome that another thread has read.
        /// </summary>
        public void PostSync(Sync sync)
        {
            PostCallback(() => options.OnSync?.Invoke(sync), 0, startsBatch: sync.RevokesActions);
            if (!sync.RevokesActions || options.OnSync == null) return;
            var hasRun = false;
            PostCallback(() => Volatile.Write(ref hasRun, true), 0, startsBatch: false);
            SpinWait.SpinUntil(() => Volatile.Read(ref hasRun) || isDisposed, NoticeTimeout);
        }

        public void PostUpdate(string text) =>
            PostCallback(() => options.OnUpdate?.Invoke(text), text.Length, startsBatch: false);

        /// <summary>Cancels the callbacks that have not started.</summary>
        public void Dispose() => isDisposed = true;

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
            if (!startsBatch) return;
            if (context == null) RunBatch();
            else context.Post(_ => RunBatch(), null);
        }

        private void RunBatch()
        {
            lock (runLock)
            {
                foreach (var (callback, _) in TakeBatch())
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
