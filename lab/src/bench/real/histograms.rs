//! Every histogram in the nodes' metrics, added up by role. None is known by name, so a new one needs no change here.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_harness::Node;
use serde::{Deserialize, Serialize};

const TIMEOUT: Duration = Duration::from_secs(2);

/// By role, and by name with the labels.
#[derive(Default, Deserialize, Serialize)]
pub struct Histograms(BTreeMap<(String, String), Series>);

#[derive(Default, Deserialize, Serialize)]
struct Series {
    /// The observations up to each bound, as the bound is written.
    counts: BTreeMap<String, f64>,
    /// The sum and the number of each node's observations, by its ID.
    of_nodes: BTreeMap<u32, (f64, f64)>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Row {
    pub role: String,
    pub name: String,
    pub count: f64,
    pub mean: f64,
    /// The bounds of the buckets that hold the median, the 99th percentile and the largest.
    pub bounds: [f64; 3],
    /// Of the nodes' own means, the median, the 90th percentile and the largest.
    pub means_of_nodes: [f64; 3],
    pub slowest_node: u32,
}

/// The metrics of a node, if it answers.
pub fn scrape(node: &Node) -> Option<String> {
    let address = Some(&node.metrics).filter(|it| !it.is_empty())?;
    let request = ureq::get(format!("http://{address}/metrics")).config().proxy(None);
    request.timeout_global(Some(TIMEOUT)).build().call().ok()?.body_mut().read_to_string().ok()
}

impl Histograms {
    /// Adds what a node has observed between two scrapes.
    pub fn add(&mut self, node: &Node, earlier: &str, later: &str) {
        for (page, sign) in [(earlier, -1.0), (later, 1.0)] {
            page.lines().for_each(|line| _ = self.add_line(node, line, sign));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (name, series) in other.0 {
            let own = self.0.entry(name).or_default();
            own.of_nodes.extend(series.of_nodes);
            series
                .counts
                .into_iter()
                .for_each(|(bound, it)| *own.counts.entry(bound).or_default() += it);
        }
    }

    fn add_line(&mut self, node: &Node, line: &str, sign: f64) -> Option<()> {
        let (series, value) = line.rsplit_once(' ')?;
        let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        let name = name.strip_suffix("_bucket").or(name.strip_suffix("_sum"))?;
        let (value, labels) = (sign * value.parse::<f64>().ok()?, labels.replace('"', ""));
        let (mut name, mut bound) = (name.trim_start_matches("etg_").to_owned(), None);
        for label in labels.split(',').filter_map(|label| label.split_once('=')) {
            match label {
                ("le", value) => bound = Some(value),
                (_, value) => name = format!("{name} {value}"),
            }
        }
        let series = self.0.entry((node.role.clone(), name)).or_default();
        let (sum, count) = series.of_nodes.entry(node.id).or_default();
        match bound {
            Some(bound) => *series.counts.entry(bound.into()).or_default() += value,
            None => *sum += value,
        }
        if bound == Some("+Inf") {
            *count += value;
        }
        Some(())
    }

    /// One for each histogram that has an observation.
    pub fn rows(self) -> Vec<Row> {
        let row = |((role, name), series): (_, Series)| {
            let counts =
                series.counts.iter().filter_map(|(bound, &it)| Some((bound.parse().ok()?, it)));
            let mut counts = Vec::<(f64, f64)>::from_iter(counts);
            counts.sort_by(|a, b| a.0.total_cmp(&b.0));
            let count = counts.last().map(|it| it.1).filter(|&count| count > 0.0)?;
            let bound = |share: f64| counts[counts.partition_point(|it| it.1 < share * count)].0;
            let active = series.of_nodes.iter().filter(|(_, (_, count))| *count > 0.0);
            let mut means = Vec::from_iter(active.map(|(&id, (sum, count))| (sum / count, id)));
            means.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mean_at = |percent: usize| means[(percent * means.len()).div_ceil(100) - 1].0;
            Some(Row {
                role,
                name,
                count,
                mean: series.of_nodes.values().map(|it| it.0).sum::<f64>() / count,
                slowest_node: means.last()?.1,
                means_of_nodes: [50, 90, 100].map(mean_at),
                bounds: [0.5, 0.99, 1.0].map(bound),
            })
        };
        self.0.into_iter().filter_map(row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nodes_of_a_role_add_up_without_what_came_before() {
        let page = |sum, [fast, slow, all]: [u32; 3]| {
            format!(
                "# TYPE etg_step_seconds histogram\netg_step_seconds_sum{{step=\"pull\"}} {sum}\n\
                 etg_step_seconds_bucket{{le=\"2.0\",step=\"pull\"}} {fast}\n\
                 etg_step_seconds_bucket{{le=\"10.0\",step=\"pull\"}} {slow}\n\
                 etg_step_seconds_bucket{{le=\"+Inf\",step=\"pull\"}} {all}\netg_ready 1\n"
            )
        };
        let mut histograms = Histograms::default();
        let node = |id| Node { role: "assembler".into(), id, ..Node::default() };
        histograms.add(&node(0), &page(900, [0, 100, 100]), &page(1_000, [99, 199, 200]));
        histograms.add(&node(1), "", &page(300, [90, 100, 100]));
        let (role, name) = ("assembler".into(), "step_seconds pull".into());
        let bounds = [2.0, 10.0, f64::INFINITY];
        let (means_of_nodes, slowest_node) = ([1.0, 3.0, 3.0], 1);
        let row = Row { role, name, count: 200.0, mean: 2.0, bounds, means_of_nodes, slowest_node };
        assert_eq!(histograms.rows(), [row]);
    }
}
