//! The mapping from keys to cluster slots.

use std::sync::LazyLock;

/// The number of slots in a cluster.
pub const SLOT_COUNT: u16 = 16384;

/// CRC-16/XMODEM. `CRC_TABLES[n][byte]` is the checksum of `byte` followed by `n` zero bytes.
/// Hash tags are a few bytes long, too short to amortize the setup of a SIMD implementation.
static CRC_TABLES: [[u16; 256]; 4] = {
    let mut tables = [[0; 256]; 4];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = (byte as u16) << 8;
        let mut bit = 0;
        while bit < 32 {
            crc = (crc << 1) ^ if crc & 0x8000 == 0 { 0 } else { 0x1021 };
            tables[bit / 8][byte] = crc;
            bit += 1;
        }
        byte += 1;
    }
    tables
};

/// Returns the part of `key` that selects its slot: the first `{tag}` if not empty, else `key`.
#[inline]
pub fn get_hash_tag(key: &[u8]) -> &[u8] {
    let Some(open_index) = key.iter().position(|&byte| byte == b'{') else {
        return key;
    };
    let suffix = &key[open_index + 1..];
    match suffix.iter().position(|&byte| byte == b'}') {
        None | Some(0) => key,
        Some(length) => &suffix[..length],
    }
}

/// The key in which an export keeps its position in `slot`.
pub fn format_export_marker_key(slot: u16) -> String {
    format!("tercet-export:{{{}}}", find_slot_tag(slot))
}

/// Returns the standby's role ID in the value of a marker key, unless the slot holds only a part of a copy.
/// `tercet-export` has the format.
pub fn parse_complete_marker(marker: &[u8]) -> Option<u64> {
    let mut words = str::from_utf8(marker).ok()?.split(' ');
    let role_id = u64::from_str_radix(words.next()?, 16).ok()?;
    (!words.nth(1)?.starts_with("partial-")).then_some(role_id)
}

/// Returns the smallest positive number whose decimal form hashes to `slot`.
pub fn find_slot_tag(slot: u16) -> u32 {
    static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
        let (mut tags, mut tag, mut remaining_count) = (vec![0; SLOT_COUNT.into()], 0, SLOT_COUNT);
        while remaining_count > 0 {
            tag += 1;
            let slot = usize::from(hash_slot(itoa::Buffer::new().format(tag).as_bytes()));
            if tags[slot] == 0 {
                (tags[slot], remaining_count) = (tag, remaining_count - 1);
            }
        }
        tags
    });
    TAGS[usize::from(slot)]
}

/// Returns the slot of `key`, which is less than [`SLOT_COUNT`].
#[inline]
pub fn hash_slot(key: &[u8]) -> u16 {
    let (chunks, remainder) = get_hash_tag(key).as_chunks::<4>();
    let mut crc = 0u16;
    for chunk in chunks {
        crc = CRC_TABLES[3][usize::from(chunk[0] ^ (crc >> 8) as u8)]
            ^ CRC_TABLES[2][usize::from(chunk[1] ^ crc as u8)]
            ^ CRC_TABLES[1][usize::from(chunk[2])]
            ^ CRC_TABLES[0][usize::from(chunk[3])];
    }
    for byte in remainder {
        crc = (crc << 8) ^ CRC_TABLES[0][usize::from(byte ^ (crc >> 8) as u8)];
    }
    crc % SLOT_COUNT
}
