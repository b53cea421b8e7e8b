//! Whom the page's server tells of incidents, and of which it does not.

use std::ffi::OsStr;

use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use etg_query::{Destination, Url};
use etg_trace::Pattern;

const ALERTMANAGER_VARIABLE: &str = "ETG_NOTIFY_ALERTMANAGER";
const WEBHOOK_VARIABLE: &str = "ETG_NOTIFY_WEBHOOK";

/// Keeps clap from taking the inner list for a list of values.
type Urls = Vec<Url>;

#[derive(clap::Args)]
pub struct AlertFlags {
    /// Tell this Alertmanager when a group of failures begins to surge, and when it is over. May be repeated
    #[arg(long, value_name = "URL", value_parser = SecretUrls)]
    #[arg(env = ALERTMANAGER_VARIABLE, hide_env_values = true)]
    notify_alertmanager: Vec<Urls>,
    /// Post the same to this URL, in the format of Alertmanager's webhooks and with a `text` for chat services. May be repeated
    #[arg(long, value_name = "URL", value_parser = SecretUrls)]
    #[arg(env = WEBHOOK_VARIABLE, hide_env_values = true)]
    notify_webhook: Vec<Urls>,
    /// The page's address for the links in notifications [default: the one that it listens on]
    #[arg(long, value_name = "URL", value_parser = public_url)]
    public_url: Option<Url>,
    #[command(flatten)]
    pub mute: MuteFlag,
}

#[derive(clap::Args)]
pub struct MuteFlag {
    /// List the groups with this ID or title last, and tell nobody of them. `*` is a wildcard, as in
    /// '* -> coupons: HTTP 404'. May be repeated
    #[arg(long, value_name = "PATTERN")]
    mute: Vec<String>,
}

fn url(text: &str) -> Result<Url, &'static str> {
    let url = text.parse().ok().filter(|url: &Url| matches!(url.scheme(), "http" | "https"));
    url.ok_or("write a URL that begins with http:// or https://")
}

/// This URL goes into every notification, and into the store with those that are unsent.
fn public_url(text: &str) -> Result<Url, &'static str> {
    let url = Some(url(text)?).filter(|it| it.username().is_empty() && it.password().is_none());
    url.ok_or("leave the credentials out, as all who are notified get this URL")
}

/// Parses URLs, one on each line, so that a variable can hold several. Any part of one may be a secret, so unlike clap's own
/// errors, those of this parser do not quote the value.
#[derive(Clone)]
struct SecretUrls;

impl TypedValueParser for SecretUrls {
    type Value = Urls;

    fn parse_ref(
        &self,
        _: &clap::Command,
        flag: Option<&clap::Arg>,
        text: &OsStr,
    ) -> Result<Urls, clap::Error> {
        let urls: Result<_, _> = text.to_string_lossy().trim().split('\n').map(url).collect();
        let name = flag.and_then(clap::Arg::get_long).unwrap_or_default();
        urls.map_err(|why| {
            clap::Error::raw(
                ErrorKind::ValueValidation,
                format!("invalid value for --{name}: {why}"),
            )
        })
    }
}

impl MuteFlag {
    pub fn patterns(&self) -> Vec<Pattern> {
        self.mute.iter().map(|it| Pattern::new(&it.replace('→', "->"))).collect()
    }
}

impl AlertFlags {
    pub fn destinations(&self) -> Vec<Destination> {
        let alertmanagers = self.notify_alertmanager.concat().into_iter();
        let webhooks = self.notify_webhook.concat().into_iter().map(Destination::Webhook);
        alertmanagers.map(Destination::Alertmanager).chain(webhooks).collect()
    }

    pub fn public_url(&self) -> Option<String> {
        self.public_url.as_ref().map(|url| url.as_str().trim_end_matches('/').into())
    }

    /// The destinations, as variables for a child process. Its command line would show their secrets to every user.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let lines =
            |urls: &[Urls]| Vec::from_iter(urls.iter().flatten().map(Url::as_str)).join("\n");
        [
            (ALERTMANAGER_VARIABLE, &self.notify_alertmanager),
            (WEBHOOK_VARIABLE, &self.notify_webhook),
        ]
        .into_iter()
        .filter(|(_, urls)| !urls.is_empty())
        .map(|(name, urls)| (name, lines(urls)))
        .collect()
    }

    /// The other flags, for that process's command line.
    pub fn words(&self) -> Vec<String> {
        (self.public_url.iter().map(|it| format!("--public-url={it}")))
            .chain(self.mute.mute.iter().map(|it| format!("--mute={it}")))
            .collect()
    }
}
