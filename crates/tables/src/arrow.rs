//! Rows as Arrow's arrays.

use crate::Table;
use crate::columns::{Cell, Cells, Kind, in_hex, nearest_double};
use arrow_array::RecordBatch;
use arrow_array::builder::{
    ArrayBuilder, BooleanBuilder, Float64Builder, MapBuilder, MapFieldNames, StringBuilder, TimestampMillisecondBuilder,
};

enum Column {
    Text(StringBuilder),
    Number(Float64Builder),
    Truth(BooleanBuilder),
    Time(TimestampMillisecondBuilder),
    Fields(Box<MapBuilder<StringBuilder, StringBuilder>>),
}

pub(crate) struct Builder {
    table: Table,
    columns: Vec<Column>,
    rows: usize,
    batches: Vec<RecordBatch>,
}

/// An array holds 2 GiB of text, and a row may have 1 MiB.
const BATCH_ROWS: usize = 2000;

impl Column {
    fn new(kind: Kind) -> Column {
        let text = || StringBuilder::with_capacity(0, 0);
        match kind {
            Kind::Text | Kind::Word | Kind::Id | Kind::Exact => Column::Text(text()),
            Kind::Number => Column::Number(Float64Builder::with_capacity(0)),
            Kind::Truth => Column::Truth(BooleanBuilder::with_capacity(0)),
            Kind::Time => Column::Time(TimestampMillisecondBuilder::with_capacity(0).with_timezone("UTC")),
            Kind::Fields => {
                let names = MapFieldNames { entry: "key_value".into(), key: "key".into(), value: "value".into() };
                Column::Fields(MapBuilder::with_capacity(Some(names), text(), text(), 0).into())
            }
        }
    }

    fn builder(&mut self) -> &mut dyn ArrayBuilder {
        match self {
            Column::Text(builder) => builder,
            Column::Number(builder) => builder,
            Column::Truth(builder) => builder,
            Column::Time(builder) => builder,
            Column::Fields(builder) => &mut **builder,
        }
    }
}

impl Builder {
    pub fn new(table: Table) -> Builder {
        let columns = table.columns().iter().map(|(_, kind)| Column::new(*kind)).collect();
        Builder { table, columns, rows: 0, batches: Vec::new() }
    }

    /// Takes the rows since the last batch.
    pub fn batch(&mut self) -> RecordBatch {
        self.rows = 0;
        let columns = self.table.columns().iter().zip(&mut self.columns);
        let arrays = columns.map(|((name, _), column)| (name, column.builder().finish(), true));
        RecordBatch::try_from_iter_with_nullable(arrays).expect("each column has each row")
    }

    pub fn finish(mut self) -> Vec<RecordBatch> {
        let last = (self.rows > 0).then(|| self.batch());
        self.batches.into_iter().chain(last).collect()
    }
}

impl Cells for Builder {
    #[inline(always)]
    fn put(&mut self, column: usize, cell: Cell<'_>) {
        match (&mut self.columns[column], cell) {
            (Column::Text(texts), Cell::Text(text) | Cell::Word(text)) => texts.append_option(text),
            (Column::Text(texts), Cell::Id(id)) => texts.append_option(str::from_utf8(&in_hex(id)).ok()),
            (Column::Text(texts), Cell::Exact(value)) => {
                let room = &mut [0; _];
                texts.append_option(value.map(|value| value.text(room)));
            }
            (Column::Number(numbers), Cell::Number(value)) => numbers.append_option(value.map(nearest_double)),
            (Column::Truth(truths), Cell::Truth(truth)) => truths.append_value(truth),
            (Column::Time(times), Cell::Time(time)) => times.append_value(time.unix_ms()),
            (Column::Fields(maps), Cell::Fields(fields)) => {
                for (name, text) in fields.iter() {
                    maps.keys().append_value(name);
                    maps.values().append_value(text.trim_ascii());
                }
                maps.append(true).expect("each name has a text");
            }
            _ => unreachable!("a cell has its column's kind"),
        }
    }

    fn end_row(&mut self) {
        self.rows += 1;
        if self.rows == BATCH_ROWS {
            let batch = self.batch();
            self.batches.push(batch);
        }
    }
}
