//! How the commands read spans whose large resources they look at only in part.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use etg_conventions::synonyms;
use etg_otlp::{KEYS_IN_LINES, Kept, abridge_keeping};
use etg_span::Format;
use etg_span::otlp::{Item, Level, write_item};
use etg_store::{Abridger, Originals, SharedContext};
use etg_trace::{Criteria, DECISIVE_KEYS};

/// Keeps all that a call tree shows, and all that decides whether a trace meets `criteria`.
pub fn abridger(input: Format, criteria: &Criteria) -> Abridger {
    let Criteria { service, origin, tags, .. } = criteria;
    let keys = KEYS_IN_LINES.into_iter().chain(DECISIVE_KEYS).map(String::from);
    let keys = Vec::from_iter(
        keys.chain(tags.iter().flat_map(|(key, _)| synonyms(key)).map(String::from)),
    );
    let sought = service.iter().chain(origin).chain(tags.iter().map(|(_, value)| value));
    let sought = Vec::from_iter(sought.cloned());
    Abridger::new(move |level, fields| {
        abridge_keeping(input, level, fields, &keys, Kept::Matches(&sought))
    })
}

fn shown_in_lines(input: Format, level: Level, fields: &[u8]) -> Vec<u8> {
    match level {
        Level::Resource => abridge_keeping(input, level, fields, &KEYS_IN_LINES, Kept::WholeValues),
        _ => Vec::new(),
    }
}

/// Gives abridged spans back all that their lines show. It has that for each context in use, by its address, which the
/// weak reference keeps from being used again.
#[derive(Default)]
pub struct LineContexts(BTreeMap<usize, (Weak<SharedContext>, Vec<u8>)>);

impl LineContexts {
    /// As [`Originals::restore`].
    pub fn restore(
        &mut self,
        format: Format,
        item: &[u8],
        originals: &Originals,
        write: impl FnMut(&[u8]),
    ) {
        let address = |it: &Arc<SharedContext>| Arc::as_ptr(it).addr();
        for it in originals.iter() {
            if !self.0.contains_key(&address(it)) {
                self.0.retain(|_, (context, _)| context.strong_count() > 0);
                let shown = shown_in_lines(format, it.level, &it.whole);
                self.0.insert(address(it), (Arc::downgrade(it), shown));
            }
        }
        let Item { mut context, span, .. } =
            Item::parse(format, item, None).expect("only an item that can be parsed is abridged");
        originals.iter().for_each(|it| context[it.level as usize] = &self.0[&address(it)].1);
        let mut restored = Vec::new();
        write_item(format, context, span, |bytes| restored.extend_from_slice(bytes));
        format.frame(&restored, write);
    }
}
