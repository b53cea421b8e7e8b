//! The small language in which [`Criteria`] are written. What it cannot do, it refuses, so that no search finds nothing
//! for a reason that the user cannot see.

use std::str::FromStr;

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};
use etg_conventions::Value;
use etg_span::TraceId;

use crate::condition::{Comparison, Condition, Pattern, Test};
use crate::{CALLEE_PREFIX, Criteria};

/// Shorter words such as `db` and `feed` are more likely names than parts of IDs.
const ID_DIGITS_MIN: usize = 6;
const OPERATORS: [&str; 6] = [">=", "<=", "!=", "=", ">", "<"];
const QUOTE_IT: &str = "put it in quotes to search for it as text";

/// A syntax error in the text of [`Criteria`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CriteriaError(String);

impl From<&str> for CriteriaError {
    fn from(message: &str) -> Self {
        Self(message.into())
    }
}

/// What a word without an operator stands for. Only the traces that are searched can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Meaning {
    Service,
    Id,
    PartOfId,
    Text,
}

/// A word without its quotes. Each character comes with whether it stood outside them.
#[derive(Clone, Copy)]
struct Word<'a>(&'a [(char, bool)]);

impl<'a> Word<'a> {
    fn text(self) -> String {
        self.0.iter().map(|it| it.0).collect()
    }

    fn pattern(self) -> Pattern {
        Pattern {
            pieces: self.0.split(|it| *it == ('*', true)).map(|it| Word(it).text()).collect(),
        }
    }

    fn is_plain(self) -> bool {
        self.0.iter().all(|it| it.1)
    }

    /// What follows `start`, if the word begins with that outside quotes.
    fn after(self, start: &str) -> Option<Self> {
        let (head, rest) = self.0.split_at_checked(start.len())?;
        head.iter().copied().eq(start.chars().map(|it| (it, true))).then_some(Self(rest))
    }

    /// The key, the operator and the value, if there is an operator outside quotes.
    fn comparison(self) -> Option<(Self, &'static str, Self)> {
        let at = |start: usize| {
            let (key, rest) = self.0.split_at(start);
            OPERATORS.into_iter().find_map(|it| Some((Self(key), it, Self(rest).after(it)?)))
        };
        (0..self.0.len()).find_map(at)
    }

    /// The same for a whole `key=value` in quotes.
    fn quoted_comparison(self) -> Option<(Self, &'static str, Self)> {
        let at = self.0.iter().position(|it| it.0 == '=')?;
        Some((Self(&self.0[..at]), "=", Self(&self.0[at + 1..])))
    }

    /// The test for it as text. A quoted `key=value` also finds that tag.
    fn as_text(self) -> Result<Test, CriteriaError> {
        let pieces = self.pattern().pieces;
        let [text] = Vec::from_iter(pieces.iter().filter(|it| !it.is_empty()))[..] else {
            return Err(CriteriaError(format!("`*` is not supported within text; {QUOTE_IT}")));
        };
        let text = Test::Text(text.to_lowercase());
        let Some((key, _, value)) = self.quoted_comparison() else { return Ok(text) };
        let comparison = Comparison::Is(value.pattern());
        Ok(Test::Either(
            [text, Test::Tag { is_at_origin: false, key: key.text(), comparison }].into(),
        ))
    }

    fn is_like_id(self) -> bool {
        self.is_plain() && self.0.len() >= ID_DIGITS_MIN && self.text().parse::<TraceId>().is_ok()
    }
}

fn words(text: &str) -> Result<Vec<Vec<(char, bool)>>, CriteriaError> {
    let (mut words, mut is_quoted, mut characters) =
        (vec![Vec::new()], false, text.chars().peekable());
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always a word");
        match character {
            '"' => is_quoted = !is_quoted,
            '\\' if is_quoted => {
                // Any other backslash is text, as in a path or in the name of a PHP class.
                word.push((characters.next_if(|it| "\"\\".contains(*it)).unwrap_or('\\'), false));
            }
            _ if character.is_whitespace() && !is_quoted => words.push(Vec::new()),
            _ => word.push((character, !is_quoted)),
        }
    }
    words.retain(|word| !word.is_empty());
    if is_quoted { Err("a quotation is not closed".into()) } else { Ok(words) }
}

impl Criteria {
    /// Reads a search. `meaning` is asked about a word that may be a service's name or an ID, and is told whether it
    /// looks like an ID.
    pub fn parse(
        text: &str,
        meaning: impl Fn(&str, bool) -> Meaning,
    ) -> Result<Self, CriteriaError> {
        let (words, mut criteria, mut bare) = (words(text)?, Self::default(), Vec::new());
        for word in words.iter().map(|it| Word(it)) {
            let negated = word.after("-").filter(|rest| !rest.0.is_empty());
            let (is_negated, word) = (negated.is_some(), negated.unwrap_or(word));
            if criteria.add_bound(word)? {
                if is_negated {
                    return Err("a time, a duration or an ID cannot be negated".into());
                }
            } else if let Some(test) = test(word)? {
                criteria.add(Condition { is_negated, test });
            } else {
                bare.push((is_negated, word));
            }
        }
        // Several words are more likely a pasted message than a service beside some text.
        let names =
            bare.iter().filter(|(is_negated, word)| !is_negated && !word.is_like_id()).count();
        for (is_negated, word) in bare {
            let (text, is_like_id) = (word.text(), word.is_like_id());
            let may_be_name = word.is_plain() && (is_like_id || is_negated || names == 1);
            let test = match if may_be_name { meaning(&text, is_like_id) } else { Meaning::Text } {
                Meaning::Id if !is_negated => {
                    set(&mut criteria.id, text.parse()?)?;
                    continue;
                }
                Meaning::PartOfId if !is_negated => {
                    set(&mut criteria.id_part, text.to_ascii_lowercase())?;
                    continue;
                }
                Meaning::Service => Test::Service(Pattern { pieces: vec![text] }),
                Meaning::Id | Meaning::PartOfId => {
                    Test::Either([Test::IdPart(text.to_ascii_lowercase()), word.as_text()?].into())
                }
                Meaning::Text => word.as_text()?,
            };
            criteria.add(Condition { is_negated, test });
        }
        Ok(criteria)
    }

    /// Takes a word that bounds the trace's time or duration, or gives its ID. Returns whether it was one.
    fn add_bound(&mut self, word: Word) -> Result<bool, CriteriaError> {
        let duration = |rest: Word| parse_duration_nanos(rest.text().trim_start_matches('='));
        if let Some(time) = word.after("since:") {
            set(&mut self.since_nanos, parse_time_nanos(&time.text())?)?;
        } else if let Some(time) = word.after("until:") {
            set(&mut self.until_nanos, parse_time_nanos(&time.text())?)?;
        } else if let Some(id) = word.after("id:") {
            set(&mut self.id, id.text().parse()?)?;
        } else if let Some(rest) = word.after(">") {
            set(&mut self.duration_min_nanos, duration(rest)?)?;
        } else if let Some(rest) = word.after("<") {
            set(&mut self.duration_max_nanos, duration(rest)?)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Puts a condition into the field that an index can answer, if it has one that is free.
    fn add(&mut self, condition: Condition) {
        let (slot, pattern) = match &condition.test {
            _ if condition.is_negated => return self.conditions.push(condition),
            Test::Service(pattern) => (&mut self.service, pattern),
            Test::Operation(pattern) => (&mut self.operation, pattern),
            Test::Origin(pattern) => (&mut self.origin, pattern),
            Test::Tag { is_at_origin, key, comparison: Comparison::Is(pattern) }
                if let Some(value) = pattern
                    .literal()
                    .filter(|_| !(*is_at_origin && key.starts_with(CALLEE_PREFIX))) =>
            {
                self.tags.push((key.clone(), value.into()));
                return self.conditions.extend(is_at_origin.then(|| condition.clone()));
            }
            _ => return self.conditions.push(condition),
        };
        match pattern.literal().filter(|_| slot.is_none()) {
            Some(name) => *slot = Some(name.into()),
            None => self.conditions.push(condition),
        }
    }
}

/// Without a look at any traces, a lone word is a service, and eight or more hex digits are an ID.
impl FromStr for Criteria {
    type Err = CriteriaError;

    fn from_str(text: &str) -> Result<Self, CriteriaError> {
        Self::parse(text, |word, is_like_id| {
            if is_like_id && word.len() >= 8 { Meaning::Id } else { Meaning::Service }
        })
    }
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), CriteriaError> {
    slot.replace(value).map_or(Ok(()), |_| Err("give each time, duration and ID once".into()))
}

/// The test that `word` names, or `None` if it has no operator.
fn test(word: Word) -> Result<Option<Test>, CriteriaError> {
    let text = word.text();
    let unsupported =
        |what: &str, advice: &str| Err(CriteriaError(format!("{what} is not supported; {advice}")));
    if let Some(name) = word.after("service:") {
        return Ok(Some(Test::Service(name.pattern())));
    } else if let Some(name) = word.after("op:").or(word.after("operation:")) {
        return Ok(Some(Test::Operation(name.pattern())));
    } else if let Some(rest) = word.after("text:") {
        return Ok(Some(Test::Text(rest.text().to_lowercase())));
    } else if word.is_plain() && ["OR", "AND", "NOT", "||", "&&", "|"].contains(&&*text) {
        return unsupported(
            &format!("`{text}`"),
            "all words must hold, and `-` before one negates it",
        );
    } else if ["(", "{", "!"].iter().any(|it| word.after(it).is_some()) {
        return unsupported(&format!("`{text}`"), QUOTE_IT);
    }
    let at_origin = word.after("origin:");
    let comparison = at_origin.unwrap_or(word).comparison();
    let Some((key, operator, value)) = comparison.or_else(|| at_origin?.quoted_comparison()) else {
        let prefix = text.split_once(':').filter(|(key, value)| {
            let is_key = key.chars().all(|it| it.is_ascii_alphabetic() || "._".contains(it));
            is_key
                && word.after(&format!("{key}:")).is_some()
                && !value.is_empty()
                && !value.starts_with(['/', ':'])
        });
        return match (at_origin, prefix) {
            (Some(name), _) => Ok(Some(Test::Origin(name.pattern()))),
            (None, Some((key, _))) => unsupported(
                &format!("`{key}:`"),
                &format!("write {key}=… for a tag, or {QUOTE_IT}"),
            ),
            (None, None) => Ok(None),
        };
    };
    let comparison = match operator {
        _ if key.0.is_empty() => {
            return unsupported("a space around an operator", "write key=value");
        }
        _ if key.pattern().literal().is_none() => {
            return unsupported("`*` in a key", "name the key");
        }
        _ if ["=", "~", ">", "<"].iter().any(|it| value.after(it).is_some()) => {
            let advice =
                "use =, !=, <, <=, > or >=, with * as a wildcard, and quote a value that begins so";
            return unsupported(&format!("the operator in `{text}`"), advice);
        }
        "=" => Comparison::Is(value.pattern()),
        "!=" => Comparison::IsNot(value.pattern()),
        _ if key.text() == "duration" => return unsupported("`duration`", "write >250ms or <2s"),
        _ if Value::from(&*value.text()).number().is_some() => {
            Comparison::Order(operator, value.text())
        }
        _ => {
            return unsupported(&format!("`{text}`"), &format!("{operator} compares numbers only"));
        }
    };
    Ok(Some(Test::Tag { is_at_origin: at_origin.is_some(), key: key.text(), comparison }))
}

/// A duration such as `250ms`, `1.5s`, `.5s` or `1m30s`.
pub fn parse_duration_nanos(text: &str) -> Result<u64, CriteriaError> {
    // Go, and so Jaeger, also takes a sign, and a point without a digit on one side.
    let (mut plain, mut characters) =
        (String::new(), text.strip_prefix('+').unwrap_or(text).chars().peekable());
    while let Some(character) = characters.next() {
        let follows_digit = plain.ends_with(|it: char| it.is_ascii_digit());
        match (character, follows_digit, characters.peek().is_some_and(char::is_ascii_digit)) {
            ('.', false, true) => plain += "0.",
            ('.', true, false) => {}
            ('µ' | 'μ', ..) => plain.push('u'),
            _ => plain.push(character),
        }
    }
    let nanos = humantime::parse_duration(&plain).ok().and_then(|it| it.as_nanos().try_into().ok());
    nanos.ok_or("write a duration such as 250ms or 1.5s".into())
}

/// A time in RFC 3339, which may lack its seconds or its time of day. Without an offset it is in UTC.
pub fn parse_time_nanos(text: &str) -> Result<u64, CriteriaError> {
    let text = text.to_ascii_uppercase().replace(' ', "T");
    let zoned = |format| DateTime::parse_from_str(&text, format).ok().map(|it| it.to_utc());
    let naive = |format| NaiveDateTime::parse_from_str(&text, format).ok().map(|it| it.and_utc());
    let midnight = || Some(text.parse::<NaiveDate>().ok()?.and_time(NaiveTime::MIN).and_utc());
    let time = (["%FT%T%.f%#z", "%FT%R%#z"].into_iter().find_map(zoned))
        .or_else(|| ["%FT%T%.f", "%FT%R"].into_iter().find_map(naive))
        .or_else(midnight);
    let nanos = time.and_then(|it| it.timestamp_nanos_opt()?.try_into().ok());
    nanos.ok_or("write a time such as 2026-06-01T10:00:00Z or 2026-06-01T12:00:00+02:00".into())
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};

    use super::*;
    use crate::Decoder;

    #[test]
    fn reads_each_kind_of_word() {
        let criteria: Criteria = r#" db op:"GET \"/\"" url=http://a?b=c >1.5ms"#.parse().unwrap();
        let expected = Criteria {
            service: Some("db".into()),
            operation: Some(r#"GET "/""#.into()),
            tags: vec![("url".into(), "http://a?b=c".into())],
            duration_min_nanos: Some(1_500_000),
            ..Criteria::default()
        };
        assert_eq!(criteria, expected);
        assert_eq!("00C0FFEE".parse::<Criteria>().unwrap().id, TraceId::parse(b"00c0ffee"));
        for text in [">fast", "id:xyz", "since:noon"] {
            assert!(text.parse::<Criteria>().is_err(), "{text}");
        }
    }

    #[test]
    fn text_patterns_comparisons_and_negations_pick_what_they_say() {
        let lines = "abc123def|1|1|0|9|frontend|GET /pay|h|error=1&tenant=t01&version=1.0&glob=a*
            abc123def|2|2|1|5|payments|charge|h|error=1&error.message=KeyError: No Merchant Account&http.response.status_code=503&version=2.3";
        let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
        let trace = decoder.trace(lines.lines().map(|it| it.trim().as_bytes())).unwrap();
        let matches = |text: &str| {
            let meaning = |word: &str, is_like_id| match word {
                "frontend" | "front" => Meaning::Service,
                _ if is_like_id => Meaning::PartOfId,
                _ => Meaning::Text,
            };
            Criteria::parse(text, meaning).unwrap().matches(&trace)
        };
        let found = r#"keyerror,"merchant account",account KeyError:,Key*,frontend,123DEF,service:pay*,op:*/p*y,
            http.status_code>=500,http.status_code=503,http.status_code<503.5,version!=1.0,tenant=*,-origin:frontend,
            -tenant=t02,-timeout,origin:version=2.3,origin:tenant=t01,"glob=a*",service:payments service:frontend"#;
        found.split(',').for_each(|text| assert!(matches(text), "{text}"));
        let missed = r#""account merchant",front,123eee,service:pay,service:*pay,http.status_code>503,tenant!=t01,
            tenant>1,-origin:pay*,-keyerror,-frontend,-error=true,origin:version=1.0,tenant="t*",text:tenant=t01"#;
        missed.split(',').for_each(|text| assert!(!matches(text), "{text}"));
    }

    #[test]
    fn what_cannot_be_searched_for_is_refused() {
        let searches = r#"a OR b,NOT a,(a),status:500,a = b,a==b,a=~b.*,a=>5,a>b,duration>2s,a*b c,http.*=1,->1s,"open"#;
        searches.split(',').for_each(|text| assert!(text.parse::<Criteria>().is_err(), "{text}"));
    }

    #[test]
    fn durations_are_read_as_go_reads_them_and_times_may_have_an_offset() {
        for (text, millis) in [(".01s", 10), ("1.s", 1000), ("+1m.5s", 60_500), ("2000µs", 2)] {
            assert_eq!(parse_duration_nanos(text), Ok(millis * 1_000_000), "{text}");
        }
        for text in ["1970-01-01T02:00:01+02:00", "1970-01-01T00:00:01Z", "1970-01-01 00:00:01"] {
            assert_eq!(parse_time_nanos(text), Ok(1_000_000_000), "{text}");
        }
    }

    #[test]
    fn a_time_may_lack_its_seconds_or_its_time_of_day() {
        let times = "1970-01-02,1970-01-02T00:00,1970-01-02T00:00Z,1970-01-02T02:00+02:00,1970-01-01T23:00:00-0100";
        for text in times.split(',') {
            assert_eq!(parse_time_nanos(text), Ok(86_400_000_000_000), "{text}");
        }
    }
}
