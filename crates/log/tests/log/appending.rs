//! Races between appenders, writes whose outcome is unknown, deletion, and the size limit.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use etg_log::{AppendError, Log};
use etg_source::{Ending, Source};
use etg_stream::StreamId;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::time::sleep;

use crate::bucket::{Answer, Bucket, Fate, Verb};
use crate::common::{appender, contents, in_folder, in_memory, plain};

const UNLIMITED: u64 = u64::MAX;

/// A log in which the next writes of segments meet `fates`, and all else succeeds.
fn with_fates(objects: &InMemory, fates: Vec<Fate>) -> Log {
    let fates = Mutex::new(fates.into_iter());
    Log::new(Bucket::over(objects, move |verb, name| match verb {
        Verb::Put if name.starts_with("segments") => {
            fates.lock().unwrap().next().unwrap_or(Fate::PASS)
        }
        _ => Fate::PASS,
    }))
}

#[tokio::test]
async fn appenders_that_start_on_one_slot_store_each_request_once_and_end_up_apart() {
    let ((folder, _root), (bucket, _)) = (in_folder().await, in_memory().await);
    for log in [folder, bucket] {
        let appenders = [(); 3].map(|()| appender(&log, 0, UNLIMITED));
        let mut sent = Vec::new();
        for round in 0..20 {
            let texts = [0, 1, 2].map(|n| format!("{n} {round:02}"));
            let appends = appenders.iter().zip(&texts).map(|(to, text)| to.append(plain(text)));
            assert!(join_all(appends).await.iter().all(Result::is_ok));
            sent.extend(texts);
        }
        let slots = contents(&log).await;
        let mut stored = slots.concat();
        stored.sort();
        sent.sort();
        assert_eq!(stored, sent);
        let in_last_round = |slot: &&Vec<String>| slot.iter().any(|text| text.ends_with(" 19"));
        assert_eq!(slots.iter().filter(in_last_round).count(), 3, "{slots:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_with_an_unknown_outcome_is_stored_once_and_leaves_no_gap() {
    let (now, late) = (Some(Duration::ZERO), Some(Duration::from_millis(30)));
    for applied_after in [None, now, late] {
        for answer in [Answer::Failure, Answer::Conflict] {
            let (log, objects) = in_memory().await;
            let faulty = with_fates(&objects, vec![Fate { applied_after, answer }]);
            let appender = appender(&faulty, 0, UNLIMITED);
            appender.append(plain("a")).await.unwrap();
            assert_eq!(contents(&log).await, [["a"]], "{applied_after:?} {answer:?}");
            appender.append(plain("b")).await.unwrap();
            assert_eq!(contents(&log).await, [["a", "b"]], "{applied_after:?} {answer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_that_lands_later_is_not_taken_for_the_next_one() {
    let (log, objects) = in_memory().await;
    let late = Fate { applied_after: Some(Duration::from_secs(1)), answer: Answer::Failure };
    let appender = appender(&with_fates(&objects, vec![late; 3]), 0, UNLIMITED);
    assert!(matches!(appender.append(plain("a")).await, Err(AppendError::Unavailable(_))));
    sleep(Duration::from_secs(2)).await;
    appender.append(plain("b")).await.unwrap();
    assert_eq!(contents(&log).await, [["a", "b"]]);
}

#[tokio::test]
async fn an_appender_that_wakes_below_the_floor_does_not_acknowledge() {
    let ((folder, _root), (bucket, _)) = (in_folder().await, in_memory().await);
    for log in [folder, bucket] {
        let (sleeper, other) = (appender(&log, 0, UNLIMITED), appender(&log, 0, UNLIMITED));
        sleeper.append(plain("before")).await.unwrap();
        for _ in 0..5 {
            other.append(plain("meanwhile")).await.unwrap();
        }
        log.trim(&[6]).await.unwrap();
        assert!(matches!(sleeper.append(plain("after")).await, Err(AppendError::Unavailable(_))));
        sleeper.append(plain("after")).await.unwrap();
        assert_eq!(contents(&log).await, [["after"]]);
    }
}

#[tokio::test]
async fn a_source_that_has_slept_does_not_take_a_deleted_segment_for_the_end() {
    let (log, _root) = in_folder().await;
    let (source, first) = (log.source(Ending::Never), appender(&log, 0, UNLIMITED));
    let ends = async || source.ends(&[StreamId(0)]).await.unwrap();
    assert_eq!(ends().await.ends[0].as_ref().unwrap().offset, 0);
    for _ in 0..9 {
        first.append(plain("a")).await.unwrap();
    }
    appender(&log, 4, UNLIMITED).append(plain("b")).await.unwrap();
    log.trim(&[7]).await.unwrap();
    let ends = ends().await;
    assert_eq!((ends.stream_count, ends.ends[0].as_ref().unwrap().offset), (5, 9));
}

#[tokio::test]
async fn trimming_keeps_the_newest_segment_and_two_floors_and_never_goes_back() {
    let (log, root) = in_folder().await;
    let appender = appender(&log, 0, UNLIMITED);
    for _ in 0..5 {
        appender.append(plain("a")).await.unwrap();
    }
    std::fs::write(root.path().join("segments/000/000000000001#1"), "half written").unwrap();
    for needed_from in [2, 5, 3] {
        log.trim(&[needed_from]).await.unwrap();
    }
    let names = |directory| {
        let entries = std::fs::read_dir(root.path().join(directory)).unwrap();
        Vec::from_iter(BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name())))
    };
    assert_eq!(names("segments/000"), ["000000000004"]);
    assert_eq!(names("floors"), ["000-000000000002-8192", "000-000000000005-20480"]);
}

#[tokio::test]
async fn nothing_is_acknowledged_once_the_folder_is_gone() {
    let (log, root) = in_folder().await;
    let appender = appender(&log, 0, UNLIMITED);
    appender.append(plain("a")).await.unwrap();
    std::fs::remove_dir_all(root.path()).unwrap();
    for _ in 0..3 {
        assert!(appender.append(plain("b")).await.is_err());
    }
    assert!(log.source(Ending::Never).ends(&[StreamId(0)]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn all_slots_share_the_size_limit_and_trimming_makes_room() {
    const SEGMENTS_MAX: u64 = 64;
    let (log, _) = in_memory().await;
    let appenders = [0, 1].map(|slot| appender(&log, slot, SEGMENTS_MAX * 4096));
    for _ in 0..3 {
        let mut outcomes = Vec::new();
        for turn in 0..100 {
            outcomes.push(appenders[turn % 2].append(plain("a")).await);
        }
        let stored = outcomes.iter().filter(|outcome| outcome.is_ok()).count() as u64;
        assert!((SEGMENTS_MAX..=SEGMENTS_MAX * 17 / 16 + 2).contains(&stored), "{stored}");
        assert_eq!(outcomes[98..], [Err(AppendError::Full), Err(AppendError::Full)]);
        let ends = Vec::from_iter(log.extents().await.unwrap().iter().map(|extent| extent.end));
        log.trim(&ends).await.unwrap();
        sleep(AppendError::Full.retry_after()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_larger_than_the_limit_is_taken_by_an_empty_log() {
    let (log, _) = in_memory().await;
    let appender = appender(&log, 0, 100);
    appender.append(plain("a")).await.unwrap();
    assert_eq!(appender.append(plain("b")).await, Err(AppendError::Full));
    log.trim(&[1]).await.unwrap();
    sleep(AppendError::Full.retry_after()).await;
    appender.append(plain("b")).await.unwrap();
}

#[tokio::test]
async fn a_folder_that_was_away_for_a_while_has_no_hole() {
    let (log, folder) = crate::common::in_folder().await;
    let appender = appender(&log, 0, u64::MAX);
    appender.append(plain("before")).await.unwrap();

    let away = tempfile::tempdir().unwrap();
    std::fs::rename(folder.path(), away.path()).unwrap();
    // What a volume that is unmounted leaves behind.
    std::fs::create_dir(folder.path()).unwrap();
    appender.append(plain("refused")).await.unwrap_err();
    std::fs::remove_dir_all(folder.path()).unwrap();
    std::fs::rename(away.path(), folder.path()).unwrap();

    appender.append(plain("after")).await.unwrap();
    assert_eq!(log.extents().await.unwrap()[0], 0..2);
}

/// The log keeps its budget of 70%, beside which the large request never fits. An unready receiver gets no other.
#[tokio::test(start_paused = true)]
async fn a_receiver_whose_large_request_was_refused_gets_ready_again_if_the_log_has_room() {
    for (kept_segments, has_room) in [(70, true), (95, false)] {
        let (log, _) = in_memory().await;
        let appender = appender(&log, 0, 100 * 4096);
        for _ in 0..kept_segments {
            appender.append(plain("a")).await.unwrap();
        }
        let large = plain(&"b".repeat(40 * 4096));
        assert_eq!(appender.append(large).await, Err(AppendError::Full));
        sleep(Duration::from_secs(50)).await;
        assert!(appender.reason_not_ready().is_some());
        sleep(Duration::from_secs(15)).await;
        assert_eq!(appender.reason_not_ready().is_none(), has_room);
    }
}

#[tokio::test]
async fn a_wiped_slot_is_given_up_only_behind_a_fence_and_only_if_it_is_still_empty() {
    let (log, root) = in_folder().await;
    let writer = appender(&log.clone().expecting(1), 0, UNLIMITED);
    let wipe = async |segment: u64| {
        std::fs::remove_file(root.path().join(format!("segments/000/{segment:012}"))).unwrap();
        log.find_damage(&[segment + 1]).await.unwrap()
    };
    writer.append(plain("lost")).await.unwrap();
    let damage = wipe(0).await;
    writer.append(plain("while the operator thinks")).await.unwrap();
    assert!(!log.fence(1, &damage).await.unwrap());
    assert_eq!(log.id().await.unwrap(), Some(1));

    let damage = wipe(1).await;
    assert!(log.fence(1, &damage).await.unwrap());
    writer.append(plain("into the gap")).await.unwrap_err();
}

/// The plans have read up to 6. The appender knows nothing of that, and its last segment is damaged.
#[tokio::test]
async fn an_appender_acknowledges_nothing_within_a_run_that_is_given_up() {
    let (log, objects) = in_memory().await;
    let appender = appender(&log, 0, u64::MAX);
    for text in ["a", "b", "c"] {
        appender.append(plain(text)).await.unwrap();
    }
    objects.put(&"segments/000/000000000002".into(), "damaged".into()).await.unwrap();
    let damage = log.find_damage(&[6]).await.unwrap();
    assert_eq!(damage[0].lost, [2..6; 1]);
    log.rescue(&damage).await.unwrap();
    log.mend(1, &damage).await.unwrap();
    appender.append(plain("d")).await.unwrap();
    assert_eq!(log.extents().await.unwrap(), [0..6, 0..1]);
}

/// Its predecessor has reported three segments, and may have written more after that. Only the first is left.
#[tokio::test(start_paused = true)]
async fn an_appender_goes_on_far_beyond_a_reported_end_that_its_slot_has_lost() {
    let (log, objects) = in_memory().await;
    appender(&log, 0, UNLIMITED).append(plain("a")).await.unwrap();
    appender(&log.written_until(&[3]), 0, UNLIMITED).append(plain("b")).await.unwrap();
    for (number, exists) in [(1, false), (3, false), (10_003, true)] {
        let name = format!("segments/000/{number:012}").into();
        assert_eq!(objects.head(&name).await.is_ok(), exists, "segment {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_reads_the_id_only_after_the_fence_has_fallen_acknowledges_nothing_in_the_gap()
 {
    for delay in [1, 7].map(Duration::from_secs) {
        let (log, objects) = in_memory().await;
        let slow_id =
            move |_, name: &str| if name == "id" { Fate::after(delay) } else { Fate::PASS };
        let writer =
            appender(&Log::new(Bucket::over(&objects, slow_id)).expecting(1), 0, UNLIMITED);
        writer.append(plain("lost")).await.unwrap();
        objects.delete(&"segments/000/000000000000".into()).await.unwrap();
        let damage = log.find_damage(&[1]).await.unwrap();
        assert!(log.fence(1, &damage).await.unwrap());
        let mend = async {
            sleep(Duration::from_millis(500)).await;
            log.mend(1, &damage).await.unwrap()
        };
        let (appended, _) = tokio::join!(writer.append(plain("into the gap")), mend);
        assert!(appended.is_err() || contents(&log).await == [["into the gap"]], "{delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_sender_gives_up_behind_a_slow_write_is_stored_all_the_same() {
    let (log, objects) = in_memory().await;
    let slow = with_fates(&objects, vec![Fate::after(Duration::from_secs(4))]);
    let appender = appender(&slow, 0, UNLIMITED);
    let impatient = async {
        sleep(Duration::from_secs(1)).await;
        tokio::time::timeout(Duration::from_secs(1), appender.append(plain("given up"))).await
    };
    let (first, given_up) = tokio::join!(appender.append(plain("first")), impatient);
    assert!(first.is_ok() && given_up.is_err());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(contents(&log).await, [["first", "given up"]]);
}
