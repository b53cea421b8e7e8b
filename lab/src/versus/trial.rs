//! One run of one contender.

use std::collections::{HashMap, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_judge::{Flaw, Judge, Promise};
use etg_traffic::{Encoding, Partition, Topic};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use crate::versus::contender::{Contender, cpu_of};
use crate::versus::setup::{Fault, Kind, Trial};
use crate::versus::workload::{Kept, Workload, spans_of};

/// For a contender to find its partitions. Its CPU time is counted from the end of it.
const SETTLING: Duration = Duration::from_secs(2);
/// What has not come after this much silence, beyond the reach, is lost.
const SILENCE: Duration = Duration::from_secs(10);
/// By default, `etg` waits this long for a span that it expects.
const HOLD: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Run {
    pub kind: Kind,
    pub fault: Fault,
    /// CPU-seconds per million spans.
    pub cpu: f64,
    /// The same of the broker, which includes its taking the traffic in.
    pub broker_cpu: f64,
    pub peak_bytes: u64,
    pub answer: Answer,
}

/// How the output compares with the workload, in traces.
#[derive(Default)]
pub struct Answer {
    pub missing: usize,
    pub partial: usize,
    /// Those with a span that came twice, or should not have come.
    pub surplus: usize,
    /// Of whole traces, sorted: from sending the last span to reading the last.
    pub waits: Vec<Duration>,
}

impl Answer {
    pub fn is_right(&self) -> bool {
        self.missing + self.partial + self.surplus == 0
    }
}

/// The IDs of each trace's spans as they came, and when the last did.
type Output = HashMap<u128, (Vec<u64>, Instant)>;

impl Trial<'_> {
    pub fn run(&self, workload: &Workload) -> Result<Run> {
        let folder = tempfile::TempDir::with_prefix_in("etg-versus-", &self.args.dir)?;
        self.kafka.create_topic(&self.input(), self.args.partitions as u32, &[])?;
        self.kafka.create_topic(&self.output(), 1, &[])?;
        let mut contender = Contender::start(self, workload, folder.path())?;
        thread::sleep(SETTLING);

        let (cpu_before, broker_cpu_before) = (contender.cpu()?, cpu_of(&self.kafka.pids())?);
        let (mut cpu, mut peak_bytes) = (Duration::ZERO, 0);
        let (sent, output, contender) = thread::scope(|scope| {
            let feeder = scope.spawn(|| self.feed(workload));
            let reader = scope.spawn(|| self.read(workload));
            if self.fault == Fault::Kill {
                thread::sleep(workload.length / 2);
                (cpu, peak_bytes) = (contender.cpu()?, contender.peak_bytes()?);
                drop(contender);
                contender = Contender::start(self, workload, folder.path())?;
            }
            let panicked = "a thread has panicked";
            anyhow::Ok((
                feeder.join().expect(panicked)?,
                reader.join().expect(panicked)?,
                contender,
            ))
        })?;
        let per_million = |cpu: Duration| cpu.as_secs_f64() * 1e6 / workload.spans as f64;
        let run = Run {
            kind: self.kind,
            fault: self.fault,
            cpu: per_million(cpu + contender.cpu()? - cpu_before),
            broker_cpu: per_million(cpu_of(&self.kafka.pids())? - broker_cpu_before),
            peak_bytes: peak_bytes.max(contender.peak_bytes()?),
            answer: answer(&workload.kept, &sent, &output),
        };
        drop(contender);
        self.kafka.tool("TopicCommand", &["--delete", "--topic", &self.input()])?;
        Ok(run)
    }

    fn hold(&self) -> Duration {
        HOLD * u32::from(self.kind == Kind::Etg && !self.args.silent_peers)
    }

    fn client(&self) -> ClientConfig {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", self.kafka.bootstrap());
        config
    }

    /// Returns when each record was sent.
    fn feed(&self, workload: &Workload) -> Result<Vec<Instant>> {
        let mut config = self.client();
        config.set("linger.ms", "5").set("compression.type", &self.args.compression);
        let topic = Topic { config, name: self.input() };
        let senders = topic.partitions(self.args.partitions, Encoding::OtlpProto)?;
        let (started, mut sent) = (Instant::now(), Vec::new());
        let pace = workload.length / workload.records.len() as u32;
        for (number, (partition, record)) in (0..).zip(&workload.records) {
            thread::sleep((started + number * pace).saturating_duration_since(Instant::now()));
            sent.push(Instant::now());
            senders[*partition].enqueue(record)?;
        }
        senders.iter().try_for_each(Partition::flush)?;
        let lag = started.elapsed().saturating_sub(workload.length);
        ensure!(lag < self.args.reach / 2, "the broker fell {lag:.1?} behind; lower --rate");
        Ok(sent)
    }

    /// Reads until it has as many spans as it should, or nothing more comes.
    fn read(&self, workload: &Workload) -> Result<Output> {
        let mut config = self.client();
        config.set("group.id", "versus").set("enable.auto.commit", "false");
        let consumer: BaseConsumer = config.set("fetch.queue.backoff.ms", "5").create()?;
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_offset(&self.output(), 0, Offset::Beginning)?;
        consumer.assign(&partitions)?;

        let kept = workload.kept.values();
        let mut awaited: HashSet<_> = kept.flat_map(|trace| &trace.span_ids).copied().collect();
        let (mut output, traffic_end) = (Output::new(), Instant::now() + workload.length);
        let mut last_news = traffic_end;
        while last_news.elapsed() < self.args.reach + self.hold() + SILENCE
            && !(awaited.is_empty() && Instant::now() > traffic_end + self.args.reach)
        {
            let Some(record) = consumer.poll(POLL_INTERVAL).transpose()? else { continue };
            let now = Instant::now();
            for span in spans_of(record.payload().unwrap_or_default())? {
                let (span_ids, last_at) = output.entry(span.trace_id).or_insert((Vec::new(), now));
                span_ids.push(span.id);
                *last_at = now;
                awaited.remove(&span.id);
            }
            last_news = last_news.max(now);
        }
        Ok(output)
    }
}

fn answer(kept: &HashMap<u128, Kept>, sent: &[Instant], output: &Output) -> Answer {
    let (mut judge, mut waits) = (Judge::default(), Vec::new());
    output.iter().for_each(|(&id, (span_ids, _))| judge.take_trace(id, span_ids.clone()));
    for (&id, trace) in kept {
        let span_ids = Vec::from_iter(trace.span_ids.iter().copied());
        if judge.compare(id, &span_ids, Promise::Whole).was_whole {
            waits.push(output[&id].1 - sent[trace.last_record]);
        }
    }
    waits.sort();
    let flaws = judge.finish();
    let count = |flaw| flaws.get(&flaw).map_or(0, |ids| ids.len());
    let surplus = count(Flaw::Unexpected) + count(Flaw::Altered);
    Answer { missing: count(Flaw::Missing), partial: count(Flaw::Partial), surplus, waits }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_partial_and_surplus_traces_are_counted_and_only_whole_ones_have_a_wait() {
        let now = Instant::now();
        let kept = HashMap::from([(7, Kept { span_ids: [1, 2].into(), last_record: 0 })]);
        let counts = |traces: &[(u128, &[u64])]| {
            let output = traces.iter().map(|&(id, spans)| (id, (spans.to_vec(), now))).collect();
            let Answer { missing, partial, surplus, waits } = answer(&kept, &[now], &output);
            [missing, partial, surplus, waits.len()]
        };
        assert_eq!(counts(&[(7, &[2, 1])]), [0, 0, 0, 1]);
        assert_eq!(counts(&[]), [1, 0, 0, 0]);
        assert_eq!(counts(&[(7, &[1])]), [0, 1, 0, 0]);
        assert_eq!(counts(&[(7, &[1, 1])]), [0, 1, 1, 0]);
        assert_eq!(counts(&[(7, &[1, 2, 3])]), [0, 0, 1, 1]);
        assert_eq!(counts(&[(7, &[1, 2]), (8, &[3])]), [0, 0, 1, 1]);
    }
}
