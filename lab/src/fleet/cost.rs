//! Adds up the machines' meters, by their roles and by program.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::fleet::meter::{Machine, Process};

pub fn print(spans: u64, meters: &[PathBuf]) -> Result<()> {
    let mut roles = BTreeMap::<_, Vec<Machine>>::new();
    for path in meters {
        let machine: Machine = serde_json::from_slice(&fs::read(path)?)
            .with_context(|| format!("{path:?} is not what `meter` prints"))?;
        roles.entry(machine.role.clone()).or_default().push(machine);
    }
    for (role, machines) in &roles {
        let mean = |machine: &Machine| machine.loads.iter().sum::<f64>() / machine.seconds as f64;
        let bytes: u64 = machines.iter().map(|machine| machine.network_bytes).sum();
        println!(
            "{role}: {} machines, the busiest at {:.0}%, {:.0}% in the worst second, {:.2} B a span",
            machines.len(),
            100.0 * highest(machines.iter().map(mean)),
            100.0 * highest(machines.iter().flat_map(|machine| machine.loads.clone())),
            bytes as f64 / spans as f64,
        );
        print_programs(machines, spans);
    }
    Ok(())
}

fn print_programs(machines: &[Machine], spans: u64) {
    let mut programs = BTreeMap::<_, Vec<&Process>>::new();
    for process in machines.iter().flat_map(|machine| &machine.processes) {
        programs.entry(&process.name).or_default().push(process);
    }
    for (name, processes) in programs {
        let cpu_seconds = || processes.iter().map(|process| process.cpu_seconds);
        let per_million = cpu_seconds().sum::<f64>() / spans as f64 * 1e6;
        if per_million >= 0.001 {
            println!(
                "  {} x {name}: {per_million:.4} CPU-s a million spans, at most {:.2} cores and {:.0} MB",
                processes.len(),
                highest(cpu_seconds()) / machines[0].seconds as f64,
                highest(processes.iter().map(|process| process.peak_bytes as f64)) / 1e6,
            );
        }
    }
}

fn highest(numbers: impl Iterator<Item = f64>) -> f64 {
    numbers.fold(0.0, f64::max)
}
