#nullable enable
using System;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>
    /// A session of one actor. It reconnects by itself until it is disposed or refused. Its methods
    /// are thread-safe. I/O runs on the thread pool. Callbacks run on the synchronization context of
    /// ConnectAsync's caller, which in Unity is the main thread. Their exceptions go to Console.Error.
    /// </summary>
    public sealed class Client : IDisposable
    {
        private readonly ClientOptions options;
        /// <summary>Also the lock for itself, outcomes, subscriptions, socket, stopReason, isPingDue and releasing hasOutput.</summary>
        private readonly Session session;
        private readonly OutcomeLog outcomes;
        private readonly Subscriptions subscriptions;
        private readonly Callbacks callbacks;
        private readonly SemaphoreSlim hasOutput = new(0);
        private readonly CancellationTokenSource stopping = new();
        private readonly TaskCompletionSource<bool> started =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly Timeouts timeouts;
        private readonly Stopwatch clock = Stopwatch.StartNew();
        private GatewaySocket socket = null!;
        private (GatewaySocket Target, Task Handshake, int Location)? pendingMove;
        private bool hasSynced;
        private ClientException? stopReason;
        private bool isPingDue;

        /// <summary>The reason, once the client has stopped and every action has its outcome.</summary>
        public Task<ClientException> Closed { get; }

        private Client(ClientOptions options)
        {
            this.options = options;
            timeouts = new Timeouts(Timeouts.LimitTimeout(options.SilenceTimeout).TotalMilliseconds);
            callbacks = new Callbacks(options);
            outcomes = new OutcomeLog(options.OnOutcome == null ? null : callbacks.PostOutcome);
            subscriptions = new Subscriptions(callbacks.PostChanges);
            session = new Session(options.ResubmitLost, affinity: options.Gateways.Count > 1, outcomes, subscriptions);
            Closed = Task.Run(RunAsync);
        }

        /// <summary>Starts a new session, and waits until a gateway has accepted it.</summary>
        public static async Task<Client> ConnectAsync(ClientOptions options)
        {
            if (options.Gateways.Count == 0) throw new ArgumentException("Gateways is empty");
            var client = new Client(options);
            var settled = Task.WhenAny(client.started.Task, client.Closed);
            var timeout = Timeouts.LimitTimeout(options.ConnectTimeout);
            await WaitForAsync(settled, timeout).ConfigureAwait(false);
            if (client.started.Task.IsCompleted) return client;
            var message = $"no gateway accepted the session within {timeout}";
            throw client.Stop(new ClientException("unreachable", message));
        }

        /// <summary>Queues an action. Actions start in the order of submission.</summary>
        /// <exception cref="ArgumentException">actionJson is not valid JSON.</exception>
        /// <exception cref="ClientException">The client has stopped.</exception>
        /// <exception cref="InvalidOperationException">16,384 actions are unfinished.</exception>
        public ActionHandle Submit(string actionJson)
        {
            Json.CheckAction(actionJson);
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                SignalOutput();
                return session.Submit(actionJson);
            }
        }

        /// <summary>Sends an input, which replaces any that is unsent. Returns the number that views echo.</summary>
        /// <exception cref="ArgumentException">inputJson is not valid JSON, or has over 4 KiB.</exception>
        /// <exception cref="ClientException">The client has stopped.</exception>
        public long SendInput(string inputJson)
        {
            Json.CheckAction(inputJson);
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                SignalOutput();
                return session.SetInput(inputJson);
            }
        }

        /// <summary>Starts a subscription.</summary>
        /// <exception cref="ClientException">The client has stopped.</exception>
        public Subscription Subscribe(SubscriptionOptions subscriptionOptions)
        {
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                SignalOutput();
                return subscriptions.AddSubscription(subscriptionOptions, Unsubscribe);
            }
        }

        private void Unsubscribe(long id)
        {
            lock (session)
            {
                subscriptions.RemoveSubscription(id);
                SignalOutput();
            }
        }

        /// <summary>Frees the finished actions below actionId. OnOutcome gets no revision of them.</summary>
        public void ForgetOutcomesBefore(long actionId)
        {
            lock (session) outcomes.ForgetOutcomesBefore(actionId);
        }

        /// <summary>Ends the session. Sent actions that are not durable finish as Unknown.</summary>
        public void Dispose()
        {
            callbacks.Dispose();
            Stop(new ClientException("closed", "the client was disposed"));
        }

        /// <summary>Returns the first reason that was given.</summary>
        private ClientException Stop(ClientException reason)
        {
            lock (session)
            {
                reason = stopReason ??= reason;
                session.Close();
                subscriptions.Close();
            }
            callbacks.RunQueued();
            stopping.Cancel();
            return reason;
        }

        private async Task<ClientException> RunAsync()
        {
            var random = new Random(Guid.NewGuid().GetHashCode());
            var selector = new GatewaySelector(options.Gateways, timeouts, random);
            try
            {
                while (true)
                {
                    try
                    {
                        socket = await selector.RaceHandshakesAsync(stopping.Token);
                        await RunConnectionAsync();
                    }
                    catch (Exception error) when (IsTransient(error)) { }
                    // The jitter spreads out the clients of a gateway that failed.
                    var delayMs = timeouts.TakeReconnectDelay() * (0.5 + random.NextDouble() / 2);
                    await Task.Delay(TimeSpan.FromMilliseconds(delayMs), stopping.Token);
                }
            }
            catch (Exception error)
            {
                return Stop(error as ClientException ?? new("closed", error.Message, error));
            }
        }

        private static bool IsTransient(Exception error) => error switch
        {
            // A reconnect would fail again, or displace the actor's newer client.
            ClientException { Code: "unauthorized" or "malformed" or "replaced" or "full" } => false,
            _ => error is ClientException or WebSocketException or IOException
                or OperationCanceledException or ObjectDisposedException,
        };

        private async Task RunConnectionAsync()
        {
            using var ending = CancellationTokenSource.CreateLinkedTokenSource(stopping.Token);
            var writer = Task.CompletedTask;
            try
            {
                writer = WriteFramesAsync(ending.Token);
                while (true) await WaitForLivenessAsync(ending);
            }
            finally
            {
                ending.Cancel();
                // Waits for the writer, and ignores its failure.
                await Task.WhenAny(writer);
                socket.Dispose();
                pendingMove?.Target.Dispose();
                pendingMove = null;
            }
        }

        private async Task WriteFramesAsync(CancellationToken token)
        {
            string? frame;
            var destination = socket;
            lock (session) frame = session.StartConnection(options.Token);
            while (true)
            {
                try
                {
                    if (frame == null) await hasOutput.WaitAsync(token);
                    else await destination.SendTextAsync(frame, token);
                }
                // A move has closed destination. The sync says which actions arrived.
                catch (Exception) when (destination != Volatile.Read(ref socket) && !token.IsCancellationRequested) { }
                lock (session)
                {
                    frame = isPingDue ? "{\"type\":\"ping\"}" : session.PollFrame();
                    (destination, isPingDue) = (socket, false);
                }
            }
        }

        private void QueuePing()
        {
            isPingDue = true;
            timeouts.RecordPing(clock.ElapsedMilliseconds);
            SignalOutput();
        }

        private void SignalOutput()
        {
            if (hasOutput.CurrentCount == 0) hasOutput.Release();
        }

        private async Task WaitForLivenessAsync(CancellationTokenSource ending)
        {
            var reader = ReadUntilLivenessAsync(ending.Token);
            var halfTimeout = TimeSpan.FromMilliseconds(timeouts.GetPingDelay());
            if (!await WaitForAsync(reader, halfTimeout))
            {
                lock (session) QueuePing();
                // The reader must end before the next connection's begins.
                if (!await WaitForAsync(reader, halfTimeout))
                {
                    timeouts.RecordSilence();
                    ending.Cancel();
                }
            }
            try
            {
                await reader;
            }
            finally
            {
                // The game's callbacks run outside the silence timeout.
                callbacks.RunQueued();
                if (hasSynced) started.TrySetResult(true);
            }
        }

        /// <summary>A gateway that lost the archive manager may still send other frames.</summary>
        private async Task ReadUntilLivenessAsync(CancellationToken token)
        {
            while (true)
            {
                // The last fragment counts as one too, and so does a frame between two fragments.
                var (wasPartial, wasKeyframe) = (socket.HasPartialFrame, socket.HasPartialKeyframe);
                var type = HandleFrame(await ReceiveFrameAsync(token), token);
                var isFragment = type != "sync" && (wasPartial || type == "fragment");
                var fragmentKind = wasKeyframe || socket.HasPartialKeyframe ? "keyframe_fragment" : "difference_fragment";
                timeouts.RecordFrame(clock.ElapsedMilliseconds, isFragment ? fragmentKind : type, socket.LastByteCount);
                if (type is "sync" or "durable" or "pong") return;
            }
        }

        /// <summary>Moves the session if the handshake of pendingMove succeeds meanwhile.</summary>
        private async Task<string> ReceiveFrameAsync(CancellationToken token)
        {
            var frame = socket.ReceiveTextAsync(token);
            if (pendingMove is var (target, handshake, location)
                && await Task.WhenAny(handshake, frame) == handshake)
            {
                var isOpen = handshake.Exception == null && !handshake.IsCanceled;
                var answer = isOpen ? await RequestMoveAsync(target, location, token) : null;
                pendingMove = null;
                if (answer != null)
                {
                    Interlocked.Exchange(ref socket, target).Dispose();
                    // Observes the failure of the abandoned read.
                    _ = frame.ContinueWith(task => task.Exception, TaskScheduler.Default);
                    return answer;
                }
                target.Dispose();
            }
            return await frame;
        }

        /// <summary>Connects only to a URL of Gateways, so no hint can redirect the token or remove TLS.</summary>
        private void FollowHint(string hintedUrl, int location, CancellationToken token)
        {
            if (pendingMove != null) return;
            Uri.TryCreate(hintedUrl, UriKind.Absolute, out var hinted);
            if (options.Gateways.FirstOrDefault(url => url == hinted) is not { } gateway) return;
            if (!timeouts.StartMove(clock.ElapsedMilliseconds)) return;
            var target = new GatewaySocket();
            var timeout = Timeouts.LimitTimeout(options.SilenceTimeout);
            pendingMove = (target, target.ConnectAsync(gateway, timeout, token), location);
        }

        /// <summary>Returns the first frame from target, or null if that refuses the move.</summary>
        private async Task<string?> RequestMoveAsync(GatewaySocket target, int location, CancellationToken token)
        {
            string hello;
            lock (session) hello = session.StartMove(options.Token, location);
            await target.SendTextAsync(hello, token);
            var text = await target.ReceiveTextAsync(token);
            var answer = Json.ParseFrame(text);
            if ((string?)answer["type"] == "sync") timeouts.FinishMove(clock.ElapsedMilliseconds);
            // After these errors, the previous connection is still the actor's.
            if ((string?)answer["code"] is not ("unauthorized" or "declined")) return text;
            lock (session)
            {
                session.CancelMove();
                SignalOutput();
            }
            return null;
        }

        /// <summary>Returns whether the task completed within the timeout.</summary>
        private static async Task<bool> WaitForAsync(Task task, TimeSpan timeout)
        {
            using var timer = new CancellationTokenSource();
            // A separate last timer lets a resumed process read its buffered frames first.
            var lastPart = TimeSpan.FromTicks(timeout.Ticks / 5);
            await Task.WhenAny(task, Task.Delay(timeout - lastPart, timer.Token));
            if (!task.IsCompleted) await Task.WhenAny(task, Task.Delay(lastPart, timer.Token));
            timer.Cancel();
            return task.IsCompleted;
        }

        /// <summary>Returns the frame's type.</summary>
        private string? HandleFrame(string text, CancellationToken token)
        {
            // Most frames are updates, which are passed on without being parsed.
            var isUpdate = text.StartsWith(View.UpdatePrefix, StringComparison.Ordinal);
            var frame = Json.ParseFrame(isUpdate ? View.UpdatePrefix + "}" : text);
            var type = (string?)frame["type"];
            ClientException? error = null;
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                switch (type)
                {
                    case "sync":
                        callbacks.PostSync(session.HandleSync(frame));
                        hasSynced = true;
                        SignalOutput();
                        break;
                    case "result":
                        session.HandleResult(frame);
                        break;
                    case "durable":
                        session.HandleDurable(frame);
                        SignalOutput();
                        break;
                    case "changes":
                        subscriptions.HandleFrame(frame);
                        break;
                    case "pong" when timeouts.IsKeepaliveDue(clock.ElapsedMilliseconds):
                        QueuePing();
                        break;
                    case "error":
                        var code = (string)frame["code"]!;
                        if (code == "session_expired") session.Restart((bool?)frame["history_lost"] == true);
                        error = new ClientException(code, (string)frame["message"]!);
                        if ((long?)frame["retry_after_ms"] is { } delayMs) error.RetryAfter = TimeSpan.FromMilliseconds(delayMs);
                        if (!IsTransient(error) && session.TakePendingNotice() is { } notice) callbacks.PostSync(notice);
                        break;
                }
            }
            if (error != null) throw error;
            if (type == "update") callbacks.PostUpdate(text);
            if (type is "update" or "changes") callbacks.RunQueued();
            if (type == "affinity") FollowHint((string)frame["url"]!, (int)frame["location"]!, token);
            return type;
        }
    }
}
