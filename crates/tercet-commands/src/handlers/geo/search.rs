//! GEOSEARCH, GEOSEARCHSTORE and the GEORADIUS commands.

use std::ops::Range;

use tercet_data::SortedSetView;
use tercet_resp::ReplyWriter;

use super::geometry::{Point, Shape};
use super::polygon::Polygon;
use super::{parse_point, parse_unit, write_distance, write_point};
use crate::arguments::{Options, parse_count, parse_double};
use crate::handlers::sorted_set::{copy_entries, store_entries};
use crate::{CommandError, CommandResult, Context};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Syntax {
    Radius { allows_store: bool },
    RadiusByMember { allows_store: bool },
    Search,
    SearchStore,
}

#[derive(Default)]
struct Query<'a> {
    center: Option<Point>,
    is_centered_on_member: bool,
    shape: Option<Shape>,
    polygon: Option<Polygon>,
    unit_meters: f64,
    includes_distance: bool,
    includes_hash: bool,
    includes_point: bool,
    /// `None` leaves the matches unsorted.
    is_descending: Option<bool>,
    count: Option<usize>,
    accepts_any: bool,
    destination: Option<&'a [u8]>,
    stores_distance: bool,
}

struct Match<'a> {
    member: &'a [u8],
    score: f64,
    distance_meters: f64,
}

impl<'a> Query<'a> {
    fn parse(
        arguments: &'a [&'a [u8]],
        syntax: Syntax,
        set: Option<SortedSetView>,
    ) -> CommandResult<Self> {
        let mut query = Self::default();
        let mut options = Options::new(&arguments[2..]);
        match syntax {
            Syntax::Radius { .. } => {
                query.center = Some(parse_point(options.take_operands(2)?)?);
                query.parse_circle(options.take_operands(2)?)?;
            }
            Syntax::RadiusByMember { .. } => {
                query.center_on_member(set, options.take_operand()?)?;
                let operands = options.take_operands(2)?;
                if set.is_some() {
                    query.parse_circle(operands)?;
                }
            }
            Syntax::Search => {}
            Syntax::SearchStore => {
                (query.destination, options.remaining) = (Some(arguments[1]), &arguments[3..])
            }
        }
        query.parse_options(options, syntax, set)?;
        query.check_options(syntax, &String::from_utf8_lossy(arguments[0]))?;
        Ok(query)
    }

    fn parse_options(
        &mut self,
        mut options: Options<'a>,
        syntax: Syntax,
        set: Option<SortedSetView>,
    ) -> CommandResult {
        let (is_search, allows_store) = match syntax {
            Syntax::Radius { allows_store } | Syntax::RadiusByMember { allows_store } => {
                (false, allows_store)
            }
            Syntax::Search | Syntax::SearchStore => (true, false),
        };
        while let Some(keyword) = options.take_keyword() {
            match &*keyword {
                b"WITHDIST" => self.includes_distance = true,
                b"WITHHASH" => self.includes_hash = true,
                b"WITHCOORD" => self.includes_point = true,
                b"ANY" => self.accepts_any = true,
                b"ASC" => self.is_descending = Some(false),
                b"DESC" => self.is_descending = Some(true),
                b"COUNT" => match options.take_integer()? {
                    count @ 1.. => self.count = Some(count as usize),
                    _ => return Err("COUNT must be > 0".into()),
                },
                b"STORE" | b"STOREDIST" if allows_store => {
                    self.destination = Some(options.take_operand()?);
                    self.stores_distance = &*keyword == b"STOREDIST";
                }
                b"STOREDIST" if syntax == Syntax::SearchStore => self.stores_distance = true,
                _ if !is_search || self.polygon.is_some() => return Err(CommandError::Syntax),
                b"BYPOLYGON" if self.center.is_none() && self.shape.is_none() => {
                    self.parse_polygon(&mut options)?
                }
                b"FROMMEMBER" if self.center.is_none() || self.is_centered_on_member => {
                    self.center_on_member(set, options.take_operand()?)?
                }
                b"FROMLONLAT" if !self.is_centered_on_member => {
                    self.center = Some(parse_point(options.take_operands(2)?)?)
                }
                b"BYRADIUS" if !matches!(self.shape, Some(Shape::Box { .. })) => {
                    self.parse_circle(options.take_operands(2)?)?
                }
                b"BYBOX" if !matches!(self.shape, Some(Shape::Circle { .. })) => {
                    self.parse_box(options.take_operands(3)?)?
                }
                _ => return Err(CommandError::Syntax),
            }
        }
        Ok(())
    }

    fn check_options(&self, syntax: Syntax, command_name: &str) -> CommandResult {
        let is_search = matches!(syntax, Syntax::Search | Syntax::SearchStore);
        let message = if self.destination.is_some() && self.count_attributes() > 0 {
            let subject = if is_search { "GEOSEARCHSTORE" } else { "STORE option in GEORADIUS" };
            format!("{subject} is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
        } else if is_search && self.center.is_none() {
            format!("exactly one of FROMMEMBER or FROMLONLAT can be specified for {command_name}")
        } else if is_search && self.shape.is_none() && self.polygon.is_none() {
            format!("exactly one of BYRADIUS and BYBOX can be specified for {command_name}")
        } else if self.accepts_any && self.count.is_none() {
            "the ANY argument requires COUNT argument".into()
        } else {
            return Ok(());
        };
        Err(message.into())
    }

    fn center_on_member(&mut self, set: Option<SortedSetView>, member: &[u8]) -> CommandResult {
        let center = set
            .map_or(Some(0.0), |set| set.get_score(member))
            .and_then(Point::decode_score)
            .ok_or("could not decode requested zset member")?;
        (self.center, self.is_centered_on_member) = (Some(center), true);
        Ok(())
    }

    fn parse_circle(&mut self, operands: &[&[u8]]) -> CommandResult {
        let radius = parse_double(operands[0]).map_err(|_| "need numeric radius")?;
        if radius < 0.0 {
            return Err("radius cannot be negative".into());
        }
        self.unit_meters = parse_unit(operands[1])?;
        self.shape = Some(Shape::Circle { radius: radius * self.unit_meters });
        Ok(())
    }

    fn parse_box(&mut self, operands: &[&[u8]]) -> CommandResult {
        let width = parse_double(operands[0]).map_err(|_| "need numeric width")?;
        let height = parse_double(operands[1]).map_err(|_| "need numeric height")?;
        if width < 0.0 || height < 0.0 {
            return Err("height or width cannot be negative".into());
        }
        self.unit_meters = parse_unit(operands[2])?;
        let [half_width, half_height] =
            [width, height].map(|length| length * self.unit_meters / 2.0);
        self.shape = Some(Shape::Box { half_width, half_height });
        Ok(())
    }

    fn parse_polygon(&mut self, options: &mut Options) -> CommandResult {
        let message = "GEOSEARCH BYPOLYGON must have at least 3 vertices";
        let count = parse_count(options.take_operand()?, 3, message)?;
        let operands = options.take_operands(count.saturating_mul(2)).map_err(|_| message)?;
        let polygon = Polygon::new(operands.chunks(2).map(parse_point).collect::<Result<_, _>>()?);
        (self.center, self.unit_meters) = (Some(polygon.compute_center()), 1.0);
        self.polygon = Some(polygon);
        Ok(())
    }

    fn count_attributes(&self) -> usize {
        usize::from(self.includes_distance)
            + usize::from(self.includes_hash)
            + usize::from(self.includes_point)
    }

    fn find_candidate_ranks(
        &self,
        set: SortedSetView,
        center: Point,
    ) -> impl Iterator<Item = Range<usize>> {
        let score_ranges = match (&self.polygon, self.shape) {
            (Some(polygon), _) => polygon.find_score_ranges(center),
            (None, shape) => shape.map_or(Vec::new(), |shape| shape.find_score_ranges(center)),
        };
        let find_rank = move |limit| set.partition_point(|score, _| score < limit);
        score_ranges.into_iter().map(move |scores| find_rank(scores.start)..find_rank(scores.end))
    }

    fn find_matches<'s>(&self, set: Option<SortedSetView<'s>>) -> Vec<Match<'s>> {
        let (Some(set), Some(center)) = (set, self.center) else {
            return Vec::new();
        };
        let compute_distance_within = |point| match &self.polygon {
            Some(polygon) => polygon.contains_point(point).then(|| center.compute_distance(point)),
            None => self.shape?.compute_distance_within(center, point),
        };
        let count = self.count.unwrap_or(usize::MAX);
        let mut matches: Vec<_> = self
            .find_candidate_ranks(set, center)
            .flat_map(|ranks| set.range(ranks))
            .filter_map(|(member, score)| {
                let distance_meters = compute_distance_within(Point::from_score(score))?;
                Some(Match { member, score, distance_meters })
            })
            .take(if self.accepts_any { count } else { usize::MAX })
            .collect();
        // COUNT without ANY selects the nearest matches.
        match self.is_descending.or((self.count.is_some() && !self.accepts_any).then_some(false)) {
            Some(false) => matches
                .sort_by(|left, right| left.distance_meters.total_cmp(&right.distance_meters)),
            Some(true) => matches
                .sort_by(|left, right| right.distance_meters.total_cmp(&left.distance_meters)),
            None => {}
        }
        matches.truncate(count);
        matches
    }

    fn write_match(&self, reply: &mut ReplyWriter, entry: &Match) {
        if self.count_attributes() > 0 {
            reply.write_array_header(1 + self.count_attributes());
        }
        reply.write_bulk(entry.member);
        if self.includes_distance {
            write_distance(reply, entry.distance_meters / self.unit_meters);
        }
        if self.includes_hash {
            reply.write_integer(entry.score as i64);
        }
        if self.includes_point {
            write_point(reply, Point::from_score(entry.score));
        }
    }
}

/// The number of members that a valid search by radius or box examines.
pub(crate) fn count_candidates(
    set: SortedSetView,
    arguments: &[&[u8]],
    syntax: Syntax,
) -> Option<usize> {
    let query =
        Query::parse(arguments, syntax, Some(set)).ok().filter(|query| query.polygon.is_none())?;
    Some(query.find_candidate_ranks(set, query.center?).map(|ranks| ranks.len()).sum())
}

pub(crate) fn execute_search(
    context: &mut Context,
    arguments: &[&[u8]],
    syntax: Syntax,
) -> CommandResult {
    let (source, event) = match syntax {
        Syntax::SearchStore => (arguments[2], "geosearchstore"),
        _ => (arguments[1], "georadiusstore"),
    };
    let set = context.transaction.get_sorted_set(source)?;
    let query = Query::parse(arguments, syntax, set)?;
    let matches = query.find_matches(set);
    let Some(destination) = query.destination else {
        context.reply.write_array_header(matches.len());
        matches.iter().for_each(|entry| query.write_match(&mut context.reply, entry));
        return Ok(());
    };
    let entries = copy_entries(matches.iter().map(|entry| {
        (
            entry.member,
            if query.stores_distance {
                entry.distance_meters / query.unit_meters
            } else {
                entry.score
            },
        )
    }));
    store_entries(context, destination, event, entries)
}
