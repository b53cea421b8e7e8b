//! Logs with very many slots, and slots that no receiver uses any more.

use std::future::pending;
use std::time::{Duration, SystemTime};

use etg_log::{AppendError, Appender, Identity, Log, RECEIVERS_MAX, Rescue, SlotDamage};
use etg_source::{Ending, check_cursor};
use etg_stream::{BootTime, Cursor, StreamId};
use futures::TryStreamExt;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::common::{appender, contents, in_folder, in_memory, plain};

fn in_base_36(slot: u32) -> String {
    [slot / 1296, slot / 36 % 36, slot % 36]
        .map(|it| char::from_digit(it, 36).unwrap())
        .iter()
        .collect()
}

/// An appender that claims its slot, and whose wall clock shows so many `seconds`.
async fn receiver(log: &Log, slot: u32, seconds: u64) -> Appender {
    let appender = appender(log, slot, u64::MAX);
    let (reported, now) = (appender.clone(), SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
    let (started, address) = ((now, BootTime::default()), format!("{slot} {seconds}"));
    tokio::spawn(async move {
        let identity = Identity { now: started, address: &address, answers_at: None };
        reported.report_until(identity, pending()).await;
    });
    tokio::task::yield_now().await;
    appender
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_finds_every_slot_held_says_so_and_takes_none_from_a_running_one() {
    let (log, objects) = in_memory().await;
    let last = receiver(&log, RECEIVERS_MAX - 1, 1_000).await;
    last.append(plain("last")).await.unwrap();
    // The holders of all other slots are made up, after the report of that one.
    let report = log.reports().await.unwrap()[0];
    let names: Vec<_> = objects.list(Some(&"receivers".into())).try_collect().await.unwrap();
    let name = names.last().unwrap().location.to_string();
    for slot in 0..RECEIVERS_MAX - 1 {
        let name = name.replace(&format!("{:016x}", report.process), &format!("{slot:016x}"));
        let name = name.replace(
            &format!("-{}-1-", in_base_36(RECEIVERS_MAX - 1)),
            &format!("-{}-1-", in_base_36(slot)),
        );
        for name in [name, format!("floors/claim-{slot:03}-000000000001")] {
            objects.put(&name.into(), "".into()).await.unwrap();
        }
    }
    let refusal = receiver(&log, 0, 1_001).await.append(plain("one too many")).await;
    assert!(
        matches!(&refusal, Err(AppendError::Unavailable(it)) if it.contains("slots are held")),
        "{refusal:?}"
    );
    receiver(&log, 0, 2_000).await.append(plain("long after")).await.unwrap();
    assert_eq!(contents(&log).await.concat(), ["long after", "last"]);
}

#[tokio::test(start_paused = true)]
async fn a_log_with_all_its_slots_takes_copies_again_and_again() {
    let (log, _) = in_memory().await;
    let writer = appender(&log, RECEIVERS_MAX - 1, u64::MAX);
    for (number, text) in (0..).zip(["a", "b"]) {
        writer.append(plain(text)).await.unwrap();
        let mut damage = vec![SlotDamage::default(); RECEIVERS_MAX as usize];
        damage[RECEIVERS_MAX as usize - 1].lost.push(number..number + 1);
        assert_eq!(log.rescue(&damage).await.unwrap(), Rescue { copied: 1, left: 0 });
    }
    assert_eq!(contents(&log).await[RECEIVERS_MAX as usize], ["a", "b"]);
}

#[tokio::test]
async fn nothing_needs_the_newest_segment_of_a_slot_that_is_trimmed_to_its_end() {
    let (log, root) = in_folder().await;
    appender(&log, 1, u64::MAX).append(plain("retired")).await.unwrap();
    log.trim(&[0, 1]).await.unwrap();
    std::fs::remove_file(root.path().join("segments/001/000000000000")).unwrap();
    check_cursor(&log.source(Ending::Never), StreamId(1), Cursor::at(1)).await.unwrap();
    appender(&log, 0, u64::MAX).append(plain("a")).await.unwrap();
    appender(&log, 1, u64::MAX).append(plain("b")).await.unwrap();
    assert_eq!(contents(&log).await, [["a"], ["b"]]);
}

#[tokio::test]
async fn a_damaged_segment_stops_no_receiver_of_another_slot() {
    let (log, root) = in_folder().await;
    appender(&log, 1, u64::MAX).append(plain("damaged")).await.unwrap();
    std::fs::write(root.path().join("segments/001/000000000000"), "damaged").unwrap();
    appender(&log, 0, u64::MAX).append(plain("a")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_receiver_knows_the_newest_revision_only_while_a_leader_announces_it() {
    let log = Log::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
    let announcements = etg_log::Announcements::default();
    assert_eq!(announcements.newest_revision(&log).await.unwrap(), None);
    let turns = [(None, None), (Some(0), Some(0)), (Some(11), Some(11)), (Some(3), Some(11))];
    // In the last turn the leader has died, and so cannot announce a change.
    for (adopted, announced) in turns.into_iter().chain([(None, None)]) {
        _ = tokio::time::timeout(Duration::from_secs(1), log.announce_revisions(|| adopted)).await;
        assert_eq!(announcements.newest_revision(&log).await.unwrap(), announced);
    }
}

/// A page of the listing takes 2 s, so all of them take far longer than a write or a call may.
#[tokio::test(start_paused = true)]
async fn the_end_of_a_long_slot_is_found_in_time_after_a_restart() {
    const SEGMENTS: u64 = 30_000;
    let (log, objects) = in_memory().await;
    appender(&log, 0, u64::MAX).append(plain("first")).await.unwrap();
    let name = |segment: u64| format!("segments/000/{segment:012}").into();
    for segment in (1..SEGMENTS).filter(|it| !(5_000..9_000).contains(it)) {
        objects.copy(&name(0), &name(segment)).await.unwrap();
    }
    let delays = ThrottleConfig {
        wait_list_per_entry: Duration::from_millis(2),
        wait_get_per_call: Duration::from_millis(50),
        ..ThrottleConfig::default()
    };
    let slow = Log::new(std::sync::Arc::new(ThrottledStore::new(objects, delays)));
    let extents = tokio::time::timeout(Duration::from_secs(8), slow.extents()).await;
    assert_eq!(extents.expect("it lists the whole slot").unwrap().pop(), Some(0..SEGMENTS));
}
