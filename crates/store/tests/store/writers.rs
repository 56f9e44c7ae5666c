//! Writers that make history for a store to take. The benchmark uses them too.

use fastrand::Rng;
use twinlaw_history::entry::*;
use twinlaw_history::*;

pub fn root() -> Identity {
    Identity::found(SecretKey::from_seed([0xff; 32]))
}

/// A writer and the tip of its chain. A clone is a restored backup, and forks the chain.
#[derive(Clone)]
pub struct Author {
    pub identity: Identity,
    pub tip: Option<Tip>,
    pub rng: Rng,
    pub noise: i128,
}

impl Author {
    pub fn new(role: Role, number: u16) -> Author {
        let mut seed = [role as u8; 32];
        seed[..2].copy_from_slice(&number.to_le_bytes());
        let identity = root().enrol_with_secret(SecretKey::from_seed(seed), &format!("{role}-{number}"), role).unwrap();
        Author { identity, tip: None, rng: Rng::with_seed(number.into()), noise: 100 }
    }

    /// Its values take six bytes each however they are encoded, for a test that needs its packs to be large.
    #[allow(dead_code)]
    pub fn noisy(self) -> Author {
        Author { noise: 1 << 47, ..self }
    }

    pub fn id(&self) -> WriterId {
        self.identity.id()
    }

    pub fn begin(&self, part: &str, parents: &[Position]) -> RunBuilder {
        let (nonce, parents) = (*self.id().0.first_chunk().unwrap(), parents.iter().copied().collect());
        RunBuilder::new(self.id(), &Header { part: part.into(), nonce, parents, seen: Vec::new() })
    }

    /// Adds measurements like a shift's: a few seconds apart, each within some hundred steps of its nominal.
    pub fn measure(&mut self, run: &mut RunBuilder, count: usize) {
        let mut at_ms = 1_800_000_000_000 + self.rng.i64(0..28_800) * 1000;
        for index in 0..count {
            at_ms += self.rng.i64(1..8) * 1000;
            let characteristic = &format!("C{}", index + 1);
            let value = Decimal::new(127_000 + index as i128 * 3_175 + self.rng.i128(-self.noise..self.noise), 4);
            let measure =
                Measure { characteristic, value, unit: Some("mm"), gauge: Some("G-12"), ..Measure::default() };
            let at = Time::saturating_from_unix_ms(at_ms);
            run.push(&Entry::Patch(Patch { by: Some("inspector-7"), ..Patch::new(at, Body::Measure(measure)) }));
        }
    }

    pub fn patches(&mut self, part: &str, parents: &[Position], count: usize) -> Run {
        let mut run = self.begin(part, parents);
        self.measure(&mut run, count);
        run.finish().unwrap()
    }

    /// An accepted order of one step: a `revise` if there is a plan, and otherwise a `hold`.
    pub fn order(&self, key: &str, part: &str, parents: &[Position], plan: Option<PlanId>, named: Vec<Named>) -> Run {
        let (action, outcome) = match plan {
            Some(plan) => (
                Action::Revise { revision: "A".into(), plan, needs: None },
                Outcome::Revised { replaces: vec![], ends: vec![] },
            ),
            None => (
                Action::Hold { reference: "H-12".into(), text: "gauge out of calibration".into() },
                Outcome::Held { ended: vec![] },
            ),
        };
        let steps = vec![Step::new(action)];
        let at = Time::saturating_from_unix_ms(1_800_000_000_000);
        let receipt = Receipt {
            at,
            token: "api".into(),
            root: None,
            outcomes: vec![outcome],
            named,
            rejection: None,
            allow_stale: false,
            stamps: Vec::new(),
        };
        let mut run = self.begin(part, parents);
        run.push(&Entry::Submission(Submission { key: key.into(), by: "quality-4".into(), steps, share: None }.into()));
        run.push(&Entry::Receipt(receipt.into()));
        run.finish().unwrap()
    }

    pub fn seal_items(&mut self, items: impl IntoIterator<Item = Item>, more: bool) -> Pack {
        let mut builder = PackBuilder::after(&self.identity, self.tip);
        items.into_iter().for_each(|item| builder.push(&item));
        let pack = builder.seal(&self.identity, self.tip, more).unwrap();
        self.tip = pack.seal().map(Seal::tip);
        pack
    }

    pub fn seal(&mut self, runs: impl IntoIterator<Item = Run>) -> Pack {
        self.seal_items(runs.into_iter().map(Item::Run), false)
    }
}
