//! The flags by which an operator declares what the senders do when a receiver fails.

use anyhow::Result;
use etg_senders::SenderModel;

use super::time::{format_millis, millis};
use super::values::{Setting, Values};

/// Keeps clap from taking `off` for a flag without a value.
pub type MillisOrOff = Option<u64>;

#[derive(clap::Args)]
pub struct SendersFlags {
    /// Senders come only through a load balancer that obeys /readyz, so a receiver's drain delays no
    /// trace. --balanced=false takes that back
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true", hide_possible_values = true)]
    balanced: Option<bool>,
    /// Within this time after a receiver fails or stops, no sender uses it: the load balancer has
    /// dropped it and closed its connections. It implies --balanced [default: off]
    #[arg(long, value_name = "TIME", value_parser = millis_or_off)]
    failover: Option<MillisOrOff>,
    /// Within this time, a request that met a failed receiver has been acknowledged by another.
    /// With Kafka or files: within this time after an outage, producers have retried [default: off]
    #[arg(long, value_name = "TIME", value_parser = millis_or_off)]
    sender_retry: Option<MillisOrOff>,
    /// A sender that cannot deliver keeps trying for at most this long, so no trace waits longer for
    /// one [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = millis)]
    sender_patience: Option<u64>,
}

pub fn millis_or_off(text: &str) -> Result<MillisOrOff, String> {
    if text == "off" { Ok(None) } else { millis(text).map(Some).map_err(|it| it + ", or off") }
}

impl SendersFlags {
    /// Adds the declarations that are given.
    pub fn add_to(&self, values: &mut Values) {
        values.set_if_given(Setting::Balanced, self.balanced);
        values.set_if_given(Setting::Failover, self.failover);
        values.set_if_given(Setting::SenderRetry, self.sender_retry);
        values.set_if_given(Setting::SenderPatience, self.sender_patience);
    }
}

/// Adds each declaration of `model`.
pub fn split(model: SenderModel, values: &mut Values) {
    values.set(Setting::Balanced, model.is_balanced);
    values.set(Setting::Failover, model.failover_millis);
    values.set(Setting::SenderRetry, model.retry_millis);
    values.set(Setting::SenderPatience, model.patience_millis);
}

/// The inverse of [`split`].
pub fn join(values: &Values) -> Result<SenderModel> {
    Ok(SenderModel {
        is_balanced: values.read(Setting::Balanced)?,
        failover_millis: values.read(Setting::Failover)?,
        retry_millis: values.read(Setting::SenderRetry)?,
        patience_millis: values.read(Setting::SenderPatience)?,
    })
}

/// The flags that would produce `model`.
pub fn flags(model: SenderModel) -> impl Iterator<Item = String> {
    let patience =
        Some(model.patience_millis).filter(|&it| it != SenderModel::default().patience_millis);
    let times = [
        ("failover", model.failover_millis),
        ("sender-retry", model.retry_millis),
        ("sender-patience", patience),
    ];
    let times = times
        .into_iter()
        .filter_map(|(name, millis)| Some(format!("--{name} {}", format_millis(millis?))));
    model.is_balanced.then(|| "--balanced".into()).into_iter().chain(times)
}
