//! Files in a folder that others may be able to write to.

use std::fs::File;
use std::io;
use std::path::Path;

/// As [`File::create`], but never through a link that someone has laid in wait.
pub fn create_anew(path: &Path) -> io::Result<File> {
    // If it stays, the next step says so.
    _ = std::fs::remove_file(path);
    File::create_new(path)
}
