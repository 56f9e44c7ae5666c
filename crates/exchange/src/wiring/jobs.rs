//! Handing out jobs, and bringing each result back to the part that asked for it.

use super::Node;
use crate::{Class, Exchange, Host, Job, Output, Patience};
use twinlaw_archive::{Cold, noting};

/// A part that runs jobs of its own.
pub(crate) trait Part: 'static {
    fn within(exchange: &mut Exchange) -> (&mut Self, &mut Node);

    /// Routes what the part has made of a result.
    fn after_job(_: &mut Exchange) {}

    /// Makes what the part does with a result into what the exchange does.
    fn lift<R>(then: impl FnOnce(&mut Self, &mut Node, R) + Send) -> impl FnOnce(&mut Exchange, R) + Send {
        |exchange, result| {
            let (part, node) = Self::within(exchange);
            then(part, node, result);
            Self::after_job(exchange);
        }
    }
}

macro_rules! parts {
    ($($($field:ident).+: $part:ty $(=> $after:ident)?,)+) => {
        $(impl Part for $part {
            fn within(exchange: &mut Exchange) -> (&mut Self, &mut Node) {
                (&mut exchange.$($field).+, &mut exchange.node)
            }

            $(fn after_job(exchange: &mut Exchange) {
                exchange.$after();
            })?
        })+
    };
}

parts! {
    asking: crate::ages::Asking,
    telling: crate::ages::Telling,
    assuring: crate::assurance::Telling,
    downloads: crate::transfer::Downloads,
    uploads: crate::transfer::Uploads,
    follower: crate::follow::Follower => act_on_follower,
    held: crate::held::Held => act_on_held,
    vouching: crate::vouch::Vouching,
    roster: crate::roster::Roster,
    dialler: crate::dial::Dialler,
    fallback: crate::dial::Fallback,
    carrier: crate::tablet::Carrier,
    cold: crate::cold::Fetcher,
    contacts: crate::contacts::Contacts,
    photos: crate::photo::Photos,
    needs: crate::needs::Needs,
    told: crate::revoked::Told,
    watches: crate::watch::Watches,
}

impl Node {
    /// Runs `work` off this state machine, and then `then` on the part, after the commits that `work` made.
    pub fn job<P: Part, R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut P, &mut Node, R) + Send + 'static,
    ) {
        self.push_job(class, work, P::lift(then));
    }

    /// What `work` finds cold is fetched afterwards, for whoever tries again.
    pub(super) fn push_job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut Exchange, R) + Send + 'static,
    ) {
        let host = self.host.clone();
        let then = |exchange: &mut Exchange, (result, missed): (R, Option<Cold>)| {
            exchange.node.end_rest();
            exchange.take_commits();
            then(exchange, result);
            exchange.node.cold.extend(missed.map(|cold| (cold, Patience::Long, None)));
        };
        let work = move || {
            let job = std::any::type_name_of_val(&work);
            tracing::trace!(job, "begins");
            let result = noting(|| work(&*host));
            tracing::trace!(job, "ends");
            result
        };
        self.out.push_back(Output::Job(Job::new(class, work, then)));
    }
}

impl Exchange {
    /// As [`Node::job`], for a result that more than one part must hear of.
    pub(super) fn job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut Exchange, R) + Send + 'static,
    ) {
        self.node.push_job(class, work, then);
    }
}
