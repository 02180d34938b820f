//! Writes a continuous backup without a cluster, for timing `tercet inspect`. Half of it is a snapshot of
//! players with ten keys each, and half the log of random overwrites. The values are incompressible.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Parser;
use rand::RngExt;
use tercet_archive::format::{
    Extension, Frame, Manifest, SlotGroup, format_backup_name, format_data_path,
    format_manifest_path, get_slot_group,
};
use tercet_archive::{Item, Location, LocationArgs, LogRecord, Position};
use tercet_data::effect::EffectEncoder;
use tercet_log::{SLOT_COUNT, SlotRange};
use tercet_resp::hash_slot;

/// 2027-01-08T00:00:00Z.
const START_MS: u64 = 1_799_366_400_000;
const INCREMENT_INTERVAL_MS: u64 = 2000;
const KEYS_PER_PLAYER: usize = 10;
const VALUE_BYTES: usize = 256;
/// With its name and framing, compressed.
const STORED_KEY_BYTES: usize = 272;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    location: LocationArgs,

    #[arg(long, default_value_t = 10.0)]
    gigabytes: f64,

    /// The default is six hours, after which a continuous backup starts a new one
    #[arg(long, default_value_t = 10_800)]
    increment_count: usize,
}

fn append_write(effects: &mut Vec<u8>, player: usize, key_index: usize) {
    let (key, mut value) = (format!("{{player:{player}}}:{key_index}"), [0; VALUE_BYTES]);
    rand::rng().fill(&mut value[..]);
    EffectEncoder::new(effects, 0, key.as_bytes()).put_string(&value, None);
}

async fn write_object(
    location: &Location,
    increment: usize,
    index: u32,
    items: Vec<Item>,
) -> Result<Vec<Frame>> {
    let (mut groups, mut object) = (BTreeMap::<SlotGroup, Vec<u8>>::new(), Vec::new());
    for item in items {
        let output = groups.entry(get_slot_group(item.slot())).or_default();
        item.encode(true, output);
    }
    let frames =
        groups.into_iter().map(|(group, items)| Frame::encode(group, &items, index, &mut object));
    let frames = frames.collect();
    location
        .write_object(&format_data_path(&format_backup_name(START_MS), increment, index), object)
        .await?;
    frames
}

async fn write_manifest(location: &Location, increment: usize, frames: Vec<Frame>) -> Result<()> {
    let time_ms = START_MS + increment as u64 * INCREMENT_INTERVAL_MS;
    let manifest = Manifest {
        start_ms: time_ms,
        end_ms: time_ms,
        has_snapshots: increment == 0,
        frames,
        extension: Some(Extension { metadata_confirmed_ms: time_ms, ..Extension::default() }),
        lsn_index: Some(Vec::new()),
        ..Manifest::default()
    };
    location
        .write_object(
            &format_manifest_path(&format_backup_name(START_MS), increment),
            manifest.encode()?,
        )
        .await
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let location = Location::open(&arguments.location, true)?;
    let key_count = (arguments.gigabytes * 0.5e9) as usize / STORED_KEY_BYTES;
    let find_slot = |player: usize| hash_slot(format!("player:{player}").as_bytes());
    let (player_count, mut players) = (key_count / KEYS_PER_PLAYER, vec![Vec::new(); SLOT_COUNT]);
    (0..player_count).for_each(|player| players[usize::from(find_slot(player))].push(player));

    let mut frames = Vec::new();
    for (index, slots) in (0..).zip(Vec::from_iter(SlotRange::ALL.iter()).chunks(64)) {
        let mut items = Vec::new();
        for &slot in slots {
            let (mut effects, position) = (Vec::new(), Position { lsn: 0, epoch: None });
            for &player in &players[usize::from(slot)] {
                (0..KEYS_PER_PLAYER)
                    .for_each(|key_index| append_write(&mut effects, player, key_index));
            }
            let effects = Item::Effects { slot, effects: effects.into() };
            items.extend([
                Item::SnapshotStart { slot },
                effects,
                Item::SnapshotEnd { slot, position },
            ]);
        }
        frames.extend(write_object(&location, 0, index, items).await?);
    }
    write_manifest(&location, 0, frames).await?;

    let mut lsns = vec![0; SLOT_COUNT];
    for increment in 1..=arguments.increment_count {
        let create_record = |_| {
            let (player, mut effects) = (rand::random_range(0..player_count), Vec::new());
            append_write(&mut effects, player, rand::random_range(0..KEYS_PER_PLAYER));
            let slot = find_slot(player);
            lsns[usize::from(slot)] += 1;
            let position = Position { lsn: lsns[usize::from(slot)], epoch: None };
            let timestamp_ms = START_MS + increment as u64 * INCREMENT_INTERVAL_MS;
            Item::Record(LogRecord { slot, position, timestamp_ms, effects: effects.into() })
        };
        let items = (0..key_count / arguments.increment_count).map(create_record).collect();
        let frames = write_object(&location, increment, 0, items).await?;
        write_manifest(&location, increment, frames).await?;
    }
    Ok(())
}
