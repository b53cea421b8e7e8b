//! A collector that asks a real receiver for its reports, in place of listing them in a bucket.

use std::sync::{Arc, Mutex};

use etg_harness::{Fate, free_address};

use crate::bucket::serve;
use crate::harness::{Sender, World, wait_for};
use crate::hold::{cat, exception};

#[test]
fn a_receiver_answers_its_own_cluster_and_no_stranger() {
    let (mut world, sender, metrics) = (World::new(0), Sender::new(), free_address().unwrap());
    // How many cuts there have been since the last report was written, and the most that there ever were.
    let cuts = Arc::new(Mutex::new((0, 0)));
    let counted = cuts.clone();
    let _bucket = serve(&mut world, move |method, path| {
        let (since_report, most) = &mut *counted.lock().unwrap();
        match method {
            "HEAD" if path.contains("/log/bell/") => *since_report += 1,
            "PUT" if path.contains("/log/receivers/") => *since_report = 0,
            _ => {}
        }
        *most = u32::max(*most, *since_report);
        Fate::Pass
    });
    let _up =
        world.etg("up --store store --request-log --reach-time 300ms --hold 0s --run-dir run");
    let _receiver = world.etg(&format!(
        "receiver --store store --listen-otlp {} --metrics {metrics}",
        sender.address
    ));
    sender.send(&[exception(1)]);
    wait_for("cuts without written reports", || (cuts.lock().unwrap().1 >= 6).then_some(()));
    sender.send(&[exception(2)]);
    wait_for("both traces", || (cat(&world, "").0.len() == 2).then_some(()));
    let unsigned = ureq::get(format!("http://{metrics}/report/{}", "00".repeat(64))).call();
    assert!(matches!(unsigned, Err(ureq::Error::StatusCode(404))), "{unsigned:?}");
}
