//! What may stand around the limits of a requirement.
//!
//! One word can turn limits around, as in `No pores ≥ 0.5`, and no list holds all such words. So these lists hold the words
//! and signs that leave limits as they are: those that say what is measured, where and when.

use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;

use crate::words::{self, listed};
use crate::{callout, phrases, units};

/// A number beside these words alone is a nominal or a count, and no limit.
pub(crate) const SIZES: &str = "length width height depth deep thickness thick diameter dia diam radius rad angle distance \
    dim dimension size bore hole holes slot step chamfer fillet pitch overall od id nom nominal typ thru through qty \
    break sharp edge edges all r d ø x";
const QUANTITIES: &str = "area backlash clearance circumference concentration conductivity current deflection density \
    deviation draft eccentricity elongation engagement finish flow flushness force form frequency gap hardness humidity \
    imbalance interference lead level load location mass mismatch offset ovality overlap penetration play preload pressure \
    projection protrusion radii rate ratio resistance roughness rms spacing span speed squareness strength stroke taper \
    temp temperature tensile tension texture time torque travel twist unbalance value variation voltage volume waviness \
    weight yield thk lg dp wd ht len dist pcd bc af oal long wide high tall grain case stock bow warp alignment";
const FEATURES: &str = "airfoil arc arm assembly axis ball bar barrel base bead bearing bend bevel blade block body bolt \
    boss bracket bush bushing cam cap cavity cbore center centerline centre centreline channel chord circle clevis coat \
    collar cone contour core corner counterbore countersink cover crown csink csk cutout cylinder datum disc disk dovetail \
    dowel drill ear end face fastener feature film fin fit flange flank flat floor foot gasket gear gland groove head hex \
    housing hub insert joint journal key keyseat keyway land layer leg line liner lip lobe lug material neck notch nozzle \
    nut oil opening orifice pad panel part passage pattern pilot pin pipe piston plane plate platform plug pocket point port \
    race rail ream recess relief rib rim ring rivet rod roller root rotor seal seam seat section shaft shank sheet shim \
    shoulder side skin sleeve socket spacer spar sphere spigot spindle spline spotface spring stem stiffener stud surface \
    tab tang tap teeth thd thread throat tip tooth trunnion tube undercut valve vane wall washer web weld wire zone";
const KINDS: &str = "aft angular average avg axial back basic blind bottom circular critical cross dry effective external \
    far final first forward front full fwd inboard inlet inner inside internal key lateral leading left linear lower main \
    major mating mean middle minor mounting near outboard outer outlet radial rear ref right round sealing second small \
    large spherical square top total trailing true typical upper vertical horizontal mmc lmc rfs sr cr cz kc equally \
    spaced around locating target actual measured";
const PROCESSES: &str = "anodize anodise anodized anodised anodizing anodising cadmium chrome coated coating drilled \
    grinding ground hardened heat honed honing machined machining nickel paint painted painting plated plating polished \
    primer reamed tapped treat treatment turned zinc";
const OTHER_LANGUAGES: &str = "abstand bohrung breite dicke durchmesser fase gewinde härte höhe länge nut rauheit tief tiefe \
    wandstärke welle winkel zu alésage diamètre dureté épaisseur hauteur largeur longueur profondeur rayon rugosité trou";
const LINKS: &str = "the of to at on in from for with and per each both across along after before is be must shall \
    should check verify measure inspect wrt relative drawing print spec required acceptable allowed permitted";
/// Their first words could turn limits around, if they stood alone.
static PAIRS: LazyLock<Regex> = LazyLock::new(|| {
    let pairs = r"outside\s+(?:dia(?:m|meter)?|radius|corners?|edges?|faces?|surfaces?|width|length)|free\s+(?:length|height|state)|over\s+(?:pins|wires|balls)|all\s+over\W*$";
    Regex::new(&format!(r"(?i)\b(?:{pairs})")).expect("the pattern is fixed")
});
const SIGNS: &str = ",.;:()[]|-—_/=#&*⌀∅⏥⏤○⌭∥⊥⟂∠⌖◎⌯↗⌰⌒⌓⌴⌵↧□ⓂⓁⓈⒻⒺⓅⓉ";

/// As `C17`, `M8` and the datum `A`. `HV10` is a scale.
fn is_a_code(word: &str) -> bool {
    let letters = word.trim_end_matches(|c: char| c.is_ascii_digit());
    let is_a_unit = letters.len() > 1 && words::unit(letters).or(units::further(letters)).is_some();
    word.is_ascii() && (word.len() == 1 || letters.len() < word.len() && letters.len() <= 4 && !is_a_unit)
}

fn is_allowed(word: &str, has_a_lower_limit: bool) -> bool {
    let lists = [SIZES, QUANTITIES, FEATURES, KINDS, PROCESSES, OTHER_LANGUAGES];
    let is_listed = |word: &str| lists.iter().any(|list| listed(list, word));
    is_listed(word)
        || word.strip_suffix('s').is_some_and(|it| it.len() > 2 && is_listed(it))
        || listed(LINKS, word)
        || is_a_code(word)
        || callout::is_a_zone(word)
        // Nobody demands a defect of some size, so `Pores ≥ 0.5` says what is rejected.
        || phrases::is_a_defect(word) && !has_a_lower_limit
}

/// The words and signs of a text, outside the `form` of its limits, that are not known to leave those as they are.
pub(crate) fn unknown(text: &str, form: Range<usize>, has_a_lower_limit: bool) -> Vec<&str> {
    let pairs = Vec::from_iter(PAIRS.find_iter(text).map(|it| it.range()));
    let (mut unknown, mut is_in_a_word) = (Vec::new(), vec![false; text.len()]);
    for (place, unit) in units::among_words(text) {
        is_in_a_word[place.clone()].fill(true);
        if unit.is_some() || pairs.iter().any(|it| it.start <= place.start && place.end <= it.end) {
            continue;
        }
        let outside = [place.start..place.end.min(form.start), place.start.max(form.end)..place.end];
        let is_known = |rest: Range<usize>| {
            let pieces = words::split(&text[rest]);
            pieces.iter().all(|it| is_allowed(it, has_a_lower_limit))
        };
        // `mm/s` is not `mm`.
        let whole = &text[place];
        let is_a_rate = whole.contains('/') && whole.split('/').any(|it| it.len() > 1 && words::unit(it).is_some());
        if is_a_rate || !outside.into_iter().filter(|it| !it.is_empty()).all(is_known) {
            unknown.push(whole);
        }
    }
    let signs = text.match_indices(|c: char| !c.is_whitespace() && !SIGNS.contains(c));
    unknown.extend(signs.filter(|(at, _)| !form.contains(at) && !is_in_a_word[*at]).map(|it| it.1));
    unknown
}
