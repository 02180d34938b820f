//! Geospatial commands. An index is a sorted set whose scores are 52-bit geohashes.

mod geometry;
mod polygon;
pub(crate) mod search;

use tercet_resp::ReplyWriter;

use self::geometry::Point;
use super::sorted_set::{AddOptions, add_entries};
use crate::arguments::{Keyword, Options, parse_double};
use crate::{CommandError, CommandResult, Context};

/// Parses `longitude latitude` at the start of `operands`.
fn parse_point(operands: &[&[u8]]) -> CommandResult<Point> {
    let (longitude, latitude) = (parse_double(operands[0])?, parse_double(operands[1])?);
    let point = Point { longitude, latitude };
    if !point.is_valid() {
        return Err(format!("invalid longitude,latitude pair {longitude:.6},{latitude:.6}").into());
    }
    Ok(point)
}

/// Returns the length of the unit in meters.
fn parse_unit(argument: &[u8]) -> CommandResult<f64> {
    match &*Keyword::new(argument) {
        b"M" => Ok(1.0),
        b"KM" => Ok(1000.0),
        b"FT" => Ok(0.3048),
        b"MI" => Ok(1609.34),
        _ => Err("unsupported unit provided. please use M, KM, FT, MI".into()),
    }
}

fn write_distance(reply: &mut ReplyWriter, distance: f64) {
    let scaled = (distance * 10_000.0).round_ties_even() as u64;
    reply.write_bulk(format!("{}.{:04}", scaled / 10_000, scaled % 10_000));
}

fn write_point(reply: &mut ReplyWriter, point: Point) {
    reply.write_array_header(2);
    for degrees in [point.longitude, point.latitude] {
        let text = format!("{degrees:.17}");
        reply.write_double_text(text.trim_end_matches('0').trim_end_matches('.'));
    }
}

pub(crate) fn execute_geoadd(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let mut add_options = AddOptions::default();
    let mut options = Options::new(&arguments[2..]);
    loop {
        if options.take_flag("NX") {
            add_options.conditions.if_absent = true;
        } else if options.take_flag("XX") {
            add_options.conditions.if_present = true;
        } else if options.take_flag("CH") {
            add_options.counts_updates = true;
        } else {
            break;
        }
    }
    let has_conflict = add_options.conditions.if_absent && add_options.conditions.if_present;
    let ((triples @ [_, ..], []), false) = (options.remaining.as_chunks::<3>(), has_conflict)
    else {
        return Err(CommandError::Syntax);
    };
    let entries = triples.iter().map(|triple| Ok((triple[2], parse_point(triple)?.to_score())));
    add_entries(context, arguments[1], &entries.collect::<CommandResult<Vec<_>>>()?, add_options)
}

/// Writes the position of each member in `arguments` with `write_position`, or null.
fn write_positions(
    context: &mut Context,
    arguments: &[&[u8]],
    write_position: fn(&mut ReplyWriter, Point),
) -> CommandResult {
    let set = context.transaction.get_sorted_set(arguments[1])?;
    context.reply.write_array_header(arguments.len() - 2);
    for member in &arguments[2..] {
        match set.and_then(|set| set.get_score(member)).and_then(Point::decode_score) {
            Some(point) => write_position(&mut context.reply, point),
            None if arguments[0].eq_ignore_ascii_case(b"GEOPOS") => {
                context.reply.write_null_array()
            }
            None => context.reply.write_null(),
        }
    }
    Ok(())
}

pub(crate) fn execute_geopos(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    write_positions(context, arguments, write_point)
}

pub(crate) fn execute_geohash(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    write_positions(context, arguments, |reply, point| reply.write_bulk(point.to_geohash()))
}

pub(crate) fn execute_geodist(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let unit_meters = match arguments[4..] {
        [] => 1.0,
        [unit] => parse_unit(unit)?,
        _ => return Err(CommandError::Syntax),
    };
    let set = context.transaction.get_sorted_set(arguments[1])?;
    let find_point = |member| set?.get_score(member).and_then(Point::decode_score);
    match find_point(arguments[2]).zip(find_point(arguments[3])) {
        Some((from, to)) => {
            write_distance(&mut context.reply, from.compute_distance(to) / unit_meters)
        }
        None => context.reply.write_null(),
    }
    Ok(())
}
