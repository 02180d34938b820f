//! The file of `--lsn-file`: where each slot's log ended at an import's cut-over. Its first line has
//! the cluster's ID, and each further line has the LSN of one slot.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tercet_backup::Source;
use tercet_resp::SLOT_COUNT;

fn format_header(source: &Source) -> String {
    format!("LSNs of Tercet cluster {}", source.cluster_id)
}

/// No write may be in progress.
pub async fn write_lsn_file(path: &Path, source: &Source) -> Result<()> {
    let lines: String =
        source.read_last_lsns().await?.values().map(|lsn| format!("{lsn}\n")).collect();
    std::fs::write(path, format!("{}\n{lines}", format_header(source)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the LSNs by slot.
pub fn read_lsn_file(path: &Path, source: &Source) -> Result<Vec<u64>> {
    let read = || {
        let (text, header) = (std::fs::read_to_string(path)?, format_header(source));
        let mut lines = text.lines();
        ensure!(lines.next() == Some(&header), "its first line is not {header:?}");
        let lsns = lines.map(str::parse).collect::<Result<Vec<_>, _>>()?;
        ensure!(lsns.len() == usize::from(SLOT_COUNT) && text.ends_with('\n'), "it is truncated");
        Ok(lsns)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
