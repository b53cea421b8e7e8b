//! Writes the output of a large cluster, for measuring its readers: `multiply SOURCE TARGET COPIES SHARDS SPANS_PER_SECOND`.
//!
//! SOURCE is a small store of OTLP in protobuf. Each window of TARGET has so many COPIES of its windows, each from another place
//! in it and with other trace IDs. A copy that has come to the end begins again. It never stops, and prints a line for each
//! window: the window, the spans of its traces, and the ID of one of those. `lab/scripts/page_limit.py` uses it.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use etg_core::{Bounds, Plan, Settings, WindowId};
use etg_span::otlp::protobuf::{Fields, Value};
use etg_span::{Format, Shard};
use etg_store::{
    Context, Element, Next, Output, PartWriter, Section, Sections, Store, StoreError, StoredPage,
    StoredPlan,
};
use object_store::local::LocalFileSystem;
use tokio::runtime::{Builder, Runtime};

/// That of an assembler with 512 MB.
const PAGE_BYTES: usize = 16 << 20;

/// The pages of one part of the source, and what a copy changes in them.
struct Piece<'a> {
    pages: &'a [StoredPage],
    id_mask: u64,
    later_nanos: i64,
}

/// A plan, with the pages of each of its parts.
type Window = (Arc<StoredPlan>, Vec<Vec<StoredPage>>);
/// The number of spans in some traces, and the ID of the last.
type Written = (u64, u128);

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("a runtime can be made")
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [source, target, copies, shards, rate] = &arguments[..] else {
        return Err("give SOURCE TARGET COPIES SHARDS SPANS_PER_SECOND".into());
    };
    let (copies, shards, rate): (usize, u32, f64) =
        (copies.parse()?, shards.parse()?, rate.parse()?);
    // Unlike a real store, it syncs nothing.
    let open = |folder| LocalFileSystem::new_with_prefix(folder).map(|it| Store::new(Arc::new(it)));
    let (source, target, runtime) = (open(source)?, open(target)?, runtime());
    let manifest = runtime.block_on(source.manifest())?.ok_or("the source is no store")?;
    runtime.block_on(target.initialise(&manifest))?;
    let windows = runtime.block_on(read_windows(source))?;
    let (first, last) = (&windows[0].0, &windows[windows.len() - 1].0);
    let window_millis = last.time.since(first.time) / (windows.len() as u64 - 1);
    let (began, mut spans) = (Instant::now(), 0);
    for number in 0.. {
        let (window, time) =
            (WindowId(number as u64), first.time.plus(number as u64 * window_millis));
        // With a reach in time, a plan would need a table of traces.
        let settings = Settings { bounds: Bounds::lines(0), ..first.settings.clone() };
        let empty = Plan::empty(window, settings, first.streams.len());
        let (first_plan_needed, finished_below, errors_max) = (window, window, shards.into());
        let plan = Plan { shards, time, first_plan_needed, finished_below, errors_max, ..empty };
        let plan =
            runtime.block_on(target.create_plan(plan.into(), &[]))?.ok_or("it is not empty")?;
        let pieces = Vec::from_iter((0..copies).flat_map(|copy| {
            let place = number + copy * windows.len() / copies;
            let (lap, place) = (place / windows.len(), place % windows.len());
            let later_nanos = (number as i64 - place as i64) * window_millis as i64 * 1_000_000;
            let id_mask = (lap * copies + copy) as u64;
            windows[place].1.iter().map(move |pages| Piece { pages, id_mask, later_nanos })
        }));
        let (count, id) = write_window(&target, &plan, &pieces)?;
        println!("{number} {count} {id:032x}");
        spans += count;
        std::thread::sleep(
            Duration::from_secs_f64(spans as f64 / rate).saturating_sub(began.elapsed()),
        );
    }
    Ok(())
}

/// Those that have output.
async fn read_windows(store: Store) -> Result<Vec<Window>, StoreError> {
    let mut output = Output::new(store).with_sections(Sections::WithArriving);
    let mut windows = Vec::<Window>::new();
    while let Next::Page(mut part) = output.next_part().await? {
        let plan = part.outline().0.clone();
        let pages =
            std::iter::from_fn(|| part.next_page().transpose()).collect::<Result<Vec<_>, _>>()?;
        match windows.last_mut().filter(|it| it.0.window == plan.window) {
            Some((_, parts)) => parts.push(pages),
            None => windows.push((plan, vec![pages])),
        }
    }
    Ok(windows)
}

fn write_window(store: &Store, plan: &StoredPlan, pieces: &[Piece]) -> Result<Written, StoreError> {
    let next_shard = AtomicU32::new(0);
    let write_parts = || {
        let (runtime, mut sum) = (runtime(), (0, 0));
        while let Some(shard) = Shard::new(next_shard.fetch_add(1, Relaxed), plan.shards) {
            let mut part = PartWriter::new(store, plan, shard, Format::OtlpProto, PAGE_BYTES);
            let mut contexts = 0;
            for piece in pieces.iter().skip(shard.index() as usize).step_by(plan.shards as usize) {
                for page in piece.pages {
                    let (spans, id) = copy_page(page, piece, &mut contexts, &mut part, &runtime)?;
                    sum = (sum.0 + spans, sum.1.max(id));
                }
            }
            runtime.block_on(part.finish())?;
        }
        Ok::<Written, StoreError>(sum)
    };
    std::thread::scope(|scope| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = Vec::from_iter((0..cores.div_ceil(2)).map(|_| scope.spawn(write_parts)));
        threads.into_iter().try_fold((0, 0), |sum, thread| {
            let (spans, id) = thread.join().expect("it does not panic")?;
            Ok((sum.0 + spans, id.max(sum.1)))
        })
    })
}

/// The page's contexts get the numbers from `contexts` on, which it then moves beyond them.
fn copy_page(
    page: &StoredPage,
    piece: &Piece,
    contexts: &mut usize,
    part: &mut PartWriter,
    runtime: &Runtime,
) -> Result<Written, StoreError> {
    let (first_number, mut span, mut written) = (*contexts, Vec::new(), (0, 0));
    part.select(page.section);
    page.walk(|element, _, known| {
        let Element::Span(numbers, original) = element else {
            part.end_trace();
            return Ok(());
        };
        original.clone_into(&mut span);
        let id = change(&mut span, original, piece);
        if page.section == Section::Traces {
            written = (written.0 + 1, id);
        }
        let [a, b, c] = numbers.map(|it| known.fields(it));
        let fields = [a?, b?, c?];
        let pooled = [0, 1, 2].map(|level| {
            let number = first_number + numbers[level] as usize;
            *contexts = (number + 1).max(*contexts);
            Context::Pooled { number, hash: 0, fields: &fields[level] }
        });
        match part.push_span_with(pooled, &span) {
            true => runtime.block_on(part.flush_pages()),
            false => Ok(()),
        }
    })?;
    Ok(written)
}

/// Changes the trace ID and the times in a `copy` of the `original` span, and returns that ID.
fn change(copy: &mut [u8], original: &[u8], piece: &Piece) -> u128 {
    let (mut fields, mut id) = (Fields(original), 0);
    while let Some(field @ (..=8, _)) = fields.read() {
        let end = original.len() - fields.0.len();
        match field {
            (1, Value::Bytes(bytes)) => {
                id = u128::from_be_bytes(bytes.try_into().expect("it is valid"))
                    ^ u128::from(piece.id_mask);
                copy[end - 16..end].copy_from_slice(&id.to_be_bytes());
            }
            (_, Value::Fixed64(nanos)) => {
                let nanos = nanos.saturating_add_signed(piece.later_nanos);
                copy[end - 8..end].copy_from_slice(&nanos.to_le_bytes());
            }
            _ => {}
        }
    }
    id
}
