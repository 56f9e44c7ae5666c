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
const QUANTITIES: &str = "absorption accuracy addendum adhesion af alignment allowance amplitude ang area backlash \
    balance bc bhc bow camber capacitance capacity case circumference cl cleanliness clearance compression conc \
    concavity concentration conductivity content convexity count coverage crimp ctc current curvature dedendum \
    deflection deformation density deviation diagonal difference dimn dims displacement dist distortion dp dpt draft \
    drop dwell eccentricity elongation emissivity energy engagement expansion extension finish flow flushness force \
    form frequency gap gloss gradient grain grip hardness helix hgt high ht humidity imbalance impedance inclination \
    index inductance intensity interference lead leakage len level lg lgth lift load loc location long margin mass \
    measurement misalignment mismatch modulus moisture moment oal offset orientation ovality overlap pcd pd \
    penetration perimeter permeability perp ph play power preload pressure projection protrusion purity quality radii \
    rake rate ratio reach reduction resistance resistivity rise rms rotation roughness sag separation setback \
    shrinkage skew slope spacing span speed squareness stagger standoff station stiffness stock strength stroke sweep \
    tall taper temp temperature tensile tension texture thk thrust tilt time torque travel twist unbalance value \
    variation velocity vibration viscosity voltage volume warp warpage waviness wd wdth weight wide wobble yield";
const FEATURES: &str = "actuator adapter adhesive airfoil anchor aperture arc arm assembly assy axis ball band bar \
    barb barrel base basket bead bearing bed bellows belt bend bevel blade blank blend block body bolt boot border \
    boss box brace bracket brg bridge broach bulkhead bush bushing button cable cage cam cap casing casting cavity \
    cbore cell center centerline centre centreline cham chamber chamf channel character chord circle clamp clevis \
    clip clutch cntr coat coil collar column component cone connector contact contour core corner counterbore \
    countersink coupling coupon cover crest crown csink csk ctr ctrs cup curve cut cutout cylinder damper datum \
    diaphragm die dimple disc disk dome door dovetail dowel drain drill drive drum duct ear element end engraving \
    entry exit eye eyelet face fairing fastener feature ferrule film filter fin finger fit fitting fixture flange \
    flank flap flare flat flg floor flute foam fold foot forging fork frame gage gasket gate gauge gear gland grommet \
    groove guide gusset handle head heel helicoil hex hinge hook horn hose housing hub impeller indent insert \
    interface jaw joggle joint journal key keyseat keyway knurl label labyrinth laminate land lap latch layer ledge \
    leg lens letter lettering lever line liner link lip lobe lock longeron loop lug manifold marking mat material \
    matl mount mouth neck nipple nose notch nozzle nut nutplate oil opening orifice outline pad paddle panel part \
    passage pattern pawl peg pilot pin pinion pipe piston pivot plane plate platform plenum plies plug plunger ply \
    pocket point pole port post probe pulley rabbet race raceway rack rail ramp ream recess relief retainer rib ridge \
    rim ring riser rivet rod roller root rotor saddle scallop screw seal seam seat section segment serration shaft \
    shank sheet shell shield shim shoe shoulder shroud side skin skirt sleeve slit socket spacer spar sphere spigot \
    spindle spline spool spot spotface spring stator stem stiffener stop strap stringer strip strut stud support surf \
    surface tab tail tang tap teeth terminal text thd thread throat tip tooling tooth track transition trim trunnion \
    tube tubing tunnel turbine undercut valve vane vent wall washer web wedge weld well wheel window wing wire wrench \
    yoke zone";
const KINDS: &str = "brinell vickers knoop cotter fir tree grease lightening solid hollow \
    actual adjacent aft air angular anti around average avg axial back basic bent blank blind bottom \
    breakaway burst chordal circular clocking closed combined common compound concave conical convex cooling counter \
    cr critical cross curved cylindrical cz developed double dry dynamic each effective elastic electrical elliptical \
    eq equal equally exterior external far female final finished first fixed formed forward four front fs fuel full \
    functional fwd horizontal hydraulic inboard included individual inlet inner inside installed interior \
    intermediate internal kc key large lateral leading left lh linear lmc local locating longitudinal lube main major \
    male mating mean measured mid middle minor mmc mounting narrow near net normal ns one open opposite outboard \
    outer outlet parallel peak peel perpendicular pl place plc plcs primary proof pull radial raised rear recessed \
    ref residual rfs rh right rough round running sealing second secondary shear short single small snap sp spaced \
    spcd spherical square sr static stepped straight tangent tangential tapered target tertiary theoretical thermal \
    thin third threaded three top total trailing transverse true two typical ultimate uniform usable vertical water \
    wet";
const PROCESSES: &str = "alodine aluminium aluminum anodise anodised anodising anodize anodized anodizing blast bond \
    bonded brass braze brazed bronze cadmium carburized cast chrome coated coating conversion copper cure cured \
    deburr dressed drilled electroless etch forged galvanized gold grinding ground hard hardened heat honed honing \
    lapped machined machining milled molded nickel nitride nitrided oxide paint painted painting passivation peen \
    peened peening plated plating polished powder press primer reamed rolled rubber sealant shot silver spray steel \
    swaged tapped tin titanium treat treatment turned welded welding zinc";
const OTHER_LANGUAGES: &str = "absatz abstand alésage aussen außen bohrung breite bund chanfrein de diamètre dicke du \
    durchmesser dureté ebene einstich entraxe extérieur fase flansch fläche gesamt gewinde gorge hauteur härte höhe \
    innen intérieur kern kreis largeur loch longueur länge mass maß mitten nut oberfläche passung profondeur radius \
    rauheit rayon rugosité schicht schlüsselweite senkung steg teil tief tiefe totale trou wand wandstärke welle \
    winkel zapfen zu épaisseur";
const LINKS: &str = "φ ϕ sø ctq as shown prior condition restrained \
    the of to at on in from with and per each both across along after before is be must shall \
    should check verify measure inspect wrt relative drawing print spec required acceptable allowed permitted";
/// These are allowed only whole. `Outside` or `free` alone could turn limits around.
static PAIRS: LazyLock<Regex> = LazyLock::new(|| {
    let pairs = r"outside\s+(?:dia(?:m|meter)?|radius|corners?|edges?|faces?|surfaces?|width|length)|free\s+(?:length|height|state)|over\s+(?:pins|wires|balls)|all\s+over\W*$";
    let phrases = r"unless\s+(?:otherwise\s+)?(?:specified|noted|stated)|remove\s+(?:all\s+)?burrs|c['’](?:bore|sink)|mat['’]l|or\s+better";
    Regex::new(&format!(r"(?i)\b(?:{pairs}|{phrases})")).expect("the pattern is fixed")
});
const SIGNS: &str = ",.;:()[]|-—_/=#&*⌀∅⏥⏤○⌭∥⊥⟂∠⌖◎⌯↗⌰⌒⌓⌴⌵↧□ⓂⓁⓈⒻⒺⓅⓉ";

/// As `C17`, `M8` and the datum `A`. `HV10` is a scale.
fn is_a_code(word: &str) -> bool {
    let letters = word.trim_end_matches(|c: char| c.is_ascii_digit());
    let is_a_unit = letters.len() > 1 && words::unit(letters).or(units::further(letters)).is_some();
    word.is_ascii() && (word.len() == 1 || letters.len() < word.len() && letters.len() <= 4 && !is_a_unit)
}

pub(crate) fn is_a_feature(word: &str) -> bool {
    listed(FEATURES, word)
}

fn is_allowed(word: &str, has_a_lower_limit: bool) -> bool {
    let lists = [SIZES, QUANTITIES, FEATURES, KINDS, PROCESSES, OTHER_LANGUAGES];
    let is_listed = |word: &str| lists.iter().any(|list| listed(list, word));
    is_listed(word)
        || word.strip_suffix('s').is_some_and(|it| it.len() > 2 && is_listed(it))
        // German joins its words.
        || word.char_indices().skip(3).any(|(at, _)| [&word[..at], &word[at..]].iter().all(|it| listed(OTHER_LANGUAGES, it)))
        || listed(LINKS, word)
        || is_a_code(word)
        || callout::is_a_zone(word)
        // Nobody demands a defect of some size, so `Pores ≥ 0.5` and `Check for undercut ≥ 0.5` say what is rejected.
        || (phrases::is_a_defect(word) || word == "for") && !has_a_lower_limit
}

/// Whether a `-` after `name` is a sign. In `Hardness -40 HRC min` it may only part the name from its limit.
fn may_be_negative(name: &str) -> bool {
    const SIGNED: &str = "temp temperature offset deviation voltage";
    let words = words::split(name);
    let quantity =
        words.iter().rfind(|it| it.len() > 1 && [SIZES, QUANTITIES, FEATURES].iter().any(|list| listed(list, it)));
    words.is_empty() || quantity.is_some_and(|it| listed(SIGNED, it))
}

/// The words and signs of a text, outside the `form` of its limits, that are not known to leave those as they are.
pub(crate) fn unknown(text: &str, form: Range<usize>, has_a_lower_limit: bool) -> Vec<&str> {
    let pairs = Vec::from_iter(PAIRS.find_iter(text).map(|it| it.range()));
    let (mut unknown, mut is_in_a_word) = (Vec::new(), vec![false; text.len()]);
    pairs.iter().for_each(|place| is_in_a_word[place.clone()].fill(true));
    for (place, unit) in units::among_words(text) {
        is_in_a_word[place.clone()].fill(true);
        // `Upper flange` is a place, and `Upper ≥ 5` may be a limit.
        let is_a_place = listed("upper lower", &text[place.clone()].to_lowercase())
            && text[place.end..].split_whitespace().next().is_some_and(|next| next.chars().all(char::is_alphabetic));
        if unit.is_some() || is_a_place || pairs.iter().any(|it| it.start <= place.start && place.end <= it.end) {
            continue;
        }
        let outside = [place.start..place.end.min(form.start), place.start.max(form.end)..place.end];
        let is_known = |rest: Range<usize>| {
            let pieces = words::split(&text[rest]);
            pieces.iter().all(|it| is_allowed(it, has_a_lower_limit))
        };
        // `mm/s` is not `mm`.
        let whole = &text[place.clone()];
        let is_a_rate = whole.contains('/') && whole.split('/').any(|it| it.len() > 1 && words::unit(it).is_some());
        // A lone letter is a datum or a name. Just after a number or `in`, or in lower case, it may be a unit.
        let last = words::split(&text[..place.start]).pop().unwrap_or_default();
        let follows =
            last == "in" || text[..place.start].trim_end().ends_with(char::is_numeric) && !callout::names_a_zone(text);
        let mut letters = whole.split(['/', '-', '.']).filter(|it| it.len() == 1 && !listed("r R d D x X s", it));
        let may_be_a_unit = !form.contains(&place.start)
            && (whole.len() > 1 || !words::split(&text[place.end..]).first().is_some_and(|next| is_a_feature(next)))
            && letters.any(|it| follows && whole.len() == 1 || it != "a" && it != it.to_uppercase());
        if is_a_rate || may_be_a_unit || !outside.into_iter().filter(|it| !it.is_empty()).all(is_known) {
            unknown.push(whole);
        }
    }
    let may_be_a_dash = text[form.start..].starts_with('-') && !may_be_negative(&text[..form.start]);
    unknown.extend(may_be_a_dash.then_some("-"));
    let signs = text.match_indices(|c: char| !c.is_whitespace() && !SIGNS.contains(c));
    unknown.extend(signs.filter(|(at, _)| !form.contains(at) && !is_in_a_word[*at]).map(|it| it.1));
    unknown
}
