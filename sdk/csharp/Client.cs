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
        private const double FirstReconnectDelayMs = 20;
        private const double MaxReconnectDelayMs = 1_000;
        private const int MaxSilenceFactor = 32;
        /// <summary>A frame of this size can take the whole silence timeout on a slow link.</summary>
        private const int LargeFrameBytes = 64 << 10;
        private const int MaxHandshakeFactor = 4;
        /// <summary>A gateway's own ping waits behind a view in parts, whose pongs cause a ping this often.</summary>
        private const long KeepaliveIntervalMs = 5_000;
        /// <summary>How long hints are ignored after a move, and after the start of one that fails.</summary>
        private const long MoveIntervalMs = 1_000;
        private const long FailedMoveIntervalMs = 30_000;

        private readonly ClientOptions options;
        /// <summary>Also the lock for itself, socket, stopReason, isPingDue and releasing hasOutput.</summary>
        private readonly Session session;
        private readonly Callbacks callbacks;
        private readonly SemaphoreSlim hasOutput = new(0);
        private readonly CancellationTokenSource stopping = new();
        private readonly TaskCompletionSource<bool> started =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly Stopwatch clock = Stopwatch.StartNew();
        private GatewaySocket socket = null!;
        private (GatewaySocket Target, Task Handshake, int Location)? pendingMove;
        private long nextMoveTimeMs, keepaliveTimeMs;
        private double reconnectDelayMs = FirstReconnectDelayMs;
        /// <summary>Doubles after each silent connection, so that a large frame can cross a slow link.</summary>
        private int silenceFactor = 1;
        /// <summary>Until then the factor stays: a keyframe follows a sync, and one large frame another.</summary>
        private TimeSpan silenceResetTime;
        private TimeSpan lastFrameTime;
        /// <summary>Doubles after each handshake that times out, until one succeeds.</summary>
        private int handshakeFactor = 1;
        private Sync? pendingSync;
        private ClientException? stopReason;
        private bool isPingDue;

        /// <summary>The reason, once the client has stopped and every action has its outcome.</summary>
        public Task<ClientException> Closed { get; }

        private Client(ClientOptions options)
        {
            this.options = options;
            session = new Session(options.ResubmitLost, affinity: options.Gateways.Count > 1);
            callbacks = new Callbacks(options);
            Closed = Task.Run(RunAsync);
        }

        /// <summary>Starts a new session, and waits until a gateway has accepted it.</summary>
        public static async Task<Client> ConnectAsync(ClientOptions options)
        {
            if (options.Gateways.Count == 0) throw new ArgumentException("Gateways is empty");
            var client = new Client(options);
            var settled = Task.WhenAny(client.started.Task, client.Closed);
            await WaitForAsync(settled, options.ConnectTimeout).ConfigureAwait(false);
            if (client.started.Task.IsCompleted) return client;
            var message = $"no gateway accepted the session within {options.ConnectTimeout}";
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
            }
            stopping.Cancel();
            return reason;
        }

        private async Task<ClientException> RunAsync()
        {
            var (random, gateways) = (new Random(Guid.NewGuid().GetHashCode()), options.Gateways);
            try
            {
                for (var index = random.Next(gateways.Count); ; index = (index + 1) % gateways.Count)
                {
                    try
                    {
                        await RunConnectionAsync(gateways[index]);
                    }
                    catch (Exception error) when (IsTransient(error)) { }
                    // The jitter spreads out the clients of a gateway that failed.
                    var delayMs = reconnectDelayMs * (0.5 + random.NextDouble() / 2);
                    await Task.Delay(TimeSpan.FromMilliseconds(delayMs), stopping.Token);
                    reconnectDelayMs = Math.Min(reconnectDelayMs * 2, MaxReconnectDelayMs);
                }
            }
            catch (Exception error)
            {
                var reason = Stop(error as ClientException ?? new("closed", error.Message, error));
                session.Completions.WaitForContinuations();
                return reason;
            }
        }

        private static bool IsTransient(Exception error) => error switch
        {
            // A reconnect would fail again, or displace the actor's newer client.
            ClientException { Code: "unauthorized" or "malformed" or "replaced" } => false,
            _ => error is ClientException or WebSocketException or IOException
                or OperationCanceledException or ObjectDisposedException,
        };

        private async Task RunConnectionAsync(Uri gateway)
        {
            using var ending = CancellationTokenSource.CreateLinkedTokenSource(stopping.Token);
            var writer = Task.CompletedTask;
            socket = new GatewaySocket();
            try
            {
                await OpenSocketAsync(gateway, ending.Token);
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

        private async Task OpenSocketAsync(Uri gateway, CancellationToken token)
        {
            var timeout = TimeSpan.FromTicks(options.SilenceTimeout.Ticks * handshakeFactor);
            try
            {
                await socket.ConnectAsync(gateway, timeout, token);
                handshakeFactor = 1;
            }
            catch (OperationCanceledException)
            {
                handshakeFactor = Math.Min(handshakeFactor * 2, MaxHandshakeFactor);
                throw;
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
            (isPingDue, keepaliveTimeMs) = (true, clock.ElapsedMilliseconds + KeepaliveIntervalMs);
            SignalOutput();
        }

        private void SignalOutput()
        {
            if (hasOutput.CurrentCount == 0) hasOutput.Release();
        }

        private async Task WaitForLivenessAsync(CancellationTokenSource ending)
        {
            var reader = ReadUntilLivenessAsync(ending.Token);
            var halfTimeout = TimeSpan.FromTicks(options.SilenceTimeout.Ticks * silenceFactor / 2);
            if (!await WaitForAsync(reader, halfTimeout))
            {
                lock (session) QueuePing();
                // The reader must end before the next connection's begins.
                if (!await WaitForAsync(reader, halfTimeout))
                {
                    silenceFactor = Math.Min(silenceFactor * 2, MaxSilenceFactor);
                    ending.Cancel();
                }
            }
            try
            {
                await reader;
            }
            finally
            {
                ReportPendingSync();
            }
        }

        /// <summary>A notice waits for the game, so this must run outside the silence timeout.</summary>
        private void ReportPendingSync()
        {
            if (pendingSync is not { } sync) return;
            pendingSync = null;
            if (sync.RevokesActions) session.Completions.WaitForReaders(sync);
            callbacks.PostSync(sync);
            started.TrySetResult(true);
        }

        /// <summary>A gateway that lost the archive manager may still send other frames.</summary>
        private async Task ReadUntilLivenessAsync(CancellationToken token)
        {
            while (true)
            {
                // The last fragment counts too, although it completes the frame.
                var (wasPartial, wasKeyframe) = (socket.HasPartialFrame, socket.HasPartialKeyframe);
                var type = HandleFrame(await ReceiveFrameAsync(token), token);
                var mayPrecedeLargeFrame = type == "sync" || socket.LastByteCount >= LargeFrameBytes
                    || wasKeyframe || socket.HasPartialKeyframe;
                // The next fragment will take as long.
                var isSlowFragment = (wasPartial || type == "fragment")
                    && (clock.Elapsed - lastFrameTime).Ticks >= options.SilenceTimeout.Ticks / 2;
                lastFrameTime = clock.Elapsed;
                if (mayPrecedeLargeFrame || isSlowFragment) silenceResetTime = clock.Elapsed + options.SilenceTimeout;
                if (type is "durable" or "pong" && clock.Elapsed >= silenceResetTime) silenceFactor = 1;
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
            if (pendingMove != null || clock.ElapsedMilliseconds < nextMoveTimeMs) return;
            Uri.TryCreate(hintedUrl, UriKind.Absolute, out var hinted);
            if (options.Gateways.FirstOrDefault(url => url == hinted) is not { } gateway) return;
            nextMoveTimeMs = clock.ElapsedMilliseconds + FailedMoveIntervalMs;
            var target = new GatewaySocket();
            pendingMove = (target, target.ConnectAsync(gateway, options.SilenceTimeout, token), location);
        }

        /// <summary>Returns the first frame from target, or null if that refuses the move.</summary>
        private async Task<string?> RequestMoveAsync(GatewaySocket target, int location, CancellationToken token)
        {
            string hello;
            lock (session) hello = session.StartMove(options.Token, location);
            await target.SendTextAsync(hello, token);
            var text = await target.ReceiveTextAsync(token);
            var answer = Json.ParseFrame(text);
            if ((string?)answer["type"] == "sync") nextMoveTimeMs = clock.ElapsedMilliseconds + MoveIntervalMs;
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
                        pendingSync = session.HandleSync(frame);
                        reconnectDelayMs = FirstReconnectDelayMs;
                        SignalOutput();
                        break;
                    case "result":
                        session.HandleResult(frame);
                        break;
                    case "durable":
                        session.HandleDurable(frame);
                        SignalOutput();
                        break;
                    case "pong" when clock.ElapsedMilliseconds >= keepaliveTimeMs:
                        QueuePing();
                        break;
                    case "error":
                        var code = (string)frame["code"]!;
                        if (code == "session_expired") session.Restart((bool?)frame["history_lost"] == true);
                        error = new ClientException(code, (string)frame["message"]!);
                        if (!IsTransient(error)) pendingSync = session.TakePendingNotice();
                        break;
                }
            }
            if (error != null) throw error;
            if (type == "update") callbacks.PostUpdate(text);
            if (type == "affinity") FollowHint((string)frame["url"]!, (int)frame["location"]!, token);
            return type;
        }
    }
}
