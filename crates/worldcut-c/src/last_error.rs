//! The calling thread's last failure. It has no destructor, since exit handlers run after those.

use std::cell::RefCell;
use std::ffi::c_char;

use worldcut_client::ActionError;

use crate::events::convert_text;

/// A longer code or message is truncated.
const MAX_TEXT_BYTES: usize = 1_023;

type Buffer = RefCell<[u8; MAX_TEXT_BYTES + 1]>;

thread_local! {
    static CODE: Buffer = const { RefCell::new([0; _]) };
    static MESSAGE: Buffer = const { RefCell::new([0; _]) };
}

pub(crate) fn record_error(error: &ActionError) {
    CODE.with(|buffer| write_text(buffer, &error.code));
    MESSAGE.with(|buffer| write_text(buffer, &error.message));
}

pub(crate) fn get_code() -> *const c_char {
    CODE.with(|buffer| buffer.as_ptr().cast())
}

pub(crate) fn get_message() -> *const c_char {
    MESSAGE.with(|buffer| buffer.as_ptr().cast())
}

fn write_text(buffer: &Buffer, text: &str) {
    let text = convert_text(text).into_string().expect("`text` is UTF-8");
    let length = text.floor_char_boundary(MAX_TEXT_BYTES);
    let mut buffer = buffer.borrow_mut();
    buffer[..length].copy_from_slice(&text.as_bytes()[..length]);
    buffer[length] = 0;
}
