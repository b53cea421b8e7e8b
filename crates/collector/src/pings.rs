//! Finds out whether the source answers in time.
//!
//! Every assembler pings every collector whose calls are slow, which in a burst is all of them. A request to the bucket for each
//! would grow with the square of the cluster, so those pings are *shared*. Callers compare how long pings take, so a shared one
//! takes as long as the request that answers it has taken.
//!
//! On a link that is full of downloads, a ping is late too. Other answers of the source then keep arriving, which shows that the
//! collector is not cut off. A stand-in would only download the same blocks once more.

use std::pin::pin;
use std::time::Duration;

use etg_rpc::protocol::{Answer, CallError};
use etg_source::SourceError;
use futures::FutureExt;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A success answers further shared pings for this long, which is less than the time between two of one caller.
const SUCCESS_KEPT: Duration = Duration::from_millis(250);

/// When a ping's first request last succeeded and how long it took, and the same for its second. Each is locked while such a request
/// is under way.
#[derive(Default)]
pub struct SharedPings([Mutex<Option<(Instant, Duration)>>; 2]);

impl SharedPings {
    /// As [`ping`], but with no `request` where another caller's will do.
    pub async fn ping<F: Future<Output = Result<(), SourceError>>>(
        &self,
        limit: Duration,
        request: impl Fn() -> F,
    ) -> Result<Answer, CallError> {
        let request = &request;
        let shared = |attempt: usize| async move {
            let (asked_at, mut success) = (Instant::now(), self.0[attempt].lock().await);
            if let Some((_, time)) = success.filter(|(at, _)| at.elapsed() <= SUCCESS_KEPT) {
                drop(success);
                sleep_until(asked_at + time).await;
                return Ok(());
            }
            let sent_at = Instant::now();
            request().await?;
            *success = Some((Instant::now(), sent_at.elapsed()));
            Ok(())
        };
        ping(limit, shared).await
    }
}

/// Makes `request` number 0, and number 1 if that is slow, as a bucket is slow at one request in a hundred.
pub async fn ping<F: Future<Output = Result<(), SourceError>>>(
    limit: Duration,
    request: impl Fn(usize) -> F,
) -> Result<Answer, CallError> {
    let source = tokio::select! {
        biased;
        first = request(0) => first,
        second = sleep(limit / 3).then(|()| request(1)) => second,
        () = sleep(limit) => return Err(CallError::TimedOut),
    };
    source.map(|()| Answer::Pinged).map_err(|error| CallError::Declined(error.to_string()))
}

/// The result of a `ping` with this `limit`. It is not taken to hang if `progress`, which grows with each answer of the source, has
/// grown late in that time.
pub async fn unless_link_is_full(
    limit: Duration,
    progress: impl Fn() -> u64,
    ping: impl Future<Output = Result<Answer, CallError>>,
) -> Result<Answer, CallError> {
    let mut ping = pin!(ping);
    if let Ok(result) = timeout(limit / 3, &mut ping).await {
        return result;
    }
    let before = progress();
    match ping.await {
        Err(CallError::TimedOut) if progress() > before => Ok(Answer::LinkIsFull),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::{pending, try_join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ping_hangs_only_if_no_other_answer_arrives_either() {
        let limit = Duration::from_millis(300);
        for (answers_until, result) in
            [(50, Err(CallError::TimedOut)), (200, Ok(Answer::LinkIsFull))]
        {
            let started = Instant::now();
            let progress = || (started.elapsed().as_millis() as u64).min(answers_until);
            assert_eq!(
                unless_link_is_full(limit, progress, ping(limit, |_| pending())).await,
                result
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_callers_share_one_request_and_still_notice_when_the_source_hangs() {
        let (pings, requests, limit) =
            (SharedPings::default(), Cell::new(0), Duration::from_millis(150));
        let request = || {
            requests.set(requests.get() + 1);
            sleep(Duration::from_millis(30)).map(Ok)
        };
        try_join_all((0..50).map(|_| pings.ping(limit, request))).await.unwrap();
        let asked_at = Instant::now();
        pings.ping(limit, request).await.unwrap();
        assert_eq!((requests.get(), asked_at.elapsed()), (1, Duration::from_millis(30)));

        sleep(2 * SUCCESS_KEPT).await;
        assert!(matches!(pings.ping(limit, pending).await, Err(CallError::TimedOut)));
    }
}
