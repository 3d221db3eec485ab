//! The worldcut client SDK for C and C++: a thin layer over [`worldcut_client::Client`].
//!
//! `include/worldcut.h` is generated from this crate, so its comments are written for C.
//!
//! # Safety
//! For every function, `client` is a result of `worldcut_connect` that has not been destroyed and that
//! no other thread is using, and each other pointer is NULL or valid for its type.

#![allow(unsafe_code, clippy::missing_safety_doc)]

mod events;
mod last_error;
mod threads;
mod types;

use std::cell::Cell;
use std::ffi::{CString, c_char};
use std::time::Duration;

use futures_util::FutureExt;
use worldcut_client::{ActionError, ClientError, ClientOptions, Json, SubscriptionOptions};

use self::events::{EventQueue, OwnedEvent, build_error, convert_error, convert_text, read_text};
use self::threads::{ClientRuntime, run_with_thread_locals};
pub use self::types::{Event, EventKind, Options, Status};

thread_local! {
    static RETRY_AFTER_MS: Cell<u64> = const { Cell::new(0) };
}

/// A session of one actor, with a thread of its own for the connection. Only one thread at a time may
/// call its functions. All strings are UTF-8.
pub struct Client {
    client: worldcut_client::Client,
    events: EventQueue,
    /// What the game's pointers refer to.
    last_event: Option<OwnedEvent>,
    last_rows: CString,
    next_subscription_id: u64,
    _runtime: ClientRuntime,
}

/// Returns `failure` and records the error if `call` fails.
fn run_call<T>(failure: T, call: impl FnOnce() -> Result<T, ActionError>) -> T {
    call().unwrap_or_else(|error| {
        last_error::record_error(&error);
        failure
    })
}

unsafe fn read_json(text: *const c_char) -> Result<Json, ActionError> {
    let text = unsafe { read_text("json", text) }?;
    serde_json::from_str(text)
        .map_err(|it| build_error("invalid_argument", format!("not JSON: {it}")))
}

unsafe fn read_options(options: &Options) -> Result<ClientOptions, ActionError> {
    let count = if options.gateways.is_null() { 0 } else { options.gateway_count };
    let read_url = |index| unsafe { read_text("gateways", *options.gateways.add(index)) };
    let gateways =
        (0..count).map(|index| read_url(index).map(String::from)).collect::<Result<_, _>>()?;
    let defaults =
        ClientOptions::new(gateways, unsafe { read_text("token", options.token) }?.into());
    let read_timeout =
        |timeout_ms: u32| (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
    Ok(ClientOptions {
        resubmit_lost: options.resubmit_lost,
        silence_timeout: read_timeout(options.silence_timeout_ms)
            .unwrap_or(defaults.silence_timeout),
        connect_timeout: read_timeout(options.connect_timeout_ms)
            .unwrap_or(defaults.connect_timeout),
        ..defaults
    })
}

/// Returns the code of the calling thread's last failure: that of a gateway's error, `unreachable`,
/// `invalid_argument`, `queue_full`, `protocol` or `closed`. It is valid until the next failure.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_get_error_code() -> *const c_char {
    last_error::get_code()
}

/// Like `worldcut_get_error_code`, for the failure's message.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_get_error_message() -> *const c_char {
    last_error::get_message()
}

/// After `worldcut_connect` has failed with the code `full`: how long to wait before the next call.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_get_retry_after_ms() -> u64 {
    RETRY_AFTER_MS.get()
}

/// Starts a new session, and blocks until a gateway has accepted it. Returns NULL on failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn worldcut_connect(options: Option<&Options>) -> Option<Box<Client>> {
    run_call(None, || {
        let options =
            options.ok_or_else(|| build_error("invalid_argument", "`options` is NULL"))?;
        let options = unsafe { read_options(options) }?;
        let connection = run_with_thread_locals(|| {
            let runtime = ClientRuntime::start()?;
            let client = runtime.block_on(worldcut_client::Client::connect(options));
            std::io::Result::Ok((runtime, client))
        });
        let (runtime, client) = connection.map_err(|error| build_error("unreachable", error))?;
        if let Err(ClientError::Refused(refusal)) = &client {
            RETRY_AFTER_MS.set(refusal.retry_after_ms.unwrap_or(0));
        }
        let client = client.map_err(convert_error)?;
        Ok(Some(Box::new(Client {
            events: EventQueue::new(client.subscribe_outcomes()),
            client,
            last_event: None,
            last_rows: CString::default(),
            next_subscription_id: 0,
            _runtime: runtime,
        })))
    })
}

/// Ends the session and frees `client`, which may be NULL. Actions without an outcome get none.
/// It waits at most 100 ms for the client's threads. One that resolves a host name can outlast that.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_destroy_client(client: Option<Box<Client>>) {
    drop(client);
}

/// Returns the next event, or NULL if there is none now. It never blocks. No outcome is dropped,
/// however seldom the game polls; old updates are, and a subscription's changes are merged.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_poll_event(client: &mut Client) -> Option<&Event> {
    client.last_event = run_with_thread_locals(|| client.events.pop_event(&client.client));
    client.last_event.as_ref().map(|owned| &owned.event)
}

/// Queues an action, and returns its id. Returns -1 if `json` is invalid, 16,384 actions have no
/// outcome, or the client has stopped.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn worldcut_submit_action(client: &mut Client, json: *const c_char) -> i64 {
    run_call(-1, || {
        let submission = client.client.submit(&unsafe { read_json(json) }?).now_or_never();
        let full = || build_error("queue_full", "the session has too many unfinished actions");
        let handle = submission.ok_or_else(full)?.map_err(convert_error)?;
        let id = handle.get_id();
        client.events.add_action(handle);
        Ok(id.cast_signed())
    })
}

/// Frees the memory of the finished actions below `action_id`, which then get no revision.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_forget_outcomes_before(client: &mut Client, action_id: u64) {
    client.client.forget_outcomes_before(action_id);
}

/// Sends an input, which replaces any that is unsent. Returns the number that views echo, or -1.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn worldcut_send_input(client: &mut Client, json: *const c_char) -> i64 {
    run_call(-1, || {
        let number = client.client.send_input(&unsafe { read_json(json) }?);
        number.map(u64::cast_signed).map_err(convert_error)
    })
}

/// Subscribes to `name` of `object`, or of the client's own actor if that is NULL. For all rows, pass
/// the keys 0 and UINT64_MAX. Returns the subscription's id, or -1.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn worldcut_subscribe(
    client: &mut Client,
    name: *const c_char,
    object: *const c_char,
    first_key: u64,
    last_key: u64,
) -> i64 {
    run_call(-1, || {
        let object = (!object.is_null()).then(|| unsafe { read_text("object", object) });
        let options = SubscriptionOptions {
            name: unsafe { read_text("name", name) }?.into(),
            object: object.transpose()?.map(String::from),
            first_key: Some(first_key),
            last_key: Some(last_key),
        };
        let id = client.next_subscription_id;
        client.next_subscription_id += 1;
        client.events.subscriptions.insert(id, client.client.subscribe(options));
        Ok(id.cast_signed())
    })
}

/// Returns a JSON object with all rows of a subscription, which can be ahead of its unread event.
/// It is valid until the next call. Returns NULL for an unknown id.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_get_rows(client: &mut Client, subscription_id: u64) -> *const c_char {
    let Some(subscription) = client.events.subscriptions.get(&subscription_id) else {
        return std::ptr::null();
    };
    let json = serde_json::to_string(&subscription.copy_rows()).expect("the rows are JSON");
    client.last_rows = convert_text(&json);
    client.last_rows.as_ptr()
}

/// Ends a subscription and frees its rows. Call it also for one that has ended with an error.
#[unsafe(no_mangle)]
pub extern "C" fn worldcut_unsubscribe(client: &mut Client, subscription_id: u64) {
    client.events.remove_subscription(subscription_id);
}

/// Replaces the token for later reconnects. Returns false if `token` is invalid text.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn worldcut_set_token(client: &mut Client, token: *const c_char) -> bool {
    run_call(false, || {
        client.client.set_token(unsafe { read_text("token", token) }?.into());
        Ok(true)
    })
}
