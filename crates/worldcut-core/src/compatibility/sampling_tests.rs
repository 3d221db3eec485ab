//! Patches that change a tuple after an element which rejects all of the tracer's own samples.

use std::cell::Cell;
use std::panic::resume_unwind;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use worldcut_protocol::archive::MessageLog;
use worldcut_protocol::ids::{NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::topology::WorldMap;

use super::CompatibilityReport;
use crate::api::repair::replace_component;
use crate::api::{Component, Context, Game, Message, Result, Stored};
use crate::world::{Dispatcher, Executor, Shard};

/// The zone object of shard 0.
const ZONE: ObjectId = ObjectId(0);

/// A text that starts with `PREFIX` and a hyphen.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Code<const PREFIX: char = 'C'>(String);

impl<const PREFIX: char> TryFrom<String> for Code<PREFIX> {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.starts_with(&format!("{PREFIX}-")).then_some(Self(text)).ok_or("no prefix")
    }
}

fn create_code<const PREFIX: char>() -> Code<PREFIX> {
    Code(format!("{PREFIX}-7"))
}

/// A component and a message with tag 1.
#[derive(Serialize, Deserialize)]
struct Coupon<T>(T);

trait Field: Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Field for T {}

impl<T: Field> Stored for Coupon<T> {
    const TAG: u32 = 1;
}

impl<T: Field> Component for Coupon<T> {
    type Key = ();
}

impl<T: Field> Message for Coupon<T> {
    type Reply = ();
}

fn build_game<T: Field>(executable_hash: u64) -> Game {
    let mut game = Game::new(serde_json::Value::Null);
    game.add_component::<Coupon<T>>();
    game.add_default_handler(|context, _: Coupon<T>| context.reply(()));
    game.set_build(executable_hash);
    game
}

fn create_executor() -> Executor {
    Executor::new(NodeId::new(Role::Server, 0), WorldMap::new(2, 1), 0, Default::default())
}

/// Returns a shard that a build with `T` has created, and on which it has run `handler`.
fn run_shard<T: Field>(handler: impl FnOnce(&mut Context) -> Result<()>) -> Shard {
    let game = build_game::<T>(0);
    let (mut shard, _) = Shard::create(ShardId(0), &game, create_executor());
    shard.record_build(&game);
    let mut dispatcher =
        Dispatcher { game: &game, shard: &mut shard, executor: &mut create_executor() };
    dispatcher.run_handler(ZONE, handler).unwrap();
    shard
}

fn store_value<T: Field>(value: T) -> Shard {
    run_shard::<T>(|context| {
        context.set((), Coupon(value));
        Ok(())
    })
}

/// Loads `shard` in a build with `T`. Returns the end of the check's failure, or an empty text.
fn install_build<T: Field>(shard: &mut Shard) -> String {
    let game = build_game::<T>(1);
    let rows = shard.table.list_rows().map(|(object, key, row)| (object, key, &row[..]));
    let report = CompatibilityReport::check_shard(&game, rows, &MessageLog::default()).unwrap();
    let failure = report.describe_failure().unwrap_or_default();
    if failure.is_empty() {
        shard.record_build(&game);
    }
    failure.rsplit(": ").next().unwrap().to_owned()
}

#[test]
fn a_change_is_found_after_a_tuple_element_that_rejects_every_sample() {
    let shard = &mut store_value::<(Code, u32)>((create_code(), 25));
    assert_eq!(install_build::<(Code, u32)>(shard), "");
    assert_eq!(install_build::<(Code, i32)>(shard), "`self.1` was u32 and is now i32");
}

#[test]
fn a_change_is_found_after_several_such_elements_and_in_a_variant_that_no_value_has() {
    type Nested<N> = (Code<'D'>, Vec<(Code, Code<'E'>, Result<u8, N>)>);
    let shard = &mut store_value::<Nested<u32>>((
        create_code(),
        vec![(create_code(), create_code(), Ok(1))],
    ));
    assert_eq!(install_build::<Nested<u32>>(shard), "");
    assert_eq!(
        install_build::<Nested<i32>>(shard),
        "`self.1.element.2.Err` was u32 and is now i32"
    );
}

#[test]
fn a_change_is_found_if_the_only_value_has_left_the_shard() {
    let coupon = Coupon::<(Code, u32)>((create_code(), 25));
    let send = |cx: &mut Context| cx.send(ObjectId::from_zone(ShardId(1)), coupon, &[]);
    let shard = &mut run_shard::<(Code, u32)>(send);
    assert_eq!(install_build::<(Code, u32)>(shard), "");
    assert_eq!(install_build::<(Code, i32)>(shard), "`self.1` was u32 and is now i32");
    assert_eq!(install_build::<(Code<'D'>, u32)>(shard), "`self.1` was u32 and is now unknown");
}

#[test]
fn a_change_is_found_if_only_the_new_build_rejects_every_sample() {
    let shard = &mut store_value(("C-7".to_owned(), 25u32));
    assert_eq!(install_build::<(Code, i32)>(shard), "`self.1` was u32 and is now i32");
    assert_eq!(install_build::<(Code, u32)>(shard), "");
}

#[test]
fn a_world_without_samples_loads_and_gets_them_from_its_values() {
    let row_key = RowKey::new(tag::FIRST_COMPONENT + 1, 0);
    let written = store_value::<(Code, u32)>((create_code(), 25));
    let shard = &mut run_shard::<(Code, u32)>(|_| Ok(()));
    shard.table.write_row(ZONE, row_key, written.table.get_row(ZONE, row_key).cloned());
    assert_eq!(install_build::<(Code, u32)>(shard), "");
    assert_eq!(install_build::<(Code, i32)>(shard), "`self.1` was u32 and is now i32");
}

#[test]
fn two_executables_share_a_world_only_if_their_layouts_need_no_samples() {
    #[derive(Serialize, Deserialize)]
    enum Rank {
        #[serde(alias = "Chief")]
        Leader,
    }

    fn can_share_world<T: Field>() -> bool {
        let [old, new] = [1, 2].map(|hash| build_game::<T>(hash).get_build().unwrap().type_hash);
        old == new
    }
    assert!(can_share_world::<(Rank, u32, Code)>());
    assert!(!can_share_world::<(Code, u32)>());
}

#[test]
fn a_change_is_found_after_a_validated_field_whose_type_other_fields_have_too() {
    fn parse_code<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
        <Code>::deserialize(deserializer).map(|code| code.0)
    }

    #[derive(Serialize, Deserialize)]
    enum Reward<N> {
        Letter(String, u8),
        Coupon(#[serde(deserialize_with = "parse_code")] String, N),
    }

    type Mail<N> = (String, Vec<Reward<N>>);
    let rewards = vec![Reward::Letter("text".into(), 1), Reward::Coupon("C-7".into(), 25)];
    let shard = &mut store_value::<Mail<u32>>(("title".into(), rewards));
    assert_eq!(install_build::<Mail<u32>>(shard), "");
    let failure = install_build::<Mail<i32>>(shard);
    assert_eq!(failure, "`self.1.element.Coupon.1` was u32 and is now i32");
}

#[test]
fn the_samples_that_a_first_write_tries_do_not_grow_with_the_fields_after_the_element() {
    thread_local!(static PANIC_COUNT: Cell<usize> = const { Cell::new(0) });

    #[derive(Serialize, Deserialize)]
    #[serde(from = "String")]
    struct Name(String);

    impl From<String> for Name {
        fn from(text: String) -> Self {
            if text != "sword" {
                PANIC_COUNT.set(PANIC_COUNT.get() + 1);
                resume_unwind(Box::new("the name is unknown"));
            }
            Self(text)
        }
    }

    fn count_panics<T: Field + Default>() -> usize {
        run_shard::<(Name, T)>(|context| {
            PANIC_COUNT.set(0);
            context.set((), Coupon((Name("sword".into()), T::default())));
            Ok(())
        });
        PANIC_COUNT.get()
    }
    assert_eq!(count_panics::<[u32; 32]>(), count_panics::<[u32; 2]>());
}

#[test]
fn a_change_is_found_if_a_repair_has_written_the_only_value() {
    let row_key = RowKey::new(tag::FIRST_COMPONENT + 1, 0);
    let written = store_value::<(Code, u32)>((create_code(), 25));
    let rows = [(0, written.table.get_row(ZONE, row_key).unwrap().to_vec())];
    let shard = &mut run_shard::<(Code, u32)>(|context| replace_component(context, 1, &rows));
    assert_eq!(install_build::<(Code, i32)>(shard), "`self.1` was u32 and is now i32");
}
