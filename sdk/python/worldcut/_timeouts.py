"""When a client pings, gives up on a gateway, reconnects and moves.

`sdk/conformance/timeouts/vectors.json` specifies this for every SDK.
"""

FIRST_RECONNECT_DELAY_S = 0.02
MAX_RECONNECT_DELAY_S = 1.0
MAX_SILENCE_FACTOR = 32
MAX_HANDSHAKE_FACTOR = 4
HANDSHAKES_PER_SILENCE_TIMEOUT = 8
# A frame of this size can take the whole silence timeout on a slow link.
LARGE_FRAME_BYTES = 64 << 10
# A gateway's own ping waits behind a view in parts, whose `pong`s cause a ping this often.
KEEPALIVE_INTERVAL_S = 5.0
# How long affinity hints are ignored after a move, and after the start of one that fails.
MOVE_INTERVAL_S = 1.0
FAILED_MOVE_INTERVAL_S = 30.0


class Timeouts:
    """Times and durations are in seconds."""

    def __init__(self, silence_timeout_s: float) -> None:
        self._silence_timeout_s = silence_timeout_s
        self._reconnect_delay_s = FIRST_RECONNECT_DELAY_S
        # Doubles after each handshake that times out, until one succeeds.
        self._handshake_factor = 1
        # Doubles after each silent connection, so that a large frame can cross a slow link.
        self._silence_factor = 1
        # Until then the factor stays: a keyframe follows a `sync`, and one large frame another.
        self._silence_reset_time_s = 0.0
        self._last_frame_time_s = 0.0
        self._keepalive_time_s = 0.0
        self._next_move_time_s = 0.0

    def take_reconnect_delay(self) -> float:
        """Returns the longest delay before the next connection, and doubles the one after it."""
        delay_s = self._reconnect_delay_s
        self._reconnect_delay_s = min(delay_s * 2, MAX_RECONNECT_DELAY_S)
        return delay_s

    def get_handshake_timeout(self) -> float:
        return self._silence_timeout_s * self._handshake_factor

    def get_handshake_interval(self) -> float:
        """Returns how long a handshake is pending before one with the next gateway starts too.

        It grows from the second failure on, or a near gateway that refuses would win every race.
        """
        factor = max(self._reconnect_delay_s / (2 * FIRST_RECONNECT_DELAY_S), 1)
        return self._silence_timeout_s * min(factor / HANDSHAKES_PER_SILENCE_TIMEOUT, 1)

    def record_handshake(self) -> None:
        self._handshake_factor = 1

    def record_handshake_timeout(self) -> None:
        self._handshake_factor = min(self._handshake_factor * 2, MAX_HANDSHAKE_FACTOR)

    def get_ping_delay(self) -> float:
        """Returns the silence after which a ping is sent, and the time for its answer."""
        return self._silence_timeout_s * self._silence_factor / 2

    def record_silence(self) -> None:
        self._silence_factor = min(self._silence_factor * 2, MAX_SILENCE_FACTOR)

    def record_frame(self, now_s: float, kind: str, byte_count: int) -> None:
        """`kind` is the frame's type, `keyframe_fragment` or `difference_fragment`."""
        # The next fragment will take as long.
        is_slow = now_s - self._last_frame_time_s >= self._silence_timeout_s / 2
        self._last_frame_time_s = now_s
        if kind == "sync":
            self._reconnect_delay_s = FIRST_RECONNECT_DELAY_S
        if (
            byte_count >= LARGE_FRAME_BYTES
            or kind in ("sync", "keyframe_fragment")
            or (kind == "difference_fragment" and is_slow)
        ):
            self._silence_reset_time_s = now_s + self._silence_timeout_s
        elif kind in ("durable", "pong") and now_s >= self._silence_reset_time_s:
            self._silence_factor = 1

    def is_keepalive_due(self, now_s: float) -> bool:
        """Returns whether a `pong` at `now_s` is answered by a ping."""
        return now_s >= self._keepalive_time_s

    def record_ping(self, now_s: float) -> None:
        self._keepalive_time_s = now_s + KEEPALIVE_INTERVAL_S

    def start_move(self, now_s: float) -> bool:
        """Returns whether an affinity hint at `now_s` is followed."""
        if is_due := now_s >= self._next_move_time_s:
            self._next_move_time_s = now_s + FAILED_MOVE_INTERVAL_S
        return is_due

    def finish_move(self, now_s: float) -> None:
        self._next_move_time_s = now_s + MOVE_INTERVAL_S
