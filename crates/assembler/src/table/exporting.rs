//! Applies the store's [limit on exports](TenantLimits) to the traces that a window releases.
//!
//! The table decides this, and no exporter, because a trace's late records must share its fate. Each window that uses the
//! limit records its state, so a table that is rebuilt goes on with the same.

use etg_core::{Export, Plan, Tenant};
use etg_policy::{Arrival, Failure, FailureKind, TenantLimits, Threshold};
use etg_rpc::protocol::CallError;
use etg_span::otlp::json::{Reader, Value};
use etg_span::otlp::{Facts, SpanFields};
use etg_span::{Format, Rules, TraceId, TraceKey};
use etg_store::PartWriter;
use etg_table::{Class, IndexKind, Row};

use super::Table;
use super::arrival::terms_of;
use super::spans::Span;
use super::states::limits_from;
use crate::large_contexts;

/// The limit during one window.
pub struct Limiter {
    limits: TenantLimits,
    format: Format,
    rules: Rules,
    /// The key of the last trace that has changed the limit.
    last_key: Option<TraceKey>,
}

impl Limiter {
    /// The failure in `span`, if it is an error.
    pub fn failure(&self, Span { bytes, context, .. }: Span) -> Option<Failure> {
        if self.format == Format::Lines {
            let line = self.rules.span_of(bytes).ok().filter(|it| self.rules.is_error(it.tags))?;
            let kind = FailureKind::new(line.service, line.name);
            return Some(Failure { start_nanos: u128::from(line.start_micros) * 1_000, kind });
        }
        let facts = Facts::of(self.format, bytes, Some(&self.rules)).filter(|it| it.is_error)?;
        let service = large_contexts::service(self.format, context[1], &[]).hash.to_le_bytes();
        let mut kind = FailureKind::new(&service, b"");
        if self.format == Format::OtlpProto {
            kind = FailureKind::new(&service, SpanFields::read(bytes, |_| ())?.name);
        } else {
            Reader::new(bytes).members(|reader, key| {
                if let (b"name", Value::Text(name)) = (key, reader.value()?) {
                    kind = FailureKind::new(&service, &name.unescaped());
                }
                Some(())
            });
        }
        Some(Failure { start_nanos: facts.start_nanos.into(), kind })
    }

    /// Decides on a trace that the policies have kept with this `threshold`.
    pub fn admit(
        &mut self,
        (key, id, tenant): (TraceKey, TraceId, &Tenant),
        failure: Option<Failure>,
        (spans, arrival): (u64, &Arrival),
        threshold: u64,
    ) -> Export {
        self.last_key = Some(key);
        let limit = self.limits.of_tenant(tenant.name(), spans, arrival);
        let admitted = limit.admit(id.to_otlp(), failure.map(|it| it.kind), spans, arrival);
        admitted.map_or(Export::OverLimit, |it| Export::Sent(it.and(Threshold(threshold)).0))
    }

    /// Charges the new `spans` of an error trace with this `key`, which was exported as a sampled trace.
    pub fn spend(&mut self, (key, tenant): (TraceKey, &Tenant), spans: u64, arrival: &Arrival) {
        self.last_key = Some(key);
        self.limits.of_tenant(tenant.name(), spans, arrival).spend(spans, arrival);
    }

    /// Whether so many late `spans` of the exported trace of `row` are exported too.
    pub fn admit_late(
        &mut self,
        (key, row, tenant): (TraceKey, &Row, &Tenant),
        spans: u64,
        arrival: &Arrival,
    ) -> bool {
        self.last_key = Some(key);
        let limit = self.limits.of_tenant(tenant.name(), spans, arrival);
        limit.admit_late(row.id.to_otlp(), row.class() == Class::Error, spans, arrival)
    }
}

impl<'a> Table<'a> {
    /// The limiter for the window of `plan`, if that has a limit.
    pub(super) async fn limiter(&mut self, plan: &Plan) -> Result<Option<Limiter>, CallError> {
        let Some(per_second) = plan.settings.analysis.export_limit else { return Ok(None) };

        let windows = limits_from(plan)..plan.window;
        let mut limits = if plan.settings.tenant_attribute.is_some() {
            let known = self.states.tenant_limits.take();
            let recorded = self.state_from(known, IndexKind::TenantBudgets, windows).await?;
            self.states.tenant_limits.insert(recorded).2.clone()
        } else {
            let known = self.states.export_limit.take();
            let recorded = self.state_from(known, IndexKind::ExportBudget, windows).await?;
            TenantLimits::undivided(self.states.export_limit.insert(recorded).2.clone())
        };
        limits.begin_window(per_second as f64, terms_of(plan), Tenant::COUNT_MAX);

        let (format, rules) = (self.assembler.manifest.input, plan.rules());
        Ok(Some(Limiter { limits, format, rules, last_key: None }))
    }

    /// Records what the window of `plan` has left of the limit, if it has used any.
    pub(super) async fn record_limit(
        &mut self,
        plan: &Plan,
        limiter: Option<Limiter>,
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let Some(Limiter { mut limits, last_key: Some(key), .. }) = limiter else { return Ok(()) };

        limits.end_window();
        match limits.into_undivided() {
            Ok(limit) => {
                let index = (IndexKind::ExportBudget, key);
                self.states.export_limit = Some(self.record_state(plan, index, limit, part).await?);
            }
            Err(limits) => {
                let index = (IndexKind::TenantBudgets, key);
                let recorded = self.record_state(plan, index, *limits, part).await?;
                self.states.tenant_limits = Some(recorded);
            }
        }
        Ok(())
    }
}
