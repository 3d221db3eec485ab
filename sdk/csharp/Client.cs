#nullable enable
using System;
using System.IO;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>
    /// A session of one actor. It reconnects by itself until it is disposed or refused. Its methods
    /// are thread-safe. I/O runs on the thread pool. Callbacks run on the synchronization context of
    /// ConnectAsync's caller, which in Unity is the main thread; an exception in one stops the client.
    /// </summary>
    public sealed class Client : IDisposable
    {
        private const double FirstReconnectDelayMs = 20;
        private const double MaxReconnectDelayMs = 1_000;
        private const int MaxSilenceFactor = 32;

        private readonly ClientOptions options;
        /// <summary>Also the lock for itself, stopReason, isPingDue and releasing hasOutput.</summary>
        private readonly Session session;
        private readonly Callbacks callbacks;
        private readonly SemaphoreSlim hasOutput = new(0);
        private readonly CancellationTokenSource stopping = new();
        private readonly TaskCompletionSource<bool> started =
            new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly ArraySegment<byte> receiveBuffer = new(new byte[8 << 10]);
        private double reconnectDelayMs = FirstReconnectDelayMs;
        /// <summary>Doubles after each silent connection, so that a large frame can cross a slow link.</summary>
        private int silenceFactor = 1;
        private ClientException? stopReason;
        private bool isPingDue;

        /// <summary>The reason, once the client has stopped and every action has its outcome.</summary>
        public Task<ClientException> Closed { get; }

        private Client(ClientOptions options)
        {
            this.options = options;
            session = new Session(options.ResubmitLost);
            callbacks = new Callbacks(options, error => Stop(new("closed", error.Message, error)));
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
            var json = Json.NormalizeAction(actionJson);
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                SignalOutput();
                return session.Submit(json);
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
                return Stop(error as ClientException ?? new("closed", error.Message, error));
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
            using var socket = new ClientWebSocket();
            using var ending = CancellationTokenSource.CreateLinkedTokenSource(stopping.Token);
            ending.CancelAfter(options.SilenceTimeout);
            await socket.ConnectAsync(gateway, ending.Token);
            ending.CancelAfter(Timeout.Infinite);
            var writer = WriteFramesAsync(socket, ending.Token);
            try
            {
                while (true) await WaitForLivenessAsync(socket, ending.Token);
            }
            finally
            {
                ending.Cancel();
                // Waits for the writer, and ignores its failure.
                await Task.WhenAny(writer);
            }
        }

        private async Task WriteFramesAsync(WebSocket socket, CancellationToken token)
        {
            string? frame;
            lock (session) frame = session.StartConnection(options.Token);
            while (true)
            {
                if (frame == null) await hasOutput.WaitAsync(token);
                else await socket.SendAsync(Encode(frame), WebSocketMessageType.Text, true, token);
                lock (session)
                {
                    frame = isPingDue ? "{\"type\":\"ping\"}" : session.PollFrame();
                    isPingDue = false;
                }
            }
        }

        private static ArraySegment<byte> Encode(string text) => new(Encoding.UTF8.GetBytes(text));

        private void SignalOutput()
        {
            if (hasOutput.CurrentCount == 0) hasOutput.Release();
        }

        private async Task WaitForLivenessAsync(WebSocket socket, CancellationToken token)
        {
            var reader = ReadUntilLivenessAsync(socket, token);
            var halfTimeout = TimeSpan.FromTicks(options.SilenceTimeout.Ticks * silenceFactor / 2);
            if (!await WaitForAsync(reader, halfTimeout))
            {
                lock (session)
                {
                    isPingDue = true;
                    SignalOutput();
                }
                // The reader must end before the next connection's begins.
                if (!await WaitForAsync(reader, halfTimeout))
                {
                    silenceFactor = Math.Min(silenceFactor * 2, MaxSilenceFactor);
                    socket.Abort();
                }
            }
            await reader;
        }

        /// <summary>A gateway that lost the archive manager may still send other frames.</summary>
        private async Task ReadUntilLivenessAsync(WebSocket socket, CancellationToken token)
        {
            while (true)
            {
                var type = HandleFrame(await ReceiveTextAsync(socket, token));
                if (type is "durable" or "pong") silenceFactor = 1;
                if (type is "sync" or "durable" or "pong") return;
            }
        }

        private async Task<string> ReceiveTextAsync(WebSocket socket, CancellationToken token)
        {
            using var message = new MemoryStream();
            WebSocketReceiveResult part;
            do
            {
                part = await socket.ReceiveAsync(receiveBuffer, token);
                if (part.CloseStatus != null) throw new IOException("the gateway closed the socket");
                message.Write(receiveBuffer.Array!, 0, part.Count);
            } while (!part.EndOfMessage);
            return Encoding.UTF8.GetString(message.ToArray());
        }

        /// <summary>Returns whether the task completed within the timeout.</summary>
        private static async Task<bool> WaitForAsync(Task task, TimeSpan timeout)
        {
            using var timer = new CancellationTokenSource();
            await Task.WhenAny(task, Task.Delay(timeout, timer.Token));
            timer.Cancel();
            return task.IsCompleted;
        }

        /// <summary>Returns the frame's type.</summary>
        private string? HandleFrame(string text)
        {
            var frame = Json.ParseFrame(text);
            var type = (string?)frame["type"];
            Sync? sync = null;
            lock (session)
            {
                if (stopReason != null) throw stopReason;
                switch (type)
                {
                    case "sync":
                        sync = session.HandleSync(frame);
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
                    case "error":
                        var code = (string)frame["code"]!;
                        if (code == "session_expired") session.Restart();
                        throw new ClientException(code, (string)frame["message"]!);
                }
            }
            if (sync != null)
            {
                callbacks.PostSync(sync);
                started.TrySetResult(true);
            }
            if (type == "update") callbacks.PostUpdate(text);
            return type;
        }
    }
}
