//! One broker of three is lost. Traces wait until its partitions have new leaders, but every node of
//! ours is healthy throughout. So none may be blamed, and planning must stay where it is: avoiding
//! a collector has its blocks read again, and a new planner would meet the same broker.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use etg_harness::KafkaOptions;
use rdkafka::producer::BaseProducer;
use rustix::process::Signal;

use super::Site;
use crate::harness::{Node, World, count_traces, http_get, send, span};

const PARTITIONS: u64 = 6;
/// The lookback outlasts any wait of the test's producer for a new leader.
const FLAGS: &str = "--reach-time 1s --lookback 5m --collectors 4 --assemblers 3 --no-restart";
/// The cluster is watched for at least this long after the loss.
const WATCH_TIME_MIN: Duration = Duration::from_secs(15);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// On a machine that keeps a runnable thread waiting for this long, nodes really are slow.
const SCHEDULING_DELAY_MAX: Duration = Duration::from_millis(250);

/// Everything that was seen to be wrong, each thing once.
type Complaints = BTreeSet<String>;

/// What `etg status` has against the nodes, if `planner` should be the only one that plans.
fn complaints_of_status(world: &World, planner: u32) -> Complaints {
    let status = world.json("status");
    let nodes = status["nodes"].as_array().unwrap();
    let mut complaints = Complaints::new();
    if nodes.len() != world.nodes().len() {
        complaints.insert(format!("status lists {} nodes", nodes.len()));
    }
    for node in nodes {
        let [role, state] = ["role", "state"].map(|field| node[field].as_str().unwrap());
        let should_plan = role == "assembler" && node["id"] == planner;
        if ["avoided", "cut_off", "unreachable"].contains(&state)
            || (state == "planning") != should_plan
        {
            complaints.insert(format!("status shows {role} {} as {state}", node["id"]));
        }
    }
    complaints
}

/// The same from the assemblers' metrics, which are cheap enough to catch a brief episode.
fn complaints_of_metrics(assemblers: &[Node], planner: u32) -> Complaints {
    let mut complaints = Complaints::new();
    for Node { id, metrics, .. } in assemblers {
        let page = http_get(metrics, "/metrics").map(|(_, page)| page).unwrap_or_default();
        let samples = |name| page.lines().filter(move |line| line.starts_with(name));
        let is_raised = |sample: &&str| sample.rsplit(' ').next().unwrap().parse() != Ok(0.0);
        let is_planning = samples("etg_planning ").any(|sample| is_raised(&sample));
        if is_planning != (*id == planner) {
            complaints.insert(format!("assembler {id} has etg_planning {}", u8::from(is_planning)));
        }
        if is_planning && samples("etg_nodes_avoided").next().is_none() {
            complaints.insert(format!("assembler {id} plans, but has no etg_nodes_avoided"));
        }
        let avoided = samples("etg_nodes_avoided").filter(is_raised);
        complaints.extend(avoided.map(|sample| format!("assembler {id} has {sample}")));
    }
    complaints
}

/// Samples the metrics in the background while `work` runs. Also returns the longest time by which
/// the machine was late to wake the sampling thread.
fn watch_metrics_during(
    assemblers: &[Node],
    planner: u32,
    work: impl FnOnce(),
) -> (Complaints, Duration) {
    /// Ends the sampling even if `work` panics.
    struct SetOnDrop<'a>(&'a AtomicBool);
    impl Drop for SetOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            let (mut complaints, mut delay_max) = (Complaints::new(), Duration::ZERO);
            while !is_over.load(Ordering::Relaxed) {
                complaints.extend(complaints_of_metrics(assemblers, planner));
                let fell_asleep = Instant::now();
                thread::sleep(SAMPLE_INTERVAL);
                delay_max = delay_max.max(fell_asleep.elapsed().saturating_sub(SAMPLE_INTERVAL));
            }
            (complaints, delay_max)
        });
        let end_of_work = SetOnDrop(&is_over);
        work();
        drop(end_of_work);
        sampler.join().unwrap()
    })
}

impl Site {
    /// Sends a trace with a span in every partition. Its error comes last, once the other spans have
    /// been acknowledged, so the trace is whole however long the producer has to wait for a leader.
    fn send_trace_with_error_last(&mut self, producer: &BaseProducer, number: u64) {
        let id = format!("a{number}");
        for partition in 0..PARTITIONS {
            self.world.append(partition, span(&id, partition, "healthy", ""));
        }
        self.send_with(producer);
        self.world.append(number % PARTITIONS, span(&id, PARTITIONS, "failing", "error=1"));
        self.send_with(producer);
    }
}

/// The first broker is the one that is lost, as it is the first in the address that nodes are given.
#[track_caller]
fn assert_no_node_is_blamed(lose_first_broker: impl FnOnce(&mut Site)) {
    let mut site = Site::with(PARTITIONS, &KafkaOptions { brokers: 3, ..KafkaOptions::default() });
    // By default the producer would wait for a paused broker for a minute.
    let impatience = [("socket.timeout.ms", "3000"), ("topic.metadata.refresh.interval.ms", "500")];
    let producer = site.producer(&impatience);
    let mut up = site.up_live(FLAGS);
    let (assemblers, follower) = (site.world.assemblers(), site.world.follow());

    let mut traces_sent = 1;
    site.send_trace_with_error_last(&producer, traces_sent);
    site.world.await_all_traces(&mut up);
    let mut planner = 0;
    up.runs_until("one planner, and no complaint about the start", || {
        let planning = assemblers.iter().find(|node| node.metric("etg_planning") == Some(1.0));
        planner = planning.map_or(planner, |node| node.id);
        complaints_of_metrics(&assemblers, planner).is_empty()
            && complaints_of_status(&site.world, planner).is_empty()
    });

    let mut complaints = Complaints::new();
    let (more_complaints, scheduling_delay) = watch_metrics_during(&assemblers, planner, || {
        lose_first_broker(&mut site);
        let lost_at = Instant::now();
        up.runs_until("traces to come out without the broker", || {
            complaints.extend(complaints_of_status(&site.world, planner));
            traces_sent += 1;
            site.send_trace_with_error_last(&producer, traces_sent);
            thread::sleep(Duration::from_millis(500));
            lost_at.elapsed() > WATCH_TIME_MIN && count_traces(&follower.stdout()) >= 5
        });
    });
    complaints.extend(more_complaints);

    drop(follower);
    site.kafka.pids().into_iter().for_each(|pid| send(pid, Signal::CONT));
    site.finish(&mut up);
    if !complaints.is_empty() && scheduling_delay > SCHEDULING_DELAY_MAX {
        return etg_harness::skip(&format!(
            "this machine stalled for {scheduling_delay:?}, so nodes may have been rightly avoided"
        ));
    }
    assert!(complaints.is_empty(), "assembler {planner} was planning, and then: {complaints:#?}");
}

#[test]
fn killing_one_broker_of_three_makes_no_node_a_suspect_and_changes_no_planner() {
    assert_no_node_is_blamed(|site| site.kafka.kill(0));
}

#[test]
fn pausing_one_broker_of_three_makes_no_node_a_suspect_and_changes_no_planner() {
    assert_no_node_is_blamed(|site| send(site.kafka.pids()[0], Signal::STOP));
}
