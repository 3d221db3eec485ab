//! The messages that tell a player's object about its client. The engine starts each as a timer, in
//! the commit that changes the connection, so it is saved, migrates, and waits out an overload.

use serde::{Deserialize, Serialize};

use super::{Game, MAX_TAG, Message};

/// A client has connected to an object that had none. Handle it with [`Game::add_handler`].
///
/// Nothing is reported if a connection replaces an open one, or attaches again after a rollback.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 120, crate = super)]
pub struct ClientConnected;

/// An object's client is gone. Handle it with [`Game::add_handler`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 121, crate = super)]
pub struct ClientDisconnected;

pub(super) fn register_presence(game: &mut Game) {
    game.add_type::<ClientConnected>();
    game.add_type::<ClientDisconnected>();
}
