#nullable enable
using System;
using System.IO;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>A WebSocket that carries whole text frames. Cancelling an operation aborts it.</summary>
    internal sealed class GatewaySocket : IDisposable
    {
        /// <summary>
        /// Heartbeats replace the gateway's WebSocket pings. ClientWebSocket answers a ping within a
        /// read, which fails on a reset connection and hides a buffered error frame.
        /// </summary>
        private static readonly TimeSpan HeartbeatInterval = TimeSpan.FromSeconds(20);

        private readonly ClientWebSocket socket = new() { Options = { KeepAliveInterval = HeartbeatInterval } };
        private readonly View view = new();
        private readonly ArraySegment<byte> receiveBuffer = new(new byte[8 << 10]);

        /// <summary>The size of the last message, as it was transferred.</summary>
        public int LastByteCount { get; private set; }

        public bool HasPartialFrame => view.HasPartialFrame;
        public bool HasPartialKeyframe => view.HasPartialKeyframe;

        public async Task ConnectAsync(Uri gateway, TimeSpan timeout, CancellationToken token)
        {
            using var timer = CancellationTokenSource.CreateLinkedTokenSource(token);
            timer.CancelAfter(timeout);
            await socket.ConnectAsync(gateway, timer.Token);
        }

        public Task SendTextAsync(string text, CancellationToken token)
        {
            var bytes = new ArraySegment<byte>(Encoding.UTF8.GetBytes(text));
            return socket.SendAsync(bytes, WebSocketMessageType.Text, true, token);
        }

        /// <summary>Returns a binary message as the update or fragment frame that it stands for.</summary>
        public async Task<string> ReceiveTextAsync(CancellationToken token)
        {
            using var message = new MemoryStream();
            WebSocketReceiveResult part;
            do
            {
                part = await socket.ReceiveAsync(receiveBuffer, token);
                if (part.CloseStatus != null) throw new IOException("the gateway closed the socket");
                message.Write(receiveBuffer.Array!, 0, part.Count);
            } while (!part.EndOfMessage);
            var (bytes, isText) = (message.ToArray(), part.MessageType == WebSocketMessageType.Text);
            LastByteCount = bytes.Length;
            return isText ? Encoding.UTF8.GetString(bytes) : view.AddMessage(bytes);
        }

        public void Dispose() => socket.Dispose();
    }
}
