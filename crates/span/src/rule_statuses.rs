//! The values that a status code can have. No list of mistakes is complete, so a rule on a status is also tried on all of them.

use etg_conventions::{GrpcStatus, Key};

use crate::attribute::{Attribute, AttributeTest};

#[derive(Clone, Copy, PartialEq)]
pub enum Statuses {
    Http,
    /// Those of gRPC, as numbers or in upper case.
    Grpc,
    /// The same, as Connect spells them.
    Connect,
    /// Those of gRPC and Connect, and the unknown ones of other systems.
    AnyRpc,
}

impl Statuses {
    /// Those of the attribute with this `name`, if it is a status.
    pub fn of(name: &str) -> Option<Self> {
        match (Key::of(name.as_bytes())?, name) {
            (Key::HttpStatus, _) => Some(Self::Http),
            (_, "rpc.grpc.status_code" | "grpc.status_code") => Some(Self::Grpc),
            (_, "rpc.connect_rpc.error_code") => Some(Self::Connect),
            (Key::RpcStatus, _) => Some(Self::AnyRpc),
            _ => None,
        }
    }

    /// Whether some status may pass `test`, whose value is `written` so.
    pub fn allow(self, written: &str, test: &AttributeTest) -> bool {
        let passes = |text: &str| test.passes(Attribute::Text(text.as_bytes()));
        let names = || (0..).map_while(|it: i64| GrpcStatus::of(it.into())).map(GrpcStatus::name);
        match self {
            // Browsers, proxies and curl write these if there was no response.
            Self::Http if ["0", "000", "-1", ""].contains(&written) => true,
            // It is set only for a failure.
            Self::Connect if written.is_empty() => true,
            Self::Http => (100..1000).any(|it| test.passes(Attribute::Integer(it))),
            Self::Grpc => names().any(passes),
            Self::Connect => passes("canceled") || names().any(|it| passes(&it.to_lowercase())),
            Self::AnyRpc => {
                let part = written.to_uppercase().replace(' ', "_");
                let is_misspelt = part.len() > 3 && names().any(|it| it.contains(&part));
                !is_misspelt || Self::Connect.allow(written, test)
            }
        }
    }

    pub fn examples(self) -> &'static str {
        match self {
            Self::Http => "HTTP status, such as 503 or 5xx",
            _ => "gRPC status, such as 14 or UNAVAILABLE",
        }
    }
}
