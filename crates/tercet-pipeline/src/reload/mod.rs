//! Makes a library reload its map, and guesses whether it has lost state with it.

mod lost_watch;
mod map_hold;
mod redirect_loop;
mod self_redirect;

pub(crate) use self::lost_watch::{MAX_WATCH_AGE, is_watch_digest};
pub use self::lost_watch::{
    RefusedWatches, WatchHistory, WatchedKeys, compute_host_watch_digest, compute_watch_digest,
};
pub use self::map_hold::ListedOwners;
pub use self::redirect_loop::RedirectLoop;
pub use self::self_redirect::*;
