//! Handing out jobs, and bringing each result back to the part that asked for it.

use super::Node;
use crate::{Class, Exchange, Host, Job, Output};

/// A part that runs jobs of its own.
pub(crate) trait Part: 'static {
    fn within(exchange: &mut Exchange) -> (&mut Self, &mut Node);

    /// Routes what the part has made of a result.
    fn after_job(_: &mut Exchange) {}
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
    downloads: crate::transfer::Downloads,
    uploads: crate::transfer::Uploads,
    follower: crate::follow::Follower => act_on_follower,
    held: crate::held::Held => act_on_held,
    vouching: crate::vouch::Vouching,
    roster: crate::roster::Roster,
    dialler: crate::dial::Dialler,
    fallback: crate::dial::Fallback,
    carrier: crate::tablet::Carrier,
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
        self.push_job(class, work, |exchange, result| {
            let (part, node) = P::within(exchange);
            then(part, node, result);
            P::after_job(exchange);
        });
    }

    fn push_job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut Exchange, R) + Send + 'static,
    ) {
        let host = self.host.clone();
        let then = |exchange: &mut Exchange, result| {
            exchange.take_commits();
            then(exchange, result);
        };
        self.out.push_back(Output::Job(Job::new(class, move || work(&*host), then)));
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
