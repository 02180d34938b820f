//! The cluster's function libraries, as an immutable value.
//!
//! In Redis each node has its own libraries, so cluster clients send every FUNCTION LOAD, DELETE
//! and RESTORE to all nodes. Here the first node changes the whole cluster. Each change therefore
//! records the process that made it, and repeating it on another process succeeds without effect.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock, OnceLock};

use serde::{Deserialize, Serialize};

use crate::cache::{Digest, compute_digest};
use crate::library_loader::LOAD_TIMEOUT;
use crate::shebang::parse_library;
use crate::{DEFAULT_MEMORY_LIMIT_BYTES, Interpreter, ScriptError, ScriptFlags};

/// The magic number and version of the encoding.
const HEADER: &[u8] = b"TCFN\x01";
const MAX_DELETION_COUNT: usize = 64;

static PROCESS_ID: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Function {
    pub(crate) name: String,
    pub(crate) description: Option<Vec<u8>>,
    pub(crate) flags: ScriptFlags,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Library {
    pub(crate) name: String,
    pub(crate) source: Vec<u8>,
    /// In order of registration.
    pub(crate) functions: Vec<Function>,
    origin_process_id: u64,
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

impl Library {
    pub(crate) fn get_digest(&self) -> &Digest {
        self.digest.get_or_init(|| compute_digest(&self.source))
    }
}

/// A set of function libraries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Libraries {
    libraries: BTreeMap<String, Arc<Library>>,
    /// The latest deletions, as (library name, process ID).
    deletions: VecDeque<(String, u64)>,
    /// Maps a lowercase function name to its library and its index there.
    #[serde(skip)]
    functions: HashMap<Vec<u8>, (Arc<Library>, usize)>,
}

impl Libraries {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, HEADER.to_vec()).expect("encoding to a vector is infallible")
    }

    /// Decodes the output of [`Self::encode`]. Runs no Lua code.
    pub fn decode(bytes: &[u8]) -> Result<Self, ScriptError> {
        let body = bytes.strip_prefix(HEADER).ok_or_else(|| {
            ScriptError::new("stored libraries have an unknown magic number or version")
        })?;
        let mut decoded: Self = postcard::from_bytes(body).map_err(|error| {
            ScriptError::new(format!("stored libraries are malformed: {error}"))
        })?;
        decoded.index_functions()?;
        Ok(decoded)
    }

    pub fn get_library_count(&self) -> usize {
        self.libraries.len()
    }

    pub fn get_function_count(&self) -> usize {
        self.functions.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Library> {
        self.libraries.values().map(Arc::as_ref)
    }

    pub(crate) fn find_function(&self, name: &[u8]) -> Option<(&Library, usize)> {
        let (library, index) =
            self.functions.get(name).or_else(|| self.functions.get(&name.to_ascii_lowercase()))?;
        Some((library, *index))
    }

    /// Returns the set with `sources` added, or `None` if it already has them.
    pub(crate) fn add_libraries(
        &self,
        sources: &[&[u8]],
        may_replace: bool,
    ) -> Result<Option<Self>, ScriptError> {
        let mut updated: Option<Self> = None;
        for &source in sources {
            let (name, _) = parse_library(source)?;
            if let Some(existing) = updated.as_ref().unwrap_or(self).libraries.get(&name) {
                if existing.source == source
                    && (may_replace || existing.origin_process_id != *PROCESS_ID)
                {
                    continue;
                } else if !may_replace {
                    return Err(ScriptError::new(format!("Library '{name}' already exists")));
                }
            }
            let functions = Interpreter::new(DEFAULT_MEMORY_LIMIT_BYTES)
                .compile_library(source, LOAD_TIMEOUT)?;
            let library = Library {
                name: name.clone(),
                source: source.to_vec(),
                functions,
                origin_process_id: *PROCESS_ID,
                digest: OnceLock::new(),
            };
            updated.get_or_insert_with(|| self.clone()).libraries.insert(name, Arc::new(library));
        }
        updated.as_mut().map_or(Ok(()), Self::index_functions)?;
        Ok(updated)
    }

    /// Returns the set without the library `name`, or `None` if another process just deleted it.
    pub(crate) fn delete_library(&self, name: &str) -> Result<Option<Self>, ScriptError> {
        if !self.libraries.contains_key(name) {
            return match self.deletions.iter().find(|deletion| deletion.0 == name) {
                Some(&(_, process_id)) if process_id != *PROCESS_ID => Ok(None),
                _ => Err(ScriptError::new("Library not found")),
            };
        }
        let mut updated = self.clone();
        updated.libraries.remove(name);
        updated.deletions.push_front((name.to_owned(), *PROCESS_ID));
        updated.deletions.truncate(MAX_DELETION_COUNT);
        updated.index_functions()?;
        Ok(Some(updated))
    }

    fn index_functions(&mut self) -> Result<(), ScriptError> {
        self.functions.clear();
        for library in self.libraries.values() {
            for (index, Function { name, .. }) in library.functions.iter().enumerate() {
                if self
                    .functions
                    .insert(name.to_ascii_lowercase().into(), (Arc::clone(library), index))
                    .is_some()
                {
                    return Err(ScriptError::new(format!("Function {name} already exists")));
                }
            }
        }
        Ok(())
    }
}
