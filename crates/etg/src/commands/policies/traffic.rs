//! Reads files of OTLP traffic, and keeps of each trace only what policies need.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use etg_index::SpanCounts;
use etg_policy::{Evidence, Policies, Scanner};
use etg_span::otlp::{Facts, RECORD_BYTES_MAX};
use etg_span::{Format, Rules};

const FORMS: &str = "give uncompressed OTLP: JSON with a request on each line, or protobuf with each request after its length";

#[derive(Default)]
pub struct Trace {
    pub evidence: Evidence,
    pub fails: bool,
    pub is_triggered: bool,
    /// By when its first span had entered the streams, if it was read from those.
    pub entered: Option<etg_stream::LogicalTime>,
}

/// How much of a store's recent traffic was judged.
#[derive(Clone, Copy, serde::Serialize)]
pub struct Recent {
    /// The time in which the traces began.
    pub seconds: f64,
    /// Their share of all traces in that time.
    pub judged_share: f64,
}

#[derive(Default)]
pub struct Traffic {
    pub traces: HashMap<[u8; 16], Trace>,
    /// Set if it was read from the streams.
    pub recent: Option<Recent>,
    /// The spans that cannot be decoded.
    skipped: usize,
}

impl Traffic {
    /// Reads the files among `paths`, and those directly in the folders among them.
    pub fn read(paths: &[PathBuf], policies: &Policies) -> Result<Self> {
        let mut traffic = Self::default();
        for path in paths {
            let unreadable = |path: &Path| format!("cannot read {}", path.display());
            for file in files_at(path).with_context(|| unreadable(path))? {
                traffic.read_file(&file, policies).with_context(|| unreadable(&file))?;
            }
        }
        if traffic.skipped > 0 {
            eprintln!(
                "Spans that are left out because they have an invalid ID or value: {}",
                traffic.skipped
            );
        }
        ensure!(!traffic.traces.is_empty(), "the traffic has no valid spans; {FORMS}");
        Ok(traffic)
    }

    fn read_file(&mut self, path: &Path, policies: &Policies) -> Result<()> {
        let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
        // The first byte of a record's length is at most 1, and that of JSON is text.
        let is_json = file.fill_buf()?.first().is_some_and(|&byte| byte > 1);
        let (mut record, rules) = (Vec::new(), Rules::new(&[]));
        for number in 1.. {
            if file.fill_buf()?.is_empty() {
                break;
            }
            let read = if is_json { read_json } else { read_protobuf };
            let unit = if is_json { "line" } else { "record" };
            record.clear();
            read(&mut file, &mut record)
                .and_then(|()| self.add(&record, policies, &rules))
                .with_context(|| format!("{unit} {number}"))?;
        }
        Ok(())
    }

    fn add(&mut self, request: &[u8], policies: &Policies, rules: &Rules) -> Result<()> {
        self.skipped += SpanCounts::of(Format::OtlpProto, request)?.invalid;
        Scanner::new(policies).request(request, |id, evidence, span| {
            let fails =
                Facts::of(Format::OtlpProto, span, Some(rules)).is_some_and(|it| it.is_error);
            self.add_span(policies, id, evidence, fails);
        });
        Ok(())
    }

    /// Adds a span to the trace `id`, and returns that.
    pub fn add_span(
        &mut self,
        policies: &Policies,
        id: [u8; 16],
        evidence: Evidence,
        fails: bool,
    ) -> &mut Trace {
        let trace = self.traces.entry(id).or_default();
        trace.evidence += evidence;
        trace.is_triggered |= policies.is_triggered(id, &evidence);
        trace.fails |= fails;
        trace
    }
}

fn files_at(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let paths = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|it| it.is_file()).collect())
}

fn read_protobuf(file: &mut BufReader<File>, request: &mut Vec<u8>) -> Result<()> {
    let mut length = [0; 4];
    file.read_exact(&mut length).context("the file ends in the middle of it")?;
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= RECORD_BYTES_MAX, "it is longer than {RECORD_BYTES_MAX} bytes; {FORMS}");
    request.resize(length, 0);
    file.read_exact(request).context("the file ends in the middle of it")
}

/// Reads a line, and converts it to a `request` in protobuf.
fn read_json(file: &mut BufReader<File>, request: &mut Vec<u8>) -> Result<()> {
    let mut line = Vec::new();
    if file.take(RECORD_BYTES_MAX as u64 + 2).read_until(b'\n', &mut line)? > RECORD_BYTES_MAX + 1 {
        bail!("it is longer than {RECORD_BYTES_MAX} bytes; {FORMS}");
    }
    *request = etg_otlp::request_from_record(&line)
        .with_context(|| format!("it is not a JSON object; {FORMS}"))?;
    Ok(())
}
