//! Takes the IDs out of a name, so that `gates/17/tickets` and `gates/18/tickets` are known as one.

use std::borrow::Cow;

const DIGIT: u8 = 1;
const LETTER: u8 = 2;
const VOWEL: u8 = 4;
const NOT_HEX: u8 = 8;

/// Which of those each byte is.
const KINDS: [u8; 256] = {
    let (mut kinds, mut byte) = ([0; 256], 0);
    while byte < kinds.len() {
        kinds[byte] = match (byte as u8).to_ascii_lowercase() {
            b'0'..=b'9' => DIGIT,
            b'a' | b'e' => LETTER | VOWEL,
            b'b'..=b'f' => LETTER,
            b'i' | b'o' | b'u' | b'y' => LETTER | VOWEL | NOT_HEX,
            b'g'..=b'z' => LETTER | NOT_HEX,
            _ => 0,
        };
        byte += 1;
    }
    kinds
};

/// `name` with a `*` for each run of IDs and of a template's placeholders, such as `{id}`. A name without any is unchanged.
///
/// An ID is a number, a UUID, a hash, or the random end of a pod's name. A word keeps one digit, as in `v2` or `s3`.
pub fn without_ids(name: &[u8]) -> Cow<'_, [u8]> {
    let (mut plain, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some(rest @ [_, ..]) = name.get(at..) {
        let placeholder = (rest[0] == b'{').then(|| rest.iter().position(|&it| it == b'}'));
        let (kept, length) = match placeholder.flatten() {
            Some(last) => (0, last + 1),
            None => {
                let kinds = rest.iter().map(|&it| KINDS[usize::from(it)]).take_while(|&it| it != 0);
                let (length, kinds) =
                    kinds.fold((0, 0), |(length, all), it| (length + 1, all | it));
                // This is true of nearly every word, and spares it all further tests.
                let is_plain = kinds & (DIGIT | VOWEL | NOT_HEX) == VOWEL | NOT_HEX && length < 16;
                let follows_id = copied > 0 && copied + 1 == at;
                (if is_plain { length } else { stem(&rest[..length], follows_id) }, length)
            }
        };
        if kept < length {
            let between = &name[copied..at + kept];
            let continues_run = copied > 0 && matches!(between, [] | [b'-' | b'_' | b'.' | b':']);
            if !continues_run {
                plain.extend_from_slice(between);
                plain.push(b'*');
            }
            copied = at + length;
        }
        at += length.max(1);
    }
    if copied == 0 {
        return name.into();
    }
    plain.extend_from_slice(&name[copied..]);
    plain.into()
}

/// How many bytes at the start of a `word` of letters and digits are no ID. If it `follows_id`, it may be the next piece of a UUID.
fn stem(word: &[u8], follows_id: bool) -> usize {
    let digits = word.iter().rev().take_while(|it| it.is_ascii_digit()).count();
    let is_turn = |pair: &&[u8]| {
        pair[0].is_ascii_digit() != pair[1].is_ascii_digit()
            || pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase()
    };
    let has_digit = word.iter().any(u8::is_ascii_digit);
    let is_hex = word.iter().all(u8::is_ascii_hexdigit)
        && (word.len() >= 8 || (has_digit || follows_id) && word.len() >= 4);
    // Kubernetes makes its random names without vowels.
    let has_no_vowel =
        word.len() >= 5 && word.iter().all(|&it| KINDS[usize::from(it)] & VOWEL == 0);
    let is_jumbled = || {
        let turns = word.windows(2).filter(is_turn).count();
        let has_digits = word.iter().filter(|it| it.is_ascii_digit()).count() >= 2;
        has_digits && turns >= 3.max(word.len() / 5) || word.len() >= 16 && turns > word.len() / 4
    };
    match digits {
        _ if digits == word.len() || is_hex || has_no_vowel || is_jumbled() => 0,
        2.. => word.len() - digits,
        _ => word.len(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_only_in_their_ids_become_one() {
        for (name, plain) in [
            ("gates/17/tickets", "gates/*/tickets"),
            ("gates/{id}/tickets", "gates/*/tickets"),
            ("reply.3f2b8c1e-abcd-4d2a-9c31-7be0a1f4d9e2", "reply.*"),
            ("device4711.commands", "device*.commands"),
            ("jobs.01HZX3K9Q2M8T5V7W4Y6N1B0CD", "jobs.*"),
            ("cart-7d9f8b6c5-xkzqp.cart", "cart-*.cart"),
            ("10-1-2-3.shop.pod.cluster.local", "*.shop.pod.cluster.local"),
        ] {
            assert_eq!(str::from_utf8(&without_ids(name.as_bytes())), Ok(plain));
        }
    }

    #[test]
    fn other_names_stay_as_they_are() {
        for name in ["", "orders-v2", "s3.example.com", "StartActivity:sendV2Mail", "{", "café"] {
            assert_eq!(without_ids(name.as_bytes()), name.as_bytes(), "{name}");
        }
    }
}
