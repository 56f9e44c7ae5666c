//! Arrays as a Parquet file.

use crate::Table;
use crate::arrow::Builder;
use crate::columns::Kind;
use arrow_array::RecordBatch;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use twinlaw_history::Hash;

const SOUND: &str = "the arrays have the file's schema, and it is written to memory";

/// The columns by which a reader can skip whole groups. The footer stays in memory until the end, so it has little else.
const RANGED: [&str; 2] = ["part", "time"];

pub(crate) struct File {
    writer: Box<SerializedFileWriter<Vec<u8>>>,
    groups: ArrowRowGroupWriterFactory,
}

pub(crate) struct Encoder(Vec<ArrowColumnWriter>);

/// It has no columns if it has no rows.
pub(crate) struct RowGroup(Vec<ArrowColumnChunk>);

impl File {
    pub fn new(table: Table, frontier: Hash) -> File {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_statistics_enabled(EnabledStatistics::None)
            .set_column_encoding("time".into(), Encoding::DELTA_BINARY_PACKED)
            .set_offset_index_disabled(true)
            .set_key_value_metadata(Some(vec![KeyValue::new("twinlaw.frontier".into(), frontier.to_string())]));
        for (name, _) in table.columns().iter().filter(|(_, kind)| matches!(kind, Kind::Id | Kind::Time)) {
            properties = properties.set_column_dictionary_enabled((*name).into(), false);
        }
        for name in RANGED {
            properties = properties.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
        }
        let writer = ArrowWriter::try_new(Vec::new(), Builder::new(table).batch().schema(), Some(properties.build()));
        let (writer, groups) = writer.and_then(ArrowWriter::into_serialized_writer).expect(SOUND);
        File { writer: writer.into(), groups }
    }

    pub fn encoder(&self) -> Encoder {
        // Only encryption needs the group's index.
        Encoder(self.groups.create_column_writers(0).expect(SOUND))
    }

    pub fn append(&mut self, RowGroup(columns): RowGroup) -> Vec<u8> {
        if !columns.is_empty() {
            let mut group = self.writer.next_row_group().expect(SOUND);
            columns.into_iter().for_each(|column| column.append_to_row_group(&mut group).expect(SOUND));
            group.close().expect(SOUND);
        }
        std::mem::take(self.writer.inner_mut())
    }

    pub fn finish(self) -> Vec<u8> {
        self.writer.into_inner().expect(SOUND)
    }
}

impl Encoder {
    pub fn encode(mut self, batches: Vec<RecordBatch>) -> RowGroup {
        if batches.is_empty() {
            return RowGroup(Vec::new());
        }
        for batch in batches {
            let columns = batch.schema_ref().fields().iter().zip(batch.columns());
            let leaves = columns.flat_map(|(field, array)| compute_leaves(field, array).expect(SOUND));
            leaves.zip(&mut self.0).for_each(|(leaf, writer)| writer.write(&leaf).expect(SOUND));
        }
        RowGroup(self.0.into_iter().map(|writer| writer.close().expect(SOUND)).collect())
    }
}
