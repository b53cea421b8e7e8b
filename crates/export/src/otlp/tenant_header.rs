//! Names a request's tenant in a header.

use etg_core::Tenant;
use http::{HeaderName, HeaderValue};

/// Besides letters and digits, Tempo and Mimir take only these in a tenant, and `!`, which begins an escape here.
const PLAIN: &[u8] = b"-_.*'()";
/// They take no longer name.
const VALUE_BYTES_MAX: usize = 150;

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

/// The name of `tenant`, with `!2F` and the like for each byte that is not plain. Different tenants have different values.
pub fn value_of(tenant: &Tenant) -> HeaderValue {
    let name = tenant.name();
    // A backend names a folder after the tenant.
    let is_plain = |byte: u8| {
        (byte.is_ascii_alphanumeric() || PLAIN.contains(&byte)) && !matches!(name, "." | "..")
    };
    let encode = |byte: u8| {
        if is_plain(byte) { char::from(byte).to_string() } else { format!("!{byte:02X}") }
    };
    let mut value = String::from_iter(name.bytes().map(encode));
    if value.len() > VALUE_BYTES_MAX {
        // No escape has a dash, so this is not the value of a shorter name.
        let hash = format!("!-{:016x}", xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
        value.replace_range(VALUE_BYTES_MAX - hash.len().., &hash);
    }
    value.try_into().expect("it has only printable ASCII")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_one_value_of_one_header_in_the_alphabet_of_tempo() {
        for (name, value) in [
            ("", "none"),
            ("Team_a-1.2", "Team_a-1.2"),
            ("review/a b", "review!2Fa!20b"),
            ("prod ", "prod!20"),
            ("a\r\nAuthorization: b", "a!0D!0AAuthorization!3A!20b"),
            ("a|b,%41!41", "a!7Cb!2C!2541!2141"),
            ("é", "!C3!A9"),
            ("..", "!2E!2E"),
        ] {
            assert_eq!(value_of(&Tenant::named(name.as_bytes())), value);
        }
    }

    #[test]
    fn long_names_stay_apart_within_the_length_that_tempo_takes() {
        let [a, b] = ["a", "b"].map(|it| value_of(&Tenant::from("é".repeat(60) + it)));
        assert!(a != b && a.len() == VALUE_BYTES_MAX);
    }
}
