//! A consumer of the lines, written from `docs/changes.md`.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use tercet_resp::hash_slot;

use crate::contents::{Bytes, Contents, Key, round_score};

#[derive(Default)]
pub struct Replay {
    /// By slot, of the last transaction that was applied.
    lsns: BTreeMap<u64, u64>,
    transaction: Vec<Value>,
    pub repeat_count: usize,
    pub contents: Contents,
}

pub fn decode_text(text: &Value) -> Bytes {
    match text {
        Value::String(text) => text.clone().into_bytes(),
        _ => BASE64_STANDARD.decode(text["base64"].as_str().unwrap()).unwrap(),
    }
}

fn get_text(text: &Value) -> String {
    text.as_str().unwrap().to_owned()
}

fn iter_items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().unwrap().iter()
}

fn parse_id(id: &str) -> Vec<u64> {
    id.split('-').map(|number| number.parse().unwrap()).collect()
}

fn parse_document(text: &Value) -> Value {
    serde_json::from_str(text.as_str().unwrap()).unwrap()
}

fn apply_document_change(mut target: &mut Value, line: &Value) {
    let (mut steps, operation) =
        (Vec::from_iter(iter_items(&line["path"])), line["op"].as_str().unwrap());
    let removed_name = steps.pop_if(|_| operation == "remove_json");
    for step in steps {
        target = match step.as_u64() {
            Some(index) => &mut target[index as usize],
            None => &mut target[step.as_str().unwrap()],
        };
    }
    match (operation, target) {
        ("set_json", target) => *target = parse_document(&line["value"]),
        ("remove_json", Value::Object(members)) => {
            _ = members.remove(&get_text(removed_name.unwrap())).unwrap()
        }
        ("splice_json", Value::Array(elements)) => {
            let [offset, count] =
                ["offset", "count"].map(|name| line[name].as_u64().unwrap() as usize);
            elements.splice(
                offset..offset + count,
                iter_items(&parse_document(&line["value"])).cloned(),
            );
        }
        ("append_json", Value::String(text)) => text.push_str(line["value"].as_str().unwrap()),
        _ => panic!("the line does not fit its document: {line}"),
    }
}

fn add_value(key: &mut Key, value: &Value) {
    if key.value_type == "string" {
        key.string = decode_text(value);
        return;
    }
    if key.value_type == "ReJSON-RL" {
        key.document = parse_document(value);
        return;
    }
    for element in iter_items(value) {
        match &*key.value_type {
            "list" => key.list.push(decode_text(element)),
            "set" => _ = key.members.insert(decode_text(element), Default::default()),
            "hash" => {
                let state = (decode_text(&element["value"]), element["deadline_ms"].as_i64());
                key.members.insert(decode_text(&element["field"]), state);
            }
            "zset" => {
                let score = element["score"]
                    .as_f64()
                    .unwrap_or_else(|| get_text(&element["score"]).parse().unwrap());
                key.members.insert(decode_text(&element["member"]), (round_score(score), None));
            }
            "stream" => {
                let fields = iter_items(&element["fields"]).flat_map(iter_items).map(decode_text);
                key.last_id = get_text(&element["id"]);
                key.entries.push((key.last_id.clone(), fields.collect()));
                key.entries_added = key.entries_added.wrapping_add(1);
            }
            other => panic!("unknown type {other}"),
        }
    }
}

fn apply_group_change(key: &mut Key, line: &Value) {
    let (name, get_consumer) = (decode_text(&line["group"]), || decode_text(&line["consumer"]));
    let group = key.groups.entry(name.clone()).or_default();
    match line["op"].as_str().unwrap() {
        "set_group" => {
            group.last_delivered_id = get_text(&line["last_delivered_id"]);
            group.entries_read = line["entries_read"].as_i64();
        }
        "delete_group" => _ = key.groups.remove(&name),
        "set_consumer" => {
            group.consumers.insert(
                get_consumer(),
                (line["seen_ms"].as_i64().unwrap(), line["active_ms"].as_i64()),
            );
        }
        "delete_consumer" => {
            group.consumers.remove(&get_consumer()).unwrap();
            group.pending.retain(|_, entry| entry.0 != get_consumer());
        }
        "deliver" => {
            let [time_ms, count] =
                ["delivery_ms", "delivery_count"].map(|name| line[name].as_i64().unwrap());
            group.pending.extend(
                iter_items(&line["ids"]).map(|id| (get_text(id), (get_consumer(), time_ms, count))),
            );
        }
        "acknowledge" => {
            iter_items(&line["ids"]).for_each(|id| _ = group.pending.remove(&get_text(id)).unwrap())
        }
        _ => panic!("unknown operation: {line}"),
    }
}

fn apply_change(key: &mut Key, line: &Value) {
    let get_number = |name| line[name].as_u64().unwrap() as usize;
    let (value, is_front) = (&line["value"], line["side"] == "front");
    // The list operations below are those of its back.
    if is_front {
        key.list.reverse();
    }
    match line["op"].as_str().unwrap() {
        "put" | "add" => {
            assert_eq!(line["type"], key.value_type);
            add_value(key, value);
        }
        "remove" => iter_items(&line["members"])
            .for_each(|member| _ = key.members.remove(&decode_text(member))),
        "set_deadline" => key.deadline_ms = line["deadline_ms"].as_i64(),
        "set_range" => {
            let (offset, bytes) = (get_number("offset"), decode_text(value));
            key.string.resize(key.string.len().max(offset + bytes.len()), 0);
            key.string[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        "push" => key.list.extend(iter_items(value).map(decode_text)),
        "pop" => key.list.truncate(key.list.len() - get_number("count")),
        "set_element" => key.list[get_number("offset")] = decode_text(value),
        "insert_element" => key.list.insert(get_number("offset"), decode_text(value)),
        "remove_elements" => {
            let element = decode_text(value);
            let offsets = (0..key.list.len()).rev().filter(|&offset| key.list[offset] == element);
            Vec::from_iter(offsets.take(get_number("count")))
                .into_iter()
                .for_each(|offset| _ = key.list.remove(offset));
        }
        "remove_offsets" => iter_items(&line["offsets"])
            .for_each(|offset| _ = key.list.remove(offset.as_u64().unwrap() as usize)),
        "delete_entry" => {
            let id = get_text(&line["id"]);
            key.entries.retain(|entry| entry.0 != id);
            if parse_id(&id) > parse_id(&key.max_deleted_id) {
                key.max_deleted_id = id;
            }
        }
        "trim" => _ = key.entries.drain(..get_number("count")),
        "set_stream_info" => {
            [key.last_id, key.max_deleted_id] =
                ["last_id", "max_deleted_id"].map(|name| get_text(&line[name]));
            key.entries_added = get_number("entries_added") as i64;
        }
        name if name.ends_with("_json") => apply_document_change(&mut key.document, line),
        _ => apply_group_change(key, line),
    }
    if is_front {
        key.list.reverse();
    }
}

impl Replay {
    /// An unfinished last line is left out.
    pub fn from_text(text: &str) -> Self {
        let mut replay = Self::default();
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            if line.ends_with("{\"op\":\"resume\"}\n") {
                replay.transaction.clear();
            } else {
                replay.add_line(serde_json::from_str(line).unwrap());
            }
        }
        replay
    }

    fn add_line(&mut self, line: Value) {
        if line["index"] == 0 {
            assert!(
                self.transaction.iter().all(|line| line["snapshot"] == true),
                "a transaction has no end"
            );
            self.transaction.clear();
        }
        assert_eq!(line["index"], self.transaction.len());
        let [slot, lsn] = ["slot", "lsn"].map(|name| line[name].as_u64().unwrap());
        assert!(
            self.transaction
                .iter()
                .take(1)
                .all(|first| first["slot"] == slot && first["lsn"] == lsn)
        );
        let is_last = line["end"].as_bool().unwrap();
        self.transaction.push(line);
        if !is_last {
            return;
        }
        let lines = std::mem::take(&mut self.transaction);
        if self.lsns.get(&slot) >= Some(&lsn) {
            self.repeat_count += 1;
            return;
        }
        // A slot without a transaction has no keys, and most slots are empty.
        let is_empty = self.lsns.insert(slot, lsn).is_none();
        for line in lines {
            if line["op"] == "clear" {
                if !is_empty {
                    self.contents.retain(|key, _| u64::from(hash_slot(key)) != slot);
                }
                continue;
            }
            let name = decode_text(&line["key"]);
            assert_eq!(u64::from(hash_slot(&name)), slot);
            if line["op"] == "delete" {
                self.contents.remove(&name);
                continue;
            }
            if line["op"] == "put" {
                let mut key = Key {
                    value_type: get_text(&line["type"]),
                    deadline_ms: line["deadline_ms"].as_i64(),
                    ..Key::default()
                };
                if key.value_type == "stream" {
                    [key.last_id, key.max_deleted_id] = ["0-0"; 2].map(String::from);
                }
                self.contents.insert(name.clone(), key);
            }
            apply_change(
                self.contents.get_mut(&name).unwrap_or_else(|| panic!("no key: {line}")),
                &line,
            );
        }
    }
}
