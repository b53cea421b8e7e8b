//! Wraps real objects so that a test decides the fate of each request.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use etg_store::{PrefixListing, StoreError};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Put,
    Head,
    Get { bytes: u64 },
    List,
    Delete,
}

/// What becomes of a request.
#[derive(Clone, Copy, Debug)]
pub struct Fate {
    /// When it takes effect, if ever. A write does so even if its caller has gone or was answered.
    pub applied_after: Option<Duration>,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug)]
pub enum Answer {
    /// The true one, this long after the request took effect.
    True(Duration),
    /// The true one, at once. A second copy of the write takes effect after this long.
    Hedged(Duration),
    /// An error, after a millisecond.
    Failure,
    /// "It exists already", after a millisecond, as for S3's 409 and for a retry of a write that succeeded.
    Conflict,
}

impl Fate {
    pub const PASS: Self = Self::after(Duration::ZERO);

    pub const fn after(delay: Duration) -> Self {
        Self { applied_after: Some(delay), answer: Answer::True(Duration::ZERO) }
    }
}

type Judge = dyn Fn(Verb, &str) -> Fate + Send + Sync;

#[derive(Clone)]
pub struct Bucket {
    objects: InMemory,
    judge: Arc<Judge>,
    upload_bytes_a_second: f64,
}

impl Bucket {
    pub fn over(
        objects: &InMemory,
        judge: impl Fn(Verb, &str) -> Fate + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            objects: objects.clone(),
            judge: Arc::new(judge),
            upload_bytes_a_second: f64::INFINITY,
        })
    }

    /// Makes each write take longer by the time of its upload.
    pub fn uploading_at(&self, bytes_a_second: f64) -> Arc<Self> {
        Arc::new(Self { upload_bytes_a_second: bytes_a_second, ..self.clone() })
    }

    async fn request<T: Send + 'static>(
        &self,
        verb: Verb,
        name: &Path,
        effect: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        Self::meet((self.judge)(verb, name.as_ref()), effect).await
    }

    async fn meet<T: Send + 'static>(
        Fate { applied_after, answer }: Fate,
        effect: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let applied = applied_after.map(|delay| tokio::spawn(sleep(delay).then(|()| effect)));
        if let Answer::True(delay) = answer {
            let result = applied.expect("a true answer needs an effect").await.unwrap();
            sleep(delay).await;
            return result;
        }
        sleep(Duration::from_millis(1)).await;
        Err(match answer {
            Answer::Conflict => Error::AlreadyExists { path: String::new(), source: "409".into() },
            _ => Error::Generic { store: "test", source: "the request timed out".into() },
        })
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, name: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let (objects, path) = (self.objects.clone(), name.clone());
        let upload = data.content_length() as f64 / self.upload_bytes_a_second;
        let put = move || async move { objects.put_opts(&path, data, how).await };
        let mut fate = (self.judge)(Verb::Put, name.as_ref());
        fate.applied_after = fate.applied_after.map(|it| it + Duration::from_secs_f64(upload));
        if let Answer::Hedged(delay) = fate.answer {
            let copy = put.clone();
            tokio::spawn(sleep(delay).then(|()| copy()));
            fate.answer = Answer::True(Duration::ZERO);
        }
        Self::meet(fate, put()).await
    }

    async fn get_opts(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        let verb = match &options.range {
            Some(GetRange::Bounded(range)) => Verb::Get { bytes: range.end - range.start },
            _ => Verb::Head,
        };
        let (objects, path) = (self.objects.clone(), name.clone());
        self.request(verb, name, async move { objects.get_opts(&path, options).await }).await
    }

    fn delete_stream(
        &self,
        names: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let bucket = self.clone();
        let delete = move |name: Path| {
            let (bucket, objects, path) = (bucket.clone(), bucket.objects.clone(), name.clone());
            let effect = async move { objects.delete(&path).await.map(|()| path) };
            async move { bucket.request(Verb::Delete, &name, effect).await }
        };
        names.map_ok(delete).try_buffer_unordered(100).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, prefix) = (self.clone(), prefix.cloned().unwrap_or_default());
        let (objects, path) = (self.objects.clone(), prefix.clone());
        let effect = async move { objects.list(Some(&path)).collect::<Vec<_>>().map(Ok).await };
        let listing = async move { bucket.request(Verb::List, &prefix, effect).await };
        stream::once(listing).map_ok(stream::iter).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        name: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(name, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, how).await
    }
}

#[async_trait]
impl PrefixListing for Bucket {
    async fn names(&self, folder: &str, prefix: &str) -> Result<Vec<String>, StoreError> {
        let (objects, path) = (self.objects.clone(), Path::from(folder));
        let name = path.clone().join(prefix);
        let effect = async move { objects.list(Some(&path)).try_collect::<Vec<_>>().await };
        let all = self.request(Verb::List, &name, effect).await?;
        let names = all.iter().filter_map(|it| it.location.filename());
        Ok(names.filter(|it| it.starts_with(prefix)).map(str::to_owned).collect())
    }
}

impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a faulty bucket")
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
