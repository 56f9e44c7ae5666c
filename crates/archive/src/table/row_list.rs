use std::ops::Range;

/// Rows for a table that is yet to be written, all in one buffer. An era has hundreds of thousands.
#[derive(Default)]
pub(crate) struct RowList {
    bytes: Vec<u8>,
    /// Where each row starts, where its value starts, and where that ends.
    rows: Vec<[usize; 3]>,
}

impl RowList {
    /// The key is these fields, end to end.
    pub fn push(&mut self, key: &[&[u8]], value: &[u8]) {
        let start = self.bytes.len();
        key.iter().for_each(|field| self.bytes.extend_from_slice(field));
        let key_end = self.bytes.len();
        self.bytes.extend_from_slice(value);
        self.rows.push([start, key_end, self.bytes.len()]);
    }

    /// In the order of their keys. Of rows with one key, only the first that was pushed is left.
    pub fn sorted(&mut self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let at = |range: Range<usize>| &self.bytes[range];
        // A stable sort only merges the stretches that ascend already.
        self.rows.sort_by(|a, b| at(a[0]..a[1]).cmp(at(b[0]..b[1])));
        self.rows.dedup_by(|a, b| at(a[0]..a[1]) == at(b[0]..b[1]));
        self.rows.iter().map(move |row| (at(row[0]..row[1]), at(row[1]..row[2])))
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.rows[..])
    }
}
