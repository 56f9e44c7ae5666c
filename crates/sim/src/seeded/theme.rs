//! Aiming seeds at a few kinds of fault, so that what needs several of them at once comes up sooner.

/// A seed with a theme has all of that theme's faults, and often. It draws everything else as usual.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Theme {
    /// Clones, of plants as often as of tablets, and lost disks.
    Clones,
    /// Lost disks, and lost causes.
    Losses,
    /// Disks that fail, fill up, flip bits or lose sectors.
    Disks,
    /// Splits, broken links and pauses.
    Links,
    /// Nodes that leave for good, and lost causes.
    Leaving,
    /// Large fleets, whose sites are cut off, lose power or are destroyed.
    Sites,
    /// Tiny eras, faulty archives, and plants that fall behind them.
    Eras,
    /// Tablets with tiny disk budgets, whose lists keep changing.
    Budgets,
    /// Finalised fleets with faulty archives and many photos, which lose disks and sites. Half have tablets with tiny budgets.
    Photos,
    /// Finalised fleets that stamp parts, withdraw keys and follow feeds, and lose disks. Half have faulty archives.
    Stamps,
    /// Large fleets whose sites keep a beat through splits, so that questions and echoes go by letter.
    Beats,
    /// Hung disks, slow lines, plants that hear nothing, and plants that hand over and stop.
    Sick,
    /// Plants that join, return, or are retired, revoked, replaced or wiped, over slow links. Its only work is holds and releases.
    Members,
}

impl Theme {
    /// Whether the action of this name is one of the theme's.
    pub(super) fn has(self, action: &str) -> bool {
        let faults: &[&str] = match self {
            Theme::Clones => &["clone", "wipe", "restore"],
            Theme::Losses => {
                &["wipe", "restore", "rollback beside a keeper", "lost cause", "lost lane", "stranded tick"]
            }
            Theme::Disks => &[
                "failing writes",
                "failed fsync",
                "full disk",
                "flipped bit",
                "lost sector",
                "power loss in a job",
                "between two syncs",
                "failing reads",
            ],
            Theme::Links => &["partition", "one-way cut", "dropped connections", "pause", "release behind a split"],
            Theme::Sites => &["site cut off", "site without power", "site destroyed", "rollback beside a keeper"],
            Theme::Eras | Theme::Stamps => &["wipe", "restore", "partition", "power loss in a job"],
            Theme::Photos => &["wipe", "restore", "partition", "site cut off", "site destroyed", "power loss in a job"],
            Theme::Budgets => &["site cut off", "full disk", "failing writes", "power loss in a job"],
            Theme::Beats => &["one-way cut", "dropped connections", "pause"],
            Theme::Leaving => &["a node leaves", "lost cause", "lost lane"],
            Theme::Sick | Theme::Members => &[],
        };
        action.strip_prefix("fault: ").is_some_and(|fault| faults.contains(&fault))
    }
}
