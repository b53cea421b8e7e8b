//! Keeps a store usable by its owner when root gives it a command.
//!
//! A service runs as a user of its own, and operators give commands as root. A file that root left in the store could be closed to
//! that service, and stop it. So root creates files as the owner of the store's folder, and keeps its own rights to read and write.

use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use clap::ArgMatches;
use etg_store::Location;

/// The user and the group as which files are created, if those are not the caller's.
static OWNER: OnceLock<(u32, u32)> = OnceLock::new();

/// Call it before any thread is started: the change holds for this thread, and for those that it starts.
pub fn write_as_owner_of_store(mut matches: &ArgMatches) {
    while let Some((_, inner)) = matches.subcommand() {
        matches = inner;
    }
    if rustix::process::geteuid().is_root()
        && let Ok(Some(Location::Folder(folder))) = matches.try_get_one("location")
        && let Some(owner) = folder.metadata().ok().filter(|it| it.uid() != 0)
    {
        create_files_as(*OWNER.get_or_init(|| (owner.uid(), owner.gid())));
    }
}

/// Runs `create`, which makes something outside the store that must be the caller's own.
pub fn as_caller<T>(create: impl FnOnce() -> T) -> T {
    let Some(&owner) = OWNER.get() else { return create() };
    create_files_as((0, rustix::process::getegid().as_raw()));
    let made = create();
    create_files_as(owner);
    made
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "these calls take and return only numbers")]
fn create_files_as((user, group): (u32, u32)) {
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
fn create_files_as(_: (u32, u32)) {}
