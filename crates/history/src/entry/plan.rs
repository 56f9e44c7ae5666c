use super::limits::MAX_CHARACTERISTICS;
use super::record::{self, Field, Record, maybe, owned_name, owned_text};
use super::{Decimal, Fields};
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Domain, PlanId};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

/// Starts a plan that has demands of its own. Any other is the bare list of its lines.
const WITH_DEMANDS: u64 = 4;

/// An inspection plan. Its characteristics are sorted by name, so the order they were typed in does not change its id.
#[derive(Debug, Clone, Default)]
pub struct Plan {
    lines: Vec<Characteristic>,
    /// What the fields of a value must be, if it states them.
    demands: Fields,
    /// Indexes into `lines`. Each measurement is looked up.
    by_name: HashTable<u32>,
    has_demanding_lines: bool,
    line_fields: Arc<[Fields]>,
}

impl PartialEq for Plan {
    fn eq(&self, other: &Plan) -> bool {
        self.lines == other.lines && self.demands == other.demands
    }
}

impl Eq for Plan {}

#[inline]
fn name_hash(name: &[u8]) -> u64 {
    FixedState::default().hash_one(name)
}

/// One line of a plan. Its limits are absolute and inclusive.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Characteristic {
    pub name: String,
    pub required: bool,
    pub lower: Option<Decimal>,
    pub upper: Option<Decimal>,
    pub unit: Option<String>,
    pub nominal: Option<Decimal>,
    pub requirement: Option<String>,
    pub fields: Fields,
    /// They take the place of the plan's demands of the same names.
    pub demands: Fields,
}

/// Why characteristics do not make a plan.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadPlan {
    #[error("characteristic {0:?} is listed twice")]
    Repeated(String),
    #[error("characteristic {0:?} has its lower limit above its upper")]
    Inverted(String),
    #[error("a plan has at most {MAX_CHARACTERISTICS} characteristics")]
    TooLong,
}

impl Plan {
    pub fn new(mut characteristics: Vec<Characteristic>) -> Result<Self, BadPlan> {
        if characteristics.len() > MAX_CHARACTERISTICS {
            return Err(BadPlan::TooLong);
        }
        characteristics.sort_by(|a, b| a.name.cmp(&b.name));
        if let Some(pair) = characteristics.windows(2).find(|pair| pair[0].name == pair[1].name) {
            return Err(BadPlan::Repeated(pair[0].name.clone()));
        }
        let inverted =
            |c: &&Characteristic| c.lower.zip(c.upper).is_some_and(|(lower, upper)| lower.compare(upper).is_gt());
        if let Some(characteristic) = characteristics.iter().find(inverted) {
            return Err(BadPlan::Inverted(characteristic.name.clone()));
        }
        let hash = |index: &u32| name_hash(characteristics[*index as usize].name.as_bytes());
        let mut by_name = HashTable::with_capacity(characteristics.len());
        (0..characteristics.len() as u32).for_each(|index| _ = by_name.insert_unique(hash(&index), index, hash));
        let has_demanding_lines = characteristics.iter().any(|line| !line.demands.is_empty());
        let stated = characteristics.iter().map(|line| &line.fields).filter(|fields| !fields.is_empty());
        let line_fields = BTreeSet::from_iter(stated).into_iter().cloned().collect();
        Ok(Plan { lines: characteristics, demands: Fields::default(), by_name, has_demanding_lines, line_fields })
    }

    pub fn demanding(self, demands: Fields) -> Plan {
        Plan { demands, ..self }
    }

    /// Those that hold for every characteristic.
    pub fn demands(&self) -> &Fields {
        &self.demands
    }

    /// If not, it demands the same of every value.
    pub fn has_demanding_lines(&self) -> bool {
        self.has_demanding_lines
    }

    /// The fields of its lines, each set once.
    pub fn line_fields(&self) -> &Arc<[Fields]> {
        &self.line_fields
    }

    pub fn characteristics(&self) -> &[Characteristic] {
        &self.lines
    }

    pub fn get(&self, name: &str) -> Option<&Characteristic> {
        self.index_of(name.as_bytes()).map(|index| &self.lines[index])
    }

    /// Its place among [`Plan::characteristics`].
    #[inline]
    pub fn index_of(&self, name: &[u8]) -> Option<usize> {
        self.by_name
            .find(name_hash(name), |index| self.lines[*index as usize].name.as_bytes() == name)
            .map(|at| *at as usize)
    }

    pub fn id(&self) -> PlanId {
        PlanId(Domain::Plan.hash(&self.to_cbor()))
    }
}

impl Codec for Plan {
    fn encode(&self, w: &mut Writer<'_>) {
        if self.demands.is_absent() {
            w.put(&self.lines);
        } else {
            record::write(w, &[&WITH_DEMANDS, &self.lines, &self.demands]);
        }
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut rest = r.clone();
        if rest.array_of(3).and_then(|()| rest.uint()) != Ok(WITH_DEMANDS) {
            return Plan::read_lines(r);
        }
        *r = rest;
        Ok(Plan::read_lines(r)?.demanding(Fields::read_owned(r)?))
    }
}

impl Plan {
    fn read_lines(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        if r.clone().array()? > MAX_CHARACTERISTICS {
            return Err(r.expected("a plan of at most 100,000 characteristics"));
        }
        let characteristics = Vec::<Characteristic>::decode(r)?;
        if !characteristics.is_sorted_by(|a, b| a.name < b.name) {
            return Err(r.expected("characteristics in ascending order"));
        }
        Plan::new(characteristics).map_err(|_| r.expected("no lower limit above its upper"))
    }
}

impl Codec for Characteristic {
    fn encode(&self, w: &mut Writer<'_>) {
        let Characteristic { name, required, lower, upper, unit, nominal, requirement, fields, demands } = self;
        record::write(
            w,
            &[
                name,
                required,
                &maybe(lower),
                &maybe(upper),
                &maybe(unit),
                &maybe(nominal),
                &maybe(requirement),
                fields,
                demands,
            ],
        );
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut f = Record::open(r)?;
        let characteristic = Characteristic {
            name: f.required(owned_name)?,
            required: f.required(Reader::bool)?,
            lower: f.optional(Decimal::decode)?,
            upper: f.optional(Decimal::decode)?,
            unit: f.optional(owned_name)?,
            nominal: f.optional(Decimal::decode)?,
            requirement: f.optional(owned_text)?,
            fields: f.optional(Fields::read_owned)?.unwrap_or_default(),
            demands: f.optional(Fields::read_owned)?.unwrap_or_default(),
        };
        f.close()?;
        Ok(characteristic)
    }
}
