//! Matches glob patterns against long keys and channels on other threads.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tercet_commands::matches_glob;
use tercet_net::threads::spawn_runtime;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// The slowest pattern takes about 0.4 ms for a name of this length.
const MAX_INLINE_NAME_BYTES: usize = 16 << 10;

static RUNTIME: LazyLock<Option<Handle>> = LazyLock::new(|| spawn_runtime("glob".to_owned()).ok());
static THREAD_PERMITS: Semaphore = Semaphore::const_new(8);
static OFFLOADED_MATCH_COUNT: AtomicU64 = AtomicU64::new(0);

/// The pairs of a pattern and a name that other threads have matched.
pub(crate) fn get_offloaded_match_count() -> u64 {
    OFFLOADED_MATCH_COUNT.load(Relaxed)
}

#[inline]
pub(crate) fn is_long_name(name: &[u8]) -> bool {
    name.len() > MAX_INLINE_NAME_BYTES
}

/// Whether `pattern` may have to search a long `name`. Until its first `*`, the pattern bounds the work.
#[inline]
pub(crate) fn is_match_slow(pattern: &[u8], name: &[u8]) -> bool {
    is_long_name(name) && pattern.split_last().is_some_and(|(_, rest)| rest.contains(&b'*'))
}

/// Returns the `names` that match `pattern`.
pub(crate) async fn filter_names(names: Vec<Vec<u8>>, pattern: Vec<u8>) -> Vec<Vec<u8>> {
    filter_on_thread(names, move |name| matches_glob(&pattern, name)).await
}

/// Returns the `patterns` that match `name`.
pub(crate) async fn filter_patterns(patterns: Vec<Vec<u8>>, name: Vec<u8>) -> Vec<Vec<u8>> {
    filter_on_thread(patterns, move |pattern| matches_glob(pattern, &name)).await
}

async fn filter_on_thread(
    mut items: Vec<Vec<u8>>,
    is_match: impl Fn(&[u8]) -> bool + Send + 'static,
) -> Vec<Vec<u8>> {
    let _permit = THREAD_PERMITS.acquire().await;
    let task = RUNTIME.clone().unwrap_or_else(Handle::current).spawn_blocking(move || {
        OFFLOADED_MATCH_COUNT.fetch_add(items.len() as u64, Relaxed);
        items.retain(|item| is_match(item));
        items
    });
    task.await.expect("a panic ends the process")
}
