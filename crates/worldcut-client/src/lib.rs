//! The worldcut client protocol and Rust SDK.
//!
//! [`Client`] plays one actor. It reconnects by itself, and follows each action from its
//! provisional result to its final [`Outcome`]:
//!
//! ```no_run
//! use serde_json::json;
//! use worldcut_client::{Client, ClientOptions, Outcome};
//!
//! # async fn pay(token: String) -> Result<(), worldcut_client::ClientError> {
//! let gateways = vec!["ws://127.0.0.1:7410".to_owned()];
//! let client = Client::connect(ClientOptions::new(gateways, token)).await?;
//! let mut payment = client.submit(&json!({"kind": "pay", "to": "7", "amount": 10})).await?;
//! println!("provisional: {:?}", payment.wait_for_result().await);
//! match payment.wait_for_outcome().await {
//!     Outcome::Durable(result) => println!("saved: {:?}", result.value),
//!     Outcome::Lost | Outcome::Revoked => println!("nothing was paid"),
//!     Outcome::Unknown => println!("check the balance"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A restore can revoke a durable action. A game that records outcomes therefore reads them, and
//! their revisions, from [`Client::subscribe_outcomes`].
//!
//! [`Session`] is the same logic without I/O, for callers that bring their own sockets, and
//! [`protocol`] has the frames.

#![warn(missing_docs, unreachable_pub)]

#[cfg(feature = "async")]
mod client;
#[cfg(feature = "async")]
mod events;
#[cfg(feature = "async")]
mod handle;
mod outcomes;
pub mod protocol;
#[cfg(feature = "async")]
pub mod selection;
mod session;
pub mod subscription;
#[cfg(feature = "async")]
pub mod tcp;
#[cfg(feature = "async")]
mod timeouts;
pub mod view;
#[cfg(feature = "async")]
mod worker;

#[cfg(feature = "async")]
pub use client::{Client, ClientError, ClientOptions, OutcomeStream};
#[cfg(feature = "async")]
pub use handle::ActionHandle;
pub use outcomes::OutcomeEvent;
pub use protocol::{ActionError, ActionResult, ErrorCode, GatewayError, Json};
pub use session::{ActionId, Event, Outcome, ProtocolError, Session, SessionOptions};
pub use subscription::{Changes, Subscription, SubscriptionOptions};
