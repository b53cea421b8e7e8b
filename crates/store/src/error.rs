//! The error type of all store operations.

use etg_core::{Version, WindowId};

use crate::names::{GAPS, LOW_WATERMARKS, MANIFEST};

/// Why a store operation failed. Each variant says what the caller should do.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A transient failure: retry later. A write that fails this way may or may not have happened.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    /// An object is corrupt or missing. Retrying will not help; an operator has to act.
    #[error("{object} in the store is {defect}; {remedy}", remedy = remedy(object))]
    Damaged {
        /// The name of the object.
        object: String,
        /// What is wrong with it.
        defect: &'static str,
    },
    /// Retention has deleted the requested traces. Tell the user, and continue at `low_watermark`.
    #[error("retention has deleted windows {window} to {}", low_watermark.0 - 1)]
    Expired {
        /// The window that was wanted.
        window: WindowId,
        /// The oldest window that is retained.
        low_watermark: WindowId,
    },
    /// A reader's position is of another [history](crate::History). The reader must stop, or start again.
    #[error("the store {0}, so the place up to which it was read means nothing in it")]
    Diverged(&'static str),
    /// A newer release has upgraded the store. Nothing in it is damaged, and nothing may be deleted or replaced.
    #[error(
        "the store was written by a newer etg: it has version {0}, and this etg knows versions up to {newest}; \
         upgrade this etg",
        newest = Version::NEWEST
    )]
    Newer(Version),
    /// The store has a version from before [`Version::OLDEST`].
    #[error(
        "the store has format {0}, and this etg opens only format {oldest} and later ones; `etg migrate` \
         makes a current store from one of formats 1, 2 or 5",
        oldest = Version::OLDEST
    )]
    TooOld(Version),
    /// The object is larger than this [handle](crate::Store::reading_up_to) reads. Ask one without that limit.
    #[error("an object in the store is larger than expected")]
    TooLarge,
    /// The location or its configuration is unsuitable for a store. An operator has to change it.
    #[error("{0}")]
    Unsuitable(&'static str),
}

impl StoreError {
    /// Fails if an object names a `version` that this release does not know.
    pub(crate) fn unless_known(version: Version) -> Result<(), Self> {
        if version > Version::NEWEST { Err(Self::Newer(version)) } else { Ok(()) }
    }

    pub(crate) fn damaged(object: &object_store::path::Path, defect: &'static str) -> Self {
        Self::Damaged { object: object.to_string(), defect }
    }
}

fn remedy(object: &str) -> &'static str {
    if object.ends_with(".part") || object.ends_with(".page") {
        "rebuild it from the streams with `etg repair`, or give it up with `etg accept-gap` if they \
         no longer have its spans"
    } else if object.ends_with(".plan")
        || object.starts_with("settings/")
        || object.starts_with("the log's")
    {
        "restore it from a backup, or go on without it with `etg accept-gap`"
    } else if object == LOW_WATERMARKS {
        "have it written again with `etg accept-gap`"
    } else if object == MANIFEST || object.starts_with(GAPS) {
        "restore it from its spare copy with `etg accept-gap`, or else from a backup"
    } else {
        "restore it from a backup, or start a new store"
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(describe(&error))
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Formats `error` as one line. Of an XML error body it keeps only the code, because servers echo
/// the request there, including any session token.
fn describe(error: &object_store::Error) -> String {
    let mut text = error.to_string();
    let mut cause: &dyn std::error::Error = error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    if !text.contains(&cause.to_string()) {
        text = format!("{text}: {cause}");
    }
    let Some((before, body)) = text.split_once('<') else { return text.replace('\n', " ") };
    format!("{}{}", before.replace('\n', " "), code_in(body).unwrap_or_default())
}

/// The code in the XML `body` of a bucket's error.
pub(crate) fn code_in(body: &str) -> Option<&str> {
    Some(body.split_once("<Code>")?.1.split_once('<')?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_code_of_a_servers_error_is_shown() {
        let body = "403 Forbidden: <?xml?>\n<Error><Code>SignatureDoesNotMatch</Code>\
            <CanonicalRequest>x-amz-security-token:hush</CanonicalRequest></Error>";
        let error = object_store::Error::Generic { store: "S3", source: body.into() };
        assert_eq!(describe(&error), "Generic S3 error: 403 Forbidden: SignatureDoesNotMatch");
    }
}
