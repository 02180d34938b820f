//! Compiles Lua 5.1 from the `lua-src` crate, with the changes in `patches.rs`.

mod patches;

use std::error::Error;
use std::path::{Path, PathBuf};
use std::{env, fs};

/// The `io`, `os`, `debug` and `package` libraries are not compiled at all.
const EXCLUDED_FILES: [&str; 5] = ["ldblib.c", "linit.c", "liolib.c", "loadlib.c", "loslib.c"];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let patched_directory = output_directory.join("patched");
    fs::create_dir_all(&patched_directory)?;

    let mut source_paths = Vec::new();
    for entry in find_upstream_directory(&output_directory.join("upstream"))?.read_dir()? {
        let entry = entry?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        let path = patched_directory.join(&file_name);
        fs::write(&path, fs::read(entry.path())?)?;
        if file_name.ends_with(".c") && !EXCLUDED_FILES.contains(&file_name.as_str()) {
            source_paths.push(path);
        }
    }
    source_paths.sort();

    for (file_name, original, replacement) in patches::PATCHES {
        let path = patched_directory.join(file_name);
        let source = fs::read_to_string(&path)?;
        let match_count = source.matches(original).count();
        assert_eq!(match_count, 1, "{file_name} must contain {original:?} exactly once");
        fs::write(path, source.replace(original, &replacement.replace("$0", original)))?;
    }

    let mut build = cc::Build::new();
    build.files(source_paths).include("build").warnings(false).opt_level(2);
    // Lua's overflow checks assume that signed arithmetic wraps. Otherwise the compiler may remove
    // them, which is the cause of the out-of-bounds access in `unpack` (CVE-2025-46817).
    build.flag("-fwrapv");
    // Lua errors unwind through the C frames.
    build.flag("-fexceptions");
    if env::var_os("CARGO_CFG_DEBUG_ASSERTIONS").is_some() {
        build.define("LUA_USE_APICHECK", None);
    }
    build.compile("lua");
    Ok(())
}

/// `lua-src` does not expose the path of its sources, so this reads it from the dependency file
/// of an unoptimized build.
fn find_upstream_directory(build_directory: &Path) -> Result<PathBuf, Box<dyn Error>> {
    let flags = format!("{} -MMD", env::var("CFLAGS").unwrap_or_default());
    // SAFETY: the build script has one thread.
    unsafe { env::set_var("CFLAGS", flags) };
    let artifacts =
        lua_src::Build::new().out_dir(build_directory).opt_level("0").try_build(lua_src::Lua51)?;
    let dependency_file = (artifacts.lib_dir().read_dir()?.flatten())
        .find(|entry| entry.file_name().to_string_lossy().ends_with("lapi.d"))
        .ok_or("the C compiler wrote no dependency file for lapi.c")?;
    let rule = fs::read_to_string(dependency_file.path())?.replace("\\\n", "").replace("\\ ", " ");
    let directory =
        rule.split_once(".o:").and_then(|(_, prerequisites)| prerequisites.split_once("lapi.c"));
    Ok(directory.ok_or_else(|| format!("unexpected dependency rule {rule:?}"))?.0.trim().into())
}
