#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Worldcut
{
    /// <summary>Finds a gateway that answers, however many others are silent.</summary>
    internal sealed class GatewaySelector
    {
        private readonly Timeouts timeouts;
        /// <summary>A random, cyclic order, because a list usually has the gateways of one zone together.</summary>
        private Uri[] gateways;

        public GatewaySelector(IEnumerable<Uri> gateways, Timeouts timeouts, Random random)
        {
            this.gateways = gateways.OrderBy(_ => random.Next()).ToArray();
            this.timeouts = timeouts;
        }

        /// <summary>
        /// Starts a handshake with the next gateway, and a further one after each handshake interval in which
        /// none has succeeded. Returns the first open socket, or throws the last error once none is pending.
        /// </summary>
        public async Task<GatewaySocket> RaceHandshakesAsync(CancellationToken token)
        {
            using var ending = CancellationTokenSource.CreateLinkedTokenSource(token);
            var pending = new Dictionary<Task, (GatewaySocket Socket, int Index)>();
            var (interval, nextIndex) = (Task.CompletedTask, 0);
            try
            {
                while (true)
                {
                    var finished = await Task.WhenAny(nextIndex < gateways.Length ? pending.Keys.Append(interval) : pending.Keys);
                    token.ThrowIfCancellationRequested();
                    if (!pending.TryGetValue(finished, out var handshake))
                    {
                        var (socket, timeout) = (new GatewaySocket(), TimeSpan.FromMilliseconds(timeouts.GetHandshakeTimeout()));
                        pending.Add(socket.ConnectAsync(gateways[nextIndex], timeout, ending.Token), (socket, nextIndex++));
                        interval = Task.Delay(TimeSpan.FromMilliseconds(timeouts.GetHandshakeInterval()), ending.Token);
                        continue;
                    }
                    pending.Remove(finished);
                    var isOpen = finished.Exception == null && !finished.IsCanceled;
                    if (isOpen) timeouts.RecordHandshake();
                    else handshake.Socket.Dispose();
                    if (finished.IsCanceled) timeouts.RecordHandshakeTimeout();
                    if (!isOpen && pending.Count > 0) continue;
                    gateways = gateways.Skip(handshake.Index + 1).Concat(gateways.Take(handshake.Index + 1)).ToArray();
                    await finished;
                    return handshake.Socket;
                }
            }
            finally
            {
                ending.Cancel();
                foreach (var entry in pending)
                {
                    entry.Value.Socket.Dispose();
                    // Observes the failure of the abandoned handshake.
                    _ = entry.Key.ContinueWith(task => task.Exception, TaskScheduler.Default);
                }
            }
        }
    }
}
