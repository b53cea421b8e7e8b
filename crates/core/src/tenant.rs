//! The team or the environment to which a trace belongs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The value of the store's [tenant attribute](crate::Settings::tenant_attribute) for one trace. The default is the tenant `none`.
///
/// Senders choose the name, so code that puts it into a header, a label or a page must escape it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Tenant(Box<str>);

impl Tenant {
    /// The limit on exports and the groups of failures each tell so many tenants apart.
    pub const COUNT_MAX: usize = 256;
    /// The longest name. Tempo and Mimir take up to 150 bytes.
    pub const NAME_BYTES_MAX: usize = 128;
    const NONE: &str = "none";

    /// The tenant with this attribute's `value`. A value that is too long, or is not UTF-8, ends in a hash of the whole,
    /// so that different values stay different tenants.
    pub fn named(value: &[u8]) -> Self {
        match str::from_utf8(value) {
            Ok(Self::NONE) => Self::default(),
            Ok(name) if name.len() <= Self::NAME_BYTES_MAX => Self(name.into()),
            _ => {
                let hash = format!("-{:016x}", xxhash_rust::xxh3::xxh3_64(value));
                let start =
                    String::from_utf8_lossy(&value[..value.len().min(Self::NAME_BYTES_MAX)]);
                let end = start.floor_char_boundary(Self::NAME_BYTES_MAX - hash.len());
                Self([&start[..end], &hash].concat().into())
            }
        }
    }

    /// Whether it is that of the traces without the attribute.
    pub fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    /// The memory that it holds besides itself.
    pub fn heap_bytes(&self) -> usize {
        self.0.len()
    }

    /// Its name, which is never empty.
    pub fn name(&self) -> &str {
        if self.is_none() { Self::NONE } else { &self.0 }
    }
}

impl From<String> for Tenant {
    fn from(name: String) -> Self {
        Self::named(name.as_bytes())
    }
}

impl From<Tenant> for String {
    fn from(tenant: Tenant) -> Self {
        tenant.name().into()
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_names_are_bounded_and_stay_apart() {
        let [a, b] = ["a", "b"].map(|end| Tenant::named(("é".repeat(500) + end).as_bytes()));
        assert!(a != b && a.name().len() <= Tenant::NAME_BYTES_MAX && a.name().starts_with("éé"));
        assert_ne!(Tenant::named(b"\xff"), Tenant::named(b"\xfe"));
        assert!(Tenant::named(b"").is_none() && Tenant::named(b"none").is_none());
    }
}
