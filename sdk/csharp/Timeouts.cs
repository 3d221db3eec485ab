#nullable enable
using System;
using System.Threading;

namespace Worldcut
{
    /// <summary>
    /// When a client pings, gives up on a gateway, reconnects and moves. Times and durations are in
    /// milliseconds. sdk/conformance/timeouts/vectors.json specifies this for every SDK.
    /// </summary>
    internal sealed class Timeouts
    {
        private const double FirstReconnectDelayMs = 20;
        private const double MaxReconnectDelayMs = 1_000;
        private const int MaxSilenceFactor = 32;
        private const int MaxHandshakeFactor = 4;
        private const int HandshakesPerSilenceTimeout = 8;
        /// <summary>A frame of this size can take the whole silence timeout on a slow link.</summary>
        private const int LargeFrameBytes = 64 << 10;
        /// <summary>A gateway's own ping waits behind a view in parts, whose pongs cause a ping this often.</summary>
        private const double KeepaliveIntervalMs = 5_000;
        /// <summary>How long hints are ignored after a move, and after the start of one that fails.</summary>
        private const double MoveIntervalMs = 1_000;
        private const double FailedMoveIntervalMs = 30_000;
        /// <summary>A timer refuses over 2^31 ms, and MaxSilenceFactor times this is below that.</summary>
        private static readonly TimeSpan MaxTimeout = TimeSpan.FromHours(18);

        private readonly double silenceTimeoutMs;
        private double reconnectDelayMs = FirstReconnectDelayMs;
        /// <summary>Doubles after each handshake that times out, until one succeeds.</summary>
        private int handshakeFactor = 1;
        /// <summary>Doubles after each silent connection, so that a large frame can cross a slow link.</summary>
        private int silenceFactor = 1;
        /// <summary>Until then the factor stays: a keyframe follows a sync, and one large frame another.</summary>
        private double silenceResetTimeMs;
        private double lastFrameTimeMs, keepaliveTimeMs, nextMoveTimeMs;

        public Timeouts(double silenceTimeoutMs) => this.silenceTimeoutMs = silenceTimeoutMs;

        /// <summary>Returns the duration that timers use for an option's timeout, which may be infinite.</summary>
        public static TimeSpan LimitTimeout(TimeSpan timeout) =>
            timeout == Timeout.InfiniteTimeSpan || timeout > MaxTimeout ? MaxTimeout : timeout;

        /// <summary>Returns the longest delay before the next connection, and doubles the one after it.</summary>
        public double TakeReconnectDelay()
        {
            var delayMs = reconnectDelayMs;
            reconnectDelayMs = Math.Min(delayMs * 2, MaxReconnectDelayMs);
            return delayMs;
        }

        public double GetHandshakeTimeout() => silenceTimeoutMs * handshakeFactor;

        /// <summary>Returns how long a handshake is pending before one with the next gateway starts too.</summary>
        /// <remarks>It grows from the second failure on, or a near gateway that refuses would win every race.</remarks>
        public double GetHandshakeInterval()
        {
            var factor = Math.Max(reconnectDelayMs / (2 * FirstReconnectDelayMs), 1);
            return silenceTimeoutMs * Math.Min(factor / HandshakesPerSilenceTimeout, 1);
        }

        public void RecordHandshake() => handshakeFactor = 1;

        public void RecordHandshakeTimeout() => handshakeFactor = Math.Min(handshakeFactor * 2, MaxHandshakeFactor);

        /// <summary>Returns the silence after which a ping is sent, and the time for its answer.</summary>
        public double GetPingDelay() => silenceTimeoutMs * silenceFactor / 2;

        public void RecordSilence() => silenceFactor = Math.Min(silenceFactor * 2, MaxSilenceFactor);

        /// <summary>kind is the frame's type, "keyframe_fragment" or "difference_fragment".</summary>
        public void RecordFrame(double nowMs, string? kind, long byteCount)
        {
            // The next fragment will take as long.
            var isSlow = nowMs - lastFrameTimeMs >= silenceTimeoutMs / 2;
            lastFrameTimeMs = nowMs;
            if (kind == "sync") reconnectDelayMs = FirstReconnectDelayMs;
            var isLarge = byteCount >= LargeFrameBytes || kind == "keyframe_fragment";
            if (kind == "sync" || isLarge || (kind == "difference_fragment" && isSlow))
            {
                silenceResetTimeMs = nowMs + silenceTimeoutMs;
            }
            else if (kind is "durable" or "pong" && nowMs >= silenceResetTimeMs) silenceFactor = 1;
        }

        /// <summary>Returns whether a pong at nowMs is answered by a ping.</summary>
        public bool IsKeepaliveDue(double nowMs) => nowMs >= keepaliveTimeMs;

        public void RecordPing(double nowMs) => keepaliveTimeMs = nowMs + KeepaliveIntervalMs;

        /// <summary>Returns whether an affinity hint at nowMs is followed.</summary>
        public bool StartMove(double nowMs)
        {
            if (nowMs < nextMoveTimeMs) return false;
            nextMoveTimeMs = nowMs + FailedMoveIntervalMs;
            return true;
        }

        public void FinishMove(double nowMs) => nextMoveTimeMs = nowMs + MoveIntervalMs;
    }
}
