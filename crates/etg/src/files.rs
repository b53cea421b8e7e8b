//! Files in a folder that others may be able to write to.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Like [`File::create`], but never follows a symbolic link that an attacker has placed at `path`.
pub fn create_exclusive(path: &Path) -> io::Result<File> {
    create_with_mode(path, 0o666)
}

/// The same, for a file that only its owner may read.
pub fn create_private(path: &Path) -> io::Result<File> {
    crate::ownership::as_caller(|| create_with_mode(path, 0o600))
}

fn create_with_mode(path: &Path, mode: u32) -> io::Result<File> {
    // If the removal fails, creating the file reports the error.
    _ = std::fs::remove_file(path);
    File::options().read(true).write(true).create_new(true).mode(mode).open(path)
}
