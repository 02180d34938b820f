//! Which players of the `population` workload are online.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use super::WorkloadConfig;
use crate::generator::RampProgress;

/// Sessions are numbered in the order of their logins since the Unix epoch.
#[derive(Clone, Copy)]
pub(super) struct Sessions {
    player_count: u64,
    /// Before a ramp multiplies it.
    online_count: u64,
    length: Duration,
}

impl Sessions {
    pub fn new(config: &WorkloadConfig) -> Self {
        let player_count = u64::from(config.players.get());
        let online_count =
            (player_count * u64::from(config.population.online_percent)).div_ceil(100);
        Self { player_count, online_count, length: config.population.session_length }
    }

    /// The sessions that have started and not ended. Neither bound ever decreases.
    pub fn get_active_range(self, time: SystemTime, ramp: RampProgress) -> Range<u64> {
        let time = time.duration_since(SystemTime::UNIX_EPOCH).expect("time is after 1970");
        let lengths = (time.as_secs_f64() + ramp.excess_seconds) / self.length.as_secs_f64();
        let count_sessions = |offset: f64| ((lengths + offset) * self.online_count as f64) as u64;
        count_sessions(ramp.decrease) - self.online_count..count_sessions(ramp.increase)
    }

    pub fn get_player(self, session: u64) -> u32 {
        (session % self.player_count) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::Ramp;

    #[test]
    fn online_players_and_their_turnover_follow_the_ramp() {
        let length = Duration::from_secs(100);
        let sessions = Sessions { player_count: 10_000, online_count: 1000, length };
        let ramp: Ramp = "1@10s,10@20s,10@30s,1@40s".parse().unwrap();
        let ranges = Vec::from_iter((0..=50).map(Duration::from_secs).map(|offset| {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000) + offset;
            sessions.get_active_range(time, ramp.get_progress(offset))
        }));
        assert!(ranges.is_sorted_by(|old, new| old.start <= new.start && old.end <= new.end));
        for (second, online_count, logout_count) in
            [(5, 1000, 10), (25, 10_000, 100), (45, 1000, 10)]
        {
            let Range { start, end } = ranges[second];
            assert!((end - start).abs_diff(online_count) <= 1, "second {second}");
            assert!((ranges[second + 1].start - start).abs_diff(logout_count) <= 1);
        }
    }
}
