//! Finds the least among the current keys of a merge's inputs, again and again.
//!
//! A binary heap takes a branch at each level, and half of those are mispredicted if the keys are hashes. In a tournament
//! tree, the way from a player to the root is fixed, and each match is one `min`.

use super::table::Key;

pub const PLAYERS_MAX: usize = 255;

/// A key together with the number of its player, in the order of both.
pub trait Rank: Copy + Ord {
    /// That of a player who has no more keys. It loses every match.
    const OUT: Self;
    fn new(key: Key, player: u8) -> Self;
    fn parts(self) -> (Key, u8);
}

pub type OfAnyKey = (Key, u8);

impl Rank for OfAnyKey {
    const OUT: Self = ((u64::MAX, u64::MAX), u8::MAX);

    fn new(key: Key, player: u8) -> Self {
        (key, player)
    }

    fn parts(self) -> (Key, u8) {
        self
    }
}

/// For the keys of search terms, which leave room for the player in one word.
pub type OfTerm = u64;

impl Rank for OfTerm {
    const OUT: Self = u64::MAX;

    #[inline(always)]
    fn new((term, second_half): Key, player: u8) -> Self {
        assert!(term >> (u64::BITS - u8::BITS) == 0 && second_half == 0);
        term << u8::BITS | u64::from(player)
    }

    #[inline(always)]
    fn parts(self) -> (Key, u8) {
        ((self >> u8::BITS, 0), self as u8)
    }
}

/// The second half of `tree` has the players. Each other place has the winner of the two at twice its index.
pub struct Tournament<R> {
    tree: Vec<R>,
}

impl<R: Rank> Tournament<R> {
    /// With the first key of each player.
    pub fn new(keys: &[Option<Key>]) -> Self {
        assert!(keys.len() <= PLAYERS_MAX);
        let mut tournament = Self { tree: vec![R::OUT; 2 * keys.len().next_power_of_two()] };
        keys.iter().enumerate().for_each(|(player, &key)| tournament.replace(player, key));
        tournament
    }

    /// The least key, and the first player who has it.
    #[inline(always)]
    pub fn winner(&self) -> Option<(Key, usize)> {
        let (key, player) = Some(self.tree[1]).filter(|&it| it != R::OUT)?.parts();
        Some((key, player.into()))
    }

    /// Gives a `player` their next key.
    #[inline(always)]
    pub fn replace(&mut self, player: usize, key: Option<Key>) {
        let mut rank = key.map_or(R::OUT, |key| R::new(key, player as u8));
        let mut place = self.tree.len() / 2 + player;
        while place > 1 {
            self.tree[place] = rank;
            let other = self.tree[place ^ 1];
            rank = std::hint::select_unpredictable(other < rank, other, rank);
            place /= 2;
        }
        self.tree[1] = rank;
    }
}
