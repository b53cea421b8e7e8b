//! Reads trace IDs as people paste them from logs, headers and the address bar.

use std::collections::HashSet;
use std::io::Read;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use etg_span::TraceId;

/// That is room for the most IDs that a request takes, as long links.
const INPUT_BYTES_MAX: u64 = 4 << 20;

/// The distinct IDs in `words`, in their order. A word may have several, and `-` stands for those in `input`.
pub fn read(words: &[String], input: impl Read) -> Result<Vec<TraceId>> {
    let mut piped = Vec::new();
    if words.iter().any(|it| it == "-") {
        input
            .take(INPUT_BYTES_MAX + 1)
            .read_to_end(&mut piped)
            .context("cannot read the standard input")?;
        ensure!(
            piped.len() as u64 <= INPUT_BYTES_MAX,
            "the standard input has over {INPUT_BYTES_MAX} bytes"
        );
    }
    let piped = String::from_utf8_lossy(&piped);
    let texts = words.iter().map(|it| if it == "-" { &piped[..] } else { it });
    let is_separator = |it: char| it.is_whitespace() || ",;\"'`[]()<>\u{feff}\u{200b}".contains(it);
    let (mut ids, mut seen) = (Vec::new(), HashSet::new());
    let words_of = |line| {
        let mut words = Vec::from_iter(str::split(line, is_separator).filter(|it| !it.is_empty()));
        if words.iter().any(|it| is_x_ray_root(it)) {
            words.retain(|it| is_x_ray_root(it) || !is_of_x_ray_header(it));
        }
        words
    };
    for text in texts.flat_map(str::lines).flat_map(words_of) {
        let id = parse(text).with_context(|| {
            let text = String::from_iter(text.chars().take(100));
            format!("{text:?} is no trace ID, which has up to 32 hex digits and is not 0; nothing is kept")
        })?;
        ids.extend(seen.insert(id).then_some(id));
    }
    ensure!(!ids.is_empty(), "no trace ID was given");
    Ok(ids)
}

fn is_x_ray_root(word: &str) -> bool {
    word.to_ascii_lowercase().starts_with("root=1-")
}

/// Whether `word` is the name of AWS X-Ray's header, or can be one of its fields, to which applications may add their own.
fn is_of_x_ray_header(word: &str) -> bool {
    word.eq_ignore_ascii_case("x-amzn-trace-id:") || word.contains('=') && parse(word).is_none()
}

fn parse(text: &str) -> Option<TraceId> {
    if let Some(bytes) = BASE64_STANDARD.decode(text).ok().and_then(|it| it.try_into().ok()) {
        return TraceId::of_otlp(bytes);
    }
    let text = text.to_ascii_lowercase();
    let text = match text.split_once("/trace/").or(text.split_once("/traces/")) {
        Some((_, rest)) => rest.split(['/', '?', '#']).next()?,
        // As in `trace_id=ID` and `Root=ID`.
        None => text
            .split_once('=')
            .filter(|it| it.0.contains("trace") || it.0 == "root")
            .map_or(&text[..], |it| it.1),
    };
    let parts = Vec::from_iter(text.trim_end_matches('.').split(['-', ':']));
    let digits = match Vec::from_iter(parts.iter().map(|it| it.len()))[..] {
        [_] => parts[0].strip_prefix("0x").unwrap_or(parts[0]).into(),
        // W3C's `traceparent`.
        [2, 32, 16, 2] => parts[1].into(),
        // B3's single header.
        [16 | 32, 16, ..] => parts[0].into(),
        // Jaeger's `uber-trace-id`.
        [_, _, _, _] if !text.contains('-') => parts[0].into(),
        // AWS X-Ray.
        [1, 8, 24] => parts[1..].concat(),
        // A UUID.
        [8, 4, 4, 4, 12] => parts.concat(),
        _ => return None,
    };
    TraceId::of_otlp(TraceId::parse(digits.as_bytes())?.to_otlp())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: &str = "0af7651916cd43dd8448eb211c80319c";

    fn ids(words: &[&str], input: &str) -> Result<Vec<String>> {
        let ids = read(&Vec::from_iter(words.iter().map(|it| it.to_string())), input.as_bytes())?;
        Ok(ids.iter().map(TraceId::to_string).collect())
    }

    #[test]
    fn all_usual_spellings_give_the_same_id() {
        for text in [
            ID,
            "0AF7651916CD43DD8448EB211C80319C",
            "af7651916cd43dd8448eb211c80319c",
            " \"0x0af7651916cd43dd8448eb211c80319c\",\r\n",
            "trace_id=0af7651916cd43dd8448eb211c80319c.",
            "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
            "0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-1",
            "af7651916cd43dd8448eb211c80319c:b7ad6b7169203331:0:1",
            "Root=1-0af76519-16cd43dd8448eb211c80319c",
            "Root=1-0af76519-16cd43dd8448eb211c80319c;Parent=b7ad6b7169203331;Sampled=1",
            "Self=1-67891234-12456789abcdef012345678;Root=1-0af76519-16cd43dd8448eb211c80319c;App=a",
            "X-Amzn-Trace-Id: Root=1-0af76519-16cd43dd8448eb211c80319c; Sampled=?; Lineage=a87bd80c:1",
            "0af76519-16cd-43dd-8448-eb211c80319c",
            "CvdlGRbNQ92ESOshHIAxnA==",
            "http://localhost:16686/trace/0af7651916cd43dd8448eb211c80319c?span=1#top",
        ] {
            assert_eq!(ids(&[text], "").unwrap(), [ID], "{text}");
        }
    }

    #[test]
    fn several_come_once_each_in_their_order() {
        let [b, a] = ["b", "a"].map(|it| format!("{it:0>32}"));
        assert_eq!(ids(&["b,0b", "-"], &format!("\u{feff}{ID}\r\n\na\nB")).unwrap(), [&b, ID, &a]);
    }

    #[test]
    fn anything_else_is_named_in_the_refusal() {
        for text in ["checkout", "000", "0af76519…", "span_id=b7ad6b7169203331", &format!("{ID}0")]
        {
            let error = ids(&[ID, text], "").unwrap_err().to_string();
            assert!(error.starts_with(&format!("{text:?} is no trace ID")), "{error}");
        }
        assert!(ids(&["-"], "\n").is_err());
    }
}
