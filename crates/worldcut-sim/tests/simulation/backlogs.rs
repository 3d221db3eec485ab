//! Backlogs of replies, actions and operators' requests stay bounded, and end soon.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};
use worldcut_sim::Plan;
use worldcut_sim::game::{Operation, Work};

use crate::support::*;

/// The caller applies a reply in ten times the time that the callee takes to send it.
#[test]
fn large_replies_stop_at_the_queue_limit_of_their_caller() -> Result {
    const MAX_QUEUE_BYTES: usize = 1 << 20;
    let mut plan = Plan { has_views: false, ..Plan::without_faults(1) };
    plan.settings.server.max_queue_bytes = MAX_QUEUE_BYTES;
    let mut simulation = start_cluster(plan)?;
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    simulation.hold_messages(move |_, _, message| {
        if let Message::Traffic(Traffic { payload: Payload::Batch { messages, .. }, .. }) = message
        {
            counter.fetch_add(messages.len(), Relaxed);
        }
        false
    });
    let (to, then) = (ObjectId::from_zone(ShardId(1)), Work::Compute { cost_us: 10_000 }.into());
    let download = Work::Download { to, byte_count: 100_000, then };
    simulation.submit_action(0, Operation::Work(Work::Repeat(300, download.into())));
    simulation.run_for(milliseconds(400))?;
    let byte_count = sent_bytes.load(Relaxed);
    assert!((MAX_QUEUE_BYTES..7 * MAX_QUEUE_BYTES).contains(&byte_count), "{byte_count} bytes");
    simulation.finish().map(drop)
}

#[test]
fn a_server_reports_a_large_inbox_after_its_senders_have_their_acknowledgements() -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..Plan::without_faults(1) })?;
    let (to, then) = (ObjectId::from_zone(ShardId(1)), Work::Compute { cost_us: 20_000 }.into());
    let download = Work::Download { to, byte_count: 200_000, then };
    simulation.submit_action(0, Operation::Work(Work::Repeat(100, download.into())));
    simulation.run_for(milliseconds(600))?;
    simulation.hold_messages(|from, _, message| {
        matches!(message, Message::ServerStatus(status) if status.has_large_backlog && from == SERVERS[0])
    });
    wait_for_held_message(&mut simulation)?;
    simulation.release_messages();
    simulation.finish().map(drop)
}

#[test]
fn large_replies_wait_for_the_acknowledgement_of_earlier_ones() -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..Plan::without_faults(1) })?;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Traffic(Traffic { payload: Payload::Batch { messages, is_retransmission: false, .. }, .. })
            if messages.len() > 200_000)
    });
    let (to, then) = (ObjectId::from_zone(ShardId(1)), Work::Compute { cost_us: 0 }.into());
    let download = Work::Download { to, byte_count: 200_000, then };
    simulation.submit_action(0, Operation::Work(Work::Repeat(100, download.into())));
    simulation.run_for(milliseconds(250))?;
    let reply_count = simulation.get_held_messages().len();
    assert!((1..30).contains(&reply_count), "{reply_count} replies");
    simulation.release_messages();
    simulation.finish().map(drop)
}

#[test]
fn actions_behind_a_small_queue_limit_wait_for_no_retransmission() -> Result {
    let mut plan = Plan { has_views: false, ..Plan::without_faults(1) };
    plan.settings.server.max_queue_bytes = 1_000;
    let mut simulation = start_cluster(plan)?;
    let actions = Vec::from_iter((0..1_000).map(|_| submit_loot(&mut simulation, 0)));
    simulation.run_for(milliseconds(1_000))?;
    assert_eq!(actions.iter().filter(|action| !simulation.has_result(**action)).count(), 0);
    simulation.finish().map(drop)
}

#[test]
fn queued_full_snapshots_share_their_rewrites() -> Result {
    let mut simulation = start_cluster(Plan::without_faults(1))?;
    let rewrite_ids = Arc::new(Mutex::new(BTreeSet::new()));
    let observed_ids = rewrite_ids.clone();
    simulation.hold_messages(move |_, _, message| {
        if let Message::Directive(directive) = message {
            observed_ids.lock().unwrap().insert(directive.rewrite_id);
        }
        false
    });
    let request = AdminRequest::CreateSnapshot { is_full: true, is_retained: false, name: None };
    let requests = Vec::from_iter((0..100).map(|_| simulation.send_admin_request(request.clone())));
    for request in requests {
        wait_for_snapshot(&mut simulation, request)?;
    }
    let rewrite_count = rewrite_ids.lock().unwrap().len();
    assert!((2..10).contains(&rewrite_count), "{rewrite_count} rewrites");
    simulation.finish().map(drop)
}
