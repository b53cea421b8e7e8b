//! Keeps a bucket's credentials fresh, without making any request wait for that.
//!
//! The library's providers renew credentials in the last minutes before they expire. But each request waits for that renewal and fails
//! with it, and credentials that the bucket has rejected stay in use. [`Credentials`] wraps any such provider:
//!
//! - A request gets the last credentials at once. The provider is asked for newer ones in the background, at most every
//!   [`CHECK_INTERVAL`]. If that fails, the last ones stay, since they are usually valid for minutes more.
//! - When the bucket rejects a request, a new provider takes the place of the old, as only that empties its cache. If it gives other
//!   credentials, the request is [sent again](Generation::retrying). That also covers credentials that have expired in an idle process.

use std::fmt::{self, Debug};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use tokio::time::{Instant, timeout};
use tracing::{info, warn};

use crate::StoreError;

/// The library's providers answer from their cache until the credentials are about to expire, so most checks make no request.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A process that lacks a permission is rejected again and again, and must not flood the service that issues credentials.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(10);
/// A rejected request waits this long for other credentials. The renewal itself goes on.
const REJECTION_PATIENCE: Duration = Duration::from_secs(3);

pub(super) type Provider<C> = Arc<dyn CredentialProvider<Credential = C>>;

/// Counts the changes of a bucket's credentials.
#[derive(Clone, Debug, Default)]
pub(super) struct Generation(Arc<AtomicU64>);

impl Generation {
    fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    /// Makes a `request`, and once more if it has failed while the credentials were changed.
    pub async fn retrying<T, F: Future<Output = Result<T>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let signed_in = self.get();
        match request().await {
            Err(_) if self.get() != signed_in => {}
            result => return result,
        }
        request().await
    }
}

/// What the HTTP client needs of [`Credentials`], whatever their type is.
#[async_trait]
pub(super) trait Renewable: Debug + Send + Sync {
    /// Tries to get other credentials, because the bucket has rejected a request.
    async fn renew_rejected(&self);

    /// The count of their changes.
    fn generation(&self) -> Generation;
}

/// A provider that always has credentials at hand, once it has got the first.
pub(super) struct Credentials<C>(Arc<Shared<C>>);

struct Shared<C> {
    new_provider: Box<dyn Fn() -> Result<Provider<C>> + Send + Sync>,
    /// The last credentials, and when the provider was last asked for newer ones.
    current: Mutex<Option<(Arc<C>, Instant)>>,
    generation: Generation,
    /// It is locked for the whole of a fetch.
    fetcher: Arc<tokio::sync::Mutex<Fetcher<C>>>,
}

struct Fetcher<C> {
    provider: Provider<C>,
    replaced_at: Option<Instant>,
    is_failing: bool,
}

impl<C: PartialEq + Send + Sync + 'static> Credentials<C> {
    /// The credentials in `cell`, which all handles of this process share, so that a new handle too has some at hand.
    pub fn shared(
        cell: &OnceLock<Arc<Self>>,
        new_provider: impl Fn() -> Result<Provider<C>> + Send + Sync + 'static,
    ) -> Result<Arc<Self>> {
        if cell.get().is_none() {
            _ = cell.set(Self::new(new_provider)?);
        }
        Ok(cell.get().expect("it was just set").clone())
    }

    /// Wraps what `new_provider` makes. This makes no request.
    fn new(
        new_provider: impl Fn() -> Result<Provider<C>> + Send + Sync + 'static,
    ) -> Result<Arc<Self>> {
        let fetcher = Fetcher { provider: new_provider()?, replaced_at: None, is_failing: false };
        Ok(Arc::new(Self(Arc::new(Shared {
            new_provider: Box::new(new_provider),
            current: Mutex::default(),
            generation: Generation::default(),
            fetcher: Arc::new(fetcher.into()),
        }))))
    }
}

impl<C: PartialEq + Send + Sync + 'static> Shared<C> {
    /// The last credentials, if there are any. It starts a check for newer ones if that is due.
    fn last(self: &Arc<Self>) -> Option<Arc<C>> {
        let mut current = self.current.lock().unwrap();
        let (credentials, checked_at) = current.as_mut()?;
        if checked_at.elapsed() >= CHECK_INTERVAL
            && let Ok(mut fetcher) = self.fetcher.clone().try_lock_owned()
        {
            *checked_at = Instant::now();
            let shared = self.clone();
            tokio::spawn(async move { shared.renew(&mut fetcher).await });
        }
        Some(credentials.clone())
    }

    async fn fetch(&self, fetcher: &Fetcher<C>) -> Result<Arc<C>> {
        let fetched = fetcher.provider.get_credential().await?;
        let last = self.current.lock().unwrap().replace((fetched.clone(), Instant::now()));
        if last.is_some_and(|(last, _)| last != fetched) {
            self.generation.0.fetch_add(1, SeqCst);
        }
        Ok(fetched)
    }

    async fn renew(&self, fetcher: &mut Fetcher<C>) {
        let result = self.fetch(fetcher).await.map_err(StoreError::from);
        match (std::mem::replace(&mut fetcher.is_failing, result.is_err()), result) {
            (false, Err(StoreError::Unavailable(reason))) => {
                warn!(
                    "cannot renew the bucket's credentials, so the last ones stay in use: {reason}"
                );
            }
            (true, Ok(_)) => info!("the bucket's credentials are renewed again"),
            _ => {}
        }
    }

    async fn replace_provider(self: Arc<Self>) {
        let mut fetcher = self.fetcher.lock().await;
        if fetcher.replaced_at.is_some_and(|it| it.elapsed() < REPLACEMENT_INTERVAL) {
            return;
        }
        // While a file of keys is being replaced, the old provider is better than none.
        if let Ok(provider) = (self.new_provider)() {
            fetcher.provider = provider;
        }
        self.renew(&mut fetcher).await;
        fetcher.replaced_at = Some(Instant::now());
    }
}

#[async_trait]
impl<C: PartialEq + Send + Sync + 'static> CredentialProvider for Credentials<C> {
    type Credential = C;

    async fn get_credential(&self) -> Result<Arc<C>> {
        if let Some(last) = self.0.last() {
            return Ok(last);
        }
        let fetcher = self.0.fetcher.lock().await;
        match self.0.last() {
            Some(fetched_meanwhile) => Ok(fetched_meanwhile),
            None => self.0.fetch(&fetcher).await,
        }
    }
}

#[async_trait]
impl<C: PartialEq + Send + Sync + 'static> Renewable for Credentials<C> {
    async fn renew_rejected(&self) {
        // A bucket that is read without a signature has no credentials to renew.
        if self.0.current.lock().unwrap().is_some() {
            _ = timeout(REJECTION_PATIENCE, tokio::spawn(self.0.clone().replace_provider())).await;
        }
    }

    fn generation(&self) -> Generation {
        self.0.generation.clone()
    }
}

/// It shows no secret.
impl<C> Debug for Credentials<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Credentials")
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// A service that issues the number that it has, fails if that is 0, and hangs if it is 1.
    #[derive(Debug)]
    struct Issuer(Arc<AtomicU64>);

    #[async_trait]
    impl CredentialProvider for Issuer {
        type Credential = u64;

        async fn get_credential(&self) -> Result<Arc<u64>> {
            match self.0.load(SeqCst) {
                0 => Err(object_store::Error::Generic { store: "test", source: "down".into() }),
                1 => std::future::pending().await,
                number => Ok(number.into()),
            }
        }
    }

    fn issued_by(service: &Arc<AtomicU64>) -> Arc<Credentials<u64>> {
        let service = service.clone();
        Credentials::new(move || Ok(Arc::new(Issuer(service.clone())))).unwrap()
    }

    /// The credentials that a request gets without any wait, after a few checks.
    async fn soon(credentials: &Credentials<u64>) -> u64 {
        let mut last = 0;
        for _ in 0..3 {
            sleep(CHECK_INTERVAL).await;
            let began = Instant::now();
            last = *credentials.get_credential().await.unwrap();
            assert_eq!(began.elapsed(), Duration::ZERO);
        }
        last
    }

    #[tokio::test(start_paused = true)]
    async fn a_renewal_that_fails_or_hangs_neither_fails_nor_delays_a_request() {
        let service = Arc::new(AtomicU64::new(0));
        let credentials = issued_by(&service);
        assert!(credentials.get_credential().await.is_err(), "there are none to go on with");
        for (issued, used) in [(7, 7), (0, 7), (8, 8), (1, 8)] {
            service.store(issued, SeqCst);
            assert_eq!(soon(&credentials).await, used);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rejections_replace_the_provider_at_a_bounded_rate() {
        let made = AtomicU64::new(10);
        let new_provider = move || {
            Ok(Arc::new(Issuer(Arc::new(made.fetch_add(1, SeqCst).into()))) as Provider<u64>)
        };
        let credentials = Credentials::new(new_provider).unwrap();
        assert_eq!(soon(&credentials).await, 10);
        for expected in [11, 11, 12] {
            credentials.renew_rejected().await;
            assert_eq!(soon(&credentials).await, expected);
        }
        assert_eq!(credentials.generation().get(), 2);
    }
}
