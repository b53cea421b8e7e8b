//! How the processes of one exporter divide the output.
//!
//! An export begins with one [`Share`], and each share can be halved. The store has these objects for that:
//!
//! | Under `exports/FOLDER/` | Meaning |
//! |---|---|
//! | `shares-N` | The export has at least N shares. Each smaller power of two has such a mark too |
//! | `target`, `peer`, `port`, `sender`, `has-sent-HASH`, `partitions`, `generation`, `has-rejections`, `has-losses` | An [`ExporterTag`]. It is replaced |
//! | `members/ID` | The heartbeat of one process, as a [`Member`]. It is replaced, and decides only who does the work |
//! | `bell` | Replaced when a process has come or gone, or runs other shares |

use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{ExporterName, ReaderHealth, Share, Store, StoreError};

const MEMBERS: &str = "members";

/// What one process of an exporter tells the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Member {
    /// Chosen at random when the process starts.
    pub id: u64,
    /// Rises with each heartbeat, which shows without a clock that the process is alive.
    pub beat: u64,
    /// The time between its heartbeats.
    pub beat_millis: u64,
    /// The shares that it is exporting, or is about to.
    pub running: Vec<Share>,
    /// The shares that it knows to be exported up to the end of the streams.
    pub finished: Vec<Share>,
    /// It has been unable to deliver, so another process should try.
    pub is_failing: bool,
    /// How its shares are doing.
    pub health: Option<ReaderHealth>,
}

/// A number on which all processes of an exporter must agree.
#[derive(Clone, Copy, Debug)]
pub enum ExporterTag {
    /// A hash of where the export goes.
    Target,
    /// A hash of the backend's host and the client certificate's subject, or of the Kafka cluster's ID.
    Peer,
    /// The OTLP backend's port.
    Port,
    /// A hash of the OTLP target and peer that was the last to begin sending.
    Sender,
    /// Set once the OTLP target and peer with this hash has begun sending.
    HasSent(u32),
    /// How many partitions the Kafka topic had at the last session.
    Partitions,
    /// Raised whenever an export to Kafka is to start over.
    Generation,
    /// Set once an OTLP backend has dropped spans from a request that it accepted.
    HasRejections,
    /// Set once the store has lost spans before an OTLP backend accepted them.
    HasLosses,
}

fn tag_name(exporter: &ExporterName, tag: ExporterTag) -> Path {
    exporter.folder().join(match tag {
        ExporterTag::Target => "target".into(),
        ExporterTag::Peer => "peer".into(),
        ExporterTag::Port => "port".into(),
        ExporterTag::Sender => "sender".into(),
        ExporterTag::HasSent(hash) => format!("has-sent-{hash:08x}"),
        ExporterTag::Partitions => "partitions".into(),
        ExporterTag::Generation => "generation".into(),
        ExporterTag::HasRejections => "has-rejections".into(),
        ExporterTag::HasLosses => "has-losses".into(),
    })
}

fn count_mark(exporter: &ExporterName, count: u32) -> Path {
    exporter.folder().join(format!("shares-{count}"))
}

fn member_name(exporter: &ExporterName, id: u64) -> Path {
    exporter.folder().join(MEMBERS).join(format!("{id:016x}"))
}

impl Store {
    /// How many shares `exporter` has, given that it has had `known`.
    pub async fn share_count(
        &self,
        exporter: &ExporterName,
        known: u32,
    ) -> Result<u32, StoreError> {
        let mut count = known;
        while count < Share::COUNT_MAX && self.is_visible(&count_mark(exporter, 2 * count)).await? {
            count *= 2;
        }
        Ok(count)
    }

    /// Gives `exporter` at least `count` shares, which must be a power of two.
    pub async fn divide(&self, exporter: &ExporterName, count: u32) -> Result<(), StoreError> {
        for power in 1..=count.ilog2() {
            self.create(&count_mark(exporter, 1 << power), &Envelope::of_json(&())).await?;
        }
        Ok(())
    }

    /// The value of a `tag` of `exporter`, unless it has none or that is damaged.
    pub async fn exporter_tag(
        &self,
        exporter: &ExporterName,
        tag: ExporterTag,
    ) -> Result<Option<u32>, StoreError> {
        self.get_if_intact(&tag_name(exporter, tag)).await
    }

    /// Replaces the value of a `tag` of `exporter`.
    pub async fn set_exporter_tag(
        &self,
        exporter: &ExporterName,
        tag: ExporterTag,
        value: u32,
    ) -> Result<(), StoreError> {
        let name = tag_name(exporter, tag);
        self.replace(&name, &Envelope::of_json(&value)).await?;
        self.make_durable(&name).await
    }

    /// The IDs of the processes of `exporter` that have a heartbeat.
    pub async fn member_ids(&self, exporter: &ExporterName) -> Result<Vec<u64>, StoreError> {
        let names = self.list(Some(&exporter.folder().join(MEMBERS))).await?;
        Ok(names.iter().filter_map(|it| u64::from_str_radix(it.filename()?, 16).ok()).collect())
    }

    /// Tells the processes of `exporter` to read the heartbeats now. The `nonce` must be random.
    pub async fn ring_for_members(
        &self,
        exporter: &ExporterName,
        nonce: u64,
    ) -> Result<(), StoreError> {
        self.ring(exporter.folder(), nonce).await
    }

    /// A number that differs after each call of [`Self::ring_for_members`].
    pub async fn last_ring_for_members(&self, exporter: &ExporterName) -> Result<u64, StoreError> {
        self.last_ring(exporter.folder()).await
    }

    /// The last heartbeat of each process of `exporter` that has one of these `ids`.
    pub async fn members(
        &self,
        exporter: &ExporterName,
        ids: &[u64],
    ) -> Result<Vec<Member>, StoreError> {
        let names = Vec::from_iter(ids.iter().map(|&id| member_name(exporter, id)));
        let members = try_join_all(names.iter().map(|name| self.get_if_intact(name))).await?;
        Ok(members.into_iter().flatten().collect())
    }

    /// Replaces a process's heartbeat.
    pub async fn write_member(
        &self,
        exporter: &ExporterName,
        member: &Member,
    ) -> Result<(), StoreError> {
        self.replace(&member_name(exporter, member.id), &Envelope::of_json(member)).await
    }

    /// Deletes a process's heartbeat.
    pub async fn forget_member(&self, exporter: &ExporterName, id: u64) -> Result<(), StoreError> {
        self.discard(vec![member_name(exporter, id)]).await
    }
}
