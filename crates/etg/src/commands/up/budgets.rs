//! Divides the `--memory` of one machine of a cluster among its processes.

use etg_core::MEMORY_BYTES_MIN;
use tracing::warn;

use super::process::Role;

/// What `etg up` itself takes at most.
const SUPERVISOR_BYTES: u64 = 32 << 20;

/// The budget of each process.
#[derive(Clone, Copy)]
pub struct Budgets {
    /// What one unit of [`weight`] gets beyond the least budget.
    unit_bytes: u64,
    /// What all processes take together with their least budgets, if that is more than the machine was given.
    excessive_bytes: Option<u64>,
}

/// An exporter with four shares took 72 MiB in a backlog, however little it was given.
fn least_of(role: Role) -> u64 {
    if role == Role::Export { 96 << 20 } else { MEMORY_BYTES_MIN }
}

/// An assembler gains most from more memory, as it keeps the traces that wait.
fn weight(role: Role) -> u64 {
    match role {
        Role::Assembler => 4,
        Role::Collector | Role::Receiver => 3,
        Role::Query | Role::Export => 2,
    }
}

impl Budgets {
    /// For processes of these `roles` on a machine with `memory_bytes`, of which `set_aside_bytes` are for further ones.
    pub fn within(memory_bytes: u64, set_aside_bytes: u64, roles: &[Role]) -> Self {
        let least_bytes =
            SUPERVISOR_BYTES + set_aside_bytes + roles.iter().copied().map(least_of).sum::<u64>();
        let weights: u64 = roles.iter().copied().map(weight).sum();
        let unit_bytes = memory_bytes.saturating_sub(least_bytes) / weights;
        Self { unit_bytes, excessive_bytes: Some(least_bytes).filter(|&it| it > memory_bytes) }
    }

    pub fn warn_if_exceeded(&self) {
        if let Some(least) = self.excessive_bytes.map(|it| it.div_ceil(1 << 20)) {
            warn!(
                "the processes of this machine need {least}MiB together, which is more than --memory"
            );
        }
    }

    pub fn of(self, role: Role) -> u64 {
        least_of(role) + self.unit_bytes * weight(role)
    }
}
