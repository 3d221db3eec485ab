//! Seeded mutations of valid frames. No frame may panic a decoder or a session.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use serde_json::json;
use worldcut_client::protocol::{ClientFrame, GatewayFrame};
use worldcut_client::{Event, Session, SessionOptions};

const CLIENT_FRAMES: [&str; 2] = [
    r#"{"type":"hello","token":"t","session":"s\"[","ack_seq":1,"resume":"r"}"#,
    r#"{"type":"action","generation":1,"seq":1,"ack_seq":0,"action":{"items":["1",[2]]}}"#,
];
const GATEWAY_FRAMES: [&str; 6] = [
    r#"{"type":"sync","generation":1,"next_seq":1,"actor":"7","resume":"r"}"#,
    r#"{"type":"sync","generation":2,"next_seq":1,"actor":"7","resume":"r","restored":1}"#,
    r#"{"type":"result","seq":1,"epoch":1,"ok":true,"value":{}}"#,
    r#"{"type":"result","seq":2,"epoch":1,"ok":false,"error":{"code":"c","message":"m"}}"#,
    r#"{"type":"durable","snapshot":1,"seqs":[1,2]}"#,
    r#"{"type":"error","code":"session_expired","message":"m"}"#,
];
const REPLACEMENTS: [&str; 12] =
    ["", "0", "2", "-1", "1e9", "18446744073709551615", "null", "\"", "\\", "[", "}", "é"];

/// Replaces one character of one of `frames`, or none.
fn mutate_frame(frames: &[&str], rng: &mut Pcg64) -> String {
    let mut frame = frames.choose(rng).unwrap().to_string();
    let index = rng.random_range(0..2 * frame.len());
    if index < frame.len() {
        frame.replace_range(index..=index, REPLACEMENTS.choose(rng).unwrap());
    }
    frame
}

#[test]
fn every_accepted_client_frame_round_trips() {
    let mut rng = Pcg64::seed_from_u64(1);
    let texts = std::iter::repeat_with(|| mutate_frame(&CLIENT_FRAMES, &mut rng)).take(50_000);
    let frames: Vec<_> = texts.filter_map(|text| ClientFrame::decode(&text).ok()).collect();
    assert!((25_000..45_000).contains(&frames.len()));
    for frame in frames {
        assert_eq!(ClientFrame::decode(&frame.encode()).unwrap(), frame);
    }
}

#[test]
fn every_action_gets_one_outcome_whatever_the_gateway_sends() {
    const ACTION_COUNT: u64 = 20;
    for seed in 0..5_000 {
        let mut rng = Pcg64::seed_from_u64(seed);
        let (token, session_id) = (String::new(), String::new());
        let resubmit_lost = rng.random();
        let mut session = Session::new(SessionOptions { token, session_id, resubmit_lost });
        for _ in 0..ACTION_COUNT {
            session.submit_action(json!({}).into());
            while session.poll_frame().is_some() {}
            let text = mutate_frame(&GATEWAY_FRAMES, &mut rng);
            if let Ok(Some(frame)) = GatewayFrame::decode(text.into()) {
                _ = session.handle_frame(frame);
            }
        }
        session.close();
        let events = std::iter::from_fn(|| session.poll_event());
        let finished = events.filter_map(|event| match event {
            Event::Finished { id, .. } => Some(id),
            _ => None,
        });
        let mut ids: Vec<_> = finished.collect();
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..ACTION_COUNT), "seed {seed}");
    }
}
