//! A load that grows and shrinks during a run.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};

/// `FACTOR@TIME,...`. The factor is 1 at the end of the warm-up, changes linearly from each point to
/// the next, and stays at the last one.
#[derive(Clone, Debug, Default)]
pub struct Ramp {
    /// Offsets in seconds, which increase, with their factors.
    points: Vec<(f64, f64)>,
}

/// The course of a [`Ramp`] up to some offset.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RampProgress {
    /// The sum of all increases of the factor, and that of all decreases.
    pub increase: f64,
    pub decrease: f64,
    /// The integral of the factor's excess over 1.
    pub excess_seconds: f64,
}

impl RampProgress {
    pub fn get_factor(self) -> f64 {
        1.0 + self.increase - self.decrease
    }
}

impl Ramp {
    pub fn get_progress(&self, offset: Duration) -> RampProgress {
        let (mut progress, mut seconds) = (RampProgress::default(), 0.0);
        for &(end_seconds, end_factor) in &self.points {
            let elapsed_seconds = end_seconds.min(offset.as_secs_f64()) - seconds;
            if elapsed_seconds <= 0.0 {
                break;
            }
            let factor = progress.get_factor();
            let change = (end_factor - factor) * elapsed_seconds / (end_seconds - seconds);
            progress.increase += change.max(0.0);
            progress.decrease -= change.min(0.0);
            progress.excess_seconds += (factor + change / 2.0 - 1.0) * elapsed_seconds;
            seconds += elapsed_seconds;
        }
        progress.excess_seconds += (progress.get_factor() - 1.0) * (offset.as_secs_f64() - seconds);
        progress
    }

    pub fn get_max_factor(&self) -> f64 {
        self.points.iter().map(|&(_, factor)| factor).fold(1.0, f64::max)
    }
}

impl FromStr for Ramp {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut points = Vec::new();
        for point in text.split(',') {
            let (factor, time) =
                point.split_once('@').context("expected FACTOR@TIME,..., such as 1@1m,10@16m")?;
            let (factor, seconds): (f64, _) =
                (factor.parse()?, humantime::parse_duration(time)?.as_secs_f64());
            ensure!((0.001..=1000.0).contains(&factor), "FACTOR {factor} is not in 0.001..=1000");
            let last_seconds = points.last().map_or(0.0, |&(seconds, _)| seconds);
            ensure!(seconds > last_seconds, "TIME {time} is not after {last_seconds} s");
            points.push((seconds, factor));
        }
        Ok(Self { points })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_is_linear_between_points_and_constant_after_the_last() {
        let ramp: Ramp = "1@10s,9@20s,3@26s".parse().unwrap();
        for (seconds, factor, (increase, decrease, excess_seconds)) in [
            (0, 1.0, (0.0, 0.0, 0.0)),
            (10, 1.0, (0.0, 0.0, 0.0)),
            (15, 5.0, (4.0, 0.0, 10.0)),
            (23, 6.0, (8.0, 3.0, 59.5)),
            (36, 3.0, (8.0, 6.0, 90.0)),
        ] {
            let actual = ramp.get_progress(Duration::from_secs(seconds));
            assert_eq!(actual, RampProgress { increase, decrease, excess_seconds });
            assert_eq!(actual.get_factor(), factor);
        }
    }

    #[test]
    fn invalid_notation_is_refused() {
        for text in ["", "2", "2@", "0@1s", "NaN@1s", "2@0s", "2@5s,3@5s", "2@5s,"] {
            assert!(text.parse::<Ramp>().is_err(), "{text:?}");
        }
    }
}
