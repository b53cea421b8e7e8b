//! `--memory`: a node's budget.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use etg_assembler::{STREAM_RESERVE_BYTES, STREAMS_INCLUDED};
use etg_core::MEMORY_BYTES_MIN;

pub const MEMORY_DEFAULT: &str = "512MB";

/// Parses a memory budget into bytes.
pub fn memory_bytes(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse().map_err(|_| "write a size such as 512MB or 64MiB")?;
    if size.0 < MEMORY_BYTES_MIN {
        return Err(format!("give at least {}MiB", MEMORY_BYTES_MIN >> 20));
    }
    Ok(size.0)
}

/// The part of an assembler's budget that remains after its connections to `collectors` collectors, and after what it
/// keeps of each of so many `streams`. `flag` is the flag to name in the error if too little remains.
pub fn spare_memory(
    memory_bytes: u64,
    collectors: usize,
    streams: usize,
    flag: &str,
) -> Result<u64> {
    // A connection was measured at 60 kB. The minimum budget already covers the first 128.
    const CONNECTION_BYTES: u64 = 96 << 10;
    const CONNECTIONS_INCLUDED: usize = 128;
    let connections_bytes =
        collectors.saturating_sub(CONNECTIONS_INCLUDED) as u64 * CONNECTION_BYTES;
    let streams_bytes = streams.saturating_sub(STREAMS_INCLUDED) as u64 * STREAM_RESERVE_BYTES;
    let needed_bytes = MEMORY_BYTES_MIN + connections_bytes + streams_bytes;
    let cause = match streams_bytes > connections_bytes {
        true => format!("{streams} streams"),
        false => format!("{collectors} collectors"),
    };
    ensure!(
        memory_bytes >= needed_bytes,
        "an assembler needs more memory for {cause}; give {flag} at least {}MiB",
        needed_bytes.div_ceil(1 << 20)
    );
    Ok(memory_bytes - connections_bytes - streams_bytes)
}
