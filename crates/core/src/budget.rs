//! What the memory budgets of all nodes have in common.

/// The smallest memory budget that a node can keep to.
pub const MEMORY_BYTES_MIN: u64 = 64 << 20;

/// Room for a Collector's usual batch. No cache of records is smaller.
pub const BATCH_BYTES: usize = 8 << 20;

/// What a budget leaves for data, after the program itself, its connections, the messages on their
/// way, and the allocator's waste.
pub fn data_bytes(memory_bytes: u64) -> usize {
    assert!(memory_bytes >= MEMORY_BYTES_MIN, "the budget is too small to keep");
    ((memory_bytes - (32 << 20)) / 4 * 3) as usize
}
