//! One of several recorders that share the load of a large cluster.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Context;
use tercet_bench::generator::Endpoint;
use tercet_bench::part::Part;
use tercet_resp::Value;

const CLOCK_SAMPLE_COUNT: usize = 50;
const CLOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// One in this many of a part's slots is also under the load of the previous part.
const SHARED_SLOT_DIVISOR: usize = 4;

#[derive(Clone, Debug, clap::Args)]
#[group(requires_all = ["part", "run_id", "clock_reference"])]
pub struct DistributedConfig {
    /// Load only this part of the slots, and the first quarter of the next part
    #[arg(long, value_name = "INDEX/COUNT", required = false)]
    pub part: Part,

    /// The same for all parts, and new for each run; it is part of every key
    #[arg(long, required = false)]
    pub run_id: u32,

    /// A compute node that stays up, against whose clock every part measures its own
    #[arg(long, value_name = "HOST:PORT", required = false)]
    pub clock_reference: String,
}

impl DistributedConfig {
    pub(super) fn select_slots(&self, slots: &[u16]) -> Vec<u16> {
        let (index, count) = (usize::from(self.part.index), usize::from(self.part.count));
        let shared_count = slots.len().div_ceil(count * SHARED_SLOT_DIVISOR);
        let end = (index + 1) * slots.len() / count + shared_count;
        slots[index * slots.len() / count..end.min(slots.len())].to_vec()
    }

    /// Bounds the reference clock's Unix time at `start_time`, in microseconds. Each reading was
    /// taken between its request and its reply.
    pub(super) fn measure_start_time(
        &self,
        endpoint: &Endpoint,
        start_time: Instant,
    ) -> anyhow::Result<RangeInclusive<i64>> {
        let mut connection = endpoint.connect_to(&self.clock_reference, CLOCK_TIMEOUT)?;
        let (mut earliest, mut latest) = (i64::MIN, i64::MAX);
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let call_time = start_time.elapsed().as_micros() as i64;
            let reply = connection.try_call(["TIME"])?;
            let return_time = start_time.elapsed().as_micros() as i64;
            let time = parse_time(&reply).with_context(|| format!("TIME returned {reply:?}"))?;
            (earliest, latest) = (earliest.max(time - return_time), latest.min(time - call_time));
        }
        anyhow::ensure!(earliest <= latest, "the clock of {} jumped", self.clock_reference);
        Ok(earliest..=latest)
    }
}

fn parse_time(reply: &Value) -> Option<i64> {
    let [seconds, microseconds] = reply.as_array()? else { return None };
    let parse_number = |value: &Value| value.as_str()?.parse::<i64>().ok();
    parse_number(seconds)?.checked_mul(1_000_000)?.checked_add(parse_number(microseconds)?)
}
