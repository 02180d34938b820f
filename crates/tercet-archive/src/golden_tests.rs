use tercet_golden::Golden;

use crate::format::{Checkpoint, Extension, Manifest};
use crate::stored::Item;

#[test]
fn golden_backup() {
    let (extension, lsn_index) = (Some(Extension::default()), Some(vec![7, 300]));
    let indexed_manifest =
        Manifest { extension, lsn_index, is_time_disputed: true, ..Manifest::default() };
    Golden::default()
        .add_stored::<Item>("item")
        .add_stored::<Manifest>("manifest")
        .add_stored::<Extension>("manifest extension")
        .add_stored::<Checkpoint>("checkpoint")
        .add_bytes("empty manifest", &Manifest::default().encode().unwrap())
        .add_bytes("manifest of format 3", &indexed_manifest.encode().unwrap())
        .check_file("backup");
}
