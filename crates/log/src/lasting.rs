//! The room that a disk has had for some time, as opposed to a moment in which another program has replaced a file.

use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(30);

/// The least of the amounts that were noted in the present period and the one before.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lasting(Option<(Instant, [u64; 2])>);

impl Lasting {
    pub fn note(&mut self, bytes: u64) {
        self.0 = Some(match self.0 {
            Some((since, [before, least])) if since.elapsed() < PERIOD => {
                (since, [before, least.min(bytes)])
            }
            Some((_, [_, least])) => (Instant::now(), [least, bytes]),
            None => (Instant::now(), [bytes; 2]),
        });
    }

    /// It is 0 until an amount is noted.
    pub fn bytes(self) -> u64 {
        self.0.map_or(0, |(_, [before, least])| before.min(least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_falls_at_once_and_rises_only_for_room_that_has_stayed() {
        let mut room = Lasting::default();
        for (bytes, seconds, lasting) in [(5, 20, 5), (9, 25, 5), (5, 1, 5), (9, 61, 9), (2, 1, 2)]
        {
            for _ in 0..seconds {
                room.note(bytes);
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert_eq!(room.bytes(), lasting, "after {seconds} s of {bytes}");
        }
    }
}
