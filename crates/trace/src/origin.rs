//! Finds the span in which a trace's failure began.
//!
//! An error span's failure is taken to come from one of its children, and so on down, until a span has no child that
//! explains it. The difficulty is that many errors are handled, or are only effects:
//!
//! - A call that succeeded explains nothing, whatever failed behind it.
//! - Nor does a refusal such as a 404, if its caller went on to do something else.
//! - Nor does the span in which Python's ASGI servers send their own 500.
//! - Among the rest, a child that failed itself comes before one that only contains an error, a real failure before a
//!   refusal, and a refusal before a cancellation.
//! - Of children that failed one after another, as retries do, the last was not handled. Of those that ran at the same
//!   time as that one, the first to fail may have ended the others.
//! - But an internal span, such as Node.js's `dns.lookup`, is only a step of a call beside it that failed with the same message.
//!
//! So if a checkout gets a 404 for a coupon, and then cannot reach the pricing service, its failure began in the second call.

use std::borrow::Cow;
use std::cell::OnceCell;

use etg_otlp::mentions_cancellation;

use crate::call_order::TreeNode;
use crate::span::{REPLY_KEY, Span, WholeSpans};

/// In the order in which they are suspected.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ErrorKind {
    Failure,
    Refusal,
    Cancellation,
}

impl ErrorKind {
    fn of(span: &Span) -> Self {
        let ending = span.ending();
        if ending.is_cancelled() || mentions_cancellation(&span.message) {
            Self::Cancellation
        } else if ending.is_refusal() {
            Self::Refusal
        } else {
            Self::Failure
        }
    }
}

/// A span that is an error, or has one below it.
#[derive(Clone, Copy)]
struct Suspect {
    span: usize,
    /// Where its failure began.
    origin: usize,
    /// The topmost error span on the way there. Its kind is the suspect's.
    error: usize,
}

/// The kinds and the messages of a trace's error spans. Most never matter, so they are read on demand.
struct Errors<'a, 'b> {
    spans: &'b [Span<'a>],
    whole: &'b WholeSpans<'a, 'b>,
    read: Vec<OnceCell<(ErrorKind, Cow<'a, str>)>>,
}

impl Errors<'_, '_> {
    fn at(&self, index: usize) -> (ErrorKind, &str) {
        let (kind, message) = self.read[index].get_or_init(|| {
            let whole = (self.whole)(index);
            let span = whole.as_ref().unwrap_or(&self.spans[index]);
            (ErrorKind::of(span), span.message.clone())
        });
        (*kind, message)
    }

    fn kind_of(&self, suspect: &Suspect) -> ErrorKind {
        self.at(suspect.error).0
    }
}

/// The index of the span in which the failure began, if there is an error span. `places` is the call order.
pub(crate) fn find<'a>(
    spans: &[Span<'a>],
    places: &[TreeNode],
    whole: &WholeSpans<'a, '_>,
) -> Option<usize> {
    // Going backwards, a span comes after all its descendants. So its children are the suspects that are
    // deeper than itself, and they are on top of this stack.
    let (mut stack, mut suspects) = (Vec::<(usize, Suspect)>::new(), Vec::new());
    let mut last_call_start = vec![0; spans.len()];
    let errors = &Errors { spans, whole, read: vec![OnceCell::new(); spans.len()] };
    for place in places.iter().rev() {
        let span = &spans[place.span];
        if let Some(parent) = place.parent {
            last_call_start[parent] = span.start_nanos.max(last_call_start[parent]);
        }
        suspects.clear();
        while let Some((_, child)) = stack.pop_if(|(depth, _)| *depth > place.depth) {
            let call = &spans[child.span];
            let has_succeeded = !call.is_error && matches!(call.kind, "client" | "producer");
            let is_handled = || {
                call.end_nanos() <= last_call_start[place.span]
                    && call.start_nanos < last_call_start[place.span]
                    && errors.kind_of(&child) == ErrorKind::Refusal
            };
            let is_reply = call.tags.iter().any(|tag| tag.key == REPLY_KEY);
            if !(span.is_error && (has_succeeded || is_reply || is_handled())) {
                suspects.push(child);
            }
        }
        let cause = likeliest(errors, &suspects);
        let suspect = match span.is_error {
            true => Some((cause.map_or(place.span, |it| it.origin), place.span)),
            false => cause.map(|it| (it.origin, it.error)),
        };
        stack.extend(
            suspect
                .map(|(origin, error)| (place.depth, Suspect { span: place.span, origin, error })),
        );
    }
    // Spans whose parent is missing count only if the entry's own tree has no error.
    let tops = Vec::from_iter(stack.iter().rev().map(|&(_, top)| top));
    let of_entry = tops.first().filter(|top| top.span == places[0].span).copied();
    Some(of_entry.or_else(|| likeliest(errors, &tops))?.origin)
}

fn likeliest(errors @ &Errors { spans, .. }: &Errors, siblings: &[Suspect]) -> Option<Suspect> {
    if siblings.len() <= 1 {
        return siblings.first().copied();
    }
    let rank = |it: &Suspect| (!spans[it.span].is_error, errors.kind_of(it));
    let best = siblings.iter().map(rank).min()?;
    let likely = || siblings.iter().filter(|it| rank(it) == best);
    let last = likely().max_by_key(|it| spans[it.span].end_nanos())?;
    let concurrent =
        likely().filter(|it| spans[it.span].end_nanos() > spans[last.span].start_nanos);
    let first = concurrent.clone().min_by_key(|it| spans[it.span].end_nanos()).unwrap_or(last);
    let step = &spans[first.origin];
    let message = |it: &Suspect| errors.at(it.origin).1;
    let is_its_call = |it: &&Suspect| {
        let call = &spans[it.origin];
        (step.role(), call.role()) == ("internal", "client")
            && !message(first).is_empty()
            && message(it) == message(first)
    };
    Some(
        *concurrent
            .filter(is_its_call)
            .min_by_key(|it| spans[it.span].end_nanos())
            .unwrap_or(first),
    )
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};

    use crate::Decoder;

    /// Each of `calls` is `START|ID|PARENT|DURATION|NAME|TAGS`, below a root with the ID 1 that fails.
    fn origin(calls: &[&str]) -> String {
        let line = |call: &&str| {
            let (call, tags) = call.rsplit_once('|').unwrap();
            format!("a|{call}|op|h|{tags}")
        };
        let lines = Vec::from_iter(["0|1|0|99|root|error=1"].iter().chain(calls).map(line));
        let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
        decoder.trace(lines.iter().map(String::as_bytes)).unwrap().origin().service.to_string()
    }

    #[test]
    fn a_handled_error_is_not_the_origin() {
        let (wrapper, coupon) = ("1|2|1|10|apply|", "2|3|2|5|coupon|error=1&http.status_code=404");
        assert_eq!(origin(&[wrapper, coupon, "80|4|1|5|pricing|error=1"]), "pricing");
        assert_eq!(origin(&[wrapper, coupon, "80|4|1|5|pricing|"]), "root");
        assert_eq!(origin(&[wrapper, coupon]), "coupon");
        let beside = "1|2|1|5|coupon|error=1&http.status_code=404";
        assert_eq!(origin(&[beside, "1|4|1|50|pricing|error=1"]), "pricing");
        assert_eq!(origin(&["1|2|1|5|first try|error=1", "9|3|1|5|retry|error=1"]), "retry");
    }

    #[test]
    fn a_refusal_is_known_under_each_name_of_its_status() {
        for status in [
            "rpc.grpc.status_code=5",
            "rpc.status_code=NOT_FOUND",
            "rpc.response.status_code=ALREADY_EXISTS",
            "rpc.connect_rpc.error_code=not_found",
            "http.status_code=200&grpc.status_code=5",
        ] {
            let coupon = format!("2|3|1|5|coupon|error=1&{status}");
            assert_eq!(origin(&[&coupon, "80|4|1|5|db|"]), "root", "{status}");
        }
    }

    #[test]
    fn the_sending_of_an_error_response_is_not_the_origin() {
        let reply =
            "90|3|1|1|send|error=1&asgi.event.type=http.response.start&http.status_code=500";
        assert_eq!([origin(&["1|2|1|5|bank|error=1", reply]), origin(&[reply])], ["bank", "root"]);
    }

    #[test]
    fn neither_a_cancelled_call_nor_a_cleanup_hides_the_origin() {
        let cancelled = "1|2|1|9|other|error=1&error.message=context canceled";
        assert_eq!(origin(&[cancelled, "1|3|1|10|db|error=1", "20|4|1|5|rollback|"]), "db");
        assert_eq!(origin(&["1|2|1|10|layer|", "2|3|2|5|db|error=1", "20|4|1|5|rollback|"]), "db");
    }

    #[test]
    fn a_call_comes_before_its_own_step_beside_it() {
        let call = "1|2|1|9|fetch|error=1&span.kind=client&error.message=ENOTFOUND bank";
        let step =
            |message| format!("1|3|1|5|lookup|error=1&span.kind=internal&error.message={message}");
        assert_eq!(origin(&[call, &step("ENOTFOUND bank")]), "fetch");
        assert_eq!(origin(&[call, &step("out of memory")]), "lookup");
    }
}
