//! The middle one of three values, which no single outlier moves.

pub fn median([a, b, c]: [i64; 3]) -> i64 {
    a.min(b).max(a.max(b).min(c))
}
