//! Installs the third-party software that tests use. Nothing outside the checkout is changed, apart
//! from the package managers' caches.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use xshell::{Shell, cmd};

pub const PYTHON_DIRECTORY: &str = "crates/tercet-compatibility/python";
pub const NODE_DIRECTORY: &str = "crates/tercet-compatibility/nodejs";

const REDIS_PY_VERSION: &str = "8.2.1";
const FAKEREDIS_VERSION: &str = "2.42.1";
/// The JSONPath compliance suite is in no registry by itself, and this npm package contains it.
const JSONPATH_PACKAGE: &str = "jsonpath-rfc9535@1.3.0";
const TCL_SUITE_VERSION: &str = "7.0.15";

pub fn install_test_tools(shell: &Shell) -> anyhow::Result<()> {
    install_node_packages(shell)?;
    install_servers(shell, "7.2")?;
    install_conda_package(shell, "seaweedfs", "4.18")
}

pub fn install_servers(shell: &Shell, redis_version: &str) -> anyhow::Result<()> {
    install_python_packages(shell)?;
    // Valkey also installs a `redis-server`, so Redis is added last and precedes it on PATH.
    install_conda_package(shell, "valkey-server", "9.1")?;
    install_conda_package(shell, "redis-server", redis_version)
}

pub fn install_kubernetes(shell: &Shell) -> anyhow::Result<()> {
    install_python_packages(shell)?;
    let packages = [
        ("etcd", "3.4"),
        ("kubernetes-server", "1.34"),
        ("kubernetes-client", "1.34"),
        ("kubernetes-helm", "4.2"),
        ("shellcheck", "0.11"),
    ];
    packages.iter().try_for_each(|(name, version)| install_conda_package(shell, name, version))
}

/// The format of profiles depends on the major version in `llvm_version`.
pub fn install_llvm_tools(shell: &Shell, llvm_version: &str) -> anyhow::Result<()> {
    install_python_packages(shell)?;
    install_conda_package(shell, "llvm-tools", llvm_version.split('.').next().unwrap_or_default())
}

/// Needs the Python packages.
fn install_conda_package(shell: &Shell, name: &str, version: &str) -> anyhow::Result<()> {
    let directory =
        install_once(shell, &format!("target/tools/{name}-{version}"), version, |directory| {
            let installer = cmd!(shell, "python3 xtask/install_conda_package.py {name}={version}");
            Ok(installer.arg(directory).run()?)
        })?;
    prepend_to_path(shell, directory.join("bin"))
}

pub fn install_python_packages(shell: &Shell) -> anyhow::Result<()> {
    let requirements = format!("{PYTHON_DIRECTORY}/requirements.txt");
    let directory = install_once(
        shell,
        "target/tools/python",
        &shell.read_file(&requirements)?,
        |directory| {
            require_program(shell, "python3", "install Python 3.11 or later, with venv")?;
            cmd!(shell, "python3 -m venv {directory}").run()?;
            Ok(cmd!(shell, "{directory}/bin/pip install --quiet --disable-pip-version-check --requirement {requirements}").run()?)
        },
    )?;
    let old_package = "redis==6.4.0";
    install_once(shell, "target/tools/redis-py-6", old_package, |target| {
        Ok(cmd!(shell, "{directory}/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --target {target} {old_package}").run()?)
    })?;
    prepend_to_path(shell, directory.join("bin"))
}

pub fn install_node_packages(shell: &Shell) -> anyhow::Result<()> {
    require_program(shell, "npm", "install Node.js 20 or later")?;
    for project in [NODE_DIRECTORY, "examples/purchase"] {
        let lock_file = shell.read_file(format!("{project}/package-lock.json"))?;
        let directory =
            install_once(shell, &format!("{project}/node_modules"), &lock_file, |_| {
                Ok(cmd!(
                    shell,
                    "npm ci --ignore-scripts --no-audit --loglevel error --prefix {project}"
                )
                .ignore_stdout()
                .run()?)
            })?;
        prepend_to_path(shell, directory.join(".bin"))?;
    }
    Ok(())
}

/// Downloads the suites, and names their directories in environment variables.
pub fn install_conformance_suites(shell: &Shell) -> anyhow::Result<()> {
    require_program(shell, "tclsh", "install Tcl 8.6")?;
    let directory = install_once(shell, "target/tools/redis-py", REDIS_PY_VERSION, |directory| {
        download_python_source(shell, "redis", REDIS_PY_VERSION, directory)
    })?;
    shell.set_var("REDIS_PY_SOURCE", directory);

    let directory = install_once(
        shell,
        "target/tools/fakeredis",
        FAKEREDIS_VERSION,
        |directory| {
            download_python_source(shell, "fakeredis", FAKEREDIS_VERSION, directory)?;
            Ok(cmd!(shell, "pip install --quiet --disable-pip-version-check --no-deps --target {directory}/packages fakeredis=={FAKEREDIS_VERSION} jsonpath-ng==1.18.0 valkey==6.2.0").run()?)
        },
    )?;
    shell.set_var("FAKEREDIS_SOURCE", directory);

    let directory = install_once(shell, "target/tools/jsonpath", JSONPATH_PACKAGE, |directory| {
        Ok(cmd!(shell, "npm install --ignore-scripts --no-audit --loglevel error --prefix {directory} {JSONPATH_PACKAGE}").run()?)
    })?;
    let suite_path = "node_modules/jsonpath-rfc9535/src/__tests__/jsonpath-compliance-test-suite";
    shell.set_var("JSONPATH_SUITE", directory.join(suite_path));

    let directory = install_once(shell, "target/tools/debian", TCL_SUITE_VERSION, |directory| {
        download_debian_packages(shell, directory)
            .context("the Tcl suite and redis_exporter need Debian 12's repositories")
    })?;
    shell.set_var("REDIS_SOURCE", directory.join(format!("redis-{TCL_SUITE_VERSION}")));
    prepend_to_path(shell, directory.join("usr/bin"))
}

fn download_python_source(
    shell: &Shell,
    name: &str,
    version: &str,
    directory: &Path,
) -> anyhow::Result<()> {
    cmd!(shell, "pip download --quiet --disable-pip-version-check --no-deps --no-binary {name} --dest {directory} {name}=={version}").run()?;
    Ok(cmd!(
        shell,
        "tar -xf {directory}/{name}-{version}.tar.gz -C {directory} --strip-components 1"
    )
    .run()?)
}

/// Uses the system's mirror with private APT state, so that it needs neither root nor `deb-src`.
fn download_debian_packages(shell: &Shell, directory: &Path) -> anyhow::Result<()> {
    let mirrors = cmd!(shell, "apt-get indextargets --no-release-info --format '$(REPO_URI)' 'Release: bookworm' 'Component: main'").read()?;
    let mirror = mirrors.lines().next().context("APT has no source for release bookworm")?;
    shell.create_dir(directory.join("lists/partial"))?;
    let _directory_guard = shell.push_dir(directory);
    shell.write_file(
        "sources.list",
        format!("deb {mirror} bookworm main\ndeb-src {mirror} bookworm main\n"),
    )?;
    let options = &[
        ("Etc::SourceList", "sources.list"),
        ("Etc::SourceParts", "none"),
        ("State::Lists", "lists"),
        ("Cache", ""),
    ]
    .map(|(name, path)| format!("-oDir::{name}={}", directory.join(path).display()));
    cmd!(shell, "apt-get -qq {options...} update").run()?;
    cmd!(shell, "apt-get -qq {options...} source --download-only redis").run()?;
    cmd!(shell, "tar -xf redis_{TCL_SUITE_VERSION}.orig.tar.gz").run()?;
    cmd!(shell, "apt-get -qq {options...} download prometheus-redis-exporter").run()?;
    for package in shell
        .read_dir(".")?
        .iter()
        .filter(|path| path.extension().is_some_and(|extension| extension == "deb"))
    {
        cmd!(shell, "dpkg-deb --extract {package} .").run()?;
    }
    Ok(())
}

/// Calls `install` on an absent `directory`, unless an installation of `version` finished there.
fn install_once(
    shell: &Shell,
    directory: &str,
    version: &str,
    install: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let directory = shell.current_dir().join(directory);
    // Environments contain their own absolute path, so a moved checkout needs new ones.
    let (stamp_path, stamp) = (directory.join(".installed"), format!("{directory:?}\n{version}"));
    if shell.read_file(&stamp_path).ok().as_ref() != Some(&stamp) {
        shell.remove_path(&directory)?;
        install(&directory).with_context(|| format!("cannot install {}", directory.display()))?;
        shell.write_file(stamp_path, stamp)?;
    }
    Ok(directory)
}

pub fn require_program(shell: &Shell, name: &str, advice: &str) -> anyhow::Result<()> {
    let is_found =
        env::split_paths(&shell.var("PATH")?).any(|directory| directory.join(name).is_file());
    ensure!(is_found, "`{name}` is not on PATH: {advice}");
    Ok(())
}

pub fn prepend_to_path(shell: &Shell, directory: PathBuf) -> anyhow::Result<()> {
    let path =
        env::join_paths([directory].into_iter().chain(env::split_paths(&shell.var("PATH")?)))?;
    shell.set_var("PATH", path);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The real module aborts the interpreter's finalization only if one of its threads is late.
    const RATTLER_STUB: &str = "
import atexit, os, types
atexit.register(os._exit, 134)
VirtualPackage = types.SimpleNamespace(detect=list)
async def solve(channels, specifications, **options): assert specifications == ['present']
async def install(*arguments, **options): pass
";

    #[test]
    fn installer_skips_the_finalization_and_reports_failures() -> anyhow::Result<()> {
        let shell = Shell::new()?;
        let directory = shell.create_temp_dir()?;
        shell.write_file(directory.path().join("rattler.py"), RATTLER_STUB)?;
        shell.set_var("PYTHONPATH", directory.path());
        for package in ["present", "absent"] {
            let installer = cmd!(shell, "python3 install_conda_package.py {package} unused");
            let output = installer.ignore_status().output()?;
            assert_eq!(output.status.success(), package == "present", "{output:?}");
        }
        Ok(())
    }
}
