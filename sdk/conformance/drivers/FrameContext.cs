#nullable enable
using System;
using System.Collections.Concurrent;
using System.Threading;
using System.Threading.Tasks;

/// <summary>Like Unity's context: work that is posted during one frame runs in the next.</summary>
sealed class FrameContext : SynchronizationContext
{
    /// <summary>Stops the frames, as loading a scene does.</summary>
    public static volatile bool IsPaused;

    private readonly ConcurrentQueue<Action> queue = new();

    public override void Post(SendOrPostCallback callback, object? state) =>
        queue.Enqueue(() => callback(state));

    public static void RunFrames(Func<Task> start, int framePeriodMs)
    {
        var context = new FrameContext();
        SetSynchronizationContext(context);
        var task = start();
        while (!task.IsCompleted)
        {
            Thread.Sleep(framePeriodMs);
            for (var count = context.queue.Count; count > 0 && !IsPaused; count--)
            {
                if (context.queue.TryDequeue(out var work)) work();
            }
        }
        task.GetAwaiter().GetResult();
    }
}
