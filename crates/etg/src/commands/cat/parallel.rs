//! Converts traces on several threads, and prints them in their order.
//!
//! Whole traces are collected into jobs, which go to the threads in turn and come back in the same turn. The jobs under
//! way have a bounded size. A trace that is too large for a job is printed by the caller's thread,
//! span by span, once all before it is.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{mem, thread};

use etg_core::Plan;
use etg_otlp::Encoder;
use etg_span::Format;

use super::printer::{Printer, Shown, Sink, Style};

/// A job is closed at this size.
const JOB_BYTES: usize = 256 << 10;
/// No job has a larger trace.
const TRACE_BYTES_MAX: usize = 2 << 20;
/// All jobs that are not printed yet have at most this size together.
const SENT_BYTES_MAX: usize = 8 << 20;
/// More would only wait for the thread that reads the store.
const THREADS_MAX: usize = 12;

/// A thread, which takes framed traces and gives their text.
struct Worker {
    jobs: Sender<(Encoder, Vec<u8>)>,
    texts: Receiver<Vec<u8>>,
}

impl Worker {
    fn start<S: Style + Default>(input: Format) -> io::Result<Self> {
        let ((jobs, taken), (given, texts)) = (mpsc::channel::<(_, Vec<u8>)>(), mpsc::channel());
        thread::Builder::new().spawn(move || {
            for (encoder, traces) in taken {
                let mut printer = Printer { input, encoder, style: S::default(), out: Vec::new() };
                printer.write_all(&traces).expect("writing to memory cannot fail");
                _ = given.send(printer.out);
            }
        })?;
        Ok(Self { jobs, texts })
    }
}

/// A [`Printer`] for a style that keeps nothing from one trace to the next. What it is given may be held until a flush.
pub struct ParallelPrinter<S, W> {
    printer: Printer<S, W>,
    workers: Vec<Worker>,
    /// The sizes of the jobs that are sent and not printed yet, oldest first.
    sent: VecDeque<usize>,
    /// How many jobs are printed.
    printed: usize,
    /// The whole traces of the next job.
    job: Vec<u8>,
    /// The spans of the current trace, or `None` if it is too large.
    trace: Option<Vec<u8>>,
}

impl<S: Style + Default + 'static, W: Write> ParallelPrinter<S, W> {
    pub fn new(input: Format, encoder: Encoder, out: W) -> Self {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
        let workers = (0..threads).map_while(|_| Worker::start::<S>(input).ok()).collect();
        let printer = Printer { input, encoder, style: S::default(), out };
        let (sent, job) = Default::default();
        Self { printer, workers, sent, printed: 0, job, trace: Some(Vec::new()) }
    }
}

impl<S: Style, W: Write> ParallelPrinter<S, W> {
    fn send_job(&mut self) -> io::Result<()> {
        let job = mem::take(&mut self.job);
        if job.is_empty() || self.workers.is_empty() {
            return self.printer.write_all(&job);
        }
        self.print_all_but(SENT_BYTES_MAX - job.len())?;
        let worker = &self.workers[(self.printed + self.sent.len()) % self.workers.len()];
        self.sent.push_back(job.len());
        worker.jobs.send((self.printer.encoder.clone(), job)).map_err(io::Error::other)
    }

    fn print_all_but(&mut self, bytes: usize) -> io::Result<()> {
        while self.sent.iter().sum::<usize>() > bytes {
            self.sent.pop_front();
            let text = self.workers[self.printed % self.workers.len()].texts.recv();
            self.printed += 1;
            self.printer.out.write_all(&text.map_err(io::Error::other)?)?;
        }
        Ok(())
    }

    fn print_whole_traces(&mut self) -> io::Result<()> {
        self.send_job()?;
        self.print_all_but(0)
    }

    /// Takes one item with its framing.
    fn take(&mut self, framed: &[u8], ends_trace: bool) -> io::Result<()> {
        if let Some(spans) = self.trace.take_if(|it| it.len() + framed.len() > TRACE_BYTES_MAX) {
            self.print_whole_traces()?;
            self.printer.write_all(&spans)?;
        }
        match &mut self.trace {
            Some(spans) => spans.extend_from_slice(framed),
            None => self.printer.write_all(framed)?,
        }
        if ends_trace {
            self.job.append(self.trace.get_or_insert_default());
        }
        if self.job.len() >= JOB_BYTES { self.send_job() } else { Ok(()) }
    }
}

impl<S: Style, W: Write> Write for ParallelPrinter<S, W> {
    fn write(&mut self, page: &[u8]) -> io::Result<usize> {
        let mut unread = page;
        while let Some((item, rest)) = self.printer.input.split_first(unread) {
            self.take(&unread[..unread.len() - rest.len()], item.is_empty())?;
            unread = rest;
        }
        Ok(page.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.print_whole_traces()?;
        self.printer.flush()
    }
}

impl<S: Style, W: Write> Sink for ParallelPrinter<S, W> {
    fn shows(&self) -> Shown {
        S::SHOWS
    }

    fn follow(&mut self, plan: &Plan) -> io::Result<()> {
        if !self.printer.encoder.has_rules_of(plan) {
            self.send_job()?;
        }
        self.printer.follow(plan)
    }
}

#[cfg(test)]
mod tests {
    use etg_otlp::JsonWriter;
    use etg_span::Rules;

    use super::*;

    #[test]
    fn it_prints_what_one_thread_would_however_large_the_traces_and_the_pages_are() {
        let (input, encoder) = (Format::Lines, Encoder::new(Format::Lines, Rules::new(&[])));
        let mut lines = Vec::new();
        for trace in 1..2_000_usize {
            let spans = if trace % 700 == 0 { 80_000 } else { trace % 40 + 1 };
            lines.extend((0..spans).map(|it| format!("{trace:x}|1|{it:x}|0|5|db|get|host|a=b\n")));
            lines.push("\n".into());
        }
        let style = JsonWriter::default();
        let mut serial = Printer { input, encoder: encoder.clone(), style, out: Vec::new() };
        serial.write_all(lines.concat().as_bytes()).unwrap();
        let mut parallel = ParallelPrinter::<JsonWriter, _>::new(input, encoder, Vec::new());
        for (number, page) in lines.chunks(777).enumerate() {
            parallel.write_all(page.concat().as_bytes()).unwrap();
            if number % 30 == 0 {
                parallel.flush().unwrap();
            }
        }
        parallel.flush().unwrap();
        assert!(parallel.printer.out == serial.out);
    }
}
