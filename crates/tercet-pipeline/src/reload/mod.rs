//! Guesses from a connection's history that its library has an outdated map, or has lost state with it.

mod lost_watch;
mod redirect_loop;

pub use self::lost_watch::WatchHistory;
pub use self::redirect_loop::RedirectLoop;
