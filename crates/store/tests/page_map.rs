//! A trace that is read by its place in a page is the one that a reader of the whole part gets.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use etg_span::{Format, Shard};
use etg_store::{Context, Element, FrameCache, Next, Output, PartWriter, Store};

/// Keeps nothing, and counts the bytes that are decompressed.
#[derive(Default)]
struct Meter(AtomicUsize);

impl FrameCache for Meter {
    fn frame(&self, _: u64) -> Option<Arc<Vec<u8>>> {
        None
    }

    fn keep_frame(&self, _: u64, content: Arc<Vec<u8>>) {
        self.0.fetch_add(content.len(), Relaxed);
    }
}

/// A part of 6 MB, in which new resources keep coming, and a few spans have a shared one.
async fn store_with(format: Format, page_bytes: usize) -> Store {
    let store = Store::in_memory();
    let plan = store.create_plan(common::plan(0, 1), &[]).await.unwrap().unwrap();
    let mut part = PartWriter::new(&store, &plan, Shard::new(0, 1).unwrap(), format, page_bytes);
    let (shared, _) = part.share_context(1, 300_000);
    _ = part.push_context_piece(&[b'r'; 300_000]);
    for number in 0..600 {
        let (resource, span) = (format!("{:900}", number / 70), format!("{number:10000}"));
        let resource =
            if number % 100 == 0 { shared } else { Context::Fields(resource.as_bytes()) };
        if part.push_span_with(
            [Context::Fields(&[]), resource, Context::Fields(b"scope")],
            span.as_bytes(),
        ) {
            part.flush_pages().await.unwrap();
        }
        if number % 3 == 2 {
            part.end_trace();
        }
    }
    part.finish().await.unwrap();
    store
}

#[tokio::test]
async fn each_span_is_read_from_a_few_frames_and_never_from_a_part_with_other_pages() {
    for format in [Format::Lines, Format::OtlpProto, Format::OtlpJson] {
        let (store, repaired) =
            (store_with(format, 4 << 20).await, store_with(format, 3 << 20).await);
        let (mut output, mut whole) = (Output::new(store.clone()), Vec::new());
        while let Next::Page(page) = output.next().await.unwrap() {
            whole.extend(page.0);
        }
        let mut items = format.items(&whole).filter(|it| !it.is_empty());
        let Ok(Next::Page(mut part)) = Output::new(store.clone()).next_part().await else {
            panic!()
        };
        while let Some(page) = part.next_page().unwrap() {
            let mut ranges = Vec::new();
            let map = page.walk(|element, range, _| {
                ranges.extend((!matches!(element, Element::End)).then_some(range));
                Ok::<_, etg_store::StoreError>(())
            });
            let map = map.unwrap();
            for range in ranges {
                let meter = Meter::default();
                let framed = store.read_spans(format, &map, range.clone(), &meter).await.unwrap();
                assert!(format.items(&framed).eq(items.next()));
                assert!(meter.0.load(Relaxed) <= 6 << 18);
                assert_eq!(repaired.read_spans(format, &map, range, &meter).await, None);
            }
        }
        assert_eq!(items.next(), None);
    }
}
