//! What a load balancer of connections does, without a process between sender and receiver.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use tokio::sync::watch;

/// Server `n` is in zone `n % zones`, and so is sender `n`.
pub struct Balancer {
    pub addresses: Vec<String>,
    is_dropped: Vec<watch::Sender<bool>>,
    /// Those that fail their readiness check get no new connections, and keep their old ones.
    is_unready: Vec<AtomicBool>,
    zones: usize,
    /// Spreads the senders whose own server has been dropped.
    moved: AtomicUsize,
}

impl Balancer {
    pub fn new(addresses: Vec<String>, zones: usize) -> Self {
        let is_dropped = addresses.iter().map(|_| watch::Sender::new(false)).collect();
        let is_unready = addresses.iter().map(|_| false.into()).collect();
        Self {
            zones: zones.min(addresses.len()),
            addresses,
            is_dropped,
            is_unready,
            moved: 0.into(),
        }
    }

    /// The server for a new connection of `sender`. It is in the sender's zone while that has one, and so many `places`
    /// after the sender's own.
    pub fn choose(&self, sender: usize, places: usize) -> usize {
        let in_zone = || (sender % self.zones..self.addresses.len()).step_by(self.zones);
        let own = in_zone()
            .nth((sender / self.zones + places) % in_zone().len())
            .expect("no zone is empty");
        let is_up = |&server: &usize| {
            !self.is_dropped(server) && !self.is_unready[server].load(Ordering::Relaxed)
        };
        if is_up(&own) {
            return own;
        }
        let mut others = Vec::from_iter(in_zone().filter(is_up));
        if others.is_empty() {
            others.extend((0..self.addresses.len()).filter(is_up));
        }
        let turn = self.moved.fetch_add(1, Ordering::Relaxed).checked_rem(others.len());
        turn.map_or(own, |turn| others[turn])
    }

    /// Gives a server no new connections, and resets its old ones.
    pub fn drop_server(&self, server: usize) {
        self.is_dropped[server].send_replace(true);
    }

    pub fn set_ready(&self, server: usize, is_ready: bool) {
        self.is_unready[server].store(!is_ready, Ordering::Relaxed);
    }

    pub fn is_dropped(&self, server: usize) -> bool {
        *self.is_dropped[server].borrow()
    }

    /// Returns once `server` has been dropped.
    pub async fn dropped(&self, server: usize) {
        _ = self.is_dropped[server].subscribe().wait_for(|&is_dropped| is_dropped).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_stay_in_their_zone_until_it_has_no_server() {
        let balancer = Balancer::new(vec![String::new(); 6], 3);
        let of_first_zone = || [0, 3, 6, 9].map(|sender| balancer.choose(sender, 0));
        assert_eq!([1, 2].map(|places| balancer.choose(0, places)), [3, 0]);
        assert_eq!(of_first_zone(), [0, 3, 0, 3]);
        balancer.drop_server(0);
        assert_eq!(of_first_zone(), [3; 4]);
        balancer.drop_server(3);
        assert_eq!(of_first_zone(), [4, 5, 1, 2]);
    }
}
