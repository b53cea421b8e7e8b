//! An OTLP receiver that answers as a test tells it to, which no real one can be made to do.

use std::io::Read;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::response::IntoResponse;
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::collector::trace::v1::trace_service_server::{
    TraceService, TraceServiceServer,
};
use etg_otlp::proto::collector::trace::v1::{
    ExportTracePartialSuccess, ExportTraceServiceResponse,
};
use http::{HeaderMap, StatusCode};
use prost::Message;
use tonic::codec::CompressionEncoding;
use tonic::{Code, Request, Response, Status};
use tonic_types::{ErrorDetails, StatusExt};

use super::{SpanIds, from_protobuf, span_ids};

pub const THROTTLE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Accept,
    /// Takes all but one span.
    Partial,
    Unavailable,
    /// Asks for a pause of [`THROTTLE`].
    Throttle,
    /// Asks for a pause of an hour, over HTTP only.
    Ban,
    /// Calls something too large, and does not say whether that is the request. It is for HTTP only.
    TooLarge,
    /// A web page with the status 200, over HTTP only.
    Page,
    Invalid,
    /// An internal error, which does not say whether the spans or the receiver are to blame.
    Fail,
    Unauthenticated,
    Forbidden,
    /// Never answers.
    Silence,
}

#[derive(Clone)]
pub struct Call {
    pub at: Instant,
    pub headers: HeaderMap,
    pub request: ExportTraceServiceRequest,
    pub answer: Answer,
}

/// Gets the number of earlier calls, and the headers and the spans of this one.
type Script = dyn Fn(usize, &HeaderMap, &SpanIds) -> Answer + Send + Sync;

#[derive(Clone)]
struct Service {
    script: Arc<Script>,
    calls: Arc<Mutex<Vec<Call>>>,
}

/// Speaks both protocols on one port.
pub struct Receiver {
    pub port: u16,
    service: Service,
    _runtime: tokio::runtime::Runtime,
}

impl Receiver {
    pub fn start(script: impl Fn(usize, &SpanIds) -> Answer + Send + Sync + 'static) -> Self {
        Self::serve(Arc::new(move |call, _, spans| script(call, spans)))
    }

    /// Its `script` gets the value of the header `x-tenant`.
    pub fn of_tenants(script: impl Fn(&str) -> Answer + Send + Sync + 'static) -> Self {
        Self::serve(Arc::new(move |_, headers, _| script(headers["x-tenant"].to_str().unwrap())))
    }

    fn serve(script: Arc<Script>) -> Self {
        let service = Service { script, calls: Arc::default() };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        let over_http = service.clone();
        let over_http =
            axum::routing::post(async move |headers, body| over_http.post(headers, &body).await);
        let routes = tonic::service::Routes::new(
            TraceServiceServer::new(service.clone()).accept_compressed(CompressionEncoding::Gzip),
        );
        runtime.spawn(
            axum::serve(listener, routes.into_axum_router().route("/v1/traces", over_http))
                .into_future(),
        );
        Self { port, service, _runtime: runtime }
    }

    pub fn calls(&self) -> Vec<Call> {
        self.service.calls.lock().unwrap().clone()
    }

    /// How many spans it has accepted.
    pub fn spans_taken(&self) -> usize {
        let calls = self.service.calls.lock().unwrap();
        let resources = calls
            .iter()
            .filter(|it| it.answer == Answer::Accept)
            .flat_map(|it| &it.request.resource_spans);
        resources.flat_map(|it| &it.scope_spans).map(|it| it.spans.len()).sum()
    }

    /// What it took, wholly or in part.
    pub fn taken(&self) -> SpanIds {
        let calls = self.service.calls.lock().unwrap();
        let is_taken = |call: &&Call| matches!(call.answer, Answer::Accept | Answer::Partial);
        span_ids(calls.iter().filter(is_taken).map(|call| call.request.clone()))
    }
}

impl Service {
    fn answer(&self, headers: HeaderMap, request: ExportTraceServiceRequest) -> Answer {
        let mut calls = self.calls.lock().unwrap();
        let answer = (self.script)(calls.len(), &headers, &span_ids([request.clone()]));
        calls.push(Call { at: Instant::now(), headers, request, answer });
        answer
    }

    async fn post(&self, headers: HeaderMap, body: &Bytes) -> axum::response::Response {
        let mut plain = Vec::new();
        match headers.get("content-encoding") {
            Some(_) => _ = flate2::read::GzDecoder::new(&body[..]).read_to_end(&mut plain).unwrap(),
            None => plain.extend(body),
        }
        match self.answer(headers, from_protobuf(&plain)) {
            answer @ (Answer::Accept | Answer::Partial) => {
                success(answer).encode_to_vec().into_response()
            }
            Answer::Silence => std::future::pending().await,
            Answer::Unavailable => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            Answer::Throttle => {
                (StatusCode::TOO_MANY_REQUESTS, [("retry-after", THROTTLE.as_secs())])
                    .into_response()
            }
            Answer::Ban => {
                (StatusCode::TOO_MANY_REQUESTS, [("retry-after", 3_600)]).into_response()
            }
            Answer::TooLarge => (StatusCode::BAD_REQUEST, "value too large").into_response(),
            Answer::Page => axum::response::Html("<p>Back soon</p>").into_response(),
            Answer::Invalid => (StatusCode::BAD_REQUEST, "a bad span").into_response(),
            Answer::Fail => (StatusCode::INTERNAL_SERVER_ERROR, "a crash").into_response(),
            Answer::Forbidden => (StatusCode::FORBIDDEN, "a bad token").into_response(),
            Answer::Unauthenticated => (StatusCode::UNAUTHORIZED, "a bad token").into_response(),
        }
    }
}

#[tonic::async_trait]
impl TraceService for Service {
    async fn export(
        &self,
        request: Request<ExportTraceServiceRequest>,
    ) -> Result<Response<ExportTraceServiceResponse>, Status> {
        let (metadata, _, request) = request.into_parts();
        Err(match self.answer(metadata.into_headers(), request) {
            answer @ (Answer::Accept | Answer::Partial) => {
                return Ok(Response::new(success(answer)));
            }
            Answer::Silence => std::future::pending().await,
            Answer::Unavailable => Status::unavailable("busy"),
            Answer::Throttle => {
                let pause = ErrorDetails::with_retry_info(Some(THROTTLE));
                Status::with_error_details(Code::ResourceExhausted, "slow down", pause)
            }
            Answer::Ban | Answer::TooLarge | Answer::Page => panic!("this answer is for HTTP"),
            Answer::Invalid => Status::invalid_argument("a bad span"),
            Answer::Fail => Status::internal("a crash"),
            Answer::Forbidden => Status::permission_denied("a bad token"),
            Answer::Unauthenticated => Status::unauthenticated("a bad token"),
        })
    }
}

fn success(answer: Answer) -> ExportTraceServiceResponse {
    let partial = ExportTracePartialSuccess { rejected_spans: 1, error_message: "too old".into() };
    ExportTraceServiceResponse { partial_success: (answer == Answer::Partial).then_some(partial) }
}
