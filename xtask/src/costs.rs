//! What each test takes of the machine. The head of the file explains its lines.

use std::fs;

use anyhow::{Context, Result, bail, ensure};

use crate::cargo::workspace_root;

const FILE: &str = ".ci/test-costs.txt";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Queue {
    /// Tests that run against the real clock.
    Timed,
    /// Tests without a clock, which run on the CPU time that the others leave over.
    Idle,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    pub queue: Queue,
    /// How much of its queue's cores the test reserves.
    pub cores: f64,
    /// Roughly how long it runs.
    pub seconds: u32,
}

/// The cost of the tests whose full names begin with each prefix.
pub struct Costs(Vec<(String, Cost)>);

impl Costs {
    pub fn read() -> Result<Self> {
        let text = fs::read_to_string(workspace_root().join(FILE));
        Self::parse(&text.with_context(|| format!("cannot read {FILE}"))?)
    }

    fn parse(text: &str) -> Result<Self> {
        let lines = text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with('#'));
        let rules =
            lines.map(|line| parse_line(line).with_context(|| format!("in {FILE}: {line}")));
        Ok(Self(rules.collect::<Result<_>>()?))
    }

    /// The longest prefix decides. A test that no line covers gets a whole core.
    pub fn of(&self, full_name: &str) -> Cost {
        let rules = self.0.iter().filter(|(prefix, _)| full_name.starts_with(prefix));
        let rule = rules.max_by_key(|(prefix, _)| prefix.len());
        rule.map_or(Cost { queue: Queue::Timed, cores: 1.0, seconds: 60 }, |&(_, cost)| cost)
    }
}

fn parse_line(line: &str) -> Result<(String, Cost)> {
    let [queue, cores, seconds, prefix] = Vec::from_iter(line.split_whitespace())[..] else {
        bail!("the line does not have four fields");
    };
    let queue = match queue {
        "timed" => Queue::Timed,
        "idle" => Queue::Idle,
        _ => bail!("the queue is neither `timed` nor `idle`"),
    };
    let cost = Cost { queue, cores: cores.parse()?, seconds: seconds.parse()? };
    ensure!(cost.cores > 0.0, "a test needs some share of a core");
    Ok((prefix.into(), cost))
}

#[test]
fn the_longest_prefix_decides_and_an_unknown_test_gets_a_core() {
    let costs = Costs::parse("timed 2 90 a/b::kafka::\ntimed 0.5 5 a/b::\nidle 4 1 sim/").unwrap();
    let timed = |cores, seconds| Cost { queue: Queue::Timed, cores, seconds };
    assert_eq!(costs.of("a/b::kafka::reads"), timed(2.0, 90));
    assert_eq!(costs.of("a/b::reads"), timed(0.5, 5));
    assert_eq!(costs.of("new/lib::works"), timed(1.0, 60));
    assert_eq!(costs.of("sim/seeds::hold").queue, Queue::Idle);
    assert!(Costs::parse("timed 0 5 a/").is_err());
}
