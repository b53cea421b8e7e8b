//! Whether a trace has all its spans. The page, the terminal and Jaeger's API all take their words
//! from here, so that they agree.

use std::collections::BTreeSet;

use etg_core::{Doubt, Doubts};
use etg_hold::{Absentee, OpenEnd, SpanFacts, absentees, consumer_links, missing_spans};
use etg_span::Format;

/// A sentence names at most this many awaited spans, and a trace suggests as many silent peers.
const LISTED_MAX: usize = 4;
/// No real host or queue has a longer name, so a longer one is neither shown nor suggested. Nor is
/// one with a backtick, which would end the quotation of the flag in a sentence.
const PEER_BYTES_MAX: usize = 300;

/// The four things that a trace can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It was output, and nothing suggests that it lacks a span, once its late spans are added.
    Complete,
    /// It was output without a span that it points to, as that was not awaited. This is a plain fact and no warning: the
    /// span may be that of a browser or a bank, which never comes.
    OpenEnded,
    /// It is held, and has not been output yet.
    Arriving,
    /// It was output, and there is a [`Doubt`] about it.
    PossiblyIncomplete,
}

impl State {
    /// The state of a snapshot or of an output trace, as the store has marked it.
    pub fn new(is_arriving: bool, doubts: Doubts, is_open_ended: bool) -> Self {
        match (is_arriving, doubts.is_empty()) {
            (true, _) => Self::Arriving,
            (false, true) if is_open_ended => Self::OpenEnded,
            (false, true) => Self::Complete,
            (false, false) => Self::PossiblyIncomplete,
        }
    }

    /// A stable name, for JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Complete => "complete",
            Self::OpenEnded => "open_ended",
            Self::Arriving => "still_arriving",
            Self::PossiblyIncomplete => "possibly_incomplete",
        }
    }
}

/// What is known about the completeness of one trace.
#[derive(Clone, Debug, Default)]
pub struct Completeness {
    /// Whether the trace is still held.
    pub is_arriving: bool,
    /// Why it is possibly incomplete.
    pub doubts: Doubts,
    /// Whether its end was inferred from its spans, as it is for OTLP with a reach in time. Otherwise
    /// its producers have promised a reach, which proves it whole.
    pub is_end_inferred: bool,
    /// How many spans came after it was output.
    pub late_spans: u64,
    /// Whether it has an open end, excused or not. It is `None` if the store does not say, until the spans
    /// [are looked at](Self::with_open_ends).
    pub is_open_ended: Option<bool>,
    /// As [`etg_core::TraceNotes::missing`].
    pub missing: Vec<u64>,
    /// The spans that it awaits, or for which it is marked. See [`Self::with_open_ends`].
    pub open_ends: Vec<OpenEnd>,
    /// All from whom it has no span although it points to one, awaited or not.
    pub absentees: BTreeSet<Absentee>,
}

impl Completeness {
    /// Whether the trace is waiting for spans, or was when its hold ran out.
    pub fn may_have_open_ends(&self) -> bool {
        self.is_arriving || self.doubts.iter().any(|doubt| doubt == Doubt::HoldExpired)
    }

    /// Whether [`Self::with_open_ends`] looks at the spans.
    pub fn needs_spans(&self) -> bool {
        // What the store has noted at the output says nothing of the spans that came later.
        let is_known_closed = self.is_open_ended == Some(false) && self.late_spans == 0;
        self.may_have_open_ends()
            || !self.missing.is_empty()
            || self.is_end_inferred && !is_known_closed
    }

    /// Finds the open ends among the trace's `items`, if it may have any. Late spans belong among
    /// the items, because a peer that answered late is not silent.
    ///
    /// The assembler also sees the links of consumers in other traces, and a reader does not. So a
    /// message may be listed as awaited although a consumer in another trace has taken it.
    #[must_use]
    pub fn with_open_ends<'a>(
        self,
        format: Format,
        items: impl IntoIterator<Item = &'a [u8]>,
        silent_peers: &[String],
    ) -> Self {
        if !self.needs_spans() {
            return self;
        }
        let (mut spans, mut linked) = (Vec::new(), BTreeSet::new());
        for item in items {
            spans.extend(SpanFacts::of_item(format, item));
            // A link into another trace is harmless here, as no span of this trace has its ID.
            linked.extend(consumer_links(format, item).into_iter().map(|(_, span)| span));
        }
        let absentees = absentees(&spans, &linked);
        let mut ends = match self.may_have_open_ends() || !self.missing.is_empty() {
            true => {
                missing_spans((&spans, self.late_spans > 0), &linked, silent_peers, &self.missing)
            }
            false => Vec::new(),
        };
        for end in &mut ends {
            end.forget_name_unless(is_showable);
        }
        if !self.may_have_open_ends() {
            // The items of a giant trace may be only its first. So only late spans can overrule the store.
            let is_noted = self.is_open_ended == Some(true) && self.late_spans == 0;
            return Self {
                is_open_ended: Some(is_noted || !absentees.is_empty()),
                open_ends: ends,
                absentees,
                ..self
            };
        }
        Self { open_ends: ends, absentees, ..self }
    }

    /// Which of the four states the trace is in.
    pub fn state(&self) -> State {
        State::new(self.is_arriving, self.doubts, self.is_open_ended == Some(true))
    }

    /// Whether there is anything to warn a user of.
    pub fn is_noteworthy(&self) -> bool {
        matches!(self.state(), State::Arriving | State::PossiblyIncomplete) || self.late_spans > 0
    }

    /// The state in a few words, for a badge.
    pub fn headline(&self) -> String {
        match (self.state(), self.late_spans) {
            (State::Arriving, _) => "Still arriving".into(),
            (State::PossiblyIncomplete, _) => "Possibly incomplete".into(),
            (State::Complete, 0) if self.is_end_inferred => {
                "Complete as far as can be known".into()
            }
            (State::Complete, 0) => "Whole".into(),
            (State::OpenEnded, 0) => self.no_span_from(),
            (_, 1) => "1 late span".into(),
            (_, late_spans) => format!("{late_spans} late spans"),
        }
    }

    /// The state and its reasons, in sentences. The first one begins with the headline. They quote
    /// names from spans, so code that displays them must escape them.
    pub fn sentences(&self) -> Vec<String> {
        let (headline, awaited) = (self.headline(), self.awaited());
        let mut sentences = Vec::new();
        match self.state() {
            State::Arriving => {
                let awaited = awaited.unwrap_or("the reach to pass without a new span".into());
                sentences.push(format!("{headline}: waiting for {awaited}."));
            }
            State::PossiblyIncomplete => {
                sentences.push(format!("{headline}: {}.", self.doubts));
                sentences.extend(awaited.map(|awaited| format!("It lacks {awaited}.")));
            }
            State::OpenEnded => {}
            State::Complete if self.late_spans > 0 => {}
            State::Complete if self.is_end_inferred => {
                sentences.push(format!("{headline}: no further span of it is expected."));
            }
            State::Complete => sentences.push(format!("{headline}: its reach has passed.")),
        }
        match self.late_spans {
            0 => {}
            1 => sentences.push("1 late span came after the trace was output.".into()),
            n => sentences.push(format!("{n} late spans came after the trace was output.")),
        }
        if self.is_open_ended == Some(true) && !self.may_have_open_ends() {
            sentences.push(format!("{}.", self.no_span_from()));
        }
        sentences.extend(self.unanswered_peers().into_iter().map(|peer| {
            let flag = silent_peer_flag(peer);
            format!("If {peer} never sends spans, add `{flag}`, and traces will not wait for it.")
        }));
        sentences
    }

    /// The peers that had sent no span when the hold ran out: the candidates for `--silent-peer`.
    pub fn unanswered_peers(&self) -> Vec<&str> {
        let peers = self.open_ends.iter().filter_map(|open_end| match open_end {
            OpenEnd::Callee { peer, .. } | OpenEnd::Consumer { peer, .. } => peer.as_deref(),
            _ => None,
        });
        // The flag takes a `*` for a wildcard, which would silence other peers too.
        let peers = peers.filter(|peer| !self.is_arriving && !peer.contains('*'));
        // A peer that was awaited only because it usually sends spans is no absentee, and is not silent.
        let is_absent = |peer: &str| {
            let absentees = [Absentee::Peer, Absentee::ConsumerOf].map(|it| it(Some(peer.into())));
            self.may_have_open_ends() && absentees.iter().any(|it| self.absentees.contains(it))
        };
        let peers = peers.filter(|peer| self.missing.is_empty() || is_absent(peer));
        // To name a proxy would also stop the wait for the spans behind it.
        let is_proxy = |peer: &str| self.absentees.contains(&Absentee::Proxy(Some(peer.into())));
        let peers = peers.filter(|peer| !is_proxy(peer));
        BTreeSet::from_iter(peers).into_iter().take(LISTED_MAX).collect()
    }

    /// Those from whom it has no span, such as "the caller" and "bank:443". Each is named once, and only the first few are.
    pub fn absentee_names(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.absentees.iter().map(name_of));
        names.dedup();
        let more = names.len().saturating_sub(LISTED_MAX);
        names.truncate(LISTED_MAX);
        names.extend((more > 0).then(|| format!("{more} more")));
        names
    }

    /// As in "No span from the caller, or from bank:443".
    fn no_span_from(&self) -> String {
        let mut names = self.absentee_names();
        let last = names.pop().unwrap_or("a caller or a peer".into());
        match names.is_empty() {
            true => format!("No span from {last}"),
            false => format!("No span from {}, or from {last}", names.join(", from ")),
        }
    }

    /// The open ends as a phrase. Retries of one call are named once.
    fn awaited(&self) -> Option<String> {
        let all: BTreeSet<_> = self.open_ends.iter().map(OpenEnd::to_string).collect();
        let mut listed: Vec<_> = all.iter().take(LISTED_MAX).cloned().collect();
        listed.extend((all.len() > LISTED_MAX).then(|| format!("{} more", all.len() - LISTED_MAX)));
        let last = listed.pop()?;
        Some(if listed.is_empty() { last } else { format!("{} and {last}", listed.join(", ")) })
    }
}

fn is_showable(name: &str) -> bool {
    !name.is_empty() && name.len() <= PEER_BYTES_MAX && !name.contains('`')
}

/// Words that can follow "No span from".
fn name_of(absentee: &Absentee) -> String {
    let (name, with_name, without) = match absentee {
        Absentee::Caller => (&None, "", "the caller"),
        Absentee::CallerOf(service) => (service, "the caller of ", "a caller"),
        Absentee::ProducerOf(queue) => (queue, "the producer for ", "the producer"),
        Absentee::Peer(peer) | Absentee::Proxy(peer) => (peer, "", "a callee"),
        Absentee::UpstreamOf(service) => (service, "the upstream of ", "a proxy's upstream"),
        Absentee::ConsumerOf(queue) => (queue, "a consumer of ", "a consumer"),
        Absentee::ParentIn(service) => (service, "a parent in ", "a parent"),
    };
    let name = name.as_deref().filter(|it| is_showable(it));
    name.map_or(without.into(), |name| format!("{with_name}{name}"))
}

/// The flag that names `peer` as silent. The name comes from a span, so it is quoted for a shell.
pub fn silent_peer_flag(peer: &str) -> String {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "._-:/@".contains(letter);
    if peer.starts_with(|first: char| first.is_ascii_alphanumeric()) && peer.chars().all(is_plain) {
        format!("--silent-peer {peer}")
    } else {
        format!("--silent-peer='{}'", peer.replace('\'', r"'\''"))
    }
}

#[cfg(test)]
mod tests {
    use etg_hold::SpanId;

    use super::*;

    #[test]
    fn a_suggested_flag_is_safe_to_paste_into_a_shell() {
        assert_eq!(silent_peer_flag("bank:443"), "--silent-peer bank:443");
        assert_eq!(silent_peer_flag("a'; rm $x"), r"--silent-peer='a'\''; rm $x'");
        assert_eq!(silent_peer_flag("--help"), "--silent-peer='--help'");
    }

    #[test]
    fn an_excused_end_is_stated_and_is_no_warning() {
        let absentees = [Absentee::Peer(Some("bank:443".into())), Absentee::Caller].into();
        let excused = Completeness { is_open_ended: Some(true), absentees, ..<_>::default() };
        assert_eq!(excused.sentences(), ["No span from the caller, or from bank:443."]);
        assert_eq!((excused.state(), excused.is_noteworthy()), (State::OpenEnded, false));
        let doubts = Doubts::default().with(Doubt::NotAwaited, true);
        let marked = Completeness { doubts, ..excused };
        assert_eq!(marked.sentences()[1], "No span from the caller, or from bank:443.");
    }

    #[test]
    fn a_proxy_is_not_suggested_as_a_silent_peer() {
        let call = |peer: &str| OpenEnd::Callee { call: SpanId([1; 8]), peer: Some(peer.into()) };
        let absentees = [Absentee::Proxy(Some("gateway".into()))].into();
        let open_ends = vec![call("gateway"), call("bank")];
        let expired = Completeness { open_ends, absentees, ..Completeness::default() };
        assert_eq!(expired.unanswered_peers(), ["bank"]);
    }

    #[test]
    fn retries_are_named_once_and_a_long_list_is_cut() {
        let call =
            |n: u8| OpenEnd::Callee { call: SpanId([n; 8]), peer: Some(format!("p{}", n / 2)) };
        let open_ends = (0..12).map(call).collect();
        let held = Completeness { is_arriving: true, open_ends, ..Completeness::default() };
        let [sentence] = &held.sentences()[..] else { panic!("no peer is suggested yet") };
        assert_eq!(sentence.matches("p0").count(), 1);
        assert!(sentence.ends_with("a call to p3 and 2 more."), "{sentence}");
    }
}
