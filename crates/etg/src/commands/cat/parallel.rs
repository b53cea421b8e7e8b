//! Converts traces on several threads, and prints them in their order on one more.
//!
//! The pieces of traces are collected into batches. A *job* is one batch, or as many as it takes to end with a whole
//! trace, and one thread converts all of it. The batches that are not printed yet have a bounded size.

use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::{io, mem, thread};

use etg_store::TracePiece;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::printer::{Converter, Sink, Style, Text};

/// More would only wait for the thread that reads the store.
const THREADS_MAX: usize = 16;
/// Small batches may have this size together, so that a large trace does not leave the other threads idle.
const UNPRINTED_BYTES_MIN: usize = 8 << 20;
/// A thread waits once so many of its texts are not printed yet.
const TEXTS_AHEAD: usize = 4;

/// The pieces, and their share of the memory.
type Batch = (Vec<TracePiece>, OwnedSemaphorePermit);
/// The last text of a batch takes that share along.
type Converted<T> = io::Result<(T, Option<OwnedSemaphorePermit>)>;
type Job<T> = (Receiver<Batch>, SyncSender<Converted<T>>);

/// What the printing thread does next.
enum Task<T> {
    Print(Receiver<Converted<T>>),
    Flush(oneshot::Sender<()>),
}

/// Prints traces in a [`Style`]. What it is given may be held until a flush.
pub struct ParallelPrinter<S: Style> {
    jobs: Sender<Job<Text<S>>>,
    tasks: Sender<Task<Text<S>>>,
    /// It ends early only with an error.
    printing: Option<JoinHandle<io::Result<()>>>,
    room: Arc<Semaphore>,
    batch: Vec<TracePiece>,
    batch_bytes: usize,
    /// The job whose last trace goes on.
    open_job: Option<Sender<Batch>>,
}

impl<S: Style> ParallelPrinter<S> {
    pub fn start(
        converter: impl Fn() -> Converter<S>,
        sink: impl Sink<Text<S>>,
    ) -> io::Result<Self> {
        let ((jobs, open_jobs), (tasks, open_tasks)) = (mpsc::channel(), mpsc::channel());
        let open_jobs = Arc::new(Mutex::new(open_jobs));
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX) {
            let (converter, open_jobs) = (converter(), open_jobs.clone());
            thread::Builder::new().spawn(move || convert(converter, &open_jobs))?;
        }
        let printing = Some(thread::Builder::new().spawn(move || print(&open_tasks, sink))?);
        let room = Arc::new(Semaphore::new(Self::room_bytes()));
        Ok(Self { jobs, tasks, printing, room, batch: Vec::new(), batch_bytes: 0, open_job: None })
    }

    pub async fn print(&mut self, piece: TracePiece) -> io::Result<()> {
        self.batch_bytes += piece.whole_bytes + size_of::<TracePiece>();
        let ends_job = piece.is_last && self.open_job.is_some();
        self.batch.push(piece);
        if ends_job || self.batch_bytes >= S::BATCH_BYTES {
            self.send_batch().await
        } else {
            Ok(())
        }
    }

    /// Returns once all that it was given is written.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.send_batch().await?;
        let (done, flushed) = oneshot::channel();
        _ = self.tasks.send(Task::Flush(done));
        flushed.await.or_else(|_| join(self.printing.take()))
    }

    pub async fn finish(mut self) -> io::Result<()> {
        self.send_batch().await?;
        let printing = self.printing.take();
        drop(self);
        join(printing)
    }

    fn room_bytes() -> usize {
        UNPRINTED_BYTES_MIN.max(THREADS_MAX * S::BATCH_BYTES)
    }

    async fn send_batch(&mut self) -> io::Result<()> {
        let Some(ends_trace) = self.batch.last().map(|it| it.is_last) else { return Ok(()) };
        let bytes = mem::take(&mut self.batch_bytes).min(Self::room_bytes());
        let share = self.room.clone().acquire_many_owned(bytes as u32).await;
        let batch = (mem::take(&mut self.batch), share.expect("it is never closed"));
        let job = self.open_job.take().or_else(|| self.start_job());
        let Some(job) = job.filter(|job| job.send(batch).is_ok()) else {
            return join(self.printing.take());
        };
        self.open_job = (!ends_trace).then_some(job);
        Ok(())
    }

    fn start_job(&self) -> Option<Sender<Batch>> {
        let ((job, batches), (converted, texts)) =
            (mpsc::channel(), mpsc::sync_channel(TEXTS_AHEAD));
        self.tasks.send(Task::Print(texts)).ok()?;
        self.jobs.send((batches, converted)).ok()?;
        Some(job)
    }
}

/// The result of the printing thread.
fn join(printing: Option<JoinHandle<io::Result<()>>>) -> io::Result<()> {
    printing.ok_or(io::ErrorKind::BrokenPipe)?.join().expect("printing does not panic")
}

/// A job is given up once the printing thread has ended, which frees its memory.
fn convert<S: Style>(mut converter: Converter<S>, jobs: &Mutex<Receiver<Job<Text<S>>>>) {
    let next = || jobs.lock().unwrap().recv();
    while let Ok((batches, texts)) = next() {
        _ = batches.into_iter().try_for_each(|(pieces, share)| {
            let give = |text| _ = texts.send(Ok((text, None)));
            let last = converter.convert(pieces, give);
            texts.send(last.map(|text| (text, Some(share)))).ok()
        });
    }
}

fn print<T>(tasks: &Receiver<Task<T>>, mut sink: impl Sink<T>) -> io::Result<()> {
    for task in tasks {
        match task {
            Task::Print(texts) => texts.into_iter().try_for_each(|it| sink.print(it?.0))?,
            Task::Flush(done) => sink.flush().map(|()| _ = done.send(()))?,
        }
    }
    sink.finish()
}
