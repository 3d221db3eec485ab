//! Game data that every handler can read, and that an operator replaces for the whole world at one
//! cut (`journal/decisions/resources.md`). Each zone object stores a copy of every replaced value.

mod replacement;

use std::any::{Any, type_name};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{RowKey, Typed, tag};

use self::replacement::{Activation, COORDINATOR, Replace, ReplaceInTurn};
use super::{
    Context, Error, Game, MAX_TAG, Message, Origin, Outcome, Result, Step, Stored, TypedExt, Zone,
};
use crate::world::{Executor, Shard};

/// The most bytes in the stored form of a resource that an operator sets.
pub const MAX_RESOURCE_BYTES: usize = 256 << 10;

/// The same for all such resources together.
pub const MAX_TOTAL_RESOURCE_BYTES: usize = 2 << 20;

type VersionedBytes = (u16, Vec<u8>);
type SharedValue = Arc<dyn Any + Send + Sync>;

pub(super) struct ResourceType {
    name: &'static str,
    default: SharedValue,
    /// The last revision that was read, and its value.
    cache: Mutex<Option<(u64, SharedValue)>>,
    /// Returns the version and the stored form of a JSON value.
    encode_json: fn(&Game, Json) -> Result<VersionedBytes>,
    read_json: fn(&Context) -> Result<String>,
}

/// The value of a [`tag::RESOURCE`] row, and of [`RowKey::NEXT_RESOURCE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ResourceRow<'a> {
    /// A unique id, so no two values share it, even across rollbacks.
    revision: u64,
    tag: u32,
    /// `None` stands for the game's default.
    #[serde(borrow)]
    pub value: Option<Typed<'a>>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 220, crate = crate::api)]
struct ReplaceResource {
    name: String,
    /// `None` restores the default.
    value: Option<Json>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 221, reply = String, crate = crate::api)]
struct ReadResource {
    name: String,
}

/// Reads the JSON of a resource from the byte at `offset` on, since the whole may exceed a reply's limit.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 228, reply = ResourcePage, crate = crate::api)]
struct ReadResourcePage {
    name: String,
    offset: usize,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = MAX_TAG + 229, crate = crate::api)]
struct ResourcePage {
    json: String,
    is_last: bool,
    /// Of the whole JSON, so that the reader notices a replacement between two pages.
    hash: u64,
}

fn read_resource_page(cx: &mut Context, action: ReadResourcePage) -> Outcome<ReadResourcePage> {
    /// A reply escapes each byte at most once more.
    const PAGE_BYTES: usize = super::MAX_MESSAGE_BYTES / 4;
    let json = (cx.game.find_resource(&action.name)?.1.read_json)(cx)?;
    let rest = json.get(action.offset..).unwrap_or_default();
    let page = &rest[..rest.floor_char_boundary(PAGE_BYTES)];
    let hash = xxhash_rust::xxh3::xxh3_64(json.as_bytes());
    cx.reply(ResourcePage { json: page.into(), is_last: page.len() == rest.len(), hash })
}

pub(super) fn register_resources(game: &mut Game) {
    game.add_operator_action("read_resource_page", read_resource_page);
    game.add_operator_action("replace_resource", replace_resource);
    game.add_operator_action("read_resource", |cx, ReadResource { name }| {
        let json = (cx.game.find_resource(&name)?.1.read_json)(cx)?;
        cx.reply(json)
    });
    replacement::register_messages(game);
}

fn replace_resource(cx: &mut Context, action: ReplaceResource) -> Outcome<ReplaceResource> {
    let (tag, resource) = cx.game.find_resource(&action.name)?;
    let value = action.value.map(|json| (resource.encode_json)(cx.game, json)).transpose()?;
    cx.call_coordinator(Replace { tag, value })
}

/// Refuses unknown fields, since a misspelled optional one would take its default in the whole world.
fn parse_resource<R: Stored>(json: Json) -> Result<R, String> {
    let mut unknown_path = None;
    let mut record_path =
        |path: serde_ignored::Path| _ = unknown_path.get_or_insert_with(|| path.to_string());
    let deserializer = serde_ignored::Deserializer::new(json, &mut record_path);
    let value =
        serde_path_to_error::deserialize(deserializer).map_err(|error| error.to_string())?;
    unknown_path.map_or(Ok(value), |path| Err(format!("unknown field {path}")))
}

impl Game {
    /// Registers a resource, which has the value `default` until an operator replaces it with
    /// `resource set NAME`. To refuse invalid values, check them in `R`'s `Deserialize`.
    ///
    /// # Panics
    /// If another resource has `name` or the type `R`.
    pub fn add_resource<R: Stored + Send + Sync>(&mut self, name: &'static str, default: R) {
        self.add_type::<R>();
        let resource = ResourceType {
            name,
            default: Arc::new(default),
            cache: Mutex::default(),
            encode_json: |game, json| {
                let value = parse_resource::<R>(json).map_err(|cause| {
                    let message = format!("invalid {}: {cause}", type_name::<R>());
                    Error::new(Error::INVALID_ACTION, message)
                })?;
                let mut bytes = Vec::new();
                game.encode_value(&value, &mut bytes);
                Ok((R::VERSION, bytes))
            },
            read_json: |context| {
                serde_json::to_string(&*context.get_resource::<R>()?)
                    .map_err(|error| Error::new(Error::INTERNAL, error.to_string()))
            },
        };
        let is_new =
            self.find_resource(name).is_err() && self.resources.insert(R::TAG, resource).is_none();
        assert!(is_new, "resource {name} of type {} is registered twice", type_name::<R>());
    }

    fn get_resource_type<R: Stored>(&self) -> &ResourceType {
        let resource = self.resources.get(&R::TAG).filter(|resource| resource.default.is::<R>());
        resource.unwrap_or_else(|| {
            panic!("call `game.add_resource::<{}>` before using it", type_name::<R>())
        })
    }

    fn find_resource(&self, name: &str) -> Result<(u32, &ResourceType)> {
        let found = self.resources.iter().find(|(_, resource)| resource.name == name);
        found.map(|(tag, resource)| (*tag, resource)).ok_or_else(|| {
            let mut names = Vec::from_iter(self.resources.values().map(|resource| resource.name));
            names.sort_unstable();
            Error::new(
                Error::NOT_FOUND,
                format!("the game has no resource {name:?}; it has {names:?}"),
            )
        })
    }
}

impl Context<'_> {
    /// Returns the resource `R`. All handlers of one epoch see the same value, on every server.
    ///
    /// While `R` is being replaced, this can fail with `overloaded` if the engine's own messages take
    /// longer than 16 cuts, or just after a rollback.
    ///
    /// # Panics
    /// If `R` is not registered with [`Game::add_resource`].
    pub fn get_resource<R: Stored + Send + Sync>(&self) -> Result<Arc<R>> {
        self.shard.read_resource(self.game, self.executor)
    }

    /// Replaces the resource `R` in the whole world, as `resource set` does. The handler's reply follows
    /// once `value` applies.
    ///
    /// If another replacement is under way, an action's reply is `overloaded`. Any other handler's
    /// replacement waits, and fails with `overloaded` only if a later one of `R` supersedes it.
    ///
    /// # Panics
    /// If `R` is not registered with [`Game::add_resource`].
    pub fn replace_resource<R: Stored + Send + Sync>(&mut self, value: &R) -> Result<Step<()>> {
        self.game.get_resource_type::<R>();
        let mut bytes = Vec::new();
        self.game.encode_value(value, &mut bytes);
        self.call_coordinator(Replace { tag: R::TAG, value: Some((R::VERSION, bytes)) })
    }

    fn call_coordinator(&mut self, request: Replace) -> Result<Step<()>> {
        let byte_count = request.value.as_ref().map_or(0, |(_, bytes)| bytes.len());
        super::check_size("a resource", byte_count, MAX_RESOURCE_BYTES)?;
        let coordinator = ObjectId::from_zone(COORDINATOR);
        match self.origin {
            Origin::Action { .. } => self.call(coordinator, request, &[]),
            _ => self.call(coordinator, ReplaceInTurn(request), &[]),
        }
    }
}

impl Zone<'_> {
    /// Like [`Context::get_resource`].
    pub fn get_resource<R: Stored + Send + Sync>(&self) -> Result<Arc<R>> {
        self.dispatcher.shard.read_resource(self.dispatcher.game, self.dispatcher.executor)
    }
}

impl Shard {
    fn read_resource<R: Stored + Send + Sync>(
        &self,
        game: &Game,
        executor: &Executor,
    ) -> Result<Arc<R>> {
        let resource = game.get_resource_type::<R>();
        let value = match self.find_resource_row(R::TAG, executor)? {
            Some(ResourceRow { revision, value: Some(stored), .. }) => {
                let lock_cache =
                    || resource.cache.lock().expect("no game code runs under this lock");
                let cached = lock_cache().clone().filter(|(cached, _)| *cached == revision);
                match cached {
                    Some((_, value)) => value,
                    None => {
                        let value: SharedValue = Arc::new(stored.decode::<R>()?);
                        let _old_value = lock_cache().replace((revision, value.clone()));
                        value
                    }
                }
            }
            _ => resource.default.clone(),
        };
        Ok(value.downcast().expect("the default has this type too"))
    }

    /// Returns the row that holds the resource with `type_tag` in the current epoch, if one does.
    fn find_resource_row(
        &self,
        type_tag: u32,
        executor: &Executor,
    ) -> Result<Option<ResourceRow<'_>>> {
        let zone = self.table.get_object(ObjectId::from_zone(self.id)).expect("it never migrates");
        let decode_row =
            |key| zone.get_row(key).map(|row| codec::decode::<ResourceRow>(row)).transpose();
        let activation =
            zone.get_row(RowKey::RESOURCE_ACTIVATION).map(|row| codec::decode::<Activation>(row));
        if let Some(activation) =
            activation.transpose()?.filter(|it| executor.epoch >= it.first_epoch)
            && let Some(next) =
                decode_row(RowKey::NEXT_RESOURCE)?.filter(|next| next.tag == type_tag)
        {
            if !activation.is_decided {
                return Err(executor.refuse_call("the resource is being replaced"));
            }
            return Ok(Some(next));
        }
        Ok(decode_row(RowKey::new(tag::RESOURCE, type_tag.into()))?)
    }
}
