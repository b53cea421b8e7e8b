//! Files in a folder that others may be able to write to.

use std::fs::File;
use std::io;
use std::path::Path;

/// Like [`File::create`], but never follows a symbolic link that an attacker has placed at `path`.
pub fn create_exclusive(path: &Path) -> io::Result<File> {
    // If the removal fails, creating the file reports the error.
    _ = std::fs::remove_file(path);
    File::create_new(path)
}
