//! Times the search for triggers beside the indexing of the same records: `scan_speed RECORDS CONFIGURATION...`.

use std::hint::black_box;
use std::time::Instant;

use etg_index::RecordIndex;
use etg_policy::Scanner;
use etg_span::{Format, Rules, Secret};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let records = std::fs::read(arguments.next().ok_or("give a file of otlp-proto records")?)?;
    let (records, rules) = (Vec::from_iter(Format::OtlpProto.items(&records)), Rules::new(&[]));
    let index = |record: &[u8]| {
        RecordIndex::of(Format::OtlpProto, record, &rules, Secret::NONE).map_or(0, |it| it.spans())
    };
    let spans: usize = records.iter().map(|record| index(record)).sum();
    let nanos_a_span = |work: &dyn Fn(&[u8]) -> usize| {
        let run = |_| {
            let started = Instant::now();
            black_box(records.iter().map(|record| work(record)).sum::<usize>());
            started.elapsed().as_nanos() / spans as u128
        };
        (0..20).map(run).min().unwrap_or(0)
    };
    println!("{:4} ns a span to index {spans} spans", nanos_a_span(&index));
    for file in arguments {
        let policies = etg_policy::parse(&std::fs::read_to_string(&file)?, None, &|name| {
            std::env::var(name).ok()
        })?
        .policies;
        let scan = |record: &[u8]| {
            let mut triggers = 0;
            Scanner::new(&policies).request(record, |id, evidence, _| {
                triggers += usize::from(policies.is_triggered(id, &evidence))
            });
            triggers
        };
        let triggers: usize = records.iter().map(|record| scan(record)).sum();
        println!("{:4} ns a span to find {triggers} triggers of {file}", nanos_a_span(&scan));
    }
    Ok(())
}
