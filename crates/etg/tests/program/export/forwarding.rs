//! `etg up` with several `--forward-to`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::receiver::{Answer, Receiver};
use super::*;

#[test]
fn a_backend_that_is_down_delays_no_other_and_gets_all_traces_before_the_run_ends() {
    let (world, is_back) = (World::new(4), Arc::new(AtomicBool::new(false)));
    let answers = is_back.clone();
    let down = Receiver::start(move |_, _| match answers.load(Relaxed) {
        true => Answer::Accept,
        false => Answer::Unavailable,
    });
    let well = Receiver::start(|_, _| Answer::Accept);
    let [down_url, well_url] = [&down, &well].map(|it| format!("http://127.0.0.1:{}", it.port));
    Traffic::SMALL.append(&world, 0..4_000);
    let mut up = world.up(&format!(
        "--reach 100 --collectors 2 --forward-to {down_url} --forward-to {well_url} --forward-to {well_url}"
    ));
    world.follow().succeeds();
    let expected = stored_span_ids(&world);
    up.runs_until("the backend that is well", || well.taken() == expected);
    assert!(down.taken().is_empty());

    is_back.store(true, Relaxed);
    up.succeeds();
    assert_same(&down.taken(), &expected);
    assert_same(&well.taken(), &expected);
}
