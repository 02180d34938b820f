//! The commands on all of a node's slots, while slots move and memory is short.

mod concurrent_writes;
mod memory_limit;
mod slot_moves;

use std::collections::BTreeSet;

use tercet_testkit::{Connection, Value};

type Keys = BTreeSet<String>;

fn collect_keys(array: &Value) -> Keys {
    let keys = array.as_array().unwrap_or_else(|| panic!("expected keys, got {array:?}"));
    keys.iter().map(|key| key.as_str().unwrap().to_owned()).collect()
}

/// The scan of one node.
struct NodeScan {
    connection: Connection,
    /// `None` at the end.
    cursor: Option<i64>,
}

impl NodeScan {
    fn open(address: &str) -> Self {
        Self { connection: Connection::open(address).unwrap(), cursor: Some(0) }
    }

    fn read_page(&mut self) -> Keys {
        let reply =
            self.connection.call(["SCAN", &self.cursor.unwrap().to_string(), "COUNT", "50"]);
        let Some([cursor, keys]) = reply.as_array() else { panic!("SCAN returned {reply:?}") };
        self.cursor = cursor.as_integer().filter(|&cursor| cursor != 0);
        collect_keys(keys)
    }

    fn read_rest(&mut self) -> Keys {
        std::iter::from_fn(|| self.cursor.map(|_| self.read_page())).flatten().collect()
    }
}
