//! A bucket in memory that speaks the XML API which Amazon S3 and Google Cloud Storage share, and can have defects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;

use percent_encoding::percent_decode_str;
use tiny_http::{Header, Request, Response, Server};

/// Which service it imitates.
#[derive(Clone, Copy, PartialEq)]
pub enum Flavour {
    /// Writes are conditional by generation, and not by `If-None-Match`.
    Google,
    /// S3 with versioning on.
    Versioned,
    /// An S3 directory bucket, whose listings have no order.
    Unordered,
    /// A server without `DeleteObjects`.
    NoBulkDelete,
}

type Objects = BTreeMap<String, Vec<u8>>;
type Reply = (u16, Vec<u8>, Vec<(&'static str, String)>);

/// A request to the mock.
pub struct Call<'a> {
    pub url: &'a str,
    pub body: &'a [u8],
    request: &'a Request,
}

impl Call<'_> {
    pub fn header(&self, name: &'static str) -> Option<&str> {
        self.request.headers().iter().find(|it| it.field.equiv(name)).map(|it| it.value.as_str())
    }
}

/// Serves the bucket `traces` on loopback until it is dropped.
pub struct MockBucket(Arc<Server>);

impl MockBucket {
    pub fn start(flavour: Flavour) -> Self {
        Self::intercepted(flavour, |_| None)
    }

    /// A bucket that gets only the calls for which `intercept` has no status and body of its own.
    pub fn intercepted(
        flavour: Flavour,
        intercept: impl Fn(&Call<'_>) -> Option<(u16, String)> + Send + 'static,
    ) -> Self {
        let bucket = Self(Arc::new(Server::http("127.0.0.1:0").unwrap()));
        let server = bucket.0.clone();
        thread::spawn(move || {
            let mut objects = Objects::new();
            for mut request in server.incoming_requests() {
                let mut body = Vec::new();
                let is_whole = request.as_reader().read_to_end(&mut body).is_ok();
                let call = Call { url: request.url(), body: &body, request: &request };
                let (status, body, mut headers) = match intercept(&call) {
                    Some((status, body)) if body.starts_with("<html") => {
                        (status, body.into(), vec![("Content-Type", "text/html".into())])
                    }
                    Some((status, body)) => (status, body.into(), vec![]),
                    None if is_whole => answer(flavour, &mut objects, &call),
                    None => refusal(400, "IncompleteBody"),
                };
                headers.push(("ETag", "\"1\"".into()));
                headers.push(("Last-Modified", "Mon, 01 Jun 2026 00:00:00 GMT".into()));
                headers.push(("x-goog-generation", "1".into()));
                headers.extend(
                    (flavour == Flavour::Versioned).then(|| ("x-amz-version-id", "1".into())),
                );
                let mut response = Response::from_data(body).with_status_code(status);
                for (name, value) in headers {
                    response.add_header(Header::from_bytes(name, value).unwrap());
                }
                _ = request.respond(response.with_chunked_threshold(usize::MAX));
            }
        });
        bucket
    }

    pub fn port(&self) -> u16 {
        self.0.server_addr().to_ip().unwrap().port()
    }
}

impl Drop for MockBucket {
    fn drop(&mut self) {
        self.0.unblock();
    }
}

fn answer(flavour: Flavour, objects: &mut Objects, call: &Call<'_>) -> Reply {
    let (request, body) = (call.request, call.body.to_vec());
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let (path, query) = request.url().split_once('?').unwrap_or((request.url(), ""));
    let query = BTreeMap::from_iter(
        query.split('&').filter_map(|it| it.split_once('=')).map(|(k, v)| (k, decode(v))),
    );
    let name = decode(path).trim_start_matches("/traces").trim_start_matches('/').to_owned();
    let header = |name| call.header(name);
    let is_create = match flavour {
        Flavour::Google => header("x-goog-if-generation-match") == Some("0"),
        _ => header("If-None-Match") == Some("*"),
    };
    match (request.method().as_str(), objects.get(&name)) {
        ("GET", _) if query.contains_key("list-type") => {
            (200, list(flavour, objects, &query).into(), vec![])
        }
        ("PUT", Some(_)) if is_create => refusal(412, "PreconditionFailed"),
        ("PUT", _) => (200, objects.insert(name, body).map(|_| vec![]).unwrap_or_default(), vec![]),
        ("DELETE", Some(_)) => (204, objects.remove(&name).map(|_| vec![]).unwrap(), vec![]),
        ("POST", _) if flavour == Flavour::NoBulkDelete => refusal(501, "NotImplemented"),
        ("POST", _) => refusal(403, "AccessDenied"),
        (_, None) => refusal(404, "NoSuchKey"),
        (_, Some(content)) => {
            match header("Range").and_then(|it| it.strip_prefix("bytes=")?.split_once('-')) {
                None => (200, content.clone(), vec![]),
                Some((first, last)) => {
                    let size = content.len();
                    let range = match (first.parse::<usize>(), last.parse::<usize>()) {
                        (Ok(first), last) => first..last.map_or(size, |it| size.min(it + 1)),
                        (Err(_), suffix) => size.saturating_sub(suffix.unwrap())..size,
                    };
                    if range.is_empty() {
                        return refusal(416, "InvalidRange");
                    }
                    let about = format!("bytes {}-{}/{size}", range.start, range.end - 1);
                    (206, content[range].into(), vec![("Content-Range", about)])
                }
            }
        }
    }
}

fn list(flavour: Flavour, objects: &Objects, query: &BTreeMap<&str, String>) -> String {
    let [prefix, after] =
        ["prefix", "start-after"].map(|it| query.get(it).cloned().unwrap_or_default());
    let listed = objects.iter().filter(|(name, _)| name.starts_with(&prefix) && **name > after);
    let mut entries = Vec::from_iter(listed.map(|(name, content)| {
        match name[prefix.len()..].split_once('/').filter(|_| query.contains_key("delimiter")) {
            Some((folder, _)) => format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"),
            None => format!(
                "<Contents><Key>{name}</Key><Size>{}</Size><LastModified>2026-06-01T00:00:00Z</LastModified></Contents>",
                content.len()
            ),
        }
    }));
    entries.dedup();
    entries.sort_by_key(|it| it.starts_with("<Common"));
    if flavour == Flavour::Unordered {
        entries.reverse();
    }
    format!("<ListBucketResult>{}</ListBucketResult>", entries.concat())
}

fn refusal(status: u16, code: &str) -> Reply {
    (status, format!("<Error><Code>{code}</Code></Error>").into(), vec![])
}
