//! Tells a bucket's own answers from those of a proxy before it.
//!
//! A proxy that has lost its route answers 404 to everything, and a maintenance page 200. Taken at their word, the first says that
//! an object is lost and the second that it is damaged, that a folder is empty, or that a write is durable. So only an answer with a
//! sign of the bucket is believed. Any other counts as a request that has not arrived, and is retried like that.

use http::header::{CONTENT_TYPE, ETAG};
use http::{HeaderMap, Method, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};

use super::counts::RequestKind;
use crate::error::code_in;

/// The codes for an absent object: S3's and Google's, and Azure's. That for an absent bucket shows nothing about the object, as a
/// server also gives it while its volume is not mounted.
const ABSENT: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
/// The codes for an absent bucket, likewise. It is no use to ask again at once.
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// An S3 server gives each answer this header.
const REQUEST_ID: &str = "x-amz-request-id";
/// The root elements of a listing, and of the answer to a copy.
const RESULTS: [&str; 3] = ["<ListBucketResult", "<EnumerationResults", "<CopyObjectResult"];

#[derive(Debug, thiserror::Error)]
#[error("the answer {status} is not the bucket's word on this request: {sign}")]
struct Foreign {
    status: StatusCode,
    sign: String,
}

/// Passes on the `response` to a request of this `kind`, unless it may be another's. The 404 for a `HEAD` has no code, so it is
/// left to the [client](super::client) not to believe that.
pub(super) async fn believed(
    kind: RequestKind,
    method: &Method,
    response: HttpResponse,
) -> Result<HttpResponse, HttpError> {
    let status = response.status();
    let is_absent = status == StatusCode::NOT_FOUND && method != Method::HEAD;
    let is_copy = kind == RequestKind::Write && !response.headers().contains_key(ETAG);
    let has_result = status.is_success() && (kind == RequestKind::List || is_copy);
    let (response, sign) = if is_absent || has_result {
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        let sign = match code_in(&text) {
            _ if has_result && RESULTS.iter().any(|it| text.contains(it)) => None,
            Some(code) if is_absent && ABSENT.contains(&code) => None,
            Some(code) => Some(code.to_owned()),
            None => Some("it has no code, result or ETag".to_owned()),
        };
        (HttpResponse::from_parts(head, body.into()), sign)
    } else {
        let sign = status.is_success().then(|| sign_of_a_page(kind, response.headers()));
        (response, sign.flatten().map(str::to_owned))
    };
    let Some(sign) = sign else { return Ok(response) };
    let is_final = NO_BUCKET.contains(&&*sign);
    let kind = if is_final { HttpErrorKind::Unknown } else { HttpErrorKind::Request };
    Err(HttpError::new(kind, Foreign { status, sign }))
}

/// What shows that a success with these `headers` is a web page. A bucket gives each object a strong tag, and ours have no type.
fn sign_of_a_page(kind: RequestKind, headers: &HeaderMap) -> Option<&'static str> {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok());
    let has_tag = text(ETAG).is_some_and(|it| !it.starts_with("W/"));
    if text(CONTENT_TYPE).is_some_and(|it| it.contains("html") || it.contains("json")) {
        Some("it is a web page")
    } else {
        // A gateway over a file system has no tag for a file that was copied there.
        let is_own_read = kind == RequestKind::Read && headers.contains_key(REQUEST_ID);
        (!has_tag && !is_own_read && kind != RequestKind::Delete).then_some("it has no ETag")
    }
}

#[cfg(test)]
mod tests {
    use super::RequestKind::*;
    use super::*;

    async fn is_believed(
        kind: RequestKind,
        status: u16,
        headers: &[[&str; 2]],
        body: &str,
    ) -> bool {
        let response =
            headers.iter().fold(http::Response::builder(), |it, [k, v]| it.header(*k, *v));
        let response = response.status(status).body(body.to_owned().into()).unwrap();
        believed(kind, &Method::GET, response).await.is_ok()
    }

    #[tokio::test]
    async fn an_object_is_absent_only_by_the_code_for_that() {
        for (body, is_absent) in [
            ("<Error><Code>NoSuchKey</Code><Key>NoSuchBucket</Key></Error>", true),
            ("\u{feff}<Error>\n  <Code>BlobNotFound</Code></Error>", true),
            ("<Error><Code>NoSuchBucket</Code><Key>NoSuchKey</Key></Error>", false),
            ("<Error><Code>ContainerNotFound</Code></Error>", false),
            ("no route to the server", false),
            ("", false),
        ] {
            for kind in [Read, Delete] {
                assert_eq!(is_believed(kind, 404, &[], body).await, is_absent, "{body}");
            }
        }
    }

    #[tokio::test]
    async fn a_maintenance_page_is_no_object_no_listing_and_no_acknowledgement() {
        let (tag, html) = (["etag", "\"1\""], ["content-type", "text/html; charset=utf-8"]);
        for kind in [Read, Write, List] {
            for headers in [&[][..], &[tag, html], &[["etag", "W/\"1\""]]] {
                assert!(!is_believed(kind, 200, headers, "<p>Back soon</p>").await, "{kind:?}");
            }
        }
        assert!(!is_believed(Delete, 200, &[html], "").await);
        assert!(is_believed(Read, 200, &[[REQUEST_ID, "1"]], "").await);
        assert!(!is_believed(Read, 200, &[[REQUEST_ID, "1"], html], "").await);
        assert!(is_believed(Delete, 204, &[], "").await);
        assert!(
            is_believed(Read, 200, &[tag], "").await && is_believed(Write, 201, &[tag], "").await
        );
        assert!(is_believed(Write, 200, &[], "<CopyObjectResult/>").await);
        assert!(is_believed(List, 200, &[], "<?xml?><ListBucketResult/>").await);
    }
}
