//! Fetches the bytes of an object, and deals with those that the disk can no longer read.
//!
//! A bad sector shows as EIO, but so does a passing fault of a disk or a network file system. So nodes and readers only wait,
//! and name the object. The commands that mend a store take it for damaged, once the error has shown that it lasts.

use std::error::Error;
use std::io;
use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStoreExt};
use tracing::warn;

use crate::names::MANIFEST;
use crate::{Store, StoreError};

/// An object counts as damaged once it has given EIO so many times, while the manifest can be read.
const ATTEMPTS: usize = 3;
/// Less than a node gets to answer a call.
const HANG_MIN: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);

impl Store {
    /// The same handle, but an object that keeps giving EIO counts as damaged, so that it can be rebuilt or given up.
    pub fn giving_up_bad_sectors(self) -> Self {
        Self { gives_up_bad_sectors: true, ..self }
    }

    /// All of an object, or that `range` of it, unless it is missing.
    pub(crate) async fn read(
        &self,
        name: &Path,
        range: Option<GetRange>,
    ) -> Result<Option<Bytes>, StoreError> {
        for _ in 0..ATTEMPTS {
            let options = GetOptions { range: range.clone(), ..GetOptions::default() };
            let read = async {
                let object = self.objects.get_opts(name, options).await?;
                if object.range.end - object.range.start > self.object_bytes_max {
                    return Ok(None);
                }
                object.bytes().await.map(Some)
            };
            let read =
                if self.folder.is_some() { named_if_hanging(name, read).await } else { read.await };
            match read {
                Ok(bytes) => return bytes.map(Some).ok_or(StoreError::TooLarge),
                Err(object_store::Error::NotFound { .. }) => {
                    return self.absent(name).map(|()| None);
                }
                Err(error) if !is_caused_by_the_medium(&error) => return Err(error.into()),
                Err(_) if self.gives_up_bad_sectors => tokio::time::sleep(PAUSE).await,
                Err(_) => return Err(unreadable(name)),
            }
        }
        self.objects.get(&MANIFEST.into()).await?.bytes().await?;
        // No checksum fits this.
        Ok(Some(Bytes::new()))
    }
}

/// Awaits a `read` of the file `name`, and warns if it hangs. It is not given up, as a slow disk looks the same.
pub async fn named_if_hanging<T>(name: &Path, read: impl Future<Output = T>) -> T {
    let mut read = pin!(read);
    if let Some(result) = unless_hanging(read.as_mut()).await {
        return result;
    }
    warn!(
        "the disk does not answer for {name}; if that lasts and other files can be read, move that one \
         away, run `etg accept-gap`, and restart this process"
    );
    read.await
}

/// A read ahead gets no further while its caller is busy. So the time is counted in ticks, of which that takes only one.
async fn unless_hanging<T>(mut read: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    const TICKS: u32 = 10;
    for _ in 0..TICKS {
        if let Ok(result) = tokio::time::timeout(HANG_MIN / TICKS, &mut read).await {
            return Some(result);
        }
    }
    None
}

fn unreadable(name: &Path) -> StoreError {
    let remedy = match name.extension() {
        Some("part" | "page") => "run `etg repair`",
        Some("plan") => "run `etg accept-gap`",
        _ => "restore that file, or else put an empty one in its place, which counts as damaged",
    };
    StoreError::Unavailable(format!("its disk cannot read {name}; if that lasts, {remedy}"))
}

/// Whether `error` is that of a bad sector, or of a file system that has found its own data corrupt.
pub fn is_of_the_medium(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    /// ext4 and XFS report a failed checksum as EBADMSG, and a corrupt structure as EUCLEAN.
    const OF_LINUX: [i32; 2] = [74, 117];
    error
        .raw_os_error()
        .is_some_and(|it| it == EIO || cfg!(target_os = "linux") && OF_LINUX.contains(&it))
}

fn is_caused_by_the_medium(error: &object_store::Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    causes.any(|it| it.downcast_ref().is_some_and(is_of_the_medium))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_file_system_that_finds_a_file_corrupt_is_like_a_bad_sector() {
        let is_so = |errno: Errno| is_of_the_medium(&errno.into());
        assert_eq!(
            [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::STALE].map(is_so),
            [true, true, true, false]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_does_not_hang_while_its_caller_is_busy() {
        let read = pin!(sleep(PAUSE).then(|()| sleep(PAUSE)));
        let mut watched = pin!(unless_hanging(read));
        assert!((&mut watched).now_or_never().is_none());
        sleep(10 * HANG_MIN).await;
        assert!(watched.await.is_some(), "the disk is blamed");

        let started = Instant::now();
        assert!(unless_hanging(pin!(std::future::pending::<()>())).await.is_none());
        assert_eq!(started.elapsed(), HANG_MIN);
    }
}
