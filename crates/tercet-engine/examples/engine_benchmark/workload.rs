use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tercet_data::effect::{EffectEncoder, Opcode};
use tercet_data::{End, KeyHasher, SlotTable};
use tercet_log::Slot;

pub const HASHER: KeyHasher = KeyHasher::new(1);
pub const LARGE_KEY: &[u8] = b"{board}:global";
const PLAYER_COUNT: u64 = 1_000_000;
const MEMBER_COUNT: u64 = 5_000_000;
const LIST_LENGTH: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Workload {
    /// Sessions, inventories and a leaderboard of Zipf-distributed players, in 8,192 slots.
    Game,
    /// Distinct keys with 100-byte incompressible values, in one slot.
    Distinct,
    /// Zipf overwrites of such keys.
    Overwrites,
    /// Score updates of one sorted set of 5M members.
    SortedSet,
    /// Pushes and pops on one queue of 1M elements.
    List,
}

impl Workload {
    pub fn slot_count(self) -> Slot {
        if self == Self::Game { 8192 } else { 1 }
    }

    pub fn has_one_key(self) -> bool {
        matches!(self, Self::SortedSet | Self::List)
    }

    pub fn get_slot(self, player: u64) -> Slot {
        (player % u64::from(self.slot_count())) as Slot
    }
}

pub fn format_session_key(player: u64) -> String {
    format!("{{p{player:08}}}:session")
}

pub struct Generator {
    workload: Workload,
    random: SmallRng,
    record_count: u64,
    list_table: SlotTable,
    has_inventory: Vec<bool>,
}

fn create_encoder<'a>(payload: &'a mut Vec<u8>, key: &'a [u8]) -> EffectEncoder<'a> {
    EffectEncoder::new(payload, HASHER.hash_key(key), key)
}

impl Generator {
    pub fn new(workload: Workload, seed: u64) -> Self {
        Self {
            workload,
            random: SmallRng::seed_from_u64(seed),
            record_count: 0,
            list_table: SlotTable::new(HASHER),
            has_inventory: vec![false; PLAYER_COUNT as usize],
        }
    }

    /// Appends the next record's effects to `payload`, and returns its slot.
    pub fn generate_payload(&mut self, payload: &mut Vec<u8>) -> Slot {
        let index = self.record_count;
        self.record_count += 1;
        // A log-uniform rank approximates Zipf with exponent 1.
        let player = (PLAYER_COUNT as f64).powf(self.random.random()) as u64 - 1;
        match (self.workload, self.random.random_range(0..4)) {
            (Workload::Game | Workload::SortedSet, _) if index == 0 => {
                create_encoder(payload, LARGE_KEY).put_empty_value(Opcode::PutSortedSet, None);
                return 0;
            }
            (Workload::Game, 0) => {
                self.set_score(player, payload);
                return 0;
            }
            (Workload::Game, 1) => self.set_item(player, payload),
            (Workload::Game, _) => self.set_session::<256>(player, payload),
            (Workload::Distinct, _) => self.set_session::<100>(index, payload),
            (Workload::Overwrites, _) => self.set_session::<100>(player, payload),
            (Workload::SortedSet, _) => {
                let member = self.random.random_range(0..MEMBER_COUNT);
                self.set_score(if index <= MEMBER_COUNT { index - 1 } else { member }, payload);
            }
            (Workload::List, _) => {
                let mut transaction = self.list_table.begin(0, payload);
                let mut list = transaction.write_list(LARGE_KEY).expect("the key is a list");
                match index < LIST_LENGTH || index.is_multiple_of(2) {
                    true => list.push(End::Back, &generate_value::<100>(&mut self.random)),
                    false => list.pop(End::Front, 1),
                }
            }
        }
        self.workload.get_slot(player)
    }

    fn set_session<const LENGTH: usize>(&mut self, player: u64, payload: &mut Vec<u8>) {
        let value = generate_value::<LENGTH>(&mut self.random);
        create_encoder(payload, format_session_key(player).as_bytes()).put_string(&value, None);
    }

    fn set_score(&mut self, player: u64, payload: &mut Vec<u8>) {
        let score = self.random.random_range(0..1_000_000).into();
        create_encoder(payload, LARGE_KEY).set_score(format!("p{player:08}").as_bytes(), score);
    }

    fn set_item(&mut self, player: u64, payload: &mut Vec<u8>) {
        let key = format!("{{p{player:08}}}:inventory");
        let mut encoder = create_encoder(payload, key.as_bytes());
        if !std::mem::replace(&mut self.has_inventory[player as usize], true) {
            encoder.put_empty_value(Opcode::PutHash, None);
        }
        let field = format!("item:{}", self.random.random_range(0..30));
        encoder.set_field(field.as_bytes(), &generate_value::<4>(&mut self.random), None);
    }
}

fn generate_value<const LENGTH: usize>(random: &mut SmallRng) -> [u8; LENGTH] {
    let mut value = [0; LENGTH];
    random.fill(&mut value[..]);
    value
}
