//! Cuts the grid of streams and positions into tiles, so that no trace can exceed the reach.
//!
//! A *row* is one position in all streams, and a *tile* is a set of rows. All spans of a trace lie
//! in one tile, so it is enough that a tile's first and last rows are at most the reach apart.
//!
//! If tiles were simply consecutive blocks of rows, no trace would cross the boundary between two
//! blocks, and a reader whose windows happened to end there would never be tested. So the rows are
//! first interleaved among four *lanes*, in turn, and each lane is cut into tiles of a different
//! height. Wherever one lane's tile ends, the other lanes are in the middle of theirs.
//!
//! The assignment to lanes starts over every `reach` positions. If a lane has `n` rows in each such
//! period, then any `n + 1` consecutive rows of it span exactly the reach. The tallest tiles have
//! that height. With a reach of 8, lane 0 has the positions 0, 4, 8, 12, 16, 20 and so on, and its
//! tiles are {0, 4, 8} and {12, 16, 20}.

use std::ops::Range;

/// The tiles of each lane span the reach divided by this. The numbers have no common factors, so
/// that the boundaries of tiles in different lanes rarely coincide.
const REACH_DIVISORS: [u64; 4] = [1, 3, 7, 19];

/// One tile: a range of one lane's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TileId {
    pub lane: u64,
    pub index: u64,
}

/// The lanes of streams with a given reach and length.
#[derive(Clone, Copy)]
pub struct Lanes {
    reach: u64,
    lines: u64,
}

impl Lanes {
    pub fn new(reach: u64, lines: u64) -> Self {
        Self { reach, lines }
    }

    fn period(self) -> u64 {
        self.reach.max(1)
    }

    pub fn count(self) -> u64 {
        self.period().min(REACH_DIVISORS.len() as u64)
    }

    fn rows_per_period(self, lane: u64) -> u64 {
        (self.period() - lane).div_ceil(self.count())
    }

    fn tile_rows(self, lane: u64) -> u64 {
        if self.reach == 0 {
            return 1;
        }
        self.rows_per_period(lane).div_ceil(REACH_DIVISORS[lane as usize]) + 1
    }

    /// The number of the lane's rows that lie before `position`.
    fn rows_before(self, lane: u64, position: u64) -> u64 {
        let in_last_period = (position % self.period()).saturating_sub(lane).div_ceil(self.count());
        position / self.period() * self.rows_per_period(lane) + in_last_period
    }

    /// The position of a lane's row.
    pub fn position(self, lane: u64, row: u64) -> u64 {
        let rows = self.rows_per_period(lane);
        row / rows * self.period() + row % rows * self.count() + lane
    }

    pub fn lane_at(self, position: u64) -> u64 {
        position % self.period() % self.count()
    }

    /// A tile's rows, counted within its lane. The end of the streams may cut them short.
    pub fn rows(self, tile: TileId) -> Range<u64> {
        let height = self.tile_rows(tile.lane);
        let end = self.rows_before(tile.lane, self.lines);
        tile.index * height..end.min((tile.index + 1) * height)
    }

    pub fn tile_count(self, lane: u64) -> u64 {
        self.rows_before(lane, self.lines).div_ceil(self.tile_rows(lane))
    }

    /// The tiles of a lane that overlap `positions`, each with the rows that do. Those are counted
    /// from the tile's first row.
    pub fn tiles(
        self,
        lane: u64,
        positions: &Range<u64>,
    ) -> impl Iterator<Item = (TileId, Range<usize>)> + use<> {
        let start = self.rows_before(lane, positions.start);
        let end = self.rows_before(lane, positions.end);
        let height = self.tile_rows(lane);
        (start / height..end.div_ceil(height)).filter(move |_| start < end).map(move |index| {
            let top = index * height;
            let rows = start.saturating_sub(top) as usize..height.min(end - top) as usize;
            (TileId { lane, index }, rows)
        })
    }
}
