//! Standard error is a pipe that nobody reads.

use std::io::{Write, pipe};
use std::process::Command;

use rustix::fs::{OFlags, fcntl_setfl};
use tercet_testkit::{DEFAULT_TIMEOUT, find_tercet_binary, wait_for_value};

#[test]
fn failed_process_exits_although_standard_error_is_full() {
    let (_reader, mut writer) = pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[0]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    let mut command = Command::new(find_tercet_binary());
    command.args(["create-credentials", "/dev/null/credentials"]).stderr(writer);
    let mut child = command.spawn().unwrap();
    wait_for_value("the process exits", DEFAULT_TIMEOUT, || child.try_wait().unwrap());
    assert_eq!(child.wait().unwrap().code(), Some(1));
}
