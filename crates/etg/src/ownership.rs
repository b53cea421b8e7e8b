//! Keeps a store usable by its owner when root gives it a command.
//!
//! A service runs as a user of its own, and operators give commands as root. A file that root left in the store could be closed to
//! that service, and stop it. So root creates files as the owner of the store's folder, and keeps its own rights to read and write.

use std::os::unix::fs::MetadataExt;

use clap::ArgMatches;
use etg_store::Location;

/// Call it before any thread is started: the change holds for this thread, and for those that it starts.
pub fn write_as_owner_of_store(mut matches: &ArgMatches) {
    while let Some((_, inner)) = matches.subcommand() {
        matches = inner;
    }
    if rustix::process::geteuid().is_root()
        && let Ok(Some(Location::Folder(folder))) = matches.try_get_one("location")
        && let Some(owner) = folder.metadata().ok().filter(|it| it.uid() != 0)
    {
        create_files_as(owner.uid(), owner.gid());
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "these calls take and return only numbers")]
fn create_files_as(user: u32, group: u32) {
    // SAFETY: No memory is passed. Without the first call, the others would take root's rights to files away.
    unsafe {
        if libc::prctl(libc::PR_SET_SECUREBITS, libc::SECBIT_NO_SETUID_FIXUP as libc::c_ulong) == 0
        {
            libc::setfsgid(group);
            libc::setfsuid(user);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn create_files_as(_user: u32, _group: u32) {}
