//! The subcommands of FUNCTION.

use tercet_commands::{check_glob, matches_glob};
use tercet_rdb::{RdbError, decode_library_payload, encode_library_payload};
use tercet_resp::ReplyWriter;

use crate::interpreter::is_flush_mode;
use crate::libraries::Library;
use crate::shebang::parse_library;
use crate::{Libraries, ScriptError};

impl Libraries {
    /// Executes any FUNCTION subcommand but KILL, STATS and HELP, whose arity is valid.
    ///
    /// If it returns a new set, the caller must store that before it releases the reply. On an error
    /// it writes nothing. LOAD and RESTORE run each library's top-level code, for up to 500 ms.
    pub fn execute_function_command(
        &self,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<Option<Self>, ScriptError> {
        let updated = match (arguments[1].to_ascii_lowercase().as_slice(), &arguments[2..]) {
            (b"load", [options @ .., source]) => {
                if let Some(option) =
                    options.iter().find(|option| !option.eq_ignore_ascii_case(b"replace"))
                {
                    return Err(ScriptError::new(format!(
                        "Unknown option given: {}",
                        String::from_utf8_lossy(option)
                    )));
                }
                let updated = self.add_libraries(&[source], !options.is_empty())?;
                reply.write_bulk(parse_library(source)?.0);
                return Ok(updated);
            }
            (b"list", options) => return self.write_list(options, reply).map(|()| None),
            (b"dump", []) => {
                reply.write_bulk(encode_library_payload(
                    self.iter().map(|library| library.source.as_slice()),
                ));
                return Ok(None);
            }
            (b"restore", [payload]) => self.restore_libraries(payload, b"append")?,
            (b"restore", [payload, policy]) => self.restore_libraries(payload, policy)?,
            (b"delete", [name]) => self.delete_library(&String::from_utf8_lossy(name))?,
            (b"flush", options) if is_flush_mode(options) => {
                (self.get_library_count() > 0).then(Self::default)
            }
            (b"flush", [_]) => {
                return Err(ScriptError::new("FUNCTION FLUSH only supports SYNC|ASYNC option"));
            }
            _ => {
                return Err(ScriptError::new(format!(
                    "unknown subcommand or wrong number of arguments for '{}'. Try FUNCTION HELP.",
                    arguments[1].escape_ascii()
                )));
            }
        };
        reply.write_ok();
        Ok(updated)
    }

    fn restore_libraries(
        &self,
        payload: &[u8],
        policy: &[u8],
    ) -> Result<Option<Self>, ScriptError> {
        let (is_flush, may_replace) = match policy.to_ascii_lowercase().as_slice() {
            b"append" => (false, false),
            b"replace" => (false, true),
            b"flush" => (true, false),
            _ => {
                return Err(ScriptError::new(
                    "Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.",
                ));
            }
        };
        let sources = decode_library_payload(payload).map_err(|error| match error {
            RdbError::ChecksumMismatch | RdbError::UnsupportedVersion(_) => {
                ScriptError::new("DUMP payload version or checksum are wrong")
            }
            RdbError::UnsupportedType(_) => ScriptError::new("given type is not a function"),
            error => ScriptError::new(error),
        })?;
        let sources: Vec<_> = sources.iter().map(Vec::as_slice).collect();
        if is_flush {
            return Ok(Some(Self::default().add_libraries(&sources, false)?.unwrap_or_default()));
        }
        // Unlike LOAD, RESTORE does not quote the name of an existing library.
        self.add_libraries(&sources, may_replace).map_err(|error| match error {
            ScriptError::Coded(message) if message.ends_with("' already exists") => {
                ScriptError::Coded(message.replace('\'', ""))
            }
            error => error,
        })
    }

    fn write_list(
        &self,
        mut options: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), ScriptError> {
        let (mut includes_code, mut pattern) = (false, None);
        while let Some(option) = options.split_off_first() {
            if !includes_code && option.eq_ignore_ascii_case(b"withcode") {
                includes_code = true;
            } else if pattern.is_none() && option.eq_ignore_ascii_case(b"libraryname") {
                let value = options
                    .split_off_first()
                    .ok_or_else(|| ScriptError::new("library name argument was not given"))?;
                pattern = Some(value.to_ascii_lowercase());
            } else {
                return Err(ScriptError::new(format!(
                    "Unknown argument {}",
                    String::from_utf8_lossy(option)
                )));
            }
        }
        let pattern = pattern.as_deref().unwrap_or(b"*");
        check_glob(pattern).map_err(|error| {
            ScriptError::Limit(error.to_string().trim_start_matches("ERR ").to_owned())
        })?;
        let libraries: Vec<_> = self
            .iter()
            .filter(|library| matches_glob(pattern, library.name.to_ascii_lowercase().as_bytes()))
            .collect();
        reply.write_array_header(libraries.len());
        libraries.iter().for_each(|library| write_library(library, includes_code, reply));
        Ok(())
    }
}

fn write_library(library: &Library, includes_code: bool, reply: &mut ReplyWriter) {
    reply.write_map_header(3 + usize::from(includes_code));
    for text in ["library_name", &library.name, "engine", "LUA", "functions"] {
        reply.write_bulk(text);
    }
    reply.write_array_header(library.functions.len());
    for function in &library.functions {
        reply.write_map_header(3);
        for text in ["name", &function.name, "description"] {
            reply.write_bulk(text);
        }
        reply.write_optional_bulk(function.description.as_ref());
        reply.write_bulk("flags");
        let names = function.flags.list_names();
        reply.write_set_header(names.len());
        names.iter().for_each(|name| reply.write_simple(name));
    }
    if includes_code {
        reply.write_bulk("library_code");
        reply.write_bulk(&library.source);
    }
}
