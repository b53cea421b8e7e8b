//! The objects of the stand-in bucket, and S3's operations on them. Nothing here takes time.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::{Bound, Range};
use std::sync::RwLock;
use std::time::SystemTime;

use bytes::Bytes;
use chrono::{DateTime, SecondsFormat, Utc};
use http::{HeaderMap, Response, StatusCode, header};
use quick_xml::escape::escape;

use super::call::{Call, Listing};
use super::counts::prefix_of;

#[derive(Clone)]
struct Object {
    content: Bytes,
    tag: String,
    modified: SystemTime,
}

/// An entry of a listing: the key after which the next entry comes, and its XML.
pub type Listed = (String, String);

#[derive(Default)]
pub struct Objects(RwLock<BTreeMap<String, Object>>);

impl Objects {
    pub fn apply(&self, call: Call, headers: &HeaderMap) -> Response<Bytes> {
        match call {
            Call::Get(key) | Call::Head(key) => self.get(&key, headers),
            Call::Put(key, content) => self.put(key, content, headers),
            Call::Delete(keys) => self.delete(&keys),
            Call::List(listing) => page_of(&self.list(&listing), &listing),
        }
    }

    /// The size of all objects under each prefix.
    pub fn bytes_by_prefix(&self) -> BTreeMap<String, u64> {
        let mut sizes = BTreeMap::new();
        for (key, object) in self.0.read().unwrap().iter() {
            *sizes.entry(prefix_of(key)).or_default() += object.content.len() as u64;
        }
        sizes
    }

    fn get(&self, key: &str, headers: &HeaderMap) -> Response<Bytes> {
        let Some(object) = self.0.read().unwrap().get(key).cloned() else {
            return error(StatusCode::NOT_FOUND, "NoSuchKey");
        };
        if headers.get(header::IF_MATCH).is_some_and(|tag| *tag != object.tag) {
            return error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
        }
        let mut response = Response::builder()
            .header(header::ETAG, object.tag)
            .header(header::LAST_MODIFIED, httpdate::fmt_http_date(object.modified));
        let (size, mut content) = (object.content.len(), object.content);
        if let Some(wanted) = headers.get(header::RANGE) {
            let Some(range) = wanted.to_str().ok().and_then(|text| range_of(text, size)) else {
                return error(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange");
            };
            let text = format!("bytes {}-{}/{size}", range.start, range.end - 1);
            response = response.status(StatusCode::PARTIAL_CONTENT);
            response = response.header(header::CONTENT_RANGE, text);
            content = content.slice(range);
        }
        response.header(header::CONTENT_LENGTH, content.len()).body(content).expect("valid headers")
    }

    fn put(&self, key: String, content: Bytes, headers: &HeaderMap) -> Response<Bytes> {
        let mut objects = self.0.write().unwrap();
        let old = objects.get(&key);
        let is_other = |tag| old.is_none_or(|old| old.tag.as_bytes() != tag);
        if old.is_some() && headers.contains_key(header::IF_NONE_MATCH)
            || headers.get(header::IF_MATCH).is_some_and(|tag| is_other(tag.as_bytes()))
        {
            return error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
        }
        let tag = format!("\"{:032x}\"", fastrand::u128(..));
        objects.insert(key, Object { content, tag: tag.clone(), modified: SystemTime::now() });
        Response::builder().header(header::ETAG, tag).body(Bytes::new()).expect("a valid header")
    }

    fn delete(&self, keys: &[String]) -> Response<Bytes> {
        let mut text = String::from("<DeleteResult>");
        for key in keys {
            // The content is freed after the lock is released.
            let _removed = self.0.write().unwrap().remove(key);
            _ = write!(text, "<Deleted><Key>{}</Key></Deleted>", escape(key));
        }
        Response::new((text + "</DeleteResult>").into())
    }

    /// The entries of one page, and one more if there is any.
    pub fn list(&self, listing: &Listing) -> Vec<Listed> {
        let Listing { prefix, after, stops_at_folders, keys_max } = listing;
        let objects = self.0.read().unwrap();
        let from = |after: &str| {
            let start = match after < prefix.as_str() {
                true => Bound::Included(prefix.as_str()),
                false => Bound::Excluded(after),
            };
            objects.range::<str, _>((start, Bound::Unbounded))
        };
        let (mut rest, mut entries) = (from(after), Vec::new());
        while entries.len() <= *keys_max
            && let Some((key, object)) = rest.next().filter(|(key, _)| key.starts_with(prefix))
        {
            if let Some(slash) = key[prefix.len()..].find('/').filter(|_| *stops_at_folders) {
                let folder = &key[..=prefix.len() + slash];
                let end = format!("{folder}{}", char::MAX);
                rest = from(&end);
                let name = escape(folder);
                entries.push((
                    end,
                    format!("<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"),
                ));
                continue;
            }
            let text = format!(
                "<Contents><Key>{}</Key><LastModified>{}</LastModified><ETag>{}</ETag>\
                 <Size>{}</Size><StorageClass>STANDARD</StorageClass></Contents>",
                escape(key),
                DateTime::<Utc>::from(object.modified).to_rfc3339_opts(SecondsFormat::Secs, true),
                object.tag,
                object.content.len(),
            );
            entries.push((key.clone(), text));
        }
        entries
    }
}

/// The answer to `listing`, with as many of the sorted `entries` as a page holds.
pub fn page_of(entries: &[Listed], listing: &Listing) -> Response<Bytes> {
    let (page, rest) = entries.split_at(entries.len().min(listing.keys_max));
    let mut text = String::from("<ListBucketResult>");
    text.extend(page.iter().map(|(_, entry)| entry.as_str()));
    if let Some((last, _)) = page.last().filter(|_| !rest.is_empty()) {
        text += "<IsTruncated>true</IsTruncated>";
        _ = write!(text, "<NextContinuationToken>{}</NextContinuationToken>", escape(last));
    }
    Response::new((text + "</ListBucketResult>").into())
}

/// The bytes that a `Range` header asks for, unless the object has none of them.
fn range_of(header: &str, size: usize) -> Option<Range<usize>> {
    let range = match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => size.saturating_sub(suffix.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => {
            first.parse().ok()?..size.min(last.parse::<usize>().ok()?.saturating_add(1))
        }
    };
    (!range.is_empty()).then_some(range)
}

pub fn error(status: StatusCode, code: &str) -> Response<Bytes> {
    let text = format!("<Error><Code>{code}</Code></Error>");
    Response::builder().status(status).body(text.into()).expect("a valid status")
}
