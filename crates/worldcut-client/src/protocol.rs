//! The frames that clients and gateways exchange: one JSON object in each WebSocket text frame.
//! Only the frames of [`crate::view`] are binary.

use std::borrow::Cow;
use std::fmt;

use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::subscription::{ChangesFrame, Subscribe, SubscriptionId};

/// The deepest nesting of arrays and objects in a client frame, the frame itself included.
pub const MAX_NESTING_DEPTH: usize = 32;

/// A JSON value that is kept as text, because only the game knows its type.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Json(Box<RawValue>);

impl Json {
    /// Serializes `value`.
    pub fn from_value<T: Serialize + ?Sized>(value: &T) -> serde_json::Result<Self> {
        serde_json::value::to_raw_value(value).map(Self)
    }

    /// Deserializes the text as a `T`.
    pub fn parse<'a, T: Deserialize<'a>>(&'a self) -> serde_json::Result<T> {
        serde_json::from_str(self.as_str())
    }

    /// Returns the JSON text.
    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    /// Returns the JSON text as UTF-8.
    pub fn into_bytes(self) -> Bytes {
        Box::<str>::from(self.0).into_boxed_bytes().into()
    }
}

impl From<serde_json::Value> for Json {
    fn from(value: serde_json::Value) -> Self {
        Self::from_value(&value).expect("a Value is valid JSON")
    }
}

impl PartialEq for Json {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl fmt::Debug for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// A frame from a client to a gateway.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ClientFrame {
    /// Opens or resumes a session. It is the first frame of a connection.
    Hello(Hello),
    /// Submits an action.
    Action(Action),
    /// Sends an input.
    Input(InputFrame),
    /// Starts a subscription.
    Subscribe(Box<Subscribe>),
    /// Ends a subscription.
    Unsubscribe {
        /// That of the [`Subscribe`].
        id: SubscriptionId,
    },
    /// Asks for [`GatewayFrame::Pong`]. Browsers cannot send WebSocket pings.
    Ping,
}

/// The first frame of every connection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The signed token that names the actor and its rights.
    pub token: String,
    /// The client's own id for this run of actions, the same across reconnects.
    pub session: String,
    /// The client has seen `durable` for every action up to this one.
    #[serde(default)]
    pub ack_seq: u64,
    /// The highest [`Durable::snapshot`] that the client has seen since its last notice of a restore or
    /// a lost history. With it, the cluster can tell whether a cold start has lost durable actions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durable_epoch: Option<u64>,
    /// The `resume` of the last [`SyncFrame`], if there was one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume: Option<String>,
    /// The last `resume` of the evicted session that this one succeeds, until this one's first
    /// [`SyncFrame`]. The client then displaces no later login, and misses no restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_resume: Option<String>,
    /// Asks for [`GatewayFrame::Affinity`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub affinity: bool,
    /// The `location` of the [`AffinityHint`] that this connection follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub location: Option<u16>,
    /// Asks for views as [`GatewayFrame::View`] instead of [`GatewayFrame::Update`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub binary_views: bool,
    /// Lets the gateway send a large [`GatewayFrame::View`] as [`crate::view::Fragments`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub view_fragments: bool,
    /// The client sends a WebSocket frame at least every 30 s, and asks for no WebSocket pings.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub heartbeats: bool,
}

/// A request to run one of the game's action handlers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Action {
    /// The generation of the last [`SyncFrame`]. An action of an older one is dropped.
    pub generation: u32,
    /// The action's sequence number in its session.
    pub seq: u64,
    /// The client has seen `durable` for every action up to this one.
    #[serde(default)]
    pub ack_seq: u64,
    /// An object with the action's `kind` and fields.
    pub action: Json,
}

/// The most bytes of JSON in an input.
pub const MAX_INPUT_BYTES: usize = 4 << 10;

/// A request to run one of the game's input handlers. It has no result, and a later one may overtake it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputFrame {
    /// The generation of the last [`SyncFrame`]. An input of another one is dropped.
    pub generation: u32,
    /// The input runs only if this is above that of every input that has run in the session.
    pub number: u64,
    /// An object with the input's `kind` and fields.
    pub input: Json,
}

/// A frame from a gateway to a client.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum GatewayFrame {
    /// Says where the session continues.
    Sync(SyncFrame),
    /// Reports an action's provisional result.
    Result(ResultFrame),
    /// Makes results final.
    Durable(Durable),
    /// Has rows or messages of a subscription.
    Changes(Box<ChangesFrame>),
    /// Says why the gateway stops serving the connection.
    Error(GatewayError),
    /// Suggests another gateway.
    Affinity(AffinityHint),
    /// The gateway is running and in contact with the cluster.
    Pong,
    /// A whole `update` frame, as the server encoded it.
    #[serde(skip)]
    Update(Bytes),
    /// A binary keyframe or difference for [`crate::view::View`], or a fragment of one.
    #[serde(skip)]
    View(Bytes),
}

/// Names the gateway on the actor's machine, whose results arrive sooner. A client may ignore it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AffinityHint {
    /// That gateway's URL.
    pub url: String,
    /// An opaque value for [`Hello::location`], with which that gateway finds the actor at once.
    pub location: u16,
}

impl AffinityHint {
    /// Returns whether the hint names `trusted_url`. A client connects only to a URL of its own
    /// configuration, so that no hint can redirect its token or remove TLS.
    pub fn matches_url(&self, trusted_url: &str) -> bool {
        self.url.trim_end_matches('/').eq_ignore_ascii_case(trusted_url.trim_end_matches('/'))
    }
}

/// Sent after `hello` and after each rollback.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncFrame {
    /// The generation that later actions must name.
    pub generation: u32,
    /// Actions from this one on are lost. Earlier ones get `result` and `durable` again.
    pub next_seq: u64,
    /// The id of the object on which the session's actions run.
    pub actor: String,
    /// An opaque value for [`Hello::resume`], with which a new connection continues the session.
    pub resume: String,
    /// The world has gone back to this snapshot, so the session starts afresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<u64>,
    /// With `restored`: the actions from this one on had not started in that snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revoked_seq: Option<u64>,
    /// This generation has undone nothing of the one before it, as after a patch. The results of that
    /// one still hold, and its actions from `next_seq` on never started.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lossless: bool,
}

/// An action's result, which is provisional until a [`Durable`] names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "FlatResult", try_from = "FlatResult")]
pub struct ResultFrame {
    /// The action's sequence number.
    pub seq: u64,
    /// What the action returned, and in which epoch.
    pub result: ActionResult,
}

/// What an action returned. It is provisional until `durable`.
#[derive(Clone, Debug, PartialEq)]
pub struct ActionResult {
    /// The epoch in which the action started. Restoring an earlier snapshot revokes the action.
    pub start_epoch: u64,
    /// The epoch in which the action finished.
    pub epoch: u64,
    /// The handler's reply or error.
    pub value: Result<Json, ActionError>,
    /// The action succeeded, but this error has replaced its reply by `null`.
    pub value_error: Option<Box<ActionError>>,
}

/// The failure of one action, such as `insufficient_funds`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ActionError {
    /// The kind of error, for programs.
    pub code: String,
    /// The cause, for logs.
    pub message: String,
}

/// Makes the results of `seqs` final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Durable {
    /// The results are in every snapshot from this id on, and in no earlier one.
    pub snapshot: u64,
    /// The sequence numbers of the actions.
    pub seqs: Vec<u64>,
}

/// The reason why a gateway stops serving a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code:?}: {message}")]
pub struct GatewayError {
    /// The kind of error, for programs.
    pub code: ErrorCode,
    /// The cause, for logs.
    pub message: String,
    /// With [`ErrorCode::SessionExpired`]: the world may lack any of the session's durable actions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub history_lost: bool,
    /// With [`ErrorCode::Full`]: how long to wait before the next login.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl GatewayError {
    /// Creates an error of kind `code`.
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        Self { code, message: message.to_string(), history_lost: false, retry_after_ms: None }
    }
}

/// Why a gateway stops serving a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The token is invalid or expired, its actor does not exist, or the player is banned or kicked.
    Unauthorized,
    /// A frame broke the protocol or one of its limits.
    Malformed,
    /// The gateway cannot serve the connection now.
    Overloaded,
    /// The session was evicted, so the outcomes of its unacknowledged actions are unknown. See
    /// also [`GatewayError::history_lost`].
    SessionExpired,
    /// The actor has a newer connection.
    Replaced,
    /// The gateway has too many connections to take one that follows an [`AffinityHint`].
    Declined,
    /// The world takes no further login. See [`GatewayError::retry_after_ms`].
    Full,
    /// A code that a later version added.
    #[serde(other)]
    Other,
}

impl ErrorCode {
    /// Returns whether a reconnect would fail again, or would displace the actor's newer client.
    pub fn is_fatal(self) -> bool {
        matches!(self, Self::Unauthorized | Self::Malformed | Self::Replaced | Self::Full)
    }
}

impl ClientFrame {
    /// Returns the frame as JSON text.
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("a frame is valid JSON")
    }

    /// Ignores unknown fields. An unknown type is an error.
    pub fn decode(text: &str) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Unsubscribe {
            id: SubscriptionId,
        }
        if exceeds_nesting_depth(text) {
            let message = format!("the frame is nested more than {MAX_NESTING_DEPTH} levels deep");
            return Err(serde_json::Error::custom(message));
        }
        match &*decode_type(text.as_bytes())? {
            "hello" => serde_json::from_str(text).map(Self::Hello),
            "action" => serde_json::from_str(text).map(Self::Action),
            "ping" => Ok(Self::Ping),
            "input" => serde_json::from_str(text).map(Self::Input),
            "subscribe" => serde_json::from_str(text).map(Self::Subscribe),
            "unsubscribe" => {
                serde_json::from_str(text).map(|Unsubscribe { id }| Self::Unsubscribe { id })
            }
            other => {
                let types = &["hello", "action", "input", "subscribe", "unsubscribe", "ping"];
                Err(serde_json::Error::unknown_variant(other, types))
            }
        }
    }
}

impl GatewayFrame {
    /// Returns the payload of the frame's WebSocket message.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Update(frame) | Self::View(frame) => frame.clone(),
            _ => serde_json::to_vec(self).expect("a frame is valid JSON").into(),
        }
    }

    /// Returns whether the frame shows that the gateway is in contact with the archive manager.
    /// Results and updates do not: a partition may leave a gateway with some of the servers.
    pub fn proves_liveness(&self) -> bool {
        matches!(self, Self::Sync(_) | Self::Durable(_) | Self::Pong)
    }

    /// Returns whether the frame, as the first answer to the `hello` of a move, shows that the
    /// previous connection is still the actor's.
    pub fn refuses_move(&self) -> bool {
        let Self::Error(error) = self else { return false };
        matches!(error.code, ErrorCode::Unauthorized | ErrorCode::Declined)
    }

    /// Ignores unknown fields, and returns `None` for an unknown type.
    pub fn decode(frame: Bytes) -> serde_json::Result<Option<Self>> {
        // Most frames are views, which are passed on without being parsed.
        if crate::view::is_view_frame(&frame) {
            return Ok(Some(Self::View(frame)));
        }
        if frame.starts_with(br#"{"type":"update""#) {
            return Ok(Some(Self::Update(frame)));
        }
        Ok(Some(match &*decode_type(&frame)? {
            "sync" => Self::Sync(serde_json::from_slice(&frame)?),
            "result" => Self::Result(serde_json::from_slice(&frame)?),
            "durable" => Self::Durable(serde_json::from_slice(&frame)?),
            "error" => Self::Error(serde_json::from_slice(&frame)?),
            "changes" => Self::Changes(serde_json::from_slice(&frame)?),
            "affinity" => Self::Affinity(serde_json::from_slice(&frame)?),
            "pong" => Self::Pong,
            "update" => Self::Update(frame.clone()),
            _ => return Ok(None),
        }))
    }
}

/// Reads `type` in a pass of its own: serde's tagged enums cannot deserialize a [`RawValue`].
fn decode_type(frame: &[u8]) -> serde_json::Result<Cow<'_, str>> {
    #[derive(Deserialize)]
    #[serde(expecting = "an object with a `type`")]
    struct Header<'a> {
        #[serde(borrow)]
        r#type: Cow<'a, str>,
    }
    // The caller parses all of a frame with one of these types, and so finds any error in the rest.
    let name =
        frame.strip_prefix(br#"{"type":""#).and_then(|it| it.split(|byte| *byte == b'"').next());
    let frequent_types = ["action", "result", "durable", "input", "changes"];
    if let Some(name) = frequent_types.into_iter().find(|it| Some(it.as_bytes()) == name) {
        return Ok(name.into());
    }
    serde_json::from_slice::<Header>(frame).map(|header| header.r#type)
}

fn exceeds_nesting_depth(text: &str) -> bool {
    // The compiler vectorizes this count, and nearly every frame has few brackets.
    if text.bytes().filter(|byte| matches!(byte, b'[' | b'{')).count() <= MAX_NESTING_DEPTH {
        return false;
    }
    let (mut depth, mut is_in_string) = (0, false);
    let mut bytes = text.bytes();
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => drop(bytes.next()),
            (b'[' | b'{', false) if depth == MAX_NESTING_DEPTH => return true,
            (b'[' | b'{', false) => depth += 1,
            (b']' | b'}', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    false
}

/// The JSON layout of a [`ResultFrame`].
#[derive(Serialize, Deserialize)]
struct FlatResult {
    seq: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    start_epoch: Option<u64>,
    epoch: u64,
    ok: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ActionError>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_error: Option<Box<ActionError>>,
}

impl From<ResultFrame> for FlatResult {
    fn from(ResultFrame { seq, result }: ResultFrame) -> Self {
        let ActionResult { start_epoch, epoch, value, value_error } = result;
        let (value, error) = value.map_or_else(|error| (None, Some(error)), |it| (Some(it), None));
        let start_epoch = (start_epoch != epoch).then_some(start_epoch);
        Self { seq, start_epoch, epoch, ok: error.is_none(), value, error, value_error }
    }
}

impl TryFrom<FlatResult> for ResultFrame {
    type Error = &'static str;

    fn try_from(flat: FlatResult) -> Result<Self, Self::Error> {
        let value = match flat.ok {
            true => Ok(flat.value.unwrap_or_default()),
            false => Err(flat.error.ok_or("a result with `ok: false` has no `error`")?),
        };
        let FlatResult { seq, epoch, value_error, .. } = flat;
        let start_epoch = flat.start_epoch.unwrap_or(epoch);
        Ok(Self { seq, result: ActionResult { start_epoch, epoch, value, value_error } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_gateway_frame(text: &'static str) -> Option<GatewayFrame> {
        GatewayFrame::decode(text.into()).unwrap()
    }

    #[test]
    fn documented_frames_round_trip_exactly() {
        for text in [
            r#"{"type":"hello","token":"t","session":"abc","ack_seq":0}"#,
            r#"{"type":"hello","token":"t","session":"abc","ack_seq":3,"resume":"r"}"#,
            r#"{"type":"action","generation":1,"seq":1,"ack_seq":0,"action":{"kind":"inspect"}}"#,
            r#"{"type":"hello","token":"t","session":"a","ack_seq":0,"affinity":true,"location":7}"#,
            r#"{"type":"input","generation":1,"number":9,"input":{"kind":"move"}}"#,
            r#"{"type":"subscribe","generation":1,"id":0,"name":"orders","object":"7","last_key":"9"}"#,
            r#"{"type":"unsubscribe","id":0}"#,
            r#"{"type":"ping"}"#,
        ] {
            assert_eq!(ClientFrame::decode(text).unwrap().encode(), text);
        }
        for text in [
            r#"{"type":"sync","generation":1,"next_seq":1,"actor":"7","resume":"r"}"#,
            r#"{"type":"sync","generation":2,"next_seq":1,"actor":"7","resume":"r","restored":9}"#,
            r#"{"type":"result","seq":1,"epoch":17,"ok":true,"value":{"amount":5}}"#,
            r#"{"type":"result","seq":1,"epoch":17,"ok":true,"value":null}"#,
            r#"{"type":"result","seq":1,"epoch":17,"ok":false,"error":{"code":"c","message":"m"}}"#,
            r#"{"type":"result","seq":1,"start_epoch":15,"epoch":17,"ok":true,"value":null,"value_error":{"code":"c","message":"m"}}"#,
            r#"{"type":"sync","generation":2,"next_seq":1,"actor":"7","resume":"r","restored":9,"revoked_seq":4}"#,
            r#"{"type":"error","code":"session_expired","message":"m","history_lost":true}"#,
            r#"{"type":"durable","snapshot":17,"seqs":[1]}"#,
            r#"{"type":"error","code":"session_expired","message":"m"}"#,
            r#"{"type":"affinity","url":"wss://a.example:7410","location":7}"#,
            r#"{"type":"changes","id":0,"keyframe":true,"rows":{"0":100}}"#,
            r#"{"type":"changes","id":0,"rows":{"1":null},"removed":["0"]}"#,
            r#"{"type":"changes","id":1,"stream":"55","seq":3,"messages":["hello",null]}"#,
            r#"{"type":"pong"}"#,
            r#"{"tick":3,"type":"update"}"#,
        ] {
            assert_eq!(decode_gateway_frame(text).unwrap().encode(), text);
        }
    }

    #[test]
    fn a_client_ignores_unknown_types_fields_and_codes() {
        assert_eq!(decode_gateway_frame(r#"{"type":"weather","seq":"x"}"#), None);
        let frame = decode_gateway_frame(r#"{"type":"error","code":"new","message":"m","x":[]}"#);
        assert_eq!(frame, Some(GatewayFrame::Error(GatewayError::new(ErrorCode::Other, "m"))));
    }

    #[test]
    fn nesting_is_limited_outside_strings_only() {
        let decode_action = |action: String| {
            ClientFrame::decode(&format!(
                r#"{{"type":"action","generation":1,"seq":1,"action":{action}}}"#
            ))
        };
        let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(decode_action(nest_arrays(MAX_NESTING_DEPTH - 1)).is_ok());
        assert!(decode_action(nest_arrays(MAX_NESTING_DEPTH)).is_err());
        assert!(decode_action(format!(r#""\"{}""#, nest_arrays(100))).is_ok());
    }
}
