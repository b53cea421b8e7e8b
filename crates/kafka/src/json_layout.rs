//! Makes one line of each JSON request in a record's value, however it is indented. There is no I/O here.
//!
//! A value may hold several requests, each on one line or on many, and any of them may be torn. A newline becomes a space if a request is
//! open before it, unless the next line begins another request. So a torn request ends at the next whole one, and costs no other.
//!
//! A line that begins with `{` is another request if no value could stand there. After `[`, `,` or `:` one could, and then the object's
//! keys decide: an inner object of OTLP never has those of an outermost one. For example, both of these are read as they are meant:
//!
//! ```text
//! {"resourceSpans":[{"scopeSpans":[{"spans":[        {"resourceSpans":[{"scopeSpans":[{"spans":[
//! {"traceId":"…"}]}]}]}                              {"resourceSpans":[…]}
//! ```
//!
//! No byte moves, and each newline is judged by the bytes before it and the [`AHEAD_BYTES`] after it. So a value reads the same from
//! whichever byte, and in pieces of whatever size.

use std::borrow::Cow;

use etg_span::otlp::{Envelope, Nesting};

/// So much of a line is searched for a key that tells what its object is.
pub const AHEAD_BYTES: usize = 1 << 10;

/// A place in a value.
#[derive(Clone, Copy, Default)]
pub struct JsonLines {
    /// Since the last newline that has stayed.
    nesting: Nesting,
    /// The object with which the line after that newline begins.
    outermost: Option<Envelope>,
    /// Whether a newline has become a space since.
    is_indented: bool,
    /// The last bytes that are not white space.
    tail: [u8; 10],
}

impl JsonLines {
    /// The start of a value whose first [`AHEAD_BYTES`] are `head`.
    pub fn new(head: &[u8]) -> Self {
        Self { outermost: Envelope::of(head), ..Self::default() }
    }

    /// Takes in the next `bytes` of the value, and turns the newlines within requests into spaces. `ahead` are the [`AHEAD_BYTES`] after
    /// those, or all that the value has left.
    pub fn join(&mut self, mut bytes: &mut [u8], ahead: &[u8]) {
        while let Some(at) = memchr::memchr(b'\n', bytes) {
            let (line, rest) = bytes.split_at_mut(at + 1);
            self.pass(&line[..at]);
            let next = match rest.get(..AHEAD_BYTES) {
                Some(next) => Cow::Borrowed(next),
                None => {
                    Cow::Owned([rest, &ahead[..ahead.len().min(AHEAD_BYTES - rest.len())]].concat())
                }
            };
            if self.goes_on_with(&next) {
                (line[at], self.is_indented) = (b' ', true);
            } else {
                *self = Self::new(&next);
            }
            bytes = rest;
        }
        // Most values are one line that is read in one piece, and need no further look.
        if !ahead.is_empty() {
            self.pass(bytes);
        }
    }

    fn pass(&mut self, text: &[u8]) {
        self.nesting.pass(text);
        let (mut tail, old) = (self.tail, self.tail.into_iter().rev());
        let new = text.iter().rev().copied().filter(|it| !it.is_ascii_whitespace());
        tail.iter_mut().rev().zip(new.chain(old)).for_each(|(place, byte)| *place = byte);
        self.tail = tail;
    }

    /// Whether the text after a newline, which begins with `next`, belongs to the request before that newline.
    fn goes_on_with(&self, next: &[u8]) -> bool {
        let (depth, is_in_string) = (self.nesting.open_braces(), self.nesting.is_in_string());
        // JSON has no newline in a string. But an indented request with such a defect is better kept in one piece.
        if depth == 0 || next.is_empty() || is_in_string && !self.is_indented {
            return false;
        }
        let line = &next[..memchr::memchr(b'\n', next).unwrap_or(next.len())];
        if !Envelope::is_at_start(line) {
            return true;
        } else if is_in_string || !matches!(self.tail, [.., b'[' | b',' | b':']) {
            return false;
        }
        match (self.outermost, Envelope::of(next)) {
            (_, Some(Envelope::Wrapper)) => false,
            (_, Some(Envelope::Request)) => Envelope::awaits_request(&self.tail),
            (Some(Envelope::Resource), Some(Envelope::Resource)) => false,
            (_, Some(Envelope::Resource)) => depth <= 2 && !self.tail.ends_with(b":"),
            (outermost, other) => other.is_none() || other != outermost,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESOURCE: &str = r#"{"resource":{"attributes":[{"key":"a","value":{"stringValue":"}\"{\\"}}]},"scopeSpans":[{"spans":[{"name":"b"},{"name":"c"}]}]}"#;

    /// One request in each form that tools write, without any white space.
    fn forms() -> [String; 6] {
        let list = format!("[{RESOURCE},{RESOURCE}]");
        [
            format!(r#"{{"resourceSpans":{list}}}"#),
            format!(r#"{{"sent":{{"at":1}},"resource_spans":{list}}}"#),
            format!(r#"{{"result":{{"resourceSpans":{list}}}}}"#),
            format!(r#"{{"metrics":{{}},"trace":{{"resourceSpans":{list}}}}}"#),
            format!(r#"{{"batches":{list}}}"#),
            RESOURCE.into(),
        ]
    }

    /// The lines of `value`, which must be the same for any size of the pieces.
    fn lines_of(value: &str) -> Vec<String> {
        let [whole, pieces @ ..] = [usize::MAX, 7, 100].map(|piece_bytes| {
            let ahead = |from: usize| &value.as_bytes()[from..value.len().min(from + AHEAD_BYTES)];
            let (mut bytes, mut lines, mut end) = (Vec::from(value), JsonLines::new(ahead(0)), 0);
            for piece in bytes.chunks_mut(piece_bytes) {
                end += piece.len();
                lines.join(piece, ahead(end));
            }
            String::from_utf8(bytes).unwrap()
        });
        assert!(pieces.iter().all(|it| *it == whole), "{value}");
        whole.lines().map(Into::into).collect()
    }

    /// `json` with `newline` at each place between two tokens for which `breaks` is true.
    fn broken(json: &str, newline: &str, mut breaks: impl FnMut() -> bool) -> String {
        let (mut text, mut nesting) = (String::new(), Nesting::default());
        for character in json.chars() {
            if nesting.open_braces() > 0 && !nesting.is_in_string() && breaks() {
                text += newline;
            }
            nesting.pass(&[character as u8]);
            text.push(character);
        }
        text
    }

    #[test]
    fn each_request_is_one_line_wherever_its_newlines_are() {
        let (mut rng, forms) = (fastrand::Rng::with_seed(0), forms());
        for _ in 0..300 {
            let requests = Vec::from_iter((0..3).map(|_| {
                let (form, chance) = (rng.choice(&forms).unwrap(), rng.f64().powi(4));
                let newline = rng.choice(["\n", "\r\n", "\n\t", "\n\n  "]).unwrap();
                broken(form, newline, || rng.f64() < chance)
            }));
            let lines = Vec::from_iter(requests.iter().map(|it| it.replace('\n', " ")));
            assert_eq!(lines_of(&requests.join("\n")), lines);
        }
    }

    #[test]
    fn a_torn_request_costs_no_other_wherever_it_is_torn() {
        for form in forms() {
            for request in [form.clone(), broken(&form, "\n", || true)] {
                let line = request.replace('\n', " ");
                for cut in 1..request.len() {
                    for fragment in [&request[..cut], &form[cut.min(form.len())..]] {
                        let lines =
                            lines_of(&format!("{request}\n{fragment}\n{request}\n{request}"));
                        let whole = lines.iter().filter(|it| **it == line).count();
                        assert_eq!(whole, 3, "beside {fragment}");
                    }
                }
            }
        }
    }
}
