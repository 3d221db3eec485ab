//! A multi-server game world engine that saves consistent snapshots many times a second.
//!
//! A game registers its types and handlers and calls [`run_cli`], which gives its binary the whole
//! command line. The modules are for tools that drive a cluster themselves.
//!
//! Start with [`Game`], which registers handlers, and [`Context`], which is what a handler can do.
//! [`testing::TestWorld`] runs a game in a unit test. `docs/game-api.md` is the full guide.
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use worldcut::{Currency, Game, Message, Pocket, ShardId};
//!
//! #[derive(Serialize, Deserialize, Message)]
//! #[worldcut(tag = 1, reply = u64)]
//! struct Dig;
//!
//! fn register(game: &mut Game) {
//!     game.add_action("dig", |cx, Dig| {
//!         cx.mint_currency(Currency::GOLD, 3, 0)?;
//!         cx.reply(cx.get_balance(Pocket::Main, Currency::GOLD))
//!     });
//! }
//!
//! // A binary's `main` would be `worldcut::run_cli(register)`.
//! let mut world = worldcut::testing::TestWorld::new(register);
//! let miner = world.create_object(ShardId(0), "player", |_| Ok(()));
//! assert_eq!(world.run_action(miner, serde_json::json!({"kind": "dig"})).unwrap(), 3);
//! ```

#![warn(missing_docs, unreachable_pub)]

pub mod admin;
mod backup;
pub mod cli;
pub mod cluster;
mod gateway;
pub mod runtime;
pub mod token;
#[doc(hidden)]
pub mod websocket;

pub use cli::{Cli, run_cli};
pub use worldcut_core::api::*;
pub use worldcut_core::testing;

/// Compiles and runs the Rust blocks of the guide.
#[cfg(doctest)]
#[doc = include_str!("../game-api.md")]
struct GameApiGuide;

#[cfg(doctest)]
#[doc = include_str!("../spaces.md")]
#[doc = include_str!("../collections.md")]
#[doc = include_str!("../jobs-and-resources.md")]
#[doc = include_str!("../loading.md")]
struct FeatureGuides;
