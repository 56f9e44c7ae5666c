//! The limits of format version 1. An entry or plan past one of them is malformed.

/// Any text that names something: a part, person, characteristic, gauge, key, `ref` or source.
pub const MAX_NAME_BYTES: usize = 1024;
/// Free text: a `text` or a `requirement`.
pub const MAX_TEXT_BYTES: usize = 1 << 20;
/// The bytes of one attachment.
pub const MAX_PHOTO_BYTES: u64 = 32 << 20;
/// The steps of one order, over all its lanes.
pub const MAX_STEPS: usize = 100_000;
/// The ids that one `untag` or `void` lists.
pub const MAX_IDS: usize = 100_000;
/// The characteristics of one plan.
pub const MAX_CHARACTERISTICS: usize = 100_000;
/// The blockers that a rejection names. It counts the rest.
pub const MAX_BLOCKERS: usize = 8;
/// The size of a counter's delta, either way: the greatest integer that every JSON reader holds exactly.
pub const MAX_DELTA: i64 = (1 << 53) - 1;
/// The fields of one patch, step or line, and the demands of one plan or line.
pub const MAX_FIELDS: usize = 32;
pub const MAX_FIELD_NAME_BYTES: usize = 128;
pub const MAX_FIELD_TEXT_BYTES: usize = 4096;
/// The distance from a further value to its result, either way.
pub const MAX_TIE: u16 = 1024;
pub const MAX_ROW_MARK: u64 = 1 << 62;
/// A role, or the operation of a stamp.
pub const MAX_ROLE_BYTES: usize = 64;
/// The roles of one warrant.
pub const MAX_ROLES: usize = 16;
pub const MAX_PERSON_BYTES: usize = 128;
/// The needs in each of a revision's lists.
pub const MAX_NEEDS: usize = 8;
/// A role, `@` and an operation.
pub const MAX_NEED_BYTES: usize = 2 * MAX_ROLE_BYTES + 1;
