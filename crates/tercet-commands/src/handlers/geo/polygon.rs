//! The search area of `BYPOLYGON`, as in Valkey 9. Its edges are straight in degrees.

use std::ops::Range;

use super::geometry::{MAX_LATITUDE, Point, Shape};

pub(super) struct Polygon {
    vertices: Vec<Point>,
    /// The southwest and northeast corners of the bounding box.
    corners: [Point; 2],
}

impl Polygon {
    /// `vertices` must not be empty.
    pub(super) fn new(vertices: Vec<Point>) -> Self {
        let corners = [f64::min, f64::max].map(|select| {
            let combine = |left: Point, right: Point| Point {
                longitude: select(left.longitude, right.longitude),
                latitude: select(left.latitude, right.latitude),
            };
            vertices.iter().copied().reduce(combine).expect("a polygon has vertices")
        });
        Self { vertices, corners }
    }

    /// The point from which distances are measured: the mean of the vertices on the sphere.
    pub(super) fn compute_center(&self) -> Point {
        let [mut x, mut y, mut z] = [0.0; 3];
        for vertex in &self.vertices {
            let (longitude, latitude) =
                (vertex.longitude.to_radians(), vertex.latitude.to_radians());
            x += latitude.cos() * longitude.cos();
            y += latitude.cos() * longitude.sin();
            z += latitude.sin();
        }
        let latitude = z.atan2((x * x + y * y).sqrt()).to_degrees();
        if latitude.abs() <= MAX_LATITUDE {
            return Point { longitude: y.atan2(x).to_degrees(), latitude };
        }
        let [low, high] = self.corners;
        Point {
            longitude: low.longitude.midpoint(high.longitude),
            latitude: low.latitude.midpoint(high.latitude),
        }
    }

    /// Counts the edges that a ray from `point` to the east crosses.
    pub(super) fn contains_point(&self, point: Point) -> bool {
        let previous_vertices = self.vertices.last().into_iter().chain(&self.vertices);
        let crossings = self.vertices.iter().zip(previous_vertices).filter(|(start, end)| {
            let offset = (end.longitude - start.longitude) * (point.latitude - start.latitude)
                / (end.latitude - start.latitude);
            (start.latitude > point.latitude) != (end.latitude > point.latitude)
                && point.longitude < offset + start.longitude
        });
        crossings.count() % 2 == 1
    }

    pub(super) fn find_score_ranges(&self, center: Point) -> Vec<Range<f64>> {
        let [low, high] = self.corners;
        // In a wider box, the farthest point from the center need not be a corner.
        if high.longitude - low.longitude > 90.0 {
            return std::iter::once(0.0..f64::INFINITY).collect();
        }
        let corners = [
            low,
            high,
            Point { latitude: high.latitude, ..low },
            Point { latitude: low.latitude, ..high },
        ];
        let radius = corners.into_iter().map(|corner| center.compute_distance(corner));
        Shape::Circle { radius: radius.fold(0.0, f64::max) }.find_score_ranges(center)
    }
}
