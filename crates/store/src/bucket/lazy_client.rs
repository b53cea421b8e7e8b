//! HTTP clients that are made at their first request.
//!
//! The library gives out its provider of credentials only as part of a whole bucket's client. Most of that is never used, and each of
//! its HTTP clients would load the system's root certificates.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use tokio::sync::OnceCell;

#[derive(Debug)]
pub(super) struct LazyConnector;

impl HttpConnector for LazyConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(LazyClient { options: options.clone(), client: OnceCell::new() }))
    }
}

#[derive(Debug)]
struct LazyClient {
    options: ClientOptions,
    client: OnceCell<HttpClient>,
}

#[async_trait]
impl HttpService for LazyClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let connect = || async { ReqwestConnector::default().connect(&self.options) };
        let client = self.client.get_or_try_init(connect).await;
        client
            .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?
            .execute(request)
            .await
    }
}
