//! Names a request's tenant in a header.

use etg_core::Tenant;
use http::{HeaderName, HeaderValue};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

/// Besides all that is not ASCII. A comma or a bar would make the header a list of tenants.
const ENCODED: &AsciiSet = &CONTROLS.add(b'%').add(b',').add(b'|');

/// The transports give these a meaning, as they do to all names that begin with `content-` or `grpc-`, or end with `-bin`.
const RESERVED: [&str; 7] =
    ["accept-encoding", "connection", "host", "keep-alive", "te", "transfer-encoding", "upgrade"];

/// Parses the name of the header.
pub fn tenant_header_name(text: &str) -> Result<HeaderName, &'static str> {
    let name: HeaderName =
        text.parse().or(Err("write the name of a header, such as X-Scope-OrgID"))?;
    let text = name.as_str();
    let is_reserved = RESERVED.contains(&text)
        || ["content-", "grpc-"].iter().any(|it| text.starts_with(it))
        || text.ends_with("-bin");
    if is_reserved { Err("HTTP or gRPC gives that header another meaning") } else { Ok(name) }
}

/// The name of `tenant`, percent-encoded as far as it could be taken for anything else.
pub fn value_of(tenant: &Tenant) -> HeaderValue {
    let name = tenant.name();
    let encoded = utf8_percent_encode(name, ENCODED).to_string();
    // A space would be lost at either end of a header.
    let encoded =
        if name.trim_matches(' ') == name { encoded } else { encoded.replace(' ', "%20") };
    encoded.try_into().expect("it has only printable ASCII")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_one_value_of_one_header() {
        for (name, value) in [
            ("", "none"),
            ("team a", "team a"),
            ("prod ", "prod%20"),
            ("a\r\nAuthorization: b", "a%0D%0AAuthorization: b"),
            ("a|b,%41", "a%7Cb%2C%2541"),
            ("é", "%C3%A9"),
        ] {
            assert_eq!(value_of(&Tenant::named(name.as_bytes())), value);
        }
    }
}
