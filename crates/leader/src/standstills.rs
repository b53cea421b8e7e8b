//! Tells a copy of a file that is broken from one that is behind, or made in long rounds.

use std::time::Duration;

use etg_stream::Offset;
use tokio::time::Instant;

/// A copy that has not grown for so long, while a longer one answers, is taken to be broken. It delays no trace until it grows
/// again, or is the longest that is left.
const STANDSTILL_MAX: Duration = Duration::from_secs(30);
/// A copy that then grows again may be one that is made in rounds. So while another is out of reach, it counts as behind by as long as
/// it has stood still, up to this, or by as long as its present round has lasted.
const ROUND_MAX: Duration = Duration::from_secs(300);

/// What the leader remembers of one copy of a stream.
#[derive(Default)]
pub struct Standstills {
    /// Its length, and since when it has been behind with that. Only growth ends this, as the longer copy may merely be out of reach.
    current: Option<(Offset, Instant)>,
    /// The last one that made it count as broken: when that ended, and how long it was.
    last_long: Option<(Instant, Duration)>,
    /// Its length, and since when it has had that.
    grown: Option<(Offset, Instant)>,
}

impl Standstills {
    /// Notes the copy's `length`, and returns whether it has stood still behind the `longest` for too long.
    pub fn note(&mut self, length: Offset, longest: Offset) -> bool {
        self.grown.take_if(|it| it.0 != length);
        self.grown.get_or_insert((length, Instant::now()));
        if let Some((_, since)) = self.current.take_if(|it| it.0 != length)
            && since.elapsed() >= STANDSTILL_MAX
        {
            self.last_long = Some((Instant::now(), since.elapsed().min(ROUND_MAX)));
        }
        if length >= longest {
            return false;
        }
        let (_, behind_from) = *self.current.get_or_insert((length, Instant::now()));
        behind_from.elapsed() >= STANDSTILL_MAX
    }

    /// How long its rounds are, if it is made in rounds. That it is not any more shows only while `are_all_seen`: without the other
    /// copies, one that stands still looks like that of a quiet file.
    pub fn round(&mut self, are_all_seen: bool) -> Option<Duration> {
        self.last_long.take_if(|(ended, length)| are_all_seen && ended.elapsed() >= 2 * *length);
        let ((_, last), (_, grown_at)) = self.last_long.zip(self.grown)?;
        Some(last.max(grown_at.elapsed()))
    }
}
