//! Keeps in force what was learned under version 14 or earlier.
//!
//! Those versions gave each address, and each name with an ID, a signature of its own. A verdict has only the hash of that, so it
//! cannot be translated. Instead a span goes by its former signature for as long as more is known about that than about today's.
//! The sample teaches today's meanwhile, and the former verdict is forgotten like any other once no span has it.

use etg_core::{Awaited, Signature, Verdicts};

use crate::outline::{ExitKind, Outline};
use crate::span::SpanFacts;

impl Outline {
    /// This outline of `span`, with each of its former signatures about which the `verdicts` know more.
    pub(crate) fn inheriting(mut self, span: &SpanFacts, verdicts: &Verdicts) -> Self {
        let (conventions, service) = (&span.conventions, self.service.hash.to_le_bytes());
        let inherit = |signature: &mut Signature, former: Option<Signature>| {
            if let Some(former) = former.filter(|it| it != signature)
                && knowledge(former, verdicts) > knowledge(*signature, verdicts)
            {
                *signature = former;
            }
        };
        if let Some(entry) = &mut self.entry {
            let former = Signature::new(Awaited::Parent, [&service, conventions.route_or_name()]);
            inherit(&mut entry.signature, Some(former));
            if let Some(queue) = &mut entry.queue {
                inherit(queue, conventions.peer.former_signature(Awaited::Consumer));
            }
        }
        if let Some(exit) = &mut self.exit
            && (exit.kind.is_call() || exit.kind == ExitKind::Message)
        {
            let former = conventions.peer.former_signature(exit.signature.awaited());
            inherit(&mut exit.signature, former);
        }
        self
    }
}

/// How much the `verdicts` say about `signature`: first by how many spans they lengthen its wait, and then whether there is any.
fn knowledge(signature: Signature, verdicts: &Verdicts) -> (u32, bool) {
    let (awaited, verdict) = (signature.awaited(), verdicts.of(signature));
    let own = verdict.filter(|it| it.lengthens(awaited)).map_or(0, |it| it.answers());
    let is_proxy = awaited == Awaited::Callee && verdicts.of(signature.behind()).is_some();
    (u32::from(own) + u32::from(is_proxy), verdict.is_some())
}
