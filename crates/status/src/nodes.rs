//! The part of the status that names collectors and assemblers with a fault.
//!
//! Others take over such a node's work, so output may well be flowing. The fault is a warning then.

use crate::snapshot::{ClusterStatus, Condition, NodeState, NodeStatus, Role, Verdict};
use crate::words::seconds;

/// A store that takes this long to answer is worth a warning.
const STORE_SLOW_SECONDS: f64 = 0.5;
/// One that takes this long may explain why output is overdue.
const STORE_SUSPECT_SECONDS: f64 = 0.03;

/// Names the cause if output is delayed while no collector answers, or the leader `suspects_all` of them.
///
/// No leader gets on then. So the assemblers find each other stuck and take turns, and each new leader has yet
/// to see a fault. None of that is the assemblers' fault.
pub fn blame_collectors(status: &mut ClusterStatus, suspects_all: bool) {
    use Condition::*;
    let mut collectors = status.nodes.iter().filter(|node| node.role == Role::Collector).peekable();
    let are_lost = match collectors.peek() {
        Some(_) => collectors.all(|node| node.state == NodeState::Unreachable),
        None => suspects_all,
    };
    match status.verdict.condition {
        NoCollector => {}
        Backlog | Overdue | NoPlanner | Assembling if are_lost => {
            status.verdict = NoCollector.because("No collector answers, so nothing is being read; if none is running, start `etg collector`.");
        }
        _ => return,
    }
    let mut has_leader = false;
    for node in status.nodes.iter_mut().filter(|node| are_lost && node.role == Role::Assembler) {
        let is_second_leader =
            node.state == NodeState::Planning && std::mem::replace(&mut has_leader, true);
        if is_second_leader || node.state == NodeState::Avoided {
            node.state = NodeState::StandingBy;
        }
    }
}

/// A sentence for each kind of fault that some node has.
pub fn faults(nodes: &[NodeStatus]) -> Vec<String> {
    let mut faults = Vec::new();
    for (role, name, source) in
        [(Role::Assembler, "Assembler", "the store"), (Role::Collector, "Collector", "the streams")]
    {
        for (state, problem) in [
            (NodeState::Unreachable, "is dead, paused or out of reach".into()),
            (NodeState::CutOff, format!("is cut off from {source}")),
            (NodeState::Avoided, "is stuck, or cut off from other nodes".into()),
        ] {
            let mut faulty = nodes.iter().filter(|node| node.role == role && node.state == state);
            let Some(first) = faulty.next() else { continue };
            faults.push(match faulty.count() {
                0 => format!("{name} {} {problem}.", first.id),
                more => format!("{name} {} {problem}, like {more} more.", first.id),
            });
        }
    }
    for node in nodes.iter().filter(|node| node.state == NodeState::Excluded) {
        let (role, reason) = (node.role.name(), node.problem.as_deref().unwrap_or("is starved"));
        faults.push(format!("Others do the work of {role} {}, as it {reason}.", node.id));
    }
    let mut leaders = nodes.iter().filter(|node| node.state == NodeState::Planning);
    faults.extend(leaders.next().zip(leaders.next()).map(|(first, second)| {
        let (first, second) = (first.id, second.id);
        format!("Assemblers {first} and {second} both plan: they are cut off from each other, or neither gets on.")
    }));
    faults
}

fn slow_store(store_seconds: f64) -> String {
    let time = match store_seconds {
        ..1.0 => format!("{:.0} ms", store_seconds * 1e3),
        _ => seconds(store_seconds),
    };
    format!("The store is slow: a request takes {time}.")
}

/// A sentence about the store, if a request to it takes as long as `store_seconds`.
pub fn store_warning(store_seconds: f64) -> Option<String> {
    (store_seconds >= STORE_SLOW_SECONDS).then(|| slow_store(store_seconds))
}

/// Adds the likely cause to a verdict for which the leader has found none.
pub fn explain(verdict: &mut Verdict, faults: &[String], store_seconds: f64) {
    if verdict.condition == Condition::Overdue {
        let store = (store_seconds >= STORE_SUSPECT_SECONDS).then(|| slow_store(store_seconds));
        let cause = faults.first().cloned().or(store);
        let guess = "The cluster is recovering from a fault, or is overloaded.";
        verdict.sentence += &format!(" {}", cause.as_deref().unwrap_or(guess));
    }
    // Receivers stall on a slow bucket, also at times when the collectors' queries are just quick enough.
    if verdict.condition == Condition::ReceiverOutage
        && let Some(slow) = store_warning(store_seconds)
    {
        *verdict = Condition::SourceOutage.because(format!("{} {slow}", verdict.sentence));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_all_collectors_dead_neither_a_backlog_nor_the_assemblers_get_the_blame() {
        use NodeState::*;
        let judge = |collector| {
            let nodes = [Planning, Planning, Avoided].map(|state| (Role::Assembler, state));
            let nodes =
                nodes.into_iter().chain([(Role::Collector, collector)]).map(|(role, state)| {
                    let (address, problem, usage) = Default::default();
                    NodeStatus { role, id: 0, address, state, problem, usage }
                });
            let verdict = Condition::Backlog.because("");
            let mut status = ClusterStatus { nodes: nodes.collect(), verdict, ..<_>::default() };
            blame_collectors(&mut status, false);
            (status.verdict.condition, faults(&status.nodes))
        };
        let dead = "Collector 0 is dead, paused or out of reach.".to_owned();
        assert_eq!(judge(Unreachable), (Condition::NoCollector, vec![dead]));
        assert_eq!((judge(Serving).0, judge(Serving).1.len()), (Condition::Backlog, 2));
    }

    #[test]
    fn an_excluded_node_is_named_with_the_reason() {
        let reason = etg_rpc::Reason::Stopped(80);
        let (role, state, problem) =
            (Role::Collector, NodeState::Excluded, Some(reason.to_string()));
        let node = NodeStatus {
            role,
            id: 3,
            address: String::new(),
            state,
            problem,
            usage: <_>::default(),
        };
        let [fault] = &faults(&[node])[..] else { panic!("it has one fault") };
        assert!(
            fault.starts_with("Others do the work of collector 3, as it was stopped for 80%"),
            "{fault}"
        );
    }

    #[test]
    fn a_receivers_stall_is_put_down_to_a_slow_store() {
        let condition = |store_seconds| {
            let mut verdict = Condition::ReceiverOutage.because("");
            explain(&mut verdict, &[], store_seconds);
            verdict.condition
        };
        assert_eq!(condition(0.1), Condition::ReceiverOutage);
        assert_eq!(condition(0.7), Condition::SourceOutage);
    }

    #[test]
    fn overdue_output_is_put_down_to_a_node_or_the_store_before_anything_else() {
        let cause = |state, store_seconds| {
            let (address, problem, usage) = Default::default();
            let node = NodeStatus { role: Role::Assembler, id: 1, address, state, problem, usage };
            let mut verdict = Condition::Overdue.because("");
            explain(&mut verdict, &faults(&[node]), store_seconds);
            verdict.sentence
        };
        assert_eq!(cause(NodeState::CutOff, 0.1), " Assembler 1 is cut off from the store.");
        assert_eq!(cause(NodeState::Planning, 0.1), " The store is slow: a request takes 100 ms.");
        assert!(cause(NodeState::Planning, 0.0).contains("overloaded"));
    }
}
