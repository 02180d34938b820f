use tercet_golden::Golden;

use crate::format::{Checkpoint, Extension, Item, Manifest};

#[test]
fn golden_backup() {
    Golden::default()
        .add_stored::<Item>("item")
        .add_stored::<Manifest>("manifest")
        .add_stored::<Extension>("manifest extension")
        .add_stored::<Checkpoint>("checkpoint")
        .add_bytes("empty manifest", &Manifest::default().encode().unwrap())
        .check_file("backup");
}
