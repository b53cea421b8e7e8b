//! Which stream each partition of several topics is.

use serde::{Deserialize, Serialize};

use crate::StreamId;

/// How many partitions each topic had when a store was made. Without any, there is one topic, and a stream's number is its partition's.
///
/// Those partitions are the first streams, topic by topic. Later ones follow in turns: each topic's first further partition, then each
/// topic's second, and so on. So all nodes agree on a stream's number without asking each other. Where one topic has gained more
/// partitions than another, some streams stay empty until the other has caught up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions(pub Vec<u32>);

impl Partitions {
    /// Whether there is just one topic.
    pub fn is_of_one_topic(&self) -> bool {
        self.0.len() < 2
    }

    /// The number of the topic that `stream` is in, and its partition there.
    pub fn of(&self, stream: StreamId) -> (usize, u32) {
        let mut rest = stream.0;
        for (topic, &count) in self.0.iter().enumerate() {
            if rest < count {
                return (topic, rest);
            }
            rest -= count;
        }
        let topics = self.0.len().max(1) as u32;
        let topic = (rest % topics) as usize;
        (topic, self.first_count(topic) + rest / topics)
    }

    /// How many partitions `topic` had at first.
    pub fn first_count(&self, topic: usize) -> u32 {
        self.0.get(topic).copied().unwrap_or(0)
    }

    /// How many streams there are once the topics have these `counts` of partitions.
    pub fn stream_count(&self, counts: &[u32]) -> u32 {
        let further = counts.iter().enumerate().filter_map(|(topic, count)| {
            let last = count.checked_sub(self.first_count(topic) + 1)?;
            Some(last * counts.len() as u32 + topic as u32 + 1)
        });
        self.0.iter().sum::<u32>() + further.max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all(partitions: &Partitions, counts: &[u32]) -> Vec<(usize, u32)> {
        (0..partitions.stream_count(counts)).map(|it| partitions.of(StreamId(it))).collect()
    }

    #[test]
    fn no_stream_changes_its_partition_as_the_topics_grow() {
        let partitions = Partitions(vec![2, 1]);
        assert_eq!(all(&partitions, &[2, 1]), [(0, 0), (0, 1), (1, 0)]);
        assert_eq!(all(&partitions, &[2, 3])[3..], [(0, 2), (1, 1), (0, 3), (1, 2)]);
        assert_eq!(all(&Partitions::default(), &[2]), [(0, 0), (0, 1)]);
    }
}
