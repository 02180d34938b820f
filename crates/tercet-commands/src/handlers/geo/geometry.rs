//! Geohashes and distances on a sphere. The constants and the order of floating-point operations
//! determine stored scores and replies, so they equal Redis's.

use std::ops::Range;

const EARTH_RADIUS_METERS: f64 = 6_372_797.560856;
const MERCATOR_EXTENT_METERS: f64 = 20_037_726.37;
const RADIANS_PER_DEGREE: f64 = std::f64::consts::PI / 180.0;
const MAX_LONGITUDE: f64 = 180.0;
pub(super) const MAX_LATITUDE: f64 = 85.05112878;
/// The bits of each coordinate in a score.
const SCORE_PRECISION: u32 = 26;

/// A position in degrees.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Point {
    pub(super) longitude: f64,
    pub(super) latitude: f64,
}

/// A cell of the grid that has `2^precision` rows and columns.
#[derive(Clone, Copy, PartialEq)]
struct Cell {
    column: u32,
    row: u32,
    precision: u32,
}

const INTERLEAVE_MASKS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0f0f_0f0f_0f0f_0f0f,
    0x00ff_00ff_00ff_00ff,
    0x0000_ffff_0000_ffff,
    0x0000_0000_ffff_ffff,
];

/// Moves bit `i` of `value` to bit `2 * i`.
fn spread_bits(value: u32) -> u64 {
    (0..5).rfold(value.into(), |bits: u64, level| {
        (bits | bits << (1 << level)) & INTERLEAVE_MASKS[level]
    })
}

/// The inverse of [`spread_bits`]. Ignores the odd bits of `value`.
fn compact_bits(value: u64) -> u32 {
    (0..5).fold(value & INTERLEAVE_MASKS[0], |bits, level| {
        (bits | bits >> (1 << level)) & INTERLEAVE_MASKS[level + 1]
    }) as u32
}

impl Cell {
    fn from_point(point: Point, precision: u32, max_latitude: f64) -> Self {
        let quantize = |degrees: f64, limit: f64| {
            ((degrees + limit) / (2.0 * limit) * f64::from(1 << precision)) as u32
        };
        Self {
            column: quantize(point.longitude, MAX_LONGITUDE),
            row: quantize(point.latitude, max_latitude),
            precision,
        }
    }

    fn to_hash(self) -> u64 {
        spread_bits(self.row) | spread_bits(self.column) << 1
    }

    /// Returns the southwest and northeast corners.
    fn get_corners(self) -> [Point; 2] {
        let to_degrees = |index: f64, limit: f64| {
            -limit + index / f64::from(1 << self.precision) * (2.0 * limit)
        };
        [0.0, 1.0].map(|offset| Point {
            longitude: to_degrees(f64::from(self.column) + offset, MAX_LONGITUDE),
            latitude: to_degrees(f64::from(self.row) + offset, MAX_LATITUDE),
        })
    }

    fn get_neighbor(self, east_offset: i32, north_offset: i32) -> Self {
        let shift_index = |index: u32, offset| {
            if offset == 0 {
                index
            } else {
                index.wrapping_add_signed(offset) % (1 << self.precision)
            }
        };
        Self {
            column: shift_index(self.column, east_offset),
            row: shift_index(self.row, north_offset),
            ..self
        }
    }
}

impl Point {
    pub(super) fn is_valid(self) -> bool {
        self.longitude.abs() <= MAX_LONGITUDE && self.latitude.abs() <= MAX_LATITUDE
    }

    pub(super) fn to_score(self) -> f64 {
        Cell::from_point(self, SCORE_PRECISION, MAX_LATITUDE).to_hash() as f64
    }

    /// As [`Self::from_score`], for a score that ZADD may have set to any number.
    pub(super) fn decode_score(score: f64) -> Option<Self> {
        (0.0..u64::MAX as f64).contains(&score).then(|| Self::from_score(score))
    }

    /// Returns the center of the cell that `score` identifies.
    pub(super) fn from_score(score: f64) -> Self {
        let hash = score as u64;
        let [minimum, maximum] = Cell {
            column: compact_bits(hash >> 1),
            row: compact_bits(hash),
            precision: SCORE_PRECISION,
        }
        .get_corners();
        Self {
            longitude: ((minimum.longitude + maximum.longitude) / 2.0)
                .clamp(-MAX_LONGITUDE, MAX_LONGITUDE),
            latitude: ((minimum.latitude + maximum.latitude) / 2.0)
                .clamp(-MAX_LATITUDE, MAX_LATITUDE),
        }
    }

    /// Returns the standard geohash. A score has 52 bits, so the last character is always `0`.
    pub(super) fn to_geohash(self) -> [u8; 11] {
        const ALPHABET: &[u8; 32] = b"0123456789bcdefghjkmnpqrstuvwxyz";
        let hash = Cell::from_point(self, SCORE_PRECISION, 90.0).to_hash() >> 2 << 5;
        std::array::from_fn(|index| ALPHABET[(hash >> (50 - 5 * index)) as usize % 32])
    }

    fn compute_meridian_distance(self, other: Self) -> f64 {
        EARTH_RADIUS_METERS
            * (other.latitude * RADIANS_PER_DEGREE - self.latitude * RADIANS_PER_DEGREE).abs()
    }

    /// Returns the haversine distance in meters.
    pub(super) fn compute_distance(self, other: Self) -> f64 {
        let compute_half_sine = |from: f64, to: f64| {
            ((to * RADIANS_PER_DEGREE - from * RADIANS_PER_DEGREE) / 2.0).sin()
        };
        let longitude_sine = compute_half_sine(self.longitude, other.longitude);
        if longitude_sine == 0.0 {
            return self.compute_meridian_distance(other);
        }
        let latitude_sine = compute_half_sine(self.latitude, other.latitude);
        let cosines = (self.latitude * RADIANS_PER_DEGREE).cos()
            * (other.latitude * RADIANS_PER_DEGREE).cos();
        let haversine = latitude_sine * latitude_sine + cosines * longitude_sine * longitude_sine;
        // Rounding can take antipodes past 1, whose arcsine is NaN.
        2.0 * EARTH_RADIUS_METERS * haversine.sqrt().min(1.0).asin()
    }
}

/// A search area, with dimensions in meters.
#[derive(Clone, Copy)]
pub(super) enum Shape {
    Circle { radius: f64 },
    Box { half_width: f64, half_height: f64 },
}

impl Shape {
    /// Returns the distance from `center` to `point` if the shape contains `point`.
    pub(super) fn compute_distance_within(self, center: Point, point: Point) -> Option<f64> {
        match self {
            Self::Circle { radius } => {
                Some(center.compute_distance(point)).filter(|&distance| distance <= radius)
            }
            Self::Box { half_width, half_height } => {
                let is_inside = point.compute_meridian_distance(center) <= half_height
                    && point.compute_distance(Point { longitude: center.longitude, ..point })
                        <= half_width;
                is_inside.then(|| center.compute_distance(point))
            }
        }
    }

    /// Returns the score ranges of up to 9 cells that cover the shape, in Redis's search order.
    pub(super) fn find_score_ranges(self, center: Point) -> Vec<Range<f64>> {
        let (half_width, half_height, radius) = match self {
            Self::Circle { radius } => (radius, radius, radius),
            Self::Box { half_width, half_height } => {
                (half_width, half_height, half_width.hypot(half_height))
            }
        };
        let latitude_delta = half_height / EARTH_RADIUS_METERS / RADIANS_PER_DEGREE;
        let polar_edge = (center.latitude.abs() + latitude_delta) * RADIANS_PER_DEGREE;
        let longitude_delta =
            half_width / EARTH_RADIUS_METERS / polar_edge.cos() / RADIANS_PER_DEGREE;
        // How far the cells from `southwest` to `northeast` extend past the shape on each side.
        let compute_margins = |southwest: Cell, northeast: Cell| {
            let (minimum, maximum) = (southwest.get_corners()[0], northeast.get_corners()[1]);
            [
                (center.longitude - longitude_delta) - minimum.longitude,
                maximum.longitude - (center.longitude + longitude_delta),
                (center.latitude - latitude_delta) - minimum.latitude,
                maximum.latitude - (center.latitude + latitude_delta),
            ]
        };

        let mut cell =
            Cell::from_point(center, estimate_precision(radius, center.latitude), MAX_LATITUDE);
        let outer_margins = compute_margins(cell.get_neighbor(-1, -1), cell.get_neighbor(1, 1));
        if cell.precision > 1 && outer_margins.iter().any(|&margin| margin < 0.0) {
            cell = Cell::from_point(center, cell.precision - 1, MAX_LATITUDE);
        }
        let [skips_west, skips_east, skips_south, skips_north] =
            compute_margins(cell, cell).map(|margin| cell.precision > 1 && margin > 0.0);

        let mut ranges = Vec::with_capacity(9);
        for (east, north) in
            [(0, 0), (0, 1), (0, -1), (1, 0), (-1, 0), (1, 1), (-1, 1), (1, -1), (-1, -1)]
        {
            let is_skipped = (east < 0 && skips_west)
                || (east > 0 && skips_east)
                || (north < 0 && skips_south)
                || (north > 0 && skips_north);
            let (hash, shift) =
                (cell.get_neighbor(east, north).to_hash(), 2 * (SCORE_PRECISION - cell.precision));
            let range = (hash << shift) as f64..((hash + 1) << shift) as f64;
            if !is_skipped && !ranges.contains(&range) {
                ranges.push(range);
            }
        }
        ranges
    }
}

/// Returns the precision whose cells are about as large as `radius`. Cells narrow near the poles.
fn estimate_precision(radius: f64, latitude: f64) -> u32 {
    let extents = std::iter::successors(Some(radius), |extent| Some(extent * 2.0)).take(32);
    let doubling_count =
        extents.take_while(|&extent| extent < MERCATOR_EXTENT_METERS).count() as u32;
    let reduction = 1 + u32::from(latitude.abs() > 66.0) + u32::from(latitude.abs() > 80.0);
    doubling_count.saturating_sub(reduction).clamp(1, SCORE_PRECISION)
}
