use std::cell::RefCell;
use std::os::unix::fs::FileExt;

use tokio::time::advance;

use super::*;

impl Spill for String {
    fn heap_bytes(&self) -> usize {
        self.len()
    }

    fn encode(&self) -> Vec<u8> {
        self.clone().into_bytes()
    }

    fn decode(bytes: Vec<u8>) -> Option<Self> {
        Self::from_utf8(bytes).ok()
    }
}

thread_local! {
    static STALLED: RefCell<Vec<Job>> = RefCell::default();
}

/// A disk that does nothing until [`resume`].
fn stall(job: Job) {
    STALLED.with_borrow_mut(|jobs| jobs.push(job));
}

fn resume() {
    STALLED.take().into_iter().for_each(|job| job());
}

fn put(file: &SpillFile<String>, value: &str) -> Option<Spilled<String>> {
    file.put(value.into())
}

#[tokio::test(start_paused = true)]
async fn a_value_is_there_before_and_after_its_write_until_it_is_overwritten() {
    let file = SpillFile::new(8, 100, stall);
    let spilled = ["one", "two", "six"].map(|it| put(&file, it).unwrap());
    assert_eq!(file.get(&spilled[0]).await.unwrap(), "one");
    resume();
    assert_eq!(spilled.each_ref().map(|it| file.has(it)), [false, true, true]);
    let (value, ()) = tokio::join!(biased; file.get(&spilled[1]), async { resume() });
    assert_eq!(value.unwrap(), "two");
}

#[tokio::test]
async fn other_threads_write_and_read() {
    let file = SpillFile::new(100, 100, spawn_blocking);
    // The clock stands still while they work.
    tokio::time::pause();
    let spilled = put(&file, "one").unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(matches!(*spilled.0.lock().unwrap(), Location::Written(_)));
    assert_eq!(file.get(&spilled).await.unwrap(), "one");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_hangs_takes_bounded_memory_and_ends_the_use_of_the_file_for_a_while() {
    let file = SpillFile::new(100, 7, stall);
    let spilled = ["one", "two", "six"].map(|it| put(&file, it));
    assert_eq!(spilled.each_ref().map(Option::is_some), [true, true, false]);
    assert!(file.capacity_bytes() > 0);
    advance(2 * DELAY_MAX).await;
    assert_eq!(file.capacity_bytes(), 0);
    assert!(!file.has(spilled[0].as_ref().unwrap()) && put(&file, "ten").is_none());
    resume();
    advance(REST).await;
    assert!(file.capacity_bytes() > 0 && put(&file, "seventy").is_some());
}

#[tokio::test(start_paused = true)]
async fn only_one_reader_waits_for_a_read_that_hangs() {
    let file = SpillFile::new(100, 100, stall);
    let spilled = put(&file, "one").unwrap();
    resume();
    let began = Instant::now();
    assert_eq!([file.get(&spilled).await, file.get(&spilled).await], [None, None]);
    assert_eq!((began.elapsed(), file.capacity_bytes()), (DELAY_MAX, 0));
}

#[tokio::test(start_paused = true)]
async fn a_disk_is_left_alone_if_it_is_always_slow_and_not_for_a_slow_moment() {
    let file = SpillFile::<String>::new(100, 100, run_at_once);
    for number in 0..1_000 {
        file.note_io(if number % 100 == 0 { DELAY_MAX / 2 } else { IO_TIME_MAX / 4 });
    }
    assert!(file.capacity_bytes() > 0);
    (0..60).for_each(|_| file.note_io(2 * IO_TIME_MAX));
    assert_eq!(file.capacity_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_value_counts_as_missing() {
    let file = SpillFile::new(100, 100, run_at_once);
    let spilled = put(&file, "one").unwrap();
    file.ring.file().unwrap().write_all_at(b"a", 0).unwrap();
    assert_eq!((file.get(&spilled).await, file.capacity_bytes()), (None, 0));
    assert!(file.ring.file().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_disk_without_ample_room_gets_no_file() {
    let file = SpillFile::new(1 << 60, 100, run_at_once);
    let spilled = put(&file, "one").unwrap();
    assert_eq!((file.get(&spilled).await, file.capacity_bytes()), (None, 0));
    assert!(file.ring.file().is_none());
}

#[tokio::test(start_paused = true)]
async fn an_unused_file_is_closed_and_still_counts_as_room() {
    let file = SpillFile::new(100, 100, run_at_once);
    put(&file, "one").unwrap();
    advance(UNUSED_FOR / 2).await;
    assert!(file.capacity_bytes() > 0 && file.ring.file().is_some());
    advance(UNUSED_FOR).await;
    assert!(file.capacity_bytes() > 0 && file.ring.file().is_none());
}
