use xxhash_rust::xxh3::xxh3_64;

/// A checksum of `bytes` that also depends on two words of context, such as their kind and place.
///
/// The context is hashed as input and is never XXH3's seed. For short inputs a change of seed equals a change of
/// input, so one flipped bit could pass for another.
#[inline]
pub(crate) fn checksum(bytes: &[u8], context: [u64; 2]) -> u64 {
    xxh3_64([xxh3_64(bytes), context[0], context[1]].map(u64::to_le_bytes).as_flattened())
}
