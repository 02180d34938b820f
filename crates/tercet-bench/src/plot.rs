//! SVG charts of reports.

use std::path::Path;

use plotters::prelude::*;

use crate::report::{Report, Second, get_median, group_by_label};

const WIDTH: u32 = 860;
const PANEL_HEIGHT: u32 = 240;
const BAR_HEIGHT: u32 = 24;
const FONT: (&str, u32) = ("sans-serif", 15);
const PHASE_FONT: (&str, u32) = ("sans-serif", 13);
const READ_COLOR: RGBColor = RGBColor(0, 114, 178);
const WRITE_COLOR: RGBColor = RGBColor(213, 94, 0);
const PEER_COLOR: RGBColor = RGBColor(160, 160, 160);
const MIN_LATENCY_MS: f64 = 0.01;

/// Draws one panel of per-second latency percentiles for each report.
pub fn draw_series(reports: &[Report], path: &Path) -> anyhow::Result<()> {
    type Line = (&'static str, RGBAColor, fn(&Second) -> f64);
    let lines: [Line; 4] = [
        ("write p99", WRITE_COLOR.mix(1.0), |second| second.all.write.p99_ms),
        ("write p50", WRITE_COLOR.mix(0.4), |second| second.all.write.p50_ms),
        ("read p99", READ_COLOR.mix(1.0), |second| second.all.read.p99_ms),
        ("read p50", READ_COLOR.mix(0.4), |second| second.all.read.p50_ms),
    ];
    let root =
        SVGBackend::new(path, (WIDTH, PANEL_HEIGHT * reports.len() as u32)).into_drawing_area();
    root.fill(&WHITE)?;
    for (report, panel) in reports.iter().zip(root.split_evenly((reports.len(), 1))) {
        let values = lines.iter().flat_map(|line| report.series.iter().map(line.2));
        // The extra height holds the names of the phases.
        let max_latency_ms = 8.0 * values.fold(2.0, f64::max);
        let mut chart = ChartBuilder::on(&panel)
            .caption(&report.label, FONT)
            .margin(8)
            .x_label_area_size(36)
            .y_label_area_size(56)
            // The extra width holds the legend.
            .build_cartesian_2d(
                0.0..report.series.len() as f64 * 1.18,
                (MIN_LATENCY_MS..max_latency_ms).log_scale(),
            )?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh()
            .light_line_style(TRANSPARENT)
            .x_desc("seconds")
            .y_desc("latency, ms")
            .label_style(FONT)
            .draw()?;
        for (phase, row_index) in report.phases.iter().zip([0, 1].into_iter().cycle()) {
            let start = phase.seconds.start as f64;
            let boundary = [(start, MIN_LATENCY_MS), (start, max_latency_ms)];
            let name = Text::new(phase.name.clone(), (3, 12 * row_index), PHASE_FONT);
            chart.plotting_area().draw(&PathElement::new(boundary, BLACK))?;
            chart.plotting_area().draw(&(EmptyElement::at(boundary[1]) + name))?;
        }
        for (name, color, get_value) in lines {
            let points = report
                .series
                .iter()
                .zip(1..)
                .map(|(second, index)| (f64::from(index), get_value(second)));
            let style = color.stroke_width(2);
            chart
                .draw_series(LineSeries::new(
                    points.filter(|point| point.1 >= MIN_LATENCY_MS),
                    style,
                ))?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
        }
        chart.configure_series_labels().label_font(FONT).background_style(WHITE).draw()?;
    }
    Ok(root.present()?)
}

/// Draws the median of `get_value` for each label as a horizontal bar.
pub fn draw_bars(
    reports: &[Report],
    axis_name: &str,
    get_value: fn(&Report) -> f64,
    path: &Path,
) -> anyhow::Result<()> {
    let bars: Vec<(&str, f64)> = group_by_label(reports)
        .into_iter()
        .rev()
        .map(|(label, runs)| (label, get_median(&runs, get_value)))
        .filter(|bar| bar.1.is_finite())
        .collect();
    let root =
        SVGBackend::new(path, (WIDTH, BAR_HEIGHT * (bars.len() as u32 + 3))).into_drawing_area();
    root.fill(&WHITE)?;
    let max_value = bars.iter().map(|bar| bar.1).fold(0.001, f64::max);
    let mut chart = ChartBuilder::on(&root)
        .margin(12)
        .x_label_area_size(40)
        .y_label_area_size(280)
        .build_cartesian_2d(0.0..max_value * 1.05, (0..bars.len().max(2) - 1).into_segmented())?;
    let format_label = |position: &SegmentValue<usize>| match position {
        SegmentValue::CenterOf(index) => bars.get(*index).map_or("", |bar| bar.0).to_owned(),
        _ => String::new(),
    };
    let mut mesh = chart.configure_mesh();
    mesh.disable_y_mesh().light_line_style(TRANSPARENT).x_desc(axis_name).label_style(FONT);
    mesh.y_labels(bars.len() + 1).y_label_formatter(&format_label).draw()?;
    chart.draw_series(bars.iter().enumerate().map(|(index, &(label, value))| {
        let color = if label.ends_with("tercet") { READ_COLOR } else { PEER_COLOR };
        let corners = [(0.0, SegmentValue::Exact(index)), (value, SegmentValue::Exact(index + 1))];
        let mut bar = Rectangle::new(corners, color.filled());
        bar.set_margin(3, 3, 0, 0);
        bar
    }))?;
    Ok(root.present()?)
}
