//! The object store through which a bucket is used. It [hedges](super::hedging) reads, listings and creates.
//!
//! A copy that has lost may still reach the bucket, however late. A read does no harm then. Nor does a create: either it
//! finds its object, or it takes the name of one that was deleted meanwhile. The store and the log allow for
//! that already, since a write that has timed out can do the same. A late deletion or replacement could undo a newer write,
//! so those are never hedged.

use std::fmt;
use std::iter::successors;
use std::mem::replace;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use http::StatusCode;
use object_store::path::Path;
use object_store::{
    Attribute, CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, RetryError,
};

use super::credentials::Generation;
use super::hedging::{Class, Hedging};
use crate::Provider;

/// The metadata that names the call which has created an object. Azure allows only letters and digits here.
const CREATOR: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("etgcreator"));

/// An empty object may be deleted between the two requests for it, but hardly so many times.
const LOOKS_MAX: usize = 3;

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

    /// Finds out about an object without its content. The 404 for a `HEAD` has no code to show that it is the bucket's, so this asks
    /// for the first byte, at the same price. Only an empty object, which has none, takes a `HEAD` too.
    async fn look_at(&self, name: &Path) -> Result<GetResult> {
        for _ in 0..LOOKS_MAX {
            match self.open(name, GetOptions::new().with_range(Some(0..1))).await {
                Ok(mut found) => {
                    // A connection is used again only once its answer is read.
                    let nothing = GetResultPayload::Stream(stream::empty().boxed());
                    if let GetResultPayload::Stream(body) = replace(&mut found.payload, nothing) {
                        tokio::spawn(body.count());
                    }
                    return Ok(found);
                }
                Err(error) if !may_be_empty(&error) => return Err(error),
                Err(_) => {}
            }
            match self.open(name, GetOptions::new().with_head(true)).await {
                Err(Error::NotFound { .. }) => {}
                found => return found,
            }
        }
        let source = format!("the answers about {name} contradict each other").into();
        Err(Error::Generic { store: "bucket", source })
    }

    async fn open(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        let get = |_| self.objects.get_opts(name, options.clone());
        self.generation.retrying(|| self.hedging.request(Class::READ, get)).await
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

/// Whether a request for an object's first byte may have failed with this `error` for lack of one. Some servers then ignore the
/// range, which the library finds only after the request.
fn may_be_empty(error: &Error) -> bool {
    let mut causes = successors(Some::<&dyn std::error::Error>(error), |it| it.source());
    match causes.find_map(|it| it.downcast_ref::<RetryError>()) {
        Some(request) => request.status() == Some(StatusCode::RANGE_NOT_SATISFIABLE),
        None => matches!(error, Error::Generic { .. }),
    }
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
        if options.head {
            return self.look_at(name).await;
        }
        Ok(self.with_hedged_body(name, self.open(name, options).await?))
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
