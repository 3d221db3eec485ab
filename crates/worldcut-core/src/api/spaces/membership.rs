//! The messages between a space and its members.
//!
//! A space counts each [`Admit`] before it sends it. The count falls if that call fails, or when the
//! membership that it started ends with a [`Release`]. The messages can therefore arrive in any order,
//! and a space without counts has no member, present or future.

use serde::{Deserialize, Serialize};
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::topology::Position;

use super::{MemberLeft, Membership, Point, SpaceClosing, SpaceRow, get_member_key};
use crate::api::{
    Context, Error, Game, MAX_TAG, Message, Outcome, Result, Stored, TimerId, ZONE_KIND,
};

/// The delay before another attempt to destroy an object that awaits a reply.
const RETRY_TICKS: u64 = 5;

/// The value of a [`RowKey::SPACE_EXIT`] row.
#[derive(Serialize, Deserialize)]
pub(super) struct Exit {
    /// Where the member was before it entered a space.
    pub zone: ShardId,
    pub position: Option<Position>,
    /// It was created in its current space, and ends with that.
    pub is_temporary: bool,
    /// The timers of [`SpaceClosing`] and [`FinishEviction`], once the space is closing.
    pub closing_timers: Vec<TimerId>,
}

/// From a space to its new member.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 204, crate = crate::api)]
pub(super) struct Admit {
    pub space: Membership,
    pub shard: ShardId,
    pub position: Position,
}

/// The continuation of [`Admit`].
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 205, crate = crate::api)]
pub(super) struct FinishAdmission {
    pub member: ObjectId,
}

/// From a former member to the space or cell that has recorded it, or from a closed cell to its continent.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 206, crate = crate::api)]
struct Release {
    kind: String,
}

/// From a closing space to a recorded member.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 207, crate = crate::api)]
pub(super) struct Evict {
    pub grace_ticks: u64,
}

/// A member's timer, which ends the grace period.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 208, crate = crate::api)]
struct FinishEviction;

/// The timer of a closing space that has no member.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 209, crate = crate::api)]
pub(super) struct FinishClosing;

pub(super) fn register_messages(game: &mut Game) {
    game.add_engine_handler(enter_space);
    game.add_engine_continuation(finish_admission);
    game.add_engine_handler(|cx, Release { kind }| {
        cx.release_member(cx.get_sending_object()?, kind)?;
        cx.reply(())
    });
    game.add_engine_handler(start_eviction);
    game.add_engine_handler(finish_eviction);
    game.add_engine_handler(finish_closing);
}

fn enter_space(cx: &mut Context, Admit { space, shard, position }: Admit) -> Outcome<Admit> {
    if cx.get_kind() == ZONE_KIND || cx.read_row(RowKey::SPACE).is_some() {
        let message = format!("object {} is a zone or a space, so it cannot enter a space", cx.id);
        return Err(Error::new(Error::FORBIDDEN, message));
    }
    let exit = cx.take_membership().map(|exit| (exit.zone, exit.position));
    let (zone, exit_position) = exit.unwrap_or_else(|| (cx.get_shard(), cx.get_position(cx.id)));
    let exit =
        Exit { zone, position: exit_position, is_temporary: false, closing_timers: Vec::new() };
    cx.write_row(RowKey::SPACE_EXIT, &exit);
    cx.start_membership(&space, cx.get_sending_object()?, shard, position)?;
    cx.reply(())
}

fn finish_admission(
    cx: &mut Context,
    FinishAdmission { member }: FinishAdmission,
    reply: Result<()>,
) -> Outcome<FinishAdmission> {
    if let Err(error) = reply {
        cx.release_member(member, String::new())?;
        return cx.reply_error(error);
    }
    // The first `Evict` may have overtaken the `Admit`.
    if let Some(grace_ticks) = cx.read_space_row()?.grace_ticks {
        cx.send_engine_message(member, &Evict { grace_ticks });
    }
    cx.reply(())
}

fn start_eviction(cx: &mut Context, Evict { grace_ticks }: Evict) -> Outcome<Evict> {
    if cx.is_cell() {
        cx.executor.staging.is_exempt_from_limits = true;
        return cx.start_closing(grace_ticks).and_then(|()| cx.reply(()));
    }
    let is_member = cx.get_recorder() == Some(cx.get_sending_object()?);
    let exit = cx.decode_row::<Exit>(RowKey::SPACE_EXIT)?;
    if let Some(mut exit) = exit.filter(|exit| is_member && exit.closing_timers.is_empty()) {
        cx.executor.staging.is_exempt_from_limits = true;
        exit.closing_timers.extend(cx.start_optional_timer(SpaceClosing { grace_ticks }));
        exit.closing_timers.push(cx.start_timer(grace_ticks.saturating_add(1), FinishEviction));
        cx.write_row(RowKey::SPACE_EXIT, &exit);
    }
    cx.reply(())
}

fn finish_eviction(cx: &mut Context, _: FinishEviction) -> Outcome<FinishEviction> {
    cx.executor.staging.is_exempt_from_limits = true;
    let mut exit: Exit = cx.decode_row(RowKey::SPACE_EXIT)?.expect("leaving cancels this timer");
    let is_destructible =
        exit.is_temporary && !cx.holds_assets() && cx.read_next_row(tag::SESSIONS, None).is_none();
    let has_timer = |timer: &TimerId| cx.read_row(timer.get_row_key()).is_some();
    exit.closing_timers.retain(has_timer);
    // The handler of `SpaceClosing` may be deferred or quarantined, and it runs first.
    if exit.closing_timers.is_empty() {
        if !is_destructible {
            cx.leave_space()?;
            return cx.reply(());
        }
        if cx.destroy_object().is_ok() {
            return cx.reply(());
        }
        // It awaits a reply, and its tick handler could keep making calls.
        cx.set_ticking(false);
    }
    exit.closing_timers.push(cx.start_timer(RETRY_TICKS, FinishEviction));
    cx.write_row(RowKey::SPACE_EXIT, &exit);
    cx.reply(())
}

fn finish_closing(cx: &mut Context, _: FinishClosing) -> Outcome<FinishClosing> {
    cx.executor.staging.is_exempt_from_limits = true;
    if let Some(cell) = cx.read_cell_row() {
        // Members that others have recorded may still be in this cell, so it stays.
        cx.send_engine_message(cell.continent.id, &Release { kind: String::new() });
    } else if !cx.holds_assets() && cx.destroy_object().is_err() {
        cx.start_timer(RETRY_TICKS, FinishClosing);
    }
    cx.reply(())
}

impl Context<'_> {
    /// Puts this object at `position` in `space`, where `shard` holds it. `recorder` has recorded it.
    pub(super) fn start_membership(
        &mut self,
        space: &Membership,
        recorder: ObjectId,
        shard: ShardId,
        position: Position,
    ) -> Result<()> {
        self.stage_migration(shard, shard)?;
        if self.is_on_main_map() {
            self.write_word(Column::Position, Word::ABSENT);
        }
        self.write_row(RowKey::MEMBERSHIP, space);
        self.executor.staging.has_new_membership = true;
        if recorder != space.id {
            self.write_row(RowKey::RECORDING_CELL, &recorder);
        }
        self.write_point(space.dimensions, Point { position, height: 0.0 });
        Ok(())
    }

    /// Removes this object from its space, if it has one, and tells that space.
    pub(crate) fn end_membership(&mut self) {
        self.take_membership();
    }

    /// Like [`Self::end_membership`], and returns the member's [`Exit`].
    fn take_membership(&mut self) -> Option<Exit> {
        let recorder = self.get_recorder()?;
        let exit: Exit = self.decode_row(RowKey::SPACE_EXIT).ok()?.expect("a member has this row");
        exit.closing_timers.iter().for_each(|timer| self.cancel_timer(*timer));
        self.executor.staging.has_new_membership = true;
        for key in [RowKey::MEMBERSHIP, RowKey::SPACE_EXIT, RowKey::SPACE_POSITION] {
            self.remove_row(key);
        }
        if self.read_row(RowKey::RECORDING_CELL).is_some() {
            self.remove_row(RowKey::RECORDING_CELL);
        }
        self.send_engine_message(recorder, &Release { kind: self.get_kind().into() });
        Some(exit)
    }

    /// Returns the space or the cell that has recorded this member.
    fn get_recorder(&self) -> Option<ObjectId> {
        let cell =
            self.decode_row(RowKey::RECORDING_CELL).expect("only the engine writes this row");
        cell.or_else(|| self.get_space())
    }

    /// Ends one admission of `member` to this space.
    fn release_member(&mut self, member: ObjectId, kind: String) -> Result<()> {
        self.executor.staging.is_exempt_from_limits = true;
        let count = self.count_admissions(member).checked_sub(1).expect("it was admitted");
        if count > 0 {
            self.write_row(get_member_key(member), &count);
            return Ok(());
        }
        self.remove_row(get_member_key(member));
        let row = self.read_space_row()?;
        let row = SpaceRow { member_count: row.member_count - 1, ..row };
        self.write_row(RowKey::SPACE, &row);
        if row.member_count == 0 && !self.is_cell() {
            self.write_ticking(false);
            self.remove_cells();
        }
        match row.grace_ticks {
            Some(_) if row.member_count == 0 => _ = self.start_timer(1, FinishClosing),
            None => self.report_departure(MemberLeft { member, kind }),
            Some(_) => {}
        }
        Ok(())
    }

    /// Starts a timer for the next tick, if this object's kind handles `M`.
    pub(super) fn start_optional_timer<M: Message>(&mut self, message: M) -> Option<TimerId> {
        let has_handler = self.game.has_handler(<M as Stored>::TAG, Some(self.get_kind()));
        has_handler.then(|| self.start_timer(1, message))
    }
}
