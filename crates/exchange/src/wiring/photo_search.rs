//! Finding one photo for whoever waits for it, at a plant that does not hold it. The photo is passed on, and not kept.

use crate::message::TransferId;
use crate::photo::{Form, unpack};
use crate::transfer::message::Want;
use crate::transfer::{Purpose, Recipe, source};
use crate::{Class, Deferral, Delay, Exchange, Host, LinkId, Problem, Reply};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::{PhotoId, Role};
use twinlaw_store::Spool;

/// Searches at once. Each may have a whole photo in memory.
const SEARCHES_MAX: usize = 16;
/// So many plants with archives are asked, if this plant's own do not have the photo.
const PLANTS_ASKED_MAX: usize = 2;

type Found = Result<Option<Bytes>, Problem>;
type Then = Box<dyn FnOnce(&mut Exchange, Found) + Send>;

#[derive(Clone, Copy)]
enum Place {
    Plant(LinkId),
    Archive,
}

struct Search {
    id: PhotoId,
    /// Those that have yet to be asked.
    places: VecDeque<Place>,
    failure: Option<Problem>,
    /// The log called the photo archived before any place was asked.
    was_archived: bool,
    then: Then,
}

#[derive(Default)]
pub(super) struct Searches {
    waiting: VecDeque<Search>,
    under_way: usize,
    /// Those that wait for a plant, each with what has come.
    downloads: BTreeMap<TransferId, (Search, Option<Spool>)>,
}

/// From this plant's own disk, or else from its archives.
fn read(host: &dyn Host, id: PhotoId) -> Found {
    let own = host.store().snapshot().log_alone().photo(id).map_err(|error| Problem::of_store(&error));
    let (Some(archive), Ok(None) | Err(_)) = (host.archive(), &own) else { return own };
    let failed = |error: twinlaw_archive::Error| Deferral { delay: Delay::Archive, reason: error.to_string() };
    archive.photo(id).map_err(|error| Problem::Deferred(failed(error)))?.map_or(own, |bytes| Ok(Some(bytes)))
}

impl Exchange {
    /// Gets a photo from a plant that holds it apart, or from an archive. None if it is in neither, as when it is in an era.
    pub fn find_photo(&mut self, id: PhotoId, reply: Reply<Option<Bytes>>) {
        self.search(id, |_, found| reply(found));
    }

    fn search(&mut self, id: PhotoId, then: impl FnOnce(&mut Exchange, Found) + Send + 'static) {
        if self.node.role != Role::Plant || !self.node.view.is_finalised() {
            return then(self, Ok(None));
        }
        let search = Search { id, places: VecDeque::new(), failure: None, was_archived: false, then: Box::new(then) };
        self.searches.waiting.push_back(search);
        self.begin_searches();
    }

    fn begin_searches(&mut self) {
        while self.searches.under_way < SEARCHES_MAX
            && let Some(mut search) = self.searches.waiting.pop_front()
        {
            let (holders, plants) = (&self.photos.holders, self.node.nearest_plants());
            let mut held = Vec::from_iter(holders.of(&self.node, search.id));
            held.sort_by_key(|link| self.node.links[link].pulse.round_trip_ms());
            let others = plants.into_iter().filter(|link| holders.has_archive(*link) && !held.contains(link));
            search.places.extend(held.iter().copied().map(Place::Plant));
            search.places.extend(self.node.host.archive().map(|_| Place::Archive));
            search.places.extend(others.take(PLANTS_ASKED_MAX).map(Place::Plant));
            search.was_archived = self.node.view.is_photo_archived(search.id);
            self.searches.under_way += 1;
            self.ask_next_place(search);
        }
    }

    fn ask_next_place(&mut self, mut search: Search) {
        let id = search.id;
        match search.places.pop_front() {
            Some(Place::Plant(link)) if self.node.link(link).is_none() => self.ask_next_place(search),
            Some(Place::Plant(link)) => {
                let transfer = self.downloads.open(&mut self.node, link, Want::AnyPhoto(id), Purpose::SoughtPhoto);
                self.searches.downloads.insert(transfer, (search, None));
            }
            Some(Place::Archive) => {
                self.job(Class::Fetch, move |host| read(host, id), |it, found| it.on_place_answered(search, found));
            }
            // The photo may have reached the archives after they were asked, so the search begins again.
            None if !search.was_archived && search.failure.is_none() && self.node.view.is_photo_archived(id) => {
                self.searches.under_way -= 1;
                self.searches.waiting.push_front(search);
            }
            None => {
                let outcome = search.failure.or_else(|| self.why_it_may_exist(id)).map_or(Ok(None), Err);
                self.searches.under_way -= 1;
                (search.then)(self, outcome);
            }
        }
    }

    fn on_place_answered(&mut self, mut search: Search, found: Found) {
        if let Ok(Some(_)) = found {
            self.searches.under_way -= 1;
            (search.then)(self, found);
        } else {
            search.failure = search.failure.or(found.err());
            self.ask_next_place(search);
        }
        self.begin_searches();
    }

    /// Why a photo that was found nowhere is not simply unknown or undelivered.
    fn why_it_may_exist(&self, id: PhotoId) -> Option<Problem> {
        if self.node.view.is_photo_archived(id) {
            let reason = match self.node.host.archive() {
                Some(_) => format!("photo {id} was archived, and no archive has a sound copy: run `archive verify`"),
                None => format!("photo {id} is only in the archives, and no plant in reach can read it there"),
            };
            return Some(Problem::Deferred(Deferral { delay: Delay::Archive, reason }));
        }
        self.node.host.archive().filter(|_| self.node.view.wants_photo(id))?;
        let (me, mut away) = (self.node.host.identity().enrolment().name(), self.counted_plants());
        let in_reach = self.node.nearest_plants().into_iter().map(|link| self.node.links[&link].peer.name());
        in_reach.chain([me]).for_each(|name| _ = away.remove(name));
        let plant = away.first()?;
        Some(Problem::deferred(format!("photo {id} is in no archive, and {plant} may have it but is out of reach")))
    }

    pub(super) fn on_sought_photo_came(&mut self, transfer: TransferId, photo: Spool) {
        self.searches.downloads.entry(transfer).and_modify(|(_, came)| *came = Some(photo));
    }

    pub(super) fn on_sought_photo_ended(&mut self, transfer: TransferId, problem: Option<Problem>) {
        let (search, came) = self.searches.downloads.remove(&transfer).expect("each such transfer has its search");
        let Some(came) = came else {
            let problem = problem.map(|it| if it.delay().is_some() { it } else { Problem::deferred(it) });
            return self.on_place_answered(search, problem.map_or(Ok(None), Err));
        };
        let id = search.id;
        let check = move |host: &dyn Host| unpack(host, (Form::Bare, vec![came]), &[id]).map_err(Problem::deferred);
        self.job(Class::Photo, check, |it, photos| {
            it.on_place_answered(search, photos.map(|mut photos| photos.pop().map(|(_, bytes)| bytes)))
        });
    }

    /// Answers a tablet that wants to show a photo. If no search finds it, the `usual` recipe looks in the eras.
    pub(super) fn serve_found_photo(&mut self, upload: Upload, id: PhotoId, usual: Recipe) {
        let fleet = self.node.host.identity().fleet();
        self.search(id, move |exchange, found| {
            let recipe = |bytes: Bytes| Box::new(move || source::packed_photo(fleet, bytes.clone())) as Recipe;
            exchange.serve_or_fail(upload, found.map(|found| found.map_or(usual, recipe)));
        });
    }

    /// Answers another plant's search.
    pub(super) fn serve_any_photo(&mut self, upload: Upload, id: PhotoId) {
        let class = if self.node.view.photo_files().has(id) { Class::Sending } else { Class::Fetch };
        let look = move |host: &dyn Host| match class {
            Class::Fetch => read(host, id),
            _ => host.store().photos().get(id).map_err(|error| Problem::of_store(&error)),
        };
        self.job(class, look, move |exchange, found| {
            let pieces =
                |found: Option<Bytes>| Box::new(found.map(|bytes| Ok((bytes, true))).into_iter()) as source::Pieces;
            let recipe = |found: Option<Bytes>| Box::new(move || pieces(found.clone())) as Recipe;
            exchange.serve_or_fail(upload, found.map(recipe));
        });
    }

    fn serve_or_fail(&mut self, (link, transfer, staged): Upload, recipe: Result<Recipe, Problem>) {
        match recipe {
            Ok(recipe) => self.uploads.serve(link, transfer, recipe, staged),
            Err(problem) => self.uploads.fail(&mut self.node, link, transfer, problem),
        }
    }
}

/// An upload that has been accepted, with what its receiver has of it.
type Upload = (LinkId, TransferId, Option<crate::transfer::message::Staged>);
