//! Each command family, directly, in MULTI and from Lua. A read is compared with the peers without
//! persistence, and a write with the durable peers.

mod families;
mod listeners;
mod ratios;

use anyhow::ensure;
use tercet_testkit::DEFAULT_TIMEOUT;

use self::families::{FAMILIES, FUNCTION_LIBRARY, Family};
use self::listeners::{Listener, start_listeners};
pub(super) use self::ratios::format_ratios;
use super::SuiteConfig;
use crate::experiment::Experiment;
use crate::experiment::System::{self, *};
use crate::report::Report;
use crate::testbed::Testbed;

const COMMON_FLAGS: &str = "--compute-nodes 1 --storage-nodes 3 --compute-threads 1 \
    --threads 2 --connections 50 --pipeline 16 --warmup 50ms --duration 250ms";
const SYSTEMS: [System; 5] = [Tercet, ValkeyMemory, RedisMemory, ValkeyDurable, RedisDurable];
/// A case whose first ratio is lower is measured three times, and the medians count.
const MIN_CONCLUSIVE_RATIO: f64 = 1.1;

/// One case on one system.
struct Measurement {
    case_name: String,
    system_index: usize,
    experiment: Experiment,
}

/// Returns the template that runs `command` in `mode`, if Redis allows that.
fn wrap_command(mode: &str, command: &str) -> Option<String> {
    match mode {
        "multi" => Some(format!("MULTI ; {command} ; EXEC")),
        _ if command.contains(" ; ") => None,
        "lua" if command.starts_with("FCALL") || command.starts_with("SCAN") => None,
        "lua" => Some(format!("EVALSHA \"return redis.call(unpack(ARGV))\" 1 KEY {command}")),
        _ => Some(command.to_owned()),
    }
}

/// Returns the name and the `--command` flags of each case that `system` runs.
fn list_cases(family: &Family, size_name: &str, system: System) -> Vec<(String, String)> {
    let kinds = [("read", family.reads), ("write", family.writes)];
    let kinds = match system {
        Tercet => &kinds[..],
        ValkeyMemory | RedisMemory => &kinds[..1],
        _ => &kinds[1..],
    };
    let mut cases = Vec::new();
    for &(kind, commands) in kinds {
        for command in commands {
            let command_name = command.split(' ').next().unwrap_or_default();
            for mode in ["direct", "multi", "lua"] {
                let format_flag =
                    |part| Some(format!(" --command '{}'", wrap_command(mode, part)?));
                if let Some(flags) = command.split(" & ").map(format_flag).collect() {
                    let name = format!("{kind}/{}/{command_name}/{size_name}/{mode}", family.name);
                    cases.push((name, flags));
                }
            }
        }
    }
    cases
}

/// Returns the selected measurements of one data set, ordered by system.
fn list_measurements(
    config: &SuiteConfig,
    family: &Family,
    (size_name, size_flags): (&str, &str),
) -> anyhow::Result<Vec<Measurement>> {
    let setup_flags: String =
        family.setup.iter().map(|text| format!(" --setup '{text}'")).collect();
    let mut measurements = Vec::new();
    for (system_index, system) in SYSTEMS.into_iter().enumerate() {
        for (case_name, flags) in list_cases(family, size_name, system) {
            let flags = format!("{COMMON_FLAGS} {size_flags}{setup_flags}{flags}");
            let label = format!("{case_name} {}", system.get_name());
            if config.is_selected(&case_name, system)
                && let Some(experiment) =
                    config.build_experiment(&label, &flags.replace("KEY", "{<key>}"))?
            {
                measurements.push(Measurement { case_name, system_index, experiment });
            }
        }
    }
    Ok(measurements)
}

pub(super) fn run_cases(
    config: &SuiteConfig,
    add_result: &mut impl FnMut(String, anyhow::Result<Vec<Report>>),
) -> anyhow::Result<()> {
    let mut testbeds = SYSTEMS.map(|_| None::<Box<dyn Testbed>>);
    for (family, size) in FAMILIES.iter().flat_map(|family| family.sizes.map(|size| (family, size)))
    {
        let measurements = list_measurements(config, family, size)?;
        let mut listeners = SYSTEMS.map(|_| Vec::new());
        for group in measurements.chunk_by(|left, right| left.system_index == right.system_index) {
            let Measurement { system_index, experiment, .. } = &group[0];
            let system = SYSTEMS[*system_index];
            let testbed = match &mut testbeds[*system_index] {
                Some(testbed) => testbed,
                absent => absent.insert(experiment.start_testbed(system)?),
            };
            reset_cluster(system, &**testbed)?;
            experiment.preload(system, &**testbed)?;
            let address = &testbed.get_endpoint().addresses[0];
            listeners[*system_index] =
                start_listeners(address, family.name, experiment.workload.keys.get())?;
        }
        // Writes change the data, and the peers without persistence run none.
        let (reads, writes) = (measurements.into_iter())
            .partition::<Vec<_>, _>(|measurement| measurement.case_name.starts_with("read/"));
        for measurements in [reads, writes] {
            run_rounds(measurements, &mut testbeds, &listeners, add_result);
        }
    }
    Ok(())
}

fn run_rounds(
    mut measurements: Vec<Measurement>,
    testbeds: &mut [Option<Box<dyn Testbed>>],
    listeners: &[Vec<Listener>],
    add_result: &mut impl FnMut(String, anyhow::Result<Vec<Report>>),
) {
    for round in 0..3 {
        let mut reports = Vec::new();
        for Measurement { case_name, system_index, experiment } in &measurements {
            let system = SYSTEMS[*system_index];
            let label = format!("{case_name} {}", system.get_name());
            let testbed = testbeds[*system_index].as_deref_mut().expect("it was started");
            let result = experiment.measure(system, testbed).and_then(|report| {
                ensure!(report.summary.failure_count == 0, "{}", report.format_details());
                let has_listeners = listeners[*system_index].iter().all(Listener::is_connected);
                ensure!(has_listeners, "the server closed a subscriber's connection");
                reports.push(Report { label: label.clone(), ..report.clone() });
                Ok(vec![report])
            });
            add_result(label, result);
        }
        if round == 0 {
            let cases = ratios::compare_cases(&reports);
            measurements.retain(|Measurement { case_name, .. }| {
                let case = cases.iter().find(|case| case.name == case_name);
                case.is_some_and(|case| case.ratio < MIN_CONCLUSIVE_RATIO)
            });
        }
    }
}

/// Removes the previous family's data and settings, and loads the function library.
fn reset_cluster(system: System, testbed: &dyn Testbed) -> anyhow::Result<()> {
    let endpoint = testbed.get_endpoint();
    let commands: [&[&str]; 3] = [
        &["FLUSHALL", "SYNC"],
        &["CONFIG", "SET", "notify-keyspace-events", ""],
        &["FUNCTION", "LOAD", "REPLACE", FUNCTION_LIBRARY],
    ];
    // Valkey accepts messages of 1 KB faster than it sends them, and would close the subscriber.
    let peer_command: &[_] = &["CONFIG", "SET", "client-output-buffer-limit", "pubsub 0 0 0"];
    for command in commands.into_iter().chain((system != Tercet).then_some(peer_command)) {
        let reply = endpoint.query_any(|connection| connection.try_call(command))?;
        ensure!(reply.as_error().is_none(), "{} failed: {reply:?}", command[0]);
    }
    if matches!(system, ValkeyDurable | RedisDurable) {
        // Automatic rewrites are off, so the files would otherwise fill the disk.
        for address in &endpoint.addresses {
            endpoint.connect_to(address, DEFAULT_TIMEOUT)?.try_call(["BGREWRITEAOF"])?;
        }
    }
    Ok(())
}
