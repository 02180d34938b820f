//! The JSON helpers of client libraries, and the outside test suites that `cargo xtask conformance` runs.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tercet_testkit::{Cluster, Connection, ProcessGroup};

use crate::conformance::{
    build_redis_py_command, copy_directory, get_suite_directory, parse_exclusions, run_suite,
    with_server,
};
use crate::{build_script_command, run_program};

const EXCLUSIONS: &str = include_str!("../../conformance/json-exclusions.txt");

/// The suites expect a single server, so the keys of their multi-key commands get a hash tag.
const KEY_REPLACEMENTS: [(&str, &str); 14] = [
    (r#""doc1""#, r#""{doc}1""#),
    (r#""doc2""#, r#""{doc}2""#),
    (r#""doc3""#, r#""{doc}3""#),
    (r#""missing_doc"#, r#""{doc}missing"#),
    (r#""renamed""#, r#""{doc}renamed""#),
    (r#""copied""#, r#""{doc}copied""#),
    (r#""string", "value""#, r#""{doc}string", "value""#),
    (r#""string", "missing""#, r#""{doc}string", "{doc}missing""#),
    (r#""new""#, r#""{old}new""#),
    (r#""other""#, r#""{key}other""#),
    (r#""not-a-real-key""#, r#""{foo}absent""#),
    (r#"("2", "#, r#"("{1}2", "#),
    (r#""1", "2"]"#, r#""1", "{1}2"]"#),
    ("mget([1, 2]", r#"mget([1, "{1}2"]"#),
];

fn adapt_file(path: &Path, replacements: &[(&str, &str)]) {
    let source = std::fs::read_to_string(path).unwrap();
    let source = replacements.iter().fold(source, |source, (old, new)| source.replace(old, new));
    std::fs::write(path, source).unwrap();
}

/// Runs pytest in a copy of the suite in `variable`, whose files `adapt` may change.
fn run_pytest(variable: &str, mut command: Command, paths: &[&str], adapt: impl Fn(&Path)) {
    let mut processes = ProcessGroup::create();
    let directory = processes.directory().join("suite");
    copy_directory(&get_suite_directory(variable), &directory);
    adapt(&directory);
    for path in paths {
        adapt_file(&directory.join(path), &KEY_REPLACEMENTS);
    }
    command.current_dir(directory).args(paths);
    for name in parse_exclusions(EXCLUSIONS).filter(|name| name.contains("::")) {
        command.args(["--deselect", name]);
    }
    let (is_success, output) = run_suite(&mut processes, &mut command);
    assert!(is_success, "{output}");
    println!("JSON tests in {variable}: {}", output.lines().last().unwrap());
}

#[test]
#[ignore = "run `cargo xtask conformance`"]
fn redis_py_suite() {
    let paths = ["tests/test_json.py", "tests/test_asyncio/test_json.py"];
    with_server(|port| {
        for protocol in ["2", "3"] {
            run_pytest(
                "REDIS_PY_SOURCE",
                build_redis_py_command(port, protocol),
                &paths,
                |directory| {
                    // These tests are skipped for a server that lists no module.
                    let replacements = [("@skip_ifmodversion_lt", "# ")];
                    paths.iter().for_each(|path| adapt_file(&directory.join(path), &replacements));
                },
            );
        }
    });
}

#[test]
#[ignore = "run `cargo xtask conformance`"]
fn fakeredis_suite() {
    let paths =
        ["", "_arr_commands", "_keys"].map(|name| format!("test/test_stack/test_json{name}.py"));
    with_server(|port| {
        let mut command = Command::new("python");
        command.args(["-m", "pytest", "-q", "--tb=short", "--disable-warnings", "-m", "real"]);
        command.env("PYTHONPATH", "packages");
        run_pytest(
            "FAKEREDIS_SOURCE",
            command,
            &paths.each_ref().map(String::as_str),
            |directory| {
                let replacements = [("db=2", "db=0"), ("6390", &port.to_string())];
                adapt_file(&directory.join("test/conftest.py"), &replacements);
                // Tercet has the standard error, which the suite accepts only in its other tests.
                let replacements = [("Existing key has wrong Redis type", "wrong kind of value")];
                adapt_file(&directory.join(&paths[2]), &replacements);
            },
        );
    });
}

#[test]
#[ignore = "run `cargo xtask conformance`"]
fn jsonpath_compliance_suite() {
    let suite = std::fs::read_to_string(get_suite_directory("JSONPATH_SUITE") + "/cts.json");
    let suite: Value = suite.unwrap().parse().unwrap();
    let cases = suite["tests"].as_array().unwrap();
    with_server(|port| {
        let mut connection = Connection::open(&format!("127.0.0.1:{port}")).unwrap();
        let failed_cases = cases.iter().filter(|case| {
            assert!(
                connection.call(["JSON.SET", "key", "$", &case["document"].to_string()]).is_ok()
            );
            let reply = connection.call(["JSON.GET", "key", case["selector"].as_str().unwrap()]);
            if reply.as_error().is_some() {
                return case["invalid_selector"] != true;
            }
            let actual: Value = reply.as_str().unwrap().parse().unwrap();
            case["result"] != actual
                && case["results"].as_array().is_none_or(|results| !results.contains(&actual))
        });
        let failed_names = Vec::from_iter(failed_cases.map(|case| case["name"].as_str().unwrap()));
        let excluded_names = parse_exclusions(EXCLUSIONS).filter(|name| !name.contains("::"));
        assert_eq!(failed_names, Vec::from_iter(excluded_names));
        println!("JSONPath: {} passed", cases.len() - failed_names.len());
    });
}

#[test]
fn serves_the_json_helpers_of_redis_py_glide_and_node_redis() {
    let cluster = Cluster::start();
    for path in ["python/json_documents.py", "nodejs/json_documents.js"] {
        run_program(build_script_command(path).arg(cluster.port().to_string()));
    }
}
