//! Reads an HTTP request as one of the operations of S3 that `etg` uses.

use bytes::Bytes;
use http::request::Parts;
use http::{Method, header};
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use super::counts::{Class, Kind, prefix_of};

/// The length of a page of a listing on Amazon S3.
const KEYS_MAX: usize = 1_000;

pub enum Call {
    Get(String),
    Head(String),
    Put(String, Bytes),
    Delete(Vec<String>),
    List(Listing),
}

pub struct Listing {
    pub prefix: String,
    /// Only keys above this one are listed.
    pub after: String,
    pub stops_at_folders: bool,
    pub keys_max: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Deletion {
    object: Vec<Doomed>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Doomed {
    key: String,
}

impl Call {
    /// `None` for any other operation, such as a copy or an upload in parts.
    pub fn parse(head: &Parts, body: Bytes) -> Option<Self> {
        let path = percent_decode_str(head.uri.path()).decode_utf8().ok()?;
        let key = path.splitn(3, '/').nth(2).unwrap_or_default().to_owned();
        let query = form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
        let value = |name: &str| { query }.find(|it| it.0 == name).map(|it| it.1.into_owned());
        Some(match head.method {
            Method::GET if value("list-type").is_some() => Self::List(Listing {
                prefix: value("prefix").unwrap_or_default(),
                after: value("continuation-token").or(value("start-after")).unwrap_or_default(),
                stops_at_folders: value("delimiter").is_some(),
                keys_max: value("max-keys")
                    .map_or(Ok(KEYS_MAX), |it| it.parse())
                    .ok()?
                    .min(KEYS_MAX),
            }),
            Method::POST if value("delete").is_some() => {
                let deletion: Deletion = quick_xml::de::from_reader(&body[..]).ok()?;
                Self::Delete(deletion.object.into_iter().map(|it| it.key).collect())
            }
            _ if query.count() > 0 || head.headers.contains_key("x-amz-copy-source") => {
                return None;
            }
            Method::GET => Self::Get(key),
            Method::HEAD => Self::Head(key),
            Method::PUT => Self::Put(key, body),
            Method::DELETE => Self::Delete(vec![key]),
            _ => return None,
        })
    }

    /// The caller's role is the access key with which it has signed. Signatures are not checked.
    pub fn class(&self, head: &Parts) -> Class {
        let (kind, key) = match self {
            Self::Get(key) => (Kind::Get, key.as_str()),
            Self::Head(key) => (Kind::Head, key.as_str()),
            Self::Put(key, _) => (Kind::Put, key.as_str()),
            Self::Delete(keys) => (Kind::Delete, keys.first().map_or("", String::as_str)),
            Self::List(listing) => (Kind::List, listing.prefix.as_str()),
        };
        let signature = head.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let role = signature.and_then(|it| it.split_once("Credential=")?.1.split('/').next());
        Class { role: role.unwrap_or_default().into(), kind, prefix: prefix_of(key) }
    }
}
