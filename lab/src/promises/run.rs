//! One scenario, from an empty folder to its verdict.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_harness::{Followed, Follower, Keep};
use rdkafka::producer::{BaseProducer, Producer};
use xxhash_rust::xxh3::xxh3_64;

use super::faults::Injector;
use super::oracle::{Oracle, parse};
use super::plan::Plan;
use super::readers::Readers;
use super::record::{self, Peaks};
use super::scenario::Scenario;
use super::site::Site;
use super::writer::{self, Mark, Sink};

pub struct Run<'a> {
    pub scenario: &'a Scenario,
    pub site: &'a Site,
    pub seed: u64,
}

impl Run<'_> {
    /// Prints the figures, and returns the breaches.
    pub fn check(&self) -> Result<Vec<String>> {
        let (scenario, site) = (self.scenario, self.site);
        let plan = Plan::new(scenario, self.seed);
        let sinks = self.sinks()?;
        let (etg, late_flag) = (&site.etg, ["--late"]);
        let follower = Follower::start(etg, &[], Keep::Bytes)?;
        let late_follower = Follower::start(etg, &late_flag, Keep::Bytes)?;
        let mut cluster = Injector::start(site, scenario)?;
        let mut readers = scenario.readers.then(|| Readers::start(site)).transpose()?;
        let node_lists = cluster.node_lists();
        let over = AtomicBool::new(false);
        let (driven, reads, peaks) = thread::scope(|scope| {
            let reads = scope.spawn(|| record::read_repeatedly(etg, &over));
            let peaks = scope.spawn(|| record::watch(node_lists, &over));
            let driven = self.drive(&plan, sinks, &mut cluster, &mut readers);
            over.store(true, Ordering::Relaxed);
            (driven, reads.join().unwrap(), peaks.join().unwrap())
        });
        let (marks, struck) = driven?;
        let mut breaches = std::mem::take(&mut cluster.breaches);
        let Followed { output: bytes, arrivals: printed, .. } = end(follower, &mut breaches)?;
        let late_bytes = end(late_follower, &mut breaches)?.output;
        for (flag, followed) in [(&[][..], &bytes), (&late_flag, &late_bytes)] {
            if record::read_store(etg, flag)? != *followed {
                breaches.push(format!("the last read differs from the follower's ({flag:?})"));
            }
        }
        if !reads.iter().all(|&(length, hash)| bytes.get(..length).map(xxh3_64) == Some(hash)) {
            breaches.push("an earlier read is no prefix of the last".into());
        }
        let (traces, late) = (parse(&bytes, scenario.input), parse(&late_bytes, scenario.input));
        let oracle = Oracle { scenario, plan: &plan, marks: &marks };
        breaches.extend(oracle.answers(&traces, &late));
        breaches.extend(oracle.blind_spots(&traces, &late));
        breaches.extend(
            readers.map(|readers| readers.check(&traces, &late)).transpose()?.unwrap_or_default(),
        );
        let broken = plan
            .traces
            .iter()
            .filter(|trace| trace.has_error() && !oracle.keeps_reach(trace))
            .count();
        let written_s = marks
            .iter()
            .map(|marks| marks[marks.len() - 1].to - marks[0].from)
            .max()
            .unwrap_or_default()
            .as_secs_f64();
        println!(
            "{}: {} spans in {written_s:.1} s, {struck} faults, {} reads, {} traces ({broken} break the reach), {} late records",
            scenario.name,
            scenario.rate * scenario.length_s,
            reads.len(),
            traces.len(),
            late.len()
        );
        breaches.extend(self.limits(&oracle.waits_s(&traces, &printed), &peaks));
        Ok(breaches)
    }

    /// Waits are judged only if the load stayed below the number of cores.
    fn limits(&self, waits_s: &[f64], peaks: &Peaks) -> Vec<String> {
        let (median_s, longest_s) =
            (waits_s.get(waits_s.len() / 2).unwrap_or(&0.0), waits_s.last().unwrap_or(&0.0));
        let quiet = peaks.load < thread::available_parallelism().map_or(1, usize::from) as f64;
        let limit_s = self.scenario.wait_limit_s.filter(|_| quiet);
        println!(
            "  wait: median {median_s:.2} s, longest {longest_s:.2} s, {} (load {:.0}); VmHWM: collector {} MB, assembler {} MB, of {}",
            if limit_s.is_some() { "judged" } else { "not judged" },
            peaks.load,
            peaks.collector_bytes / 1_000_000,
            peaks.assembler_bytes / 1_000_000,
            self.scenario.memory_bytes / 1_000_000
        );
        let slow = limit_s
            .filter(|limit_s| longest_s > limit_s)
            .map(|limit_s| format!("a trace waited over {limit_s} s"));
        let large = peaks.collector_bytes.max(peaks.assembler_bytes) > self.scenario.memory_bytes;
        slow.into_iter().chain(large.then(|| "a node passed its memory budget".into())).collect()
    }

    fn sinks(&self) -> Result<Vec<Sink>> {
        let streams = 0..self.scenario.streams;
        if self.scenario.kafka {
            self.site.create_topic(self.scenario.name, self.scenario.streams)?;
            return streams
                .map(|stream| {
                    let codec = ["none", "lz4", "gzip", "snappy"][stream % 4];
                    let mut config = self.site.kafka_client()?;
                    config.set("enable.idempotence", "true").set("compression.type", codec);
                    if self.scenario.transactions {
                        config.set("transactional.id", format!("writer-{stream}"));
                    }
                    let producer: BaseProducer = config.create()?;
                    if self.scenario.transactions {
                        producer.init_transactions(writer::BROKER_TIMEOUT)?;
                    }
                    Ok(Sink::Kafka(producer, self.scenario.name.into()))
                })
                .collect();
        }
        std::fs::create_dir_all(&self.site.streams)?;
        streams
            .map(|stream| {
                let path = format!("{}/s{stream:02}.log", self.site.streams);
                Ok(Sink::File(File::create(&path)?, format!("{path}.done").into()))
            })
            .collect()
    }

    /// Writes the streams while faults strike in turn. Returns the marks, and how many struck.
    fn drive(
        &self,
        plan: &Plan,
        sinks: Vec<Sink>,
        cluster: &mut Injector,
        readers: &mut Option<Readers>,
    ) -> Result<(Vec<Vec<Mark>>, usize)> {
        let (scenario, seed) = (self.scenario, self.seed);
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut faults = scenario.faults.to_vec();
        rng.shuffle(&mut faults);
        let mut faults = faults.into_iter().cycle();
        let (mut last, mut struck) = (Instant::now(), 0);
        let marks = thread::scope(|scope| {
            let writers: Vec<_> = sinks
                .into_iter()
                .enumerate()
                .map(|(stream, sink)| {
                    scope.spawn(move || writer::write(scenario, plan, stream, sink, seed))
                })
                .collect();
            while !writers.iter().all(|writer| writer.is_finished()) {
                thread::sleep(Duration::from_millis(20));
                cluster.resume_due();
                if last.elapsed() >= Duration::from_millis(scenario.fault_gap_ms)
                    && let Some(fault) = faults.next()
                {
                    struck += usize::from(cluster.strike(fault, &mut rng)?);
                    readers.as_mut().map(|readers| readers.strike(&mut rng)).transpose()?;
                    last = Instant::now();
                }
            }
            writers.into_iter().map(|writer| writer.join().unwrap()).collect::<Result<_>>()
        })?;
        File::create(self.site.dir.join("stop"))?;
        cluster.finish();
        Ok((marks, struck))
    }
}

fn end(mut follower: Follower, breaches: &mut Vec<String>) -> Result<Followed> {
    if let Err(error) = follower.process.wait_for_success(Duration::from_secs(30)) {
        breaches.push(format!("a follower did not exit with 0: {error}"));
    }
    follower.finish()
}
