//! One or several topics as one set of streams. [`Partitions`] says which partition each stream is.

use std::io;

use async_trait::async_trait;
use etg_source::{Ending, Ends, FixedReader, Reader, Readers, Source, SourceError};
use etg_stream::{Interval, Partitions, StreamEnd, StreamId};
use futures::future::{join_all, select_ok, try_join_all};
use futures::{FutureExt, StreamExt, stream};

use crate::client::{Client, Edge, TopicInfo};
use crate::records::Delimiter;
use crate::topic::Topic;
use crate::{Address, Properties};

/// A client for each topic of an address. Their lists of offsets are by streams.
pub struct Clients {
    clients: Vec<Client>,
    /// Where the streams of a store are.
    pub partitions: Partitions,
}

impl Clients {
    /// Clients that have yet to connect. Fails only if `properties` are wrong.
    pub fn new(
        address: &Address,
        properties: &Properties,
        partitions: Partitions,
    ) -> io::Result<Self> {
        let client = |topic: &str| {
            Client::new(Address { topic: topic.into(), ..address.clone() }, properties)
        };
        Ok(Self { clients: address.topics().map(client).collect::<io::Result<_>>()?, partitions })
    }

    /// The answers to `ask` of all topics. An error names its topic, if there are several.
    async fn ask_each<'a, T, F>(
        &'a self,
        ask: impl Fn(usize, &'a Client) -> F,
    ) -> io::Result<Vec<T>>
    where
        F: Future<Output = io::Result<T>>,
    {
        let asked = self.clients.iter().enumerate().map(|(topic, client)| {
            ask(topic, client).map(|answer| match answer {
                Err(error) if self.clients.len() > 1 => Err(io::Error::new(
                    error.kind(),
                    format!("topic {}: {error}", client.topic_name().0),
                )),
                answer => answer,
            })
        });
        try_join_all(Vec::from_iter(asked)).await
    }

    /// The IDs of the topics, separated by commas, and how many partitions they have now.
    pub async fn describe(&self) -> io::Result<(String, Partitions)> {
        let topics = self.ask_each(|_, client| client.describe()).await?;
        let counts = topics.iter().map(|it| it.partitions).collect();
        Ok((
            Vec::from_iter(topics.into_iter().map(|TopicInfo { id, .. }| id)).join(","),
            Partitions(counts),
        ))
    }

    /// As [`Client::offsets`]. A stream that has no partition yet has 0.
    pub async fn offsets(&self, edge: Edge) -> io::Result<Vec<u64>> {
        let offsets = self.ask_each(|_, client| client.offsets(edge)).await?;
        let count =
            self.partitions.stream_count(&Vec::from_iter(offsets.iter().map(|it| it.len() as u32)));
        let places = (0..count).map(|stream| self.partitions.of(StreamId(stream)));
        Ok(places
            .map(|(topic, partition)| offsets[topic].get(partition as usize).copied().unwrap_or(0))
            .collect())
    }

    /// As [`Client::commit`].
    pub async fn commit(&self, group: &str, offsets: &[u64]) -> io::Result<()> {
        let commit = async |topic: usize, client: &Client| {
            let own =
                (0..).map(StreamId).zip(offsets).filter(|it| self.partitions.of(it.0).0 == topic);
            let mut own = Vec::from_iter(own.map(|it| *it.1));
            if self.clients.len() > 1 && own.len() > self.partitions.first_count(topic) as usize {
                own.truncate(client.describe().await?.partitions as usize);
            }
            client.commit(group, &own).await
        };
        self.ask_each(&commit).await.map(drop)
    }

    /// Whether any of the topics [is compacted](Client::is_compacted).
    pub async fn is_compacted(&self) -> io::Result<bool> {
        Ok(self.ask_each(|_, client| client.is_compacted()).await?.contains(&true))
    }

    /// The topics as a source. They must still have the `ids` that [`Self::describe`] has given. Blocks from before version 15
    /// were read with the second of the `delimiters`. [`Topic::new`] explains the rest.
    pub fn into_source(
        self,
        ids: &str,
        delimiters: [Delimiter; 2],
        ending: &Ending,
        zstd_window_bytes_max: u64,
    ) -> Box<dyn Source> {
        let mut topics = Vec::<Topic>::new();
        for (client, id) in self.clients.into_iter().zip(ids.split(',')) {
            let topic =
                Topic::new(client, id.into(), delimiters[0], ending.clone(), zstd_window_bytes_max);
            topics.push(
                topic.with_earlier_delimiter(delimiters[1]).sharing_memory_with(topics.first()),
            );
        }
        match <[Topic; 1]>::try_from(topics) {
            Ok([only]) => Box::new(only),
            Err(topics) => Box::new(Topics {
                topics,
                partitions: self.partitions,
                ending: ending.clone(),
                is_timed: false,
            }),
        }
    }
}

struct Topics {
    topics: Vec<Topic>,
    partitions: Partitions,
    ending: Ending,
    /// With a reach in lines, a stream that has no partition yet counts as ended, or traces would wait for it.
    is_timed: bool,
}

impl Topics {
    /// The ends of those of `streams` that are in `topic`, with their places there, and how many partitions it has.
    async fn ends_in(
        &self,
        topic: usize,
        streams: &[StreamId],
        absent: StreamEnd,
    ) -> Result<(Vec<PlacedEnd>, u32), SourceError> {
        let own = streams
            .iter()
            .map(|&it| self.partitions.of(it))
            .enumerate()
            .filter(|it| it.1.0 == topic);
        let own = Vec::from_iter(own.map(|(place, (_, partition))| (place, StreamId(partition))));
        let mut count = self.partitions.first_count(topic);
        let found = async {
            if own.iter().any(|it| it.1.0 >= count) {
                count = self.topics[topic].ends(&[]).await?.stream_count;
            }
            let present = Vec::from_iter(own.iter().map(|it| it.1).filter(|it| it.0 < count));
            self.topics[topic].ends(&present).await
        };
        let Ends { stream_count, ends, .. } = match found.await {
            // Only the error of a single stream is told with the right name.
            Err(change @ SourceError::Changed(_)) => {
                return Ok((
                    own.into_iter().map(|it| (it.0, Err(change.clone()))).collect(),
                    count,
                ));
            }
            ends => ends?,
        };
        let mut ends = ends.into_iter();
        let end = |(place, partition): (usize, StreamId)| {
            (place, (partition.0 < count).then(|| ends.next()).flatten().unwrap_or(Ok(absent)))
        };
        Ok((own.into_iter().map(end).collect(), stream_count))
    }
}

type PlacedEnd = (usize, Result<StreamEnd, SourceError>);

#[async_trait]
impl Source for Topics {
    fn is_remote(&self) -> bool {
        true
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let absent = StreamEnd { offset: 0, is_final: !self.is_timed || self.ending.is_due()? };
        let (mut ends, mut counts) = (Vec::new(), Vec::new());
        for answer in
            join_all((0..self.topics.len()).map(|it| self.ends_in(it, streams, absent))).await
        {
            let (own, count) = answer?;
            ends.extend(own);
            counts.push(count);
        }
        ends.sort_by_key(|it| it.0);
        let ends = ends.into_iter().map(|it| it.1).collect();
        Ok(Ends {
            stream_count: self.partitions.stream_count(&counts),
            ends,
            receivers: Vec::new(),
            has_map: false,
        })
    }

    fn await_producers(&mut self) {
        self.is_timed = true;
        self.topics.iter_mut().for_each(Topic::await_producers);
    }

    async fn ping(&self) -> Result<(), SourceError> {
        select_ok(self.topics.iter().map(Topic::ping)).await.map(drop)
    }

    /// One topic is opened after another, so that no more is fetched ahead than for a single one.
    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        let (mut by_topic, mut empty) = (vec![Vec::new(); self.topics.len()], Vec::new());
        for (place, interval) in intervals.iter().enumerate() {
            let (topic, partition) = self.partitions.of(interval.stream);
            if interval.until.offset == 0 && partition >= self.partitions.first_count(topic) {
                empty.push((
                    place,
                    Ok(Box::new(FixedReader::new(interval.from, &[])) as Box<dyn Reader>),
                ));
            } else {
                by_topic[topic]
                    .push((place, Interval { stream: StreamId(partition), ..*interval }));
            }
        }
        let wanted = self.topics.iter().zip(by_topic).filter(|it| !it.1.is_empty());
        let opened = Vec::from_iter(
            wanted.map(|(topic, intervals)| topic.open_placed(intervals, wanted_bytes)),
        );
        stream::iter(empty).chain(stream::iter(opened).flatten()).boxed()
    }
}
