//! The registration of a game's stored types, and the checks of their tags.

use std::any::{TypeId, type_name};
use std::panic::catch_unwind;
use std::sync::Once;

use serde_json::Value as Json;
use worldcut_protocol::rows::Typed;

use super::{Blob, Component, Error, Game, Key, MAX_TAG, Result, Stored, TypedExt};
use crate::compatibility::TypeTracer;

/// What the engine knows about one of the game's stored types.
pub(crate) struct TypeEntry {
    id: TypeId,
    pub name: &'static str,
    pub version: u16,
    /// Fails unless the value decodes or upgrades.
    pub check_value: fn(Typed) -> Result<()>,
    pub convert_to_json: fn(Typed) -> Result<Vec<u8>>,
    /// `None` for a blob.
    pub tracer: Option<TypeTracer>,
    /// Completes when the log has said that a value has no JSON form for clients.
    pub json_warning: Once,
}

impl TypeEntry {
    pub(crate) fn is_blob(&self) -> bool {
        self.tracer.is_none()
    }
}

impl Game {
    /// Registers a stored type that no other registration names, such as an item's data.
    pub fn add_type<T: Stored>(&mut self) {
        self.check_tag::<T>();
        let check_value = |value: Typed| value.decode::<T>().map(drop);
        self.claim_tag::<T>(
            T::TAG,
            T::VERSION,
            Some(TypeTracer::new::<T>()),
            check_value,
            |value| {
                serde_json::to_vec(&value.decode::<T>()?)
                    .map_err(|error| Error::new(Error::INTERNAL, error.to_string()))
            },
        );
    }

    /// Returns whether the game has registered a type with `tag`.
    pub fn has_type(&self, tag: u32) -> bool {
        tag <= MAX_TAG && self.types.contains_key(&tag)
    }

    /// Registers a component type, so that objects can store it.
    pub fn add_component<C: Component>(&mut self) {
        const { assert!(C::TAG <= MAX_TAG, "the tag of a component is above MAX_TAG") };
        self.add_type::<C>();
        self.key_checks.insert(C::TAG, |key| C::Key::from_u64(key).to_u64() == key);
        let key_name = C::Key::STORED_NAME.map(|name| ((C::TAG, C::VERSION), name.to_owned()));
        self.signatures.keys.extend(key_name);
        const { assert!(!(C::VISIBLE && C::OWNER_ONLY), "a visible component is not owner_only") };
        self.visible_tags.extend(C::VISIBLE.then_some(C::TAG));
        self.owner_only_tags.extend(C::OWNER_ONLY.then_some(C::TAG));
        if C::VISIBLE || C::OWNER_ONLY {
            self.view_names.add_component(C::TAG, type_name::<C>());
        }
    }

    /// Registers a blob type, so that objects can store it.
    pub fn add_blob<B: Blob>(&mut self) {
        const { assert!(B::TAG <= MAX_TAG, "the tag of a blob is above MAX_TAG") };
        self.add_raw_type::<B>(B::TAG);
    }

    /// Registers `T` as the owner of the rows with `tag`, which hold raw bytes.
    pub(super) fn add_raw_type<T: 'static>(&mut self, tag: u32) {
        let convert_to_json = |value: Typed| Ok(Json::from(value.bytes.0).to_string().into());
        self.claim_tag::<T>(tag, 0, None, |_| Ok(()), convert_to_json);
    }

    /// Returns the type's name and the JSON form of a stored row of the component with `tag`. The
    /// name has its module path only if another type shares it.
    #[doc(hidden)]
    pub fn decode_component(&self, tag: u32, row: &[u8]) -> Result<(&'static str, Vec<u8>)> {
        let json = self.convert_to_json(Typed::from_row(tag, row)?)?;
        let path = self.types[&tag].name;
        let name = super::shorten_type_name(path);
        // The engine's own types are never components.
        let mut others =
            self.types.iter().filter(|(other, _)| **other != tag && **other <= MAX_TAG);
        let is_shared = others.any(|(_, entry)| super::shorten_type_name(entry.name) == name);
        Ok((if is_shared { path } else { name }, json))
    }

    /// Fails if the component with `tag` could not address a row with `key`.
    pub(crate) fn check_key(&self, tag: u32, key: u64) -> Result<()> {
        match self.key_checks.get(&tag) {
            Some(&is_valid) if !catch_unwind(|| is_valid(key)).unwrap_or(false) => Err(Error::new(
                Error::UNREADABLE,
                format!("its key type cannot hold the key {key}"),
            )),
            _ => Ok(()),
        }
    }

    /// Panics unless `T` has registered `tag` through `method`. The next build's check would refuse
    /// a world with a value of it.
    pub(crate) fn assert_registered<T: 'static>(&self, tag: u32, method: &str) {
        let name = type_name::<T>();
        assert!(self.check_tag_owner::<T>(tag), "call `game.{method}::<{name}>` before storing it");
    }

    fn claim_tag<T: 'static>(
        &mut self,
        tag: u32,
        version: u16,
        tracer: Option<TypeTracer>,
        check_value: fn(Typed) -> Result<()>,
        convert_to_json: fn(Typed) -> Result<Vec<u8>>,
    ) {
        let (id, name) = (TypeId::of::<T>(), type_name::<T>());
        let entry = TypeEntry {
            id,
            name,
            version,
            check_value,
            convert_to_json,
            tracer,
            json_warning: Once::new(),
        };
        self.reserve_tag::<T>(tag);
        self.types.entry(tag).or_insert(entry);
    }

    /// Panics if another type has `tag`.
    pub(super) fn reserve_tag<T: 'static>(&mut self, tag: u32) {
        let (id, name) = (TypeId::of::<T>(), type_name::<T>());
        let (owner_id, owner_name) = *self.tag_owners.entry(tag).or_insert((id, name));
        assert!(owner_id == id, "{name} and {owner_name} both have tag {tag}");
    }

    /// Panics if `T` has a tag that is reserved for the engine, and is not the engine's type.
    pub(super) fn check_tag<T: Stored>(&self) {
        if T::TAG > MAX_TAG && self.has_builtins {
            let owner = self.types.get(&T::TAG).map(|entry| entry.id);
            let name = type_name::<T>();
            assert!(owner == Some(TypeId::of::<T>()), "the tag of {name} is above MAX_TAG");
        }
    }

    /// Panics if values of `T` could be mistaken for those of the type that registered `tag`.
    /// Returns whether `T` is that type.
    pub(crate) fn check_tag_owner<T: 'static>(&self, tag: u32) -> bool {
        let name = type_name::<T>();
        let Some(owner) = self.types.get(&tag) else {
            assert!(tag <= MAX_TAG, "the tag of {name} is above MAX_TAG");
            return false;
        };
        assert!(owner.id == TypeId::of::<T>(), "{name} and {} both have tag {tag}", owner.name);
        true
    }

    /// Encodes `value` into `buffer`, unless another type has registered its tag.
    pub(crate) fn encode_value<'a, T: Stored>(
        &self,
        value: &T,
        buffer: &'a mut Vec<u8>,
    ) -> Typed<'a> {
        self.check_tag_owner::<T>(T::TAG);
        let encoded = Typed::encode(value, buffer);
        self.sampler.observe_value(encoded);
        encoded
    }

    /// Like [`Self::convert_to_json`], for a view, which has nobody to pass an error to.
    pub(crate) fn convert_for_client(&self, value: Typed) -> Option<Vec<u8>> {
        let TypeEntry { name, convert_to_json, json_warning, .. } = self.types.get(&value.tag)?;
        let log_error = |error: &Error| {
            json_warning
                .call_once(|| tracing::warn!(name, %error, "clients cannot receive a value"));
        };
        convert_to_json(value).inspect_err(log_error).ok()
    }

    pub(crate) fn convert_to_json(&self, value: Typed) -> Result<Vec<u8>> {
        let entry = self.types.get(&value.tag).ok_or_else(|| {
            Error::new(Error::UNREADABLE, format!("no registered type has tag {}", value.tag))
        })?;
        (entry.convert_to_json)(value)
    }
}
