//! Divides one sending of the span metrics into requests, so that a series which the receiver refuses keeps no other from it.

use std::collections::VecDeque;
use std::ops::Range;

use super::outcome::Outcome;

/// A request with more is divided. A gRPC server takes 4 MiB by default.
const REQUEST_SERIES_MAX: usize = 1_000;
const REQUEST_BYTES_MAX: usize = 2 << 20;
/// After so many refusals, the rest is left to the next round.
const REFUSALS_MAX: usize = 200;

/// One sending of all series, which it knows by their places.
pub struct Round {
    unsent: VecDeque<Range<usize>>,
    refusals: usize,
    /// The series with which the next round should begin, so that those which this one has not reached get their turn.
    pub resume_at: usize,
    /// Why the receiver has not taken all series.
    pub result: Result<(), String>,
}

impl Round {
    /// A round of so many `series`, beginning with the one at the place `first`.
    pub fn new(series: usize, first: usize) -> Self {
        let requests = |Range { start, end }: Range<usize>| {
            (start..end)
                .step_by(REQUEST_SERIES_MAX)
                .map(move |it| it..end.min(it + REQUEST_SERIES_MAX))
        };
        let unsent = requests(first..series).chain(requests(0..first.min(series))).collect();
        Self { unsent, refusals: 0, resume_at: 0, result: Ok(()) }
    }

    /// The series to send next, and what `encode` makes of them.
    pub fn next(
        &mut self,
        encode: impl Fn(Range<usize>) -> Vec<u8>,
    ) -> Option<(Range<usize>, Vec<u8>)> {
        loop {
            let places = self.unsent.pop_front()?;
            let request = encode(places.clone());
            if request.len() <= REQUEST_BYTES_MAX || places.len() == 1 {
                return Some((places, request));
            }
            self.halve(places);
        }
    }

    /// Takes in the `outcome` of the request with the series at these `places`.
    pub fn take(&mut self, places: Range<usize>, outcome: Outcome) {
        if let Outcome::Partial { rejected_spans: points, reason } = &outcome {
            self.result = Err(format!("the receiver rejected {points} data points: {reason}"));
        }
        let Some(reason) = outcome.failure() else { return };
        self.refusals += 1;
        let may_be_for_series =
            matches!(outcome, Outcome::TooLarge(_) | Outcome::Invalid(_) | Outcome::Failed(_));
        if !may_be_for_series || self.refusals == REFUSALS_MAX {
            (self.resume_at, self.unsent) = (places.end, VecDeque::new());
        } else if places.len() > 1 {
            return self.halve(places);
        }
        self.result = Err(reason.into());
    }

    fn halve(&mut self, places: Range<usize>) {
        let middle = places.start.midpoint(places.end);
        self.unsent.push_front(middle..places.end);
        self.unsent.push_front(places.start..middle);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SERIES: usize = 2_500;
    const SERIES_BYTES: usize = 4_800;

    /// The series that a receiver which gives this `answer` lacks after so many `rounds`.
    fn lacking(rounds: usize, answer: impl Fn(&Range<usize>) -> Option<Outcome>) -> Vec<usize> {
        let (mut lacking, mut first) = (BTreeSet::from_iter(0..SERIES), 0);
        for _ in 0..rounds {
            let mut round = Round::new(SERIES, first);
            while let Some((places, request)) = round.next(|it| vec![0; it.len() * SERIES_BYTES]) {
                assert!(request.len() < 4 << 20);
                let refusal = answer(&places);
                lacking.retain(|it| refusal.is_some() || !places.contains(it));
                round.take(places, refusal.unwrap_or(Outcome::Accepted));
            }
            assert!(
                round.refusals <= REFUSALS_MAX && (lacking.is_empty() || round.result.is_err())
            );
            first = round.resume_at;
        }
        Vec::from_iter(lacking)
    }

    #[test]
    fn a_refusal_costs_only_the_series_that_are_to_blame() {
        assert!(
            lacking(1, |it| (it.len() > 50).then(|| Outcome::TooLarge("413".into()))).is_empty()
        );
        assert_eq!(lacking(1, |it| it.contains(&7).then(|| Outcome::Invalid("400".into()))), [7]);
    }

    #[test]
    fn the_series_behind_many_refused_ones_come_in_a_later_round() {
        let lacking = lacking(15, |it| (it.start < 1_000).then(|| Outcome::Invalid("400".into())));
        assert_eq!(lacking, Vec::from_iter(0..1_000));
    }
}
