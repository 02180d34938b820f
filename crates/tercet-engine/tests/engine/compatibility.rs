//! `tests/data/format-N` is a data directory written by format version N. It is never rewritten.

use std::path::{Path, PathBuf};

use tercet_data::effect::Opcode;
use tercet_data::hash_member;
use tercet_engine::fs::LocalFileSystem;
use tercet_engine::{EngineConfig, EngineError, FORMAT_VERSION};
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, HashRange, Incarnation};

use crate::support::*;

fn get_fixture_path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/format-{version}"))
}

fn open_node(path: impl AsRef<Path>) -> Result<TestNode<LocalFileSystem>, EngineError> {
    let config = EngineConfig {
        segment_bytes: 16 << 10,
        block_bytes: 256,
        checkpoint_min_tail_bytes: u64::MAX,
        ..EngineConfig::minimal()
    };
    TestNode::open(LocalFileSystem::new(path).unwrap(), config)
}

fn copy_fixture(version: u32) -> tempfile::TempDir {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for entry in std::fs::read_dir(get_fixture_path(version)).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

/// The payloads in the checkpoint, in a level-0 run, and only in the WAL.
fn create_payloads() -> [Vec<u8>; 3] {
    let board = encode_effects("board", |encoder| {
        encoder.put_empty_value(Opcode::PutSortedSet, Some(1000));
        (0..200).for_each(|index| {
            encoder.set_score(format!("player:{index}").as_bytes(), index.into())
        });
    });
    let inventory = encode_effects("inventory", |encoder| {
        encoder.put_empty_value(Opcode::PutHash, None);
        encoder.set_field(b"sword", b"1", None);
    });
    [
        [board, inventory, encode_set("session", b"old")].concat(),
        encode_effects("board", |encoder| encoder.remove_member(b"player:7")),
        encode_set("session", b"new"),
    ]
}

#[test]
#[ignore = "run once for each new format version"]
fn write_fixture() {
    let path = get_fixture_path(FORMAT_VERSION);
    assert!(!path.exists(), "{} already exists", path.display());
    let mut node = open_node(path).unwrap();
    for payload in create_payloads() {
        node.engine.request_flush();
        while node.engine.run_flush_step(&mut |_| {}).unwrap()
            || node.engine.run_compaction_step(&mut |_| {}).unwrap()
        {}
        node.commit(1, [payload]).unwrap();
    }
    let writes = [
        LogWrite::Append(create_record(1, Epoch(1), 5, &encode_set("session", b"truncated"))),
        LogWrite::Fence { slot: 1, epoch: Epoch(2), incarnation: Incarnation(9) },
        LogWrite::Truncate { slot: 1, last_lsn: 4 },
        LogWrite::Append(create_record(1, Epoch(2), 5, &[])),
    ];
    node.writer.write(&writes).unwrap();
}

fn check_fixture_contents(node: &TestNode<LocalFileSystem>) {
    let state = node.engine.get_log_state(1);
    assert_eq!((state.promised_epoch, state.promised_incarnation), (Epoch(2), Incarnation(9)));
    assert_eq!((state.commit_lsn, state.last_lsn, state.history.last_epoch()), (4, 5, Epoch(2)));
    let expected = build_keyspace(&create_payloads().concat());
    assert_eq!(node.read_keyspace(1).unwrap(), expected);
    let read_key = |key: &str, member_range| {
        let request = create_request(1, select_key(key, member_range));
        let mut keyspace = build_keyspace(&node.scan(request).unwrap().effects);
        assert_eq!(
            build_keyspace(&collect_fetch(&node.engine, request).unwrap().effects),
            keyspace
        );
        keyspace.remove(key.as_bytes())
    };
    for key in ["board", "inventory", "session", "absent"] {
        assert_eq!(read_key(key, HashRange::ALL).as_ref(), expected.get(key.as_bytes()));
    }
    for member in (0..210).map(|index| format!("player:{index}").into_bytes()) {
        let hash = hash_member(HASHER.hash_key(b"board"), &member);
        let (_, members) = read_key("board", HashRange { first: hash, last: hash }).unwrap();
        assert_eq!(members.get(&member), expected[&b"board"[..]].1.get(&member));
    }
}

#[test]
fn opens_every_format_and_rewrites_old_runs() {
    for version in 1..=FORMAT_VERSION {
        let directory = copy_fixture(version);
        let node = open_node(&directory).unwrap();
        check_fixture_contents(&node);
        node.run_background_steps().unwrap();
        drop(node);
        check_fixture_contents(&open_node(&directory).unwrap());
        for entry in std::fs::read_dir(&directory).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("run-") {
                let contents = std::fs::read(entry.path()).unwrap();
                assert_eq!(contents[contents.len() - 12..][..4], FORMAT_VERSION.to_le_bytes());
            }
        }
    }
}

#[test]
fn refuses_unknown_format_version_and_changes_nothing() {
    let directory = copy_fixture(1);
    let path = directory.path().join("manifest");
    let mut manifest = std::fs::read(&path).unwrap();
    manifest[8..12].copy_from_slice(&99u32.to_le_bytes());
    let end = 16 + u32::from_le_bytes(manifest[12..16].try_into().unwrap()) as usize;
    let checksum = crc_fast::crc32_iscsi(&manifest[8..end]);
    manifest[4..8].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(&path, &manifest).unwrap();

    let message = open_node(&directory).err().unwrap().to_string();
    assert_eq!(
        message,
        format!(
            "manifest has format version 99, but this release supports only versions 1 to {FORMAT_VERSION}"
        )
    );
    assert_eq!(std::fs::read(&path).unwrap(), manifest);
}
