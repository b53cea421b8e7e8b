//! Sees each HTTP request to a bucket, the library's retries and the pages of a listing too.

use std::sync::Arc;

use async_trait::async_trait;
use http::StatusCode;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::answers;
use super::counts::{RequestCounts, RequestKind};
use super::credentials::Renewable;
use super::fence::Fence;
use super::hedging::Hedging;

impl RequestKind {
    fn of(request: &HttpRequest) -> Self {
        let query = request.uri().query().unwrap_or_default();
        match request.method().as_str() {
            "PUT" => Self::Write,
            "POST" | "DELETE" => Self::Delete,
            _ if query.split('&').any(|it| ["list-type=2", "comp=list"].contains(&it)) => {
                Self::List
            }
            _ => Self::Read,
        }
    }
}

/// Makes the library's usual HTTP clients, and watches what they send.
#[derive(Clone, Debug)]
pub(super) struct Meter {
    hedging: Arc<Hedging>,
    credentials: Arc<dyn Renewable>,
}

impl Meter {
    pub fn new(hedging: Arc<Hedging>, credentials: Arc<dyn Renewable>) -> Self {
        Self { hedging, credentials }
    }
}

impl HttpConnector for Meter {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Metered { client, meter: self.clone() }))
    }
}

#[derive(Debug)]
struct Metered {
    client: HttpClient,
    meter: Meter,
}

#[async_trait]
impl HttpService for Metered {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (counts, kind) = (RequestCounts::of_process(), RequestKind::of(&request));
        let fence = Fence::of_process();
        if matches!(kind, RequestKind::Write | RequestKind::Delete) && !fence.admits().await {
            let reason =
                "after a time without the store, this node cannot tell that it is the same";
            return Err(HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(reason)));
        }
        counts.count_sent(kind);
        let method = request.method().clone();
        let response = self.client.execute(request).await?;
        counts.count_answered();
        let is_throttled = matches!(response.status().as_u16(), 429 | 503);
        if is_throttled {
            counts.count_throttled(kind);
        }
        self.meter.hedging.on_response(is_throttled);
        // S3 answers 400 to a token that has expired, and says why only in a body, which a HEAD does not get.
        if matches!(response.status().as_u16(), 400 | 401 | 403) {
            self.meter.credentials.renew_rejected().await;
        }
        let response = answers::believed(kind, &method, response).await?;
        if response.status().is_success() || response.status() == StatusCode::NOT_FOUND {
            fence.on_answer();
        }
        Ok(response)
    }
}
