//! `math.random` with per-interpreter state. The generator is POSIX `lrand48`, so a seed gives the
//! same sequence as in Redis.

use std::ffi::c_int;
use std::hash::{BuildHasher, RandomState};

use crate::lua::{GLOBALS, Lua};
use crate::sandbox::ScriptState;

pub(super) fn replace_generator(lua: Lua) {
    // With a fixed seed, every interpreter in the cluster would produce the same sequence.
    lua.get_script_state().random_state.set(RandomState::new().hash_one(0));
    lua.push_field(GLOBALS, "math");
    lua.set_functions(&[("random", generate_number), ("randomseed", set_seed)]);
    lua.pop(1);
}

extern "C-unwind" fn generate_number(lua: Lua) -> c_int {
    let ScriptState { random_state, seeded_random_state, .. } = lua.get_script_state();
    let advance = |state: u64| state.wrapping_mul(0x5_DEEC_E66D).wrapping_add(11) & ((1 << 48) - 1);
    random_state.update(advance);
    seeded_random_state.update(|state| state.map(advance));
    let state = seeded_random_state.get().unwrap_or(random_state.get());
    let fraction = ((state >> 17) % i32::MAX as u64) as f64 / f64::from(i32::MAX);
    let argument_count = lua.get_top();
    let (lower, upper) = match argument_count {
        0 => {
            lua.push_number(fraction);
            return 1;
        }
        1 => (1.0, lua.check_number(1).trunc()),
        2 => (lua.check_number(1).trunc(), lua.check_number(2).trunc()),
        _ => lua.raise("wrong number of arguments"),
    };
    lua.check_argument(lower <= upper, argument_count, c"interval is empty");
    lua.push_number((fraction * (upper - lower + 1.0)).floor() + lower);
    1
}

extern "C-unwind" fn set_seed(lua: Lua) -> c_int {
    let seed = lua.check_number(1) as i64 as u32;
    lua.get_script_state().seeded_random_state.set(Some(u64::from(seed) << 16 | 0x330E));
    0
}
