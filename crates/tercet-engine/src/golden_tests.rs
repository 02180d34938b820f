//! The postcard parts of the files. `tests/data` has whole directories, which cover the rest.

use tercet_golden::Golden;
use tercet_log::Slot;
use tercet_log::durable::Obligation;

use crate::FORMAT_VERSION;
use crate::catalog::{Manifest, StoredSlot};
use crate::hot::StoredCopy;
use crate::run::{BlockHandle, SectionContents, SectionHeader};
use crate::selection::IndexKey;
use crate::wal::EntryHeader;

#[test]
fn golden_engine_files() {
    Golden::default()
        .add_stored::<Manifest>("manifest")
        .add_stored::<Vec<StoredSlot>>("state file")
        .add_stored::<EntryHeader>("WAL entry")
        .add_stored::<Option<(Slot, Obligation)>>("witness entry")
        .add_stored::<(BlockHandle, Vec<(SectionHeader, SectionContents)>)>("run directory")
        .add_stored::<IndexKey>("index key of format 1")
        .add_stored::<StoredCopy>("index of a hot copy")
        .add_bytes("format version", &FORMAT_VERSION.to_le_bytes())
        .check_file("engine-files");
}
