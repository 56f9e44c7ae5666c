//! Finding the chains that differ between two whole-history nodes.
//!
//! The two take turns to go one level down the trie of tips wherever their hashes differ, so a level costs half a
//! round trip. Neither keeps any state: history that moves meanwhile is found by the next comparison.

use super::Fetch;
use crate::message::{ChainTip, Message, Span};
use crate::{LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{ChainFrontier, Hash, Prefix, WriterId};

/// A node with at most this many writers is listed instead of being split.
const LIST_WRITERS_MAX: usize = 8;
/// Tips that are listed for tablets in one batch of calls. A question of a few bytes can ask for all of them, and the
/// answers wait in memory until the batch ends.
const BATCH_TIPS_MAX: usize = 500_000;
/// A shown tip that is older than this node's own is nearly always one that it holds, but only the index can tell that from a
/// fork. A peer that lags shows thousands in every comparison. So of those in one message of a probe, only this many are
/// looked up, drawn at random. A fork differs for good, so every later comparison shows it again.
const OLDER_TIPS_MAX: usize = 64;

impl Span {
    fn prefix(&self) -> Prefix {
        let (Span::Hashes { prefix, .. } | Span::Tips { prefix, .. }) = self;
        *prefix
    }

    fn is_question(&self) -> bool {
        matches!(self, Span::Hashes { .. } | Span::Tips { ask: true, .. })
    }

    /// Its hashes or tips, each of which costs both ends about the same.
    fn items(&self) -> usize {
        match self {
            Span::Hashes { .. } => 16,
            Span::Tips { tips, .. } => tips.len(),
        }
    }
}

fn tips_under(chains: &ChainFrontier, prefix: Prefix) -> impl Iterator<Item = ChainTip> {
    chains.under(prefix).flat_map(|(writer, tips)| tips.iter().map(|tip| (WriterId(*writer), *tip)))
}

fn short(hash: &Hash) -> &[u8] {
    &hash.0[..16]
}

/// The question to ask about a node that differs.
fn describe(chains: &mut ChainFrontier, prefix: Prefix) -> Span {
    match prefix.children().filter(|_| chains.under(prefix).nth(LIST_WRITERS_MAX).is_some()) {
        Some(prefixes) => {
            let mut children = Box::new([0; 256]);
            for (slot, child) in children.chunks_mut(16).zip(prefixes) {
                slot.copy_from_slice(short(&chains.hash(child)));
            }
            Span::Hashes { prefix, children }
        }
        None => Span::Tips { prefix, tips: tips_under(chains, prefix).collect(), ask: true },
    }
}

/// The first turn, against the peer's history hash.
pub(crate) fn open(chains: &mut ChainFrontier, theirs: Hash) -> Vec<Span> {
    if chains.history_hash() == theirs { Vec::new() } else { vec![describe(chains, Prefix::default())] }
}

/// One turn: the answer to `spans`, and the tips that the peer showed in them.
pub(crate) fn turn(chains: &mut ChainFrontier, spans: Vec<Span>) -> (Vec<Span>, Vec<ChainTip>) {
    let (mut answer, mut shown) = (Vec::new(), Vec::new());
    for span in spans {
        match span {
            Span::Hashes { prefix, children } => {
                for (theirs, child) in children.chunks(16).zip(prefix.children().into_iter().flatten()) {
                    if theirs != short(&chains.hash(child)) {
                        answer.push(describe(chains, child));
                    }
                }
            }
            Span::Tips { prefix, mut tips, ask } => {
                tips.sort_unstable();
                if ask {
                    let others = tips_under(chains, prefix).filter(|ours| tips.binary_search(ours).is_err());
                    answer.push(Span::Tips { prefix, tips: others.collect(), ask: false });
                }
                let is_ours = |(writer, tip): &ChainTip| chains.get(&writer.0).is_some_and(|ours| ours.contains(tip));
                shown.extend(tips.into_iter().filter(|theirs| !is_ours(theirs)));
            }
        }
    }
    answer.sort_by_key(Span::prefix);
    (answer, shown)
}

/// The `shown` tips, with no more than [`OLDER_TIPS_MAX`] of those that are older than one of this node's.
fn sample_older(chains: &ChainFrontier, shown: Vec<ChainTip>, rng: &mut fastrand::Rng) -> Vec<ChainTip> {
    let is_older = |(writer, tip): &ChainTip| {
        chains.get(&writer.0).is_some_and(|ours| ours.iter().any(|own| own.number > tip.number))
    };
    let (older, mut kept): (Vec<_>, Vec<_>) = shown.into_iter().partition(is_older);
    kept.extend(rng.choose_multiple(older, OLDER_TIPS_MAX));
    kept
}

/// A whole comparison with no link, for tests and measurements: what each side learned, the turns, and their bytes.
pub fn converse(sides: &mut [ChainFrontier; 2]) -> ([BTreeSet<ChainTip>; 2], usize, usize) {
    let hash = sides[0].history_hash();
    let mut spans = open(&mut sides[1], hash);
    let (mut learned, mut turns, mut bytes) = ([BTreeSet::new(), BTreeSet::new()], 0, 0);
    while !spans.is_empty() {
        bytes += spans.to_cbor().len();
        let (answer, shown) = turn(&mut sides[turns % 2], spans);
        learned[turns % 2].extend(shown);
        (spans, turns) = (answer, turns + 1);
    }
    (learned, turns, bytes)
}

impl Fetch {
    /// Answers the history hash in a hello or a probe. True if the two are level, which ends the comparison.
    pub fn on_history_hash(&self, node: &mut Node, link: LinkId, theirs: Hash, opening: bool) -> bool {
        let spans = node.chains(|chains| open(chains, theirs));
        let level = spans.is_empty();
        if opening || !level {
            node.send(link, &Message::Compare { opening, spans });
        }
        level
    }

    pub fn compare_again(&self, node: &mut Node, link: LinkId) {
        let spans = vec![node.chains(|chains| describe(chains, Prefix::default()))];
        node.send(link, &Message::Compare { opening: true, spans });
    }

    /// Returns the tips that the peer has shown and that are to be looked up, and whether the comparison is over.
    pub fn on_compare(
        &mut self,
        node: &mut Node,
        link: LinkId,
        opening: bool,
        spans: Vec<Span>,
    ) -> Result<(Vec<ChainTip>, bool), &'static str> {
        // Each node at most once, so that a short message cannot ask for the whole trie many times over.
        if !spans.is_sorted_by(|a, b| a.prefix() < b.prefix()) {
            return Err("a comparison's spans are out of order");
        }
        let asked = spans.iter().any(Span::is_question);
        let is_tablet = node.tablet_at(link).is_some();
        if asked && is_tablet && self.listed_tips > BATCH_TIPS_MAX {
            return Err("too many comparisons are under way here; try again later");
        }
        let heard_items = spans.iter().map(Span::items).sum::<usize>();
        let (spans, mut shown) = node.chains(|chains| turn(chains, spans));
        if !opening {
            self.probes.on_shown(shown.len());
        }
        if !opening && shown.len() > OLDER_TIPS_MAX {
            let mut rng = node.rng().fork();
            shown = node.chains(|chains| sample_older(chains, shown, &mut rng));
        }
        let listed = |span: &Span| if let Span::Tips { tips, .. } = span { tips.len() } else { 0 };
        self.listed_tips += spans.iter().map(listed).sum::<usize>();
        let finished = !spans.iter().any(Span::is_question);
        let (now_ms, items) = (node.now_ms(), heard_items + spans.iter().map(Span::items).sum::<usize>());
        node.behind_mut(link).into_iter().for_each(|behind| behind.respite.on_turn(now_ms, items, finished));
        if asked {
            node.send(link, &Message::Compare { opening, spans });
        }
        Ok((shown, finished))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{SealId, SealNumber, Tip};

    fn random(rng: &mut fastrand::Rng) -> [u8; 32] {
        std::array::from_fn(|_| rng.u8(..))
    }

    fn random_tip(rng: &mut fastrand::Rng) -> Tip {
        Tip { number: SealNumber(rng.u64(1..1000)), id: SealId(random(rng)) }
    }

    fn pair(rng: &mut fastrand::Rng, shared: usize, differing: usize) -> [ChainFrontier; 2] {
        let mut sides = [ChainFrontier::default(), ChainFrontier::default()];
        for index in 0..shared + differing {
            let (writer, tip) = (random(rng), random_tip(rng));
            let odd = rng.usize(0..2);
            sides[odd].set(writer, vec![tip]);
            match (index < shared, rng.u8(0..3)) {
                (true, _) => sides[1 - odd].set(writer, vec![tip]),
                (_, 0) => {}
                (_, 1) => sides[1 - odd].set(writer, vec![random_tip(rng)]),
                _ => sides[1 - odd].set(writer, BTreeSet::from([tip, random_tip(rng)]).into_iter().collect()),
            }
        }
        sides
    }

    #[test]
    fn each_side_learns_exactly_the_tips_that_it_does_not_have() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (shared, differing) = (rng.usize(0..1 << (seed % 11)), rng.usize(0..1 << (seed % 7)));
            let mut sides = pair(&mut rng, shared, differing);
            let all = sides.each_ref().map(|side| tips_under(side, Prefix::default()).collect::<BTreeSet<_>>());
            let (learned, ..) = converse(&mut sides);
            assert_eq!(learned, [&all[1] - &all[0], &all[0] - &all[1]], "seed {seed}");
        }
    }

    #[test]
    fn a_probe_keeps_every_newer_tip_and_a_few_older_ones_of_which_none_is_left_out_for_good() {
        let (mut rng, mut chains) = (fastrand::Rng::with_seed(1), ChainFrontier::default());
        let shown = Vec::from_iter((0..1_200).map(|_| (WriterId(random(&mut rng)), random_tip(&mut rng))));
        // Of these chains this node has none, a fork of the same height, less and more.
        for ((writer, tip), step) in shown[50..].iter().zip([0; 50].into_iter().chain([-1; 100]).chain([1; 1_000])) {
            let number = SealNumber(tip.number.0.saturating_add_signed(step));
            chains.set(writer.0, vec![Tip { number, id: SealId(random(&mut rng)) }]);
        }
        let mut seen = BTreeSet::new();
        for _ in 0..250 {
            let kept = BTreeSet::from_iter(sample_older(&chains, shown.clone(), &mut rng));
            assert!(shown[..200].iter().all(|tip| kept.contains(tip)) && kept.len() == 200 + OLDER_TIPS_MAX);
            seen.extend(kept);
        }
        assert_eq!(seen.len(), shown.len());
    }

    #[test]
    fn one_moved_chain_among_6000_costs_five_turns_and_under_2_kb() {
        for seed in 0..10 {
            let (_, turns, bytes) = converse(&mut pair(&mut fastrand::Rng::with_seed(seed), 6000, 1));
            assert!(turns <= 5 && bytes < 2000, "seed {seed}: {turns} turns, {bytes} bytes");
        }
    }
}
