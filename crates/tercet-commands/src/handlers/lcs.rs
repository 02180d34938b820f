//! LCS: the longest common subsequence of two strings.

use tercet_data::{MAX_STRING_BYTES, ValueView};

use crate::arguments::Options;
use crate::{CommandError, CommandResult, Context};

pub(crate) fn execute_lcs(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let mut strings: [&[u8]; 2] = [b"", b""];
    for (string, value) in
        strings.iter_mut().zip(context.transaction.get_values([arguments[1], arguments[2]])?)
    {
        match value {
            None => {}
            Some(ValueView::String(bytes)) => *string = bytes,
            Some(_) => return Err("The specified keys must contain string values".into()),
        }
    }
    let [left, right] = strings;

    let (mut returns_length, mut returns_indexes, mut includes_match_length) =
        (false, false, false);
    let mut min_match_length = 0;
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"LEN" => returns_length = true,
            b"IDX" => returns_indexes = true,
            b"WITHMATCHLEN" => includes_match_length = true,
            b"MINMATCHLEN" => min_match_length = options.take_integer()?.max(0) as usize,
            _ => return Err(CommandError::Syntax),
        }
    }
    if returns_length && returns_indexes {
        return Err("If you want both the length and indexes, please just use IDX.".into());
    }
    if (left.len() + 1) * (right.len() + 1) > MAX_STRING_BYTES / size_of::<u32>() {
        return Err(
            "Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len".into()
        );
    }

    let positions = find_common_positions(left, right);
    let reply = &mut context.reply;
    if returns_length {
        reply.write_count(positions.len());
    } else if returns_indexes {
        let runs = positions
            .chunk_by(|later, earlier| *later == earlier.map(|index| index + 1))
            .filter(|run| run.len() >= min_match_length);
        reply.write_map_header(2);
        reply.write_bulk("matches");
        reply.write_array_header(runs.clone().count());
        for run in runs {
            reply.write_array_header(2 + usize::from(includes_match_length));
            for last_index in run[0] {
                reply.write_array_header(2);
                reply.write_count(last_index + 1 - run.len());
                reply.write_count(last_index);
            }
            if includes_match_length {
                reply.write_count(run.len());
            }
        }
        reply.write_bulk("len");
        reply.write_count(positions.len());
    } else {
        reply.write_bulk(positions.iter().rev().map(|&[index, _]| left[index]).collect::<Vec<_>>());
    }
    Ok(())
}

/// Returns the index in each string of each byte of the subsequence, last byte first.
fn find_common_positions(left: &[u8], right: &[u8]) -> Vec<[usize; 2]> {
    // The size limit keeps the shorter string, and so each length, below 2^16.
    let width = right.len() + 1;
    let mut lengths = vec![0u16; (left.len() + 1) * width];
    for (row, left_byte) in left.iter().enumerate() {
        let (previous_row, current_row) = lengths[row * width..].split_at_mut(width);
        let mut length = 0;
        for ((right_byte, above), cell) in
            right.iter().zip(previous_row.windows(2)).zip(&mut current_row[1..])
        {
            length = if left_byte == right_byte { above[0] + 1 } else { above[1].max(length) };
            *cell = length;
        }
    }
    let mut positions = Vec::new();
    let (mut row, mut column) = (left.len(), right.len());
    while row > 0 && column > 0 {
        if left[row - 1] == right[column - 1] {
            (row, column) = (row - 1, column - 1);
            positions.push([row, column]);
        } else if lengths[(row - 1) * width + column] > lengths[row * width + column - 1] {
            row -= 1;
        } else {
            column -= 1;
        }
    }
    positions
}
