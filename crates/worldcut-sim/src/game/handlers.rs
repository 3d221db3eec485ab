//! The test game's handlers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use worldcut_core::api::{
    Asset, Context, Currency, Error, Game, ItemId, MAX_VIEW_RADIUS, ObjectId, Outcome, Pocket,
    Position, Result, ShardId, Step, Zone,
};
use worldcut_derive::{Component, Message};

use super::work::{WorkClock, register_work, run_work};
use super::{
    Action, Behavior, CHEST_KIND, CONTINUATION_TAG, Canvas, CanvasDigest, Change, Effect,
    FINAL_STEP, FIRST_MESSAGE_TAG, Hop, INITIAL_GOLD, LastStage, NewId, Operation, PLAYER_KIND,
    Padding, Receipt, ReceiptCount, Stage, Visit, hash_canvas,
};
use crate::plan::Plan;

/// A currency that results do not account for, so it may end up unclaimed.
const SILVER: Currency = Currency(1);
/// The ledger's reason for everything that this game mints or destroys.
const REASON: u16 = 1;

#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    /// The first hop of `route` is the receiver.
    Receive {
        route: Vec<Hop>,
        parcel: Parcel,
    },
    ReleaseTip {
        to: ObjectId,
        amount: u64,
        is_credit: bool,
    },
    Wander {
        shards: Vec<ShardId>,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Parcel {
    amount: u64,
    item: Option<ItemId>,
}

impl Parcel {
    fn from_gold(amount: u64) -> Self {
        Self { amount, item: None }
    }

    fn list_assets(self) -> Vec<Asset> {
        let gold = Asset::Amount(Currency::GOLD, self.amount);
        [gold].into_iter().chain(self.item.map(Asset::Item)).collect()
    }

    /// `sign` is 1 if `player` gains the parcel, and -1 if it loses it.
    fn list_changes(self, player: ObjectId, sign: i64) -> Vec<Change> {
        let gold = Change::Gold(player, self.amount as i64 * sign);
        [gold].into_iter().chain(self.item.map(|item| Change::Item(player, item, sign))).collect()
    }
}

/// The continuation of the step `stage`, which sent `parcel`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = CONTINUATION_TAG, reply = Effect)]
struct Settle {
    stage: Stage,
    parcel: Parcel,
    new_id: Option<NewId>,
}

/// A chest's first message, and then its state.
#[derive(Clone, Copy, Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = FIRST_MESSAGE_TAG)]
struct Chest {
    owner: ObjectId,
    away: ShardId,
    lifetime_ticks: u64,
}

impl worldcut_core::api::Message for Chest {
    type Reply = ();
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 9)]
struct CloseChest;

/// `system_run_count` is incremented whenever a shard of the server ticks.
pub(crate) fn build_game(
    plan: &Arc<Plan>,
    system_run_count: Arc<AtomicU64>,
    clock: WorkClock,
) -> Game {
    let (mut game, plan) = (Game::new(serde_json::Value::Null), Arc::clone(plan));
    game.add_component::<Receipt>();
    game.add_component::<ReceiptCount>();
    game.add_component::<CanvasDigest>();
    game.add_component::<LastStage>();
    game.add_blob::<Canvas>();
    if plan.max_padding_bytes > 0 {
        game.add_blob::<Padding>();
    }
    if plan.uses_features {
        super::features::register_features(&mut game);
    }
    if plan.has_views {
        game.add_system(|zone| zone.refresh_views(MAX_VIEW_RADIUS, 1));
    }
    if plan.has_subscriptions {
        super::subscriptions::register_subscriptions(&mut game);
    }
    let (credit_count, loads_lazily) = (plan.credits_per_tick, plan.stream_delay.is_some());
    super::work::register_game_logic(&mut game, plan.costs, &clock);
    game.add_system(move |zone| (0..credit_count).for_each(|_| send_credit(zone)));
    game.set_genesis(move |zone| create_objects(zone, &plan));
    game.add_system(move |_| _ = system_run_count.fetch_add(1, Ordering::Relaxed));
    game.allow_zone_splits();
    if loads_lazily {
        game.allow_lazy_loading();
    }
    register_work(&mut game, &clock);
    game.add_action("run", move |cx, action| start_action(cx, action, &clock));
    game.add_handler(PLAYER_KIND, visit_player);
    game.add_continuation(settle_call);
    game.add_handler(CHEST_KIND, |cx, chest| {
        initialize_chest(cx, chest)?;
        cx.reply(())
    });
    game.add_handler(CHEST_KIND, visit_chest);
    game.add_handler(CHEST_KIND, close_chest);
    game.add_tick_handler(CHEST_KIND, move_chest);
    game
}

/// Half of the credits go to a uniformly chosen shard, and the others follow Zipf's law.
fn send_credit(zone: &mut Zone) {
    let (shard_count, random) = (zone.get_map().get_shard_count() as f64, zone.generate_random());
    let fraction = (random >> 32) as f64 / 2f64.powi(32);
    let index = match random.is_multiple_of(2) {
        true => shard_count * fraction,
        false => shard_count.powf(fraction) - 1.0,
    };
    // An overloaded server refuses the credit.
    _ = zone.run_handler(zone.get_zone_object(), |cx| {
        cx.mint_currency(SILVER, 1, REASON)?;
        let to = ObjectId::from_zone(ShardId(index as u16));
        cx.credit_assets(to, Pocket::Main, &[Asset::Amount(SILVER, 1)])
    });
}

fn create_objects(zone: &mut Zone, plan: &Plan) {
    let shard = zone.get_shard();
    for player in plan.list_player_objects().filter(|player| player.get_home() == shard) {
        let id = zone.create_object(PLAYER_KIND, |cx| {
            initialize_object(cx, plan)?;
            cx.mint_currency(Currency::GOLD, INITIAL_GOLD as u64, REASON)
        });
        assert_eq!(id, Ok(player));
    }
    for _ in 0..plan.get_statue_count() {
        zone.create_object("statue", |cx| initialize_object(cx, plan)).expect("its rows are valid");
    }
}

fn initialize_object(cx: &mut Context, plan: &Plan) -> Result<()> {
    // Random bytes do not compress.
    let words = std::iter::repeat_with(|| cx.generate_random().to_le_bytes());
    let canvas: Vec<_> = words.flatten().take(plan.canvas_bytes).collect();
    cx.set_blob::<Canvas>(0, &canvas);
    cx.set((), CanvasDigest(hash_canvas(&canvas)));
    let (shard, y) = (cx.get_shard(), (20 + cx.generate_random() % 60) as f32);
    let origin = cx.get_map().get_zone_origin(shard);
    // Players in shards 0 and 1 always see each other.
    let x = if shard.0.is_multiple_of(2) { 75.0 } else { 25.0 };
    cx.set_position(Position { x: origin.x + x, y: origin.y + y })
}

fn start_action(
    cx: &mut Context,
    Action { index, operation }: Action,
    clock: &WorkClock,
) -> Outcome<Action> {
    let (stage, player) = (Stage { action: index, step: 0 }, cx.get_id());
    let first_item = cx.get_next_item(Pocket::Main, None);
    let mut effect = Effect::default();
    match operation {
        Operation::Pay { route, amount } => {
            return pass_parcel(cx, stage, route, Parcel::from_gold(amount), None);
        }
        Operation::Give { to } => {
            let parcel = Parcel { amount: 0, item: first_item };
            return pass_parcel(cx, stage, vec![Hop::new(to)], parcel, None);
        }
        Operation::OpenChest { amount, shard: away, lifetime_ticks } => {
            let state = Chest { owner: player, away, lifetime_ticks };
            let chest = match amount.is_multiple_of(2) {
                true => cx.create_object(CHEST_KIND, state)?,
                false => cx.create_object_with(CHEST_KIND, |cx| initialize_chest(cx, state))?,
            };
            let (parcel, new_id) = (Parcel::from_gold(amount), Some(NewId::Object(chest)));
            return pass_parcel(cx, stage, vec![Hop::new(chest)], parcel, new_id);
        }
        Operation::Wander { shards } => {
            write_receipt(cx, stage, None)?;
            let settle = Settle { stage, parcel: Parcel::default(), new_id: None };
            return cx.call_then(player, build_visit(stage, Task::Wander { shards }), &[], settle);
        }
        Operation::Abort { to, shard, is_panic } => {
            cx.mint_currency(Currency::GOLD, 5, REASON)?;
            cx.mint_item((), REASON)?;
            cx.create_object(CHEST_KIND, CloseChest)?;
            cx.create_object_with(CHEST_KIND, |cx| cx.mint_currency(Currency::GOLD, 7, REASON))?;
            cx.migrate_to(shard)?;
            let step = pass_parcel(cx, stage, vec![Hop::new(to)], Parcel::from_gold(9), None);
            return end_handler(if is_panic { Behavior::Panic } else { Behavior::Fail }, step);
        }
        Operation::Tip { to, amount, delay_ticks, is_credit } => {
            let parcel = Parcel::from_gold(amount);
            cx.move_assets(Pocket::Main, Pocket::Escrow(index as u64), &parcel.list_assets())?;
            let task = Task::ReleaseTip { to, amount, is_credit };
            cx.start_timer(delay_ticks, build_visit(stage, task));
            effect.changes = [parcel.list_changes(player, -1), parcel.list_changes(to, 1)].concat();
        }
        Operation::Loot { amount } => {
            cx.mint_currency(Currency::GOLD, amount, REASON)?;
            let item = cx.mint_item((), REASON)?;
            effect.changes = Parcel { amount, item: Some(item) }.list_changes(player, 1);
            (effect.is_issuance, effect.new_id) = (true, Some(NewId::Item(item)));
        }
        Operation::Consume { amount } => {
            let parcel = Parcel { amount, item: first_item };
            cx.destroy_assets(Pocket::Main, &parcel.list_assets(), REASON)?;
            (effect.is_issuance, effect.changes) = (true, parcel.list_changes(player, -1));
        }
        Operation::Work(work) => run_work(cx, work, clock)?,
        Operation::UseFeature(feature) => return super::features::use_feature(cx, stage, feature),
        Operation::WriteMark => cx.set((), super::builds::PatchMark(1)),
        Operation::ResizePadding { byte_count } => cx.set_blob::<Padding>(0, &vec![0; byte_count]),
        Operation::RewriteRow => {
            let mut canvas = cx.get_blob::<Canvas>(0).unwrap_or_default().to_vec();
            for chunk in canvas.chunks_mut(8) {
                chunk.copy_from_slice(&cx.generate_random().to_le_bytes()[..chunk.len()]);
            }
            cx.set_blob::<Canvas>(0, &canvas);
            cx.set((), CanvasDigest(hash_canvas(&canvas)));
        }
        Operation::PatchRow { offset, length } => {
            let canvas_bytes = cx.get_blob::<Canvas>(0).map_or(0, <[u8]>::len);
            cx.patch_blob::<Canvas>(
                0,
                offset,
                &vec![index as u8; length.min(canvas_bytes - offset)],
            )?;
            cx.set((), CanvasDigest(hash_canvas(cx.get_blob::<Canvas>(0).unwrap_or_default())));
        }
    }
    write_receipt(cx, stage, Some(effect.clone()))?;
    cx.reply(effect)
}

fn visit_player(cx: &mut Context, Visit { stage, task }: Visit) -> Outcome<Visit> {
    let mut effect = Effect { last_step: stage.step, ..Effect::default() };
    let mut behavior = Behavior::Serve;
    match task {
        Task::Receive { mut route, parcel } => {
            let hop = route.remove(0);
            cx.move_assets(Pocket::Attached, Pocket::Main, &parcel.list_assets())?;
            hop.next_shard.map(|shard| cx.migrate_to(shard)).transpose()?;
            if hop.behavior == Behavior::Refund {
                cx.move_assets(Pocket::Main, Pocket::Attached, &parcel.list_assets())?;
                write_receipt(cx, stage, None)?;
                return cx.reply_error(Error::new("refunded", "the action asked for this refund"));
            }
            if !route.is_empty() {
                return end_handler(hop.behavior, pass_parcel(cx, stage, route, parcel, None));
            }
            (behavior, effect.changes) = (hop.behavior, parcel.list_changes(cx.get_id(), 1));
        }
        Task::ReleaseTip { to, is_credit: true, .. } => {
            cx.credit_object(to, Pocket::Escrow(stage.action as u64))?;
        }
        Task::ReleaseTip { to, amount, is_credit: false } => {
            cx.move_assets(Pocket::Escrow(stage.action as u64), Pocket::Main, &[Asset::All])?;
            let parcel = Parcel::from_gold(amount);
            let visit = build_visit(stage, Task::Receive { route: vec![Hop::new(to)], parcel });
            cx.send(to, visit, &parcel.list_assets())?;
        }
        Task::Wander { mut shards } => {
            cx.migrate_to(shards.remove(0))?;
            if !shards.is_empty() {
                write_receipt(cx, stage, None)?;
                return cx.call(cx.get_id(), build_visit(stage, Task::Wander { shards }), &[]);
            }
        }
    }
    write_receipt(cx, stage, None)?;
    end_handler(behavior, cx.reply(effect))
}

fn pass_parcel(
    cx: &mut Context,
    stage: Stage,
    route: Vec<Hop>,
    parcel: Parcel,
    new_id: Option<NewId>,
) -> Result<Step<Effect>> {
    write_receipt(cx, stage, None)?;
    let (to, settle) = (route[0].object, Settle { stage, parcel, new_id });
    let visit = build_visit(stage, Task::Receive { route, parcel });
    cx.call_then(to, visit, &parcel.list_assets(), settle)
}

/// If the call failed, the engine has already returned the parcel to this object.
fn settle_call(cx: &mut Context, settle: Settle, reply: Result<Effect>) -> Outcome<Settle> {
    let Settle { stage, parcel, new_id } = settle;
    let mut effect = reply.unwrap_or_else(|_| Effect {
        changes: parcel.list_changes(cx.get_id(), 1),
        last_step: stage.step,
        ..Effect::default()
    });
    if stage.step == 0 {
        effect.changes.extend(parcel.list_changes(cx.get_id(), -1));
        effect.new_id = new_id;
        write_receipt(cx, Stage { step: FINAL_STEP, ..stage }, Some(effect.clone()))?;
    }
    cx.reply(effect)
}

fn build_visit(previous: Stage, task: Task) -> Visit {
    Visit { stage: Stage { step: previous.step + 1, ..previous }, task }
}

pub(super) fn write_receipt(cx: &mut Context, stage: Stage, effect: Option<Effect>) -> Result<()> {
    let run_count = cx.find::<Receipt>(stage.to_key())?.map_or(0, |receipt| receipt.run_count) + 1;
    let seen = cx.find_nearby(MAX_VIEW_RADIUS).filter_map(|(id, _)| cx.get_visible(id, ()));
    let seen_stages = seen.map(|LastStage(stage)| stage).collect();
    cx.set(stage.to_key(), Receipt { run_count, effect, seen_stages });
    cx.set((), LastStage(stage));
    let earlier_count = cx.find(())?.map_or(0, |ReceiptCount(count)| count);
    cx.set((), ReceiptCount(earlier_count + 1));
    Ok(())
}

fn end_handler(behavior: Behavior, step: Result<Step<Effect>>) -> Result<Step<Effect>> {
    match behavior {
        Behavior::Serve | Behavior::Refund => step,
        Behavior::Fail => Err(Error::new("deliberate", "the action asked for this failure")),
        // Unlike `panic!`, this prints nothing.
        Behavior::Panic => std::panic::resume_unwind(Box::new(())),
    }
}

fn initialize_chest(cx: &mut Context, chest: Chest) -> Result<()> {
    cx.set((), chest);
    cx.set_ticking(true);
    cx.start_timer(chest.lifetime_ticks, CloseChest);
    Ok(())
}

fn move_chest(cx: &mut Context) -> Result<()> {
    let (home, Chest { away, .. }) = (cx.get_id().get_home(), cx.get(())?);
    cx.migrate_to(if cx.get_shard() == home { away } else { home })
}

/// A chest writes no receipt, because its rows will be destroyed.
fn visit_chest(cx: &mut Context, Visit { stage, task }: Visit) -> Outcome<Visit> {
    let (Task::Receive { parcel, .. }, Chest { owner, .. }) = (task, cx.get(())?) else {
        return Err(Error::new(Error::UNSUPPORTED, "a chest only receives parcels"));
    };
    cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
    let changes = parcel.list_changes(owner, 1);
    cx.reply(Effect { changes, last_step: stage.step - 1, ..Effect::default() })
}

/// Also sends silver in a request that its owner does not handle, so that it returns to a chest
/// that no longer exists.
fn close_chest(cx: &mut Context, _: CloseChest) -> Outcome<CloseChest> {
    let Chest { owner, .. } = cx.get(())?;
    cx.credit_object(owner, Pocket::Main)?;
    cx.mint_currency(SILVER, 3, REASON)?;
    cx.send(owner, CloseChest, &[Asset::All])?;
    cx.destroy_object()?;
    cx.reply(())
}
