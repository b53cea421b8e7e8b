//! The alerts for several causes of slowness at once.

use std::time::{Duration, UNIX_EPOCH};

use super::blame::{KEPT, visit, visits};
use super::told::Inbox;
use super::{Query, list, text};
use crate::harness::{World, wait_for};

#[test]
fn the_alert_of_one_cause_resolves_while_another_goes_on() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let _up = world.up_live(&format!("--input otlp-json --collectors 1 --reach-time 1s {KEPT}"));
    let _query = Query::start(&world, &format!("--notify-webhook {}/", inbox.serve(&runtime)));
    let told = || {
        let alerts = inbox.at("/").into_iter().map(|mut it| it["alerts"][0].take());
        Vec::from_iter(alerts.map(|it| text(&it["status"]) + " " + &text(&it["labels"]["service"])))
    };
    // The spans' clock runs fast, so that no minute has to be waited for.
    let (began, mut numbers) = (1_000 * UNIX_EPOCH.elapsed().unwrap().as_secs(), 1..);
    let mut pass_second = |[db, search]: [bool; 2]| {
        let second = numbers.by_ref().take(40).map(|number| {
            let millis = |is_slow| if is_slow { 700 } else { 4 };
            let own = [1, millis(db && number % 4 == 0), millis(search && number % 4 == 1)];
            visit(began, number, own)
        });
        world.append(0, String::from_iter(second));
    };
    (0..60).for_each(|_| pass_second([false; 2]));
    for (count, causes) in (1..).zip([[true, false], [true, true], [false, true], [true, true]]) {
        wait_for(&format!("notice {count}"), || {
            pass_second(causes);
            std::thread::sleep(Duration::from_millis(200));
            (told().len() >= count).then_some(())
        });
    }
    assert_eq!(told(), ["firing db", "firing search", "resolved db", "firing db"]);
    assert_ne!(inbox.at("/")[0]["groupKey"], inbox.at("/")[3]["groupKey"]);
}

#[test]
fn a_small_cause_surges_beside_a_large_one() {
    let world = visits(|second, number| match (second, number % 40) {
        (50.., 0) => [1, 4, 900],
        (30.., 1..) => [1, 700, 4],
        _ => [1, 4, 4],
    });
    let sites = Query::of_ended(&world, "").get("/api/etg/slow")["sites"].take();
    let small = list(&sites).iter().find(|it| it["service"] == "search").unwrap();
    assert!(small["surge"].is_object(), "the small cause has no surge: {small}");
}
