//! The object store through which a bucket is used. It [hedges](super::hedging) reads, listings and creates.
//!
//! A copy that has lost may still reach the bucket, however late. A read does no harm then. Nor does a create: either it
//! finds its object, or it takes the name of one that was deleted meanwhile. The store and the log allow for
//! that already, since a write that has timed out can do the same. A late deletion or replacement could undo a newer write,
//! so those are never hedged.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    Attribute, CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};

use super::credentials::Generation;
use super::hedging::{Class, Hedging};
use crate::Provider;

/// The metadata that names the call which has created an object. Azure allows only letters and digits here.
const CREATOR: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("etgcreator"));

type Items<T> = BoxStream<'static, Result<T>>;

#[derive(Clone, Debug)]
pub(super) struct Client {
    objects: Arc<dyn ObjectStore>,
    hedging: Arc<Hedging>,
    provider: Provider,
    generation: Generation,
}

impl Client {
    pub fn new(objects: Arc<dyn ObjectStore>, hedging: Arc<Hedging>, provider: Provider) -> Self {
        Self { objects, hedging, provider, generation: Generation::default() }
    }

    /// The same client, which repeats a request that has failed while this `generation` of its credentials changed.
    pub fn retrying_by(self, generation: Generation) -> Self {
        Self { generation, ..self }
    }

    /// Succeeds if any copy of this call has created the object. [`Error::AlreadyExists`] means that the object was seen.
    async fn create(
        &self,
        name: &Path,
        content: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        let creator = format!("{:032x}", fastrand::u128(..));
        options.attributes.insert(CREATOR, creator.clone().into());
        let send =
            async |_| match self.objects.put_opts(name, content.clone(), options.clone()).await {
                // The refusal may be due to another copy, or to a retry whose first answer was lost. S3 also refuses
                // while another write is merely under way, and that write may yet fail.
                Err(refusal @ Error::AlreadyExists { .. }) => match self.look_at(name).await {
                    Ok(found)
                        if found.attributes.get(&CREATOR).is_some_and(|it| **it == creator) =>
                    {
                        let ObjectMeta { e_tag, version, .. } = found.meta;
                        Ok(PutResult { e_tag, version, extensions: found.extensions })
                    }
                    Ok(_) => Err(refusal),
                    Err(Error::NotFound { .. }) => {
                        let source = format!("writes of {name} collided").into();
                        Err(Error::Generic { store: "bucket", source })
                    }
                    Err(error) => Err(error),
                },
                result => result,
            };
        let class = Class::create(content.content_length());
        self.generation.retrying(|| self.hedging.request(class, &send)).await
    }

    async fn look_at(&self, name: &Path) -> Result<GetResult> {
        self.open(name, GetOptions::new().with_head(true)).await
    }

    async fn open(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        let get = |_| self.objects.get_opts(name, options.clone());
        let opened = self.generation.retrying(|| self.hedging.request(Class::READ, get)).await;
        opened.map_err(|error| match error {
            Error::NotFound { source, .. } if is_bucket_away(&source.to_string()) => {
                Error::Generic { store: "bucket", source }
            }
            error => error,
        })
    }

    /// Has the body of `object` go on over a new request wherever it stalls.
    fn with_hedged_body(&self, name: &Path, mut object: GetResult) -> GetResult {
        let GetResultPayload::Stream(body) = object.payload else { return object };
        let (objects, name, end) = (self.objects.clone(), name.clone(), object.range.end);
        let same = GetOptions::new().with_if_match(object.meta.e_tag.clone());
        let reopen = move |&from: &u64| {
            let (objects, name) = (objects.clone(), name.clone());
            let rest = same.clone().with_range(Some(from..end));
            async move {
                if from == end {
                    return Ok(stream::empty().boxed());
                }
                match objects.get_opts(&name, rest).await {
                    Ok(rest) => Ok(rest.into_stream()),
                    // If the object is gone or replaced by now, only the first request can still deliver it.
                    Err(error) => Err(Error::Generic { store: "bucket", source: error.into() }),
                }
            }
            .boxed()
        };
        let advance = |from: &mut u64, chunk: &Bytes| *from += chunk.len() as u64;
        let body = self.hedged(Class::READ, body, object.range.start, advance, reopen);
        object.payload = GetResultPayload::Stream(body);
        object
    }

    fn list_after(&self, prefix: Option<&Path>, offset: Option<Path>) -> Items<ObjectMeta> {
        let (client, objects, prefix) = (self.clone(), self.objects.clone(), prefix.cloned());
        let open = move |after: &Option<Path>| match after {
            Some(after) => objects.list_with_offset(prefix.as_ref(), after),
            None => objects.list(prefix.as_ref()),
        };
        let listing = async move {
            let first_page = |_| with_first_item(open(&offset));
            let request = || client.hedging.request(Class::LIST, first_page);
            let (first, rest) = client.generation.retrying(request).await?;
            let names = stream::iter(first.map(Ok)).chain(rest).boxed();
            // Names are listed in order, so a listing can go on after any of them.
            let advance = |after: &mut _, it: &ObjectMeta| *after = Some(it.location.clone());
            let reopen = move |after: &_| std::future::ready(Ok(open(after))).boxed();
            Ok::<_, Error>(client.hedged(Class::LIST, names, offset, advance, reopen))
        };
        stream::once(listing).try_flatten().boxed()
    }

    /// Passes `items` on. While the next one is slow, `reopen` requests the rest again from `position`, which `advance` moves
    /// past each item.
    fn hedged<T: Send + 'static, P: Send + Sync + 'static>(
        &self,
        class: Class,
        items: Items<T>,
        position: P,
        advance: fn(&mut P, &T),
        reopen: impl Fn(&P) -> BoxFuture<'static, Result<Items<T>>> + Send + Sync + 'static,
    ) -> Items<T> {
        let state = (items, position, self.hedging.clone(), reopen);
        stream::try_unfold(state, move |(mut items, mut position, hedging, reopen)| async move {
            let (item, items) = match items.try_next().now_or_never() {
                Some(item) => (item?, items),
                None => {
                    let mut current = Some(items);
                    let send = |_| {
                        let opened = match current.take() {
                            Some(items) => std::future::ready(Ok(items)).boxed(),
                            None => reopen(&position),
                        };
                        async move { with_first_item(opened.await?).await }
                    };
                    hedging.resume(class, send).await?
                }
            };
            item.iter().for_each(|item| advance(&mut position, item));
            Ok(item.map(|item| (item, (items, position, hedging, reopen))))
        })
        .boxed()
    }
}

/// Whether the `answer` with the status 404 is about the whole bucket. A server says that while its volume is not mounted, so
/// it shows nothing about the object. The first code is S3's and Google's, and the second Azure's.
fn is_bucket_away(answer: &str) -> bool {
    ["<Code>NoSuchBucket<", "<Code>ContainerNotFound<"].iter().any(|code| answer.contains(code))
}

async fn with_first_item<T: Send + 'static>(items: Items<T>) -> Result<(Option<T>, Items<T>)> {
    let mut items = items.fuse();
    let first = items.try_next().await?;
    Ok((first, if items.is_done() { stream::empty().boxed() } else { items.into_inner() }))
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(
        &self,
        name: &Path,
        content: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match options.mode {
            PutMode::Create => self.create(name, content, options).await,
            _ => {
                let put = || self.objects.put_opts(name, content.clone(), options.clone());
                self.generation.retrying(put).await
            }
        }
    }

    async fn get_opts(&self, name: &Path, mut options: GetOptions) -> Result<GetResult> {
        // Azure has no ranges that count from the end.
        if let (Provider::Azure, Some(GetRange::Suffix(bytes))) = (self.provider, &options.range) {
            let size = self.look_at(name).await?.meta.size;
            options.range = (size > *bytes).then(|| GetRange::Offset(size - bytes));
        }
        let has_body = !options.head;
        let object = self.open(name, options).await?;
        Ok(if has_body { self.with_hedged_body(name, object) } else { object })
    }

    fn list(&self, prefix: Option<&Path>) -> Items<ObjectMeta> {
        self.list_after(prefix, None)
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Items<ObjectMeta> {
        self.list_after(prefix, Some(offset.clone()))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let list = |_| self.objects.list_with_delimiter(prefix);
        self.generation.retrying(|| self.hedging.request(Class::LIST, list)).await
    }

    fn delete_stream(&self, names: Items<Path>) -> Items<Path> {
        self.objects.delete_stream(names)
    }

    async fn put_multipart_opts(
        &self,
        name: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(name, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(f)
    }
}

#[cfg(test)]
mod tests;
